"""The virtual files of a capture: read like those of the directory, and listed in folders beside them."""

from __future__ import annotations

import os
import stat
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from functools import partial
from itertools import pairwise

from tidepool.checkpoint.capture.blocks import Blocks, Files, Readers
from tidepool.checkpoint.capture.imprint import Formers
from tidepool.checkpoint.capture.probe import Probe
from tidepool.checkpoint.capture.rot import STAMP, stamp_of
from tidepool.checkpoint.capture.scan import data_blocks, require_few
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, Array, np, to_masks
from tidepool.checkpoint.tables.entries import MAX_FILE_BYTES, Entry, Kind
from tidepool.checkpoint.virtual_files import FOLDERS, Extract

_FILE_BLOCKS = MAX_FILE_BYTES // BLOCK


class VirtualFileScan:
    def __init__(self, readers: Readers, formers: Formers | None) -> None:
        self._readers, self._formers = readers, formers
        self.probe: Callable[[], Probe] | None = None  # to be made after the pause
        self._folders: dict[bytes, list[tuple[Entry, Blocks]]] = {}
        self._tasks: list[Future[None]] = []
        self._block_count = 0
        self._stamps: list[tuple[int, int]] = []  # in the order of `parts`

    def run(self, extracts: Mapping[str, Extract]) -> None:
        listed = list(self._with_formers(extracts))
        files = [extracts[name] for name, _ in listed]
        blocks, edges = _blocks_of(files)
        if self._formers:
            like = self._formers.of_like_size
            formers = np.array(
                [at if at >= 0 else like(extracts[name].size) for name, at in listed], np.int64
            )
            blocks.rows["former"] = self._formers.rows(
                formers.repeat(np.diff(edges)), blocks.rows["position"]
            )
        for (name, _), each, span in zip(listed, files, pairwise(edges.tolist()), strict=True):
            self._add(name, each.size, blocks.take(slice(*span)))
            self._stamps.append(stamp_of(status) if (status := each.status_on_disk()) else (0, 0))
        sources = [Files(file=each.descriptor, start=each.start, process=each.process) for each in files]
        self._tasks += self._readers.read_each(blocks, sources, edges)
        self._wait()
        self.probe = partial(Probe, files, edges, blocks.rows, self._readers.prints)

    def run_over_copy(self, pinned: PinnedFiles) -> None:
        """It reads, and so verifies, every page."""
        manifest = pinned.manifest
        for name, rows in pinned.rows.items():
            masks = to_masks(manifest.present(rows))
            self._add(
                name, size := pinned.sizes[name], blocks := _blank(size, manifest.positions[rows], masks)
            )
            self._tasks += self._readers.read(blocks, Files(fetch=partial(_some_rows, pinned, rows)))
        self._wait()

    def stamps(self) -> tuple[Array, Array]:
        """After `run`, as `Scan.stamps`."""
        counts = np.array([len(blocks.rows) for blocks in self.parts()], np.int64)
        return np.array(self._stamps, STAMP), np.arange(len(counts)).repeat(counts)

    def beside(self, entries: Iterator[Entry], blocks: Blocks) -> tuple[Iterator[Entry], Blocks]:
        """Adds them to what `Scan.finish` gave, on the same terms."""
        if not self._folders:
            return entries, blocks
        joined = Blocks.join([blocks, *self.parts()])
        return self._spliced(entries, blocks, joined), joined

    def _spliced(self, entries: Iterator[Entry], blocks: Blocks, joined: Blocks) -> Iterator[Entry]:
        waiting, count = sorted(self._folders), 0
        cuts, shifts = list[int](), [0]  # the directory's entries from each cut on have moved by that much
        for index, entry in enumerate(entries):
            while waiting and entry.depth == 1 and waiting[0] <= entry.name:
                if waiting[0] == entry.name:
                    raise OSError(f"The state has a folder of its own named {entry.name.decode()}")
                yield from (added := self._listed(waiting.pop(0), count))
                count += len(added)
                cuts.append(index)
                shifts.append(count - index)
            if entry.kind is Kind.HARD_LINK:
                entry.same_as += shifts[bisect_right(cuts, entry.same_as)]
            count += 1
            yield entry
        for folder in waiting:
            yield from (added := self._listed(folder, count))
            count += len(added)
        owners = blocks.rows["owner"]
        owners = owners + np.array(shifts)[np.searchsorted(cuts, owners, side="right")]
        joined.rows["owner"] = np.concatenate([owners, *(part.rows["owner"] for part in self.parts())])

    def _listed(self, folder: bytes, index: int) -> list[Entry]:
        for owner, (_, blocks) in enumerate(self._folders[folder], index + 1):
            blocks.rows["owner"] = owner
        return [Entry(1, folder, Kind.DIRECTORY, stat.S_IRWXU), *(each for each, _ in self._folders[folder])]

    def parts(self) -> list[Blocks]:
        return [blocks for files in self._folders.values() for _, blocks in files]

    def _with_formers(self, paths: Iterable[str]) -> Iterator[tuple[str, int]]:
        """In the manifest's order, each with its entry in the last checkpoint."""
        by_folder: dict[str, list[str]] = {folder: [] for folder in FOLDERS}
        for path in sorted(paths):
            folder, name = path.split("/")
            by_folder[folder].append(name)
        for folder, names in by_folder.items():
            formers: Iterable[int] = [-1] * len(names)
            if self._formers:
                [parent] = self._formers.namesakes(0, [folder.encode()])
                formers = self._formers.namesakes(parent, [name.encode() for name in names])
            yield from zip((f"{folder}/{name}" for name in names), formers, strict=True)

    def _add(self, path: str, size: int, blocks: Blocks) -> None:
        self._block_count += len(blocks.rows)
        require_few(blocks=self._block_count)
        folder, name = path.encode().split(b"/")
        entry = Entry(2, name, Kind.FILE, stat.S_IRUSR | stat.S_IWUSR, size=size)
        self._folders.setdefault(folder, []).append((entry, blocks))

    def _wait(self) -> None:
        for task in self._tasks:
            task.result()


