"""The virtual files of a capture: read like those of the directory, and listed in folders beside them."""

from __future__ import annotations

import os
import stat
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future
from functools import partial

from tidepool.checkpoint.capture.blocks import Blocks, Files, Readers
from tidepool.checkpoint.capture.imprint import Formers
from tidepool.checkpoint.capture.scan import data_blocks, require_few
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, Array, np, to_masks
from tidepool.checkpoint.tables.entries import Entry, Kind
from tidepool.checkpoint.virtual_files import FOLDERS, Extract


class VirtualFileScan:
    def __init__(self, readers: Readers, formers: Formers | None) -> None:
        self._readers, self._formers = readers, formers
        self._folders: dict[bytes, list[tuple[Entry, Blocks]]] = {}
        self._tasks: list[Future[None]] = []
        self._block_count = 0

    def run(self, extracts: Mapping[str, Extract]) -> None:
        for name, former in self._with_formers(extracts):
            extract = extracts[name]
            blocks = self._add(name, extract.size, *_blocks_of(extract))
            if self._formers:
                former = former if former >= 0 else self._formers.of_like_size(extract.size)
                blocks.rows["former"] = self._formers.rows(np.array([former]), blocks.rows["position"])
            if extract.shared is not None and len(extract.shared):
                positions, masks = _masks_of(extract.shared)
                blocks.rows["shared"][np.searchsorted(blocks.rows["position"], positions)] = masks
            files = Files(file=extract.descriptor, start=extract.start, process=extract.process)
            self._tasks += self._readers.read(blocks, files)
        self._wait()

    def run_over_copy(self, pinned: PinnedFiles) -> None:
        """It reads, and so verifies, every page."""
        manifest = pinned.manifest
        for name, rows in pinned.rows.items():
            masks = to_masks(manifest.present(rows))
            blocks = self._add(name, pinned.sizes[name], manifest.positions[rows], masks)
            self._tasks += self._readers.read(blocks, Files(fetch=partial(_some_rows, pinned, rows)))
        self._wait()

    def beside(self, entries: Iterator[Entry], blocks: Blocks) -> tuple[Iterator[Entry], Blocks]:
        """Adds them to what `Scan.finish` gave, on the same terms."""
        if not self._folders:
            return entries, blocks
        joined = Blocks.join([blocks, *self._parts()])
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
        joined.rows["owner"] = np.concatenate([owners, *(part.rows["owner"] for part in self._parts())])

    def _listed(self, folder: bytes, index: int) -> list[Entry]:
        for owner, (_, blocks) in enumerate(self._folders[folder], index + 1):
            blocks.rows["owner"] = owner
        return [Entry(1, folder, Kind.DIRECTORY, stat.S_IRWXU), *(each for each, _ in self._folders[folder])]

    def _parts(self) -> list[Blocks]:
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

    def _add(self, path: str, size: int, positions: Array, masks: Array) -> Blocks:
        self._block_count += len(positions)
        require_few(blocks=self._block_count)
        folder, name = path.encode().split(b"/")
        blocks = Blocks.blank(len(positions))
        rows = blocks.rows
        rows["size"], rows["position"], rows["skipped"], rows["former"] = size, positions, ~masks, -1
        entry = Entry(2, name, Kind.FILE, stat.S_IRUSR | stat.S_IWUSR, size=size)
        self._folders.setdefault(folder, []).append((entry, blocks))
        return blocks

    def _wait(self) -> None:
        for task in self._tasks:
            task.result()


def _some_rows(pinned: PinnedFiles, rows: Array, span: slice) -> Array:
    return pinned.read(rows[span])


def _blocks_of(extract: Extract) -> tuple[Array, Array]:
    """The position of each block that is to be read, and a bit for each of its pages that is."""
    if extract.pages is None:
        if os.fstat(extract.descriptor).st_blocks * 512 * 2 < extract.size and not extract.start:
            positions = data_blocks(os.dup(extract.descriptor), extract.size)
        else:
            require_few(blocks=(count := -(-extract.size // BLOCK)))
            positions = np.arange(count)
        return positions, np.full(len(positions), 0xFFFF, np.uint16)
    return _masks_of(extract.pages)


def _masks_of(pages: Array) -> tuple[Array, Array]:
    positions, places = np.divmod(pages, BLOCK_PAGES)
    firsts = np.flatnonzero(np.diff(positions, prepend=-1))
    return positions[firsts], np.bitwise_or.reduceat(1 << places, firsts).astype(np.uint16)