def _some_rows(pinned: PinnedFiles, rows: Array, span: slice) -> Array:
    return pinned.read(rows[span])


def _blank(sizes: Array | int, positions: Array, masks: Array) -> Blocks:
    require_few(blocks=len(positions))
    rows = (blocks := Blocks.blank(len(positions))).rows
    rows["size"], rows["position"], rows["skipped"], rows["former"] = sizes, positions, ~masks, -1
    return blocks


def _blocks_of(extracts: list[Extract]) -> tuple[Blocks, Array]:
    """Those that are to be read, and where each file's begin. All at once, as there may be thousands."""
    keys, masks = _masks_of([each.pages for each in extracts])
    whole, count = [], len(keys)
    for at, each in enumerate(extracts):
        if each.pages is None:
            whole.append(_positions_of(each) + at * _FILE_BLOCKS)
            require_few(blocks=(count := count + len(whole[-1])))
    places = np.searchsorted(keys, more := np.concatenate([keys[:0], *whole]))
    keys, masks = np.insert(keys, places, more), np.insert(masks, places, 0xFFFF)
    sizes = np.array([each.size for each in extracts], np.int64)
    blocks = _blank(sizes[keys // _FILE_BLOCKS], keys % _FILE_BLOCKS, masks)
    shared, masks = _masks_of([each.shared for each in extracts])
    blocks.rows["shared"][np.searchsorted(keys, shared)] = masks
    return blocks, np.searchsorted(keys, np.arange(len(extracts) + 1) * _FILE_BLOCKS)


def _positions_of(extract: Extract) -> Array:
    if os.fstat(extract.descriptor).st_blocks * 512 * 2 < extract.size and not extract.start:
        positions = data_blocks(os.dup(extract.descriptor), extract.size)
        return positions[positions < _FILE_BLOCKS]  # a longer file is refused when its entry is made
    require_few(blocks=(count := -(-extract.size // BLOCK)))
    return np.arange(count)


def _masks_of(all_pages: list[Array | None]) -> tuple[Array, Array]:
    """A key for each block, from its file's index and its position, and a bit for each of its pages."""
    numbered = (its + at * _FILE_BLOCKS * BLOCK_PAGES for at, its in enumerate(all_pages) if its is not None)
    pages = np.concatenate([np.zeros(0, np.int64), *numbered])
    firsts = np.flatnonzero(np.diff(keys := pages // BLOCK_PAGES, prepend=-1))
    return keys[firsts], np.bitwise_or.reduceat(1 << (pages & BLOCK_PAGES - 1), firsts).astype(np.uint16)
