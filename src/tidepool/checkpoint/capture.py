"""The part of a checkpoint that the job waits for: compare with the base, and copy out what differs.

Only content is compared, never times, because a write through `mmap` need not change them. Changed pages
go straight to free slots of the heap, unsynced, so memory does not grow with the amount of change.
"""

from __future__ import annotations

import errno
import os
import stat
import threading
from bisect import bisect_left
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

from tidepool.checkpoint import tree
from tidepool.checkpoint.arrays import (
    BLOCK,
    BLOCK_PAGES,
    PAGE,
    Array,
    batches,
    block_pages,
    consecutive_runs,
    find,
    in_parallel,
    np,
)
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.manifest import (
    MAX_BLOCKS,
    MAX_ENTRIES,
    MAX_FILE_BYTES,
    MODE_BITS,
    Entry,
    Kind,
    place_keys,
)
from tidepool.checkpoint.version import Draft, Reader, Table, gets_new_home

CHUNK_BLOCKS = 60  # compared at a time by one thread
_THREADS = 2  # more only queue for the interpreter's lock
_CHUNK_PAGES = CHUNK_BLOCKS * BLOCK_PAGES
_KINDS = {
    stat.S_IFDIR: Kind.DIRECTORY,
    stat.S_IFREG: Kind.FILE,
    stat.S_IFLNK: Kind.SYMLINK,
    stat.S_IFIFO: Kind.FIFO,
}
_ZEROS = bytes(PAGE)


def warm_up() -> None:
    """Imports numpy, which takes ten times as long as a small pause."""
    np.unique(np.zeros(1))


class Base:
    """A version made ready for comparing: it finds the file that a new one probably descends from."""

    def __init__(self, reader: Reader) -> None:
        self.reader = reader
        self.checkpoint = reader.manifest.checkpoint
        self._children: dict[tuple[int, bytes], int] = {}
        parents: list[int] = []
        large = []
        for index, entry in enumerate(reader.manifest.entries):
            del parents[entry.depth :]
            if parents:
                self._children[parents[-1], entry.name] = entry.same_as or index
            parents.append(index)
            if entry.size > BLOCK:
                large.append((entry.size, -entry.mtime_ns, index))
        self._large = sorted(large)
        self.buffers: list[Array] = []

    def child(self, parent: int, name: bytes) -> int:
        return self._children.get((parent, name), -1)

    def nearest_in_size(self, size: int) -> int:
        """A guess for a file with a new name: the newest of that size. A wrong guess only costs time."""
        at = bisect_left(self._large, (size,))
        near = [*self._large[max(at - 1, 0) : at], *self._large[at : at + 1]]
        return min(near, key=lambda file: abs(file[0] - size))[2] if near else -1

    def preload(self) -> None:
        """Brings the pages into the cache, so that the pause waits neither for the disk nor for memory."""
        size = min(_CHUNK_PAGES, int(self.reader.manifest.page_counts.sum()))
        if size == _CHUNK_PAGES:
            self.buffers = [np.ones((size, PAGE), np.uint8) for _ in range(2 * _THREADS)]
        buffer = np.empty((size, PAGE), np.uint8)
        for rows in self.reader.batches(np.arange(len(self.reader.manifest))):
            slots = self.reader.table.slots[rows]
            self.reader.file.read(slots[slots != 0], buffer)


@dataclass
class Blocks:
    """Some captured blocks, in order. Those that are all zeros are still among them."""

    owners: Array  # the index of each one's entry
    positions: Array
    sources: Array  # the row of the base that each was compared with, or -1
    table: Table


class Scan:
    """One pass over a frozen directory."""

    def __init__(self, draft: Draft, base: Base | None) -> None:
        self.entries: list[Entry] = []
        self.blocks: list[Blocks] = []
        self.draft = draft
        self.base = base
        self._block_count = 0
        self._buffers = threading.local()
        # Files of one block are gathered, and compared together.
        self._small_files: list[tuple[int, int, int]] = []  # entry, entry in the base, pages
        self._small_content = bytearray()

    def run(self, directory: Path) -> None:
        first_names: dict[tuple[int, int], int] = {}
        ancestors: list[int] = []  # in the base
        with closing(tree.walk(directory, MAX_ENTRIES)) as walk:
            for depth, parent, name, status in walk:
                kind = _KINDS.get(stat.S_IFMT(status.st_mode))
                if kind is None:
                    continue
                index = len(self.entries)
                if kind is not Kind.DIRECTORY and status.st_nlink > 1:
                    first = first_names.setdefault((status.st_dev, status.st_ino), index)
                    if first != index:
                        self.entries.append(Entry(depth, name, Kind.HARD_LINK, same_as=first))
                        continue
                mtime_ns = max(-(2**63), min(status.st_mtime_ns, 2**63 - 1))
                entry = Entry(depth, name, kind, status.st_mode & MODE_BITS, mtime_ns)
                self.entries.append(entry)
                former = self.base.child(ancestors[depth - 1], name) if self.base and depth else 0
                if kind is Kind.DIRECTORY:
                    ancestors[depth:] = [former]
                elif kind is Kind.SYMLINK:
                    entry.target = os.readlink(name, dir_fd=parent)
                elif kind is Kind.FILE and status.st_size:
                    entry.size = status.st_size
                    self._read_file(parent, index, former)
        self._compare_small_files()

    def _read_file(self, parent: int, index: int, former: int) -> None:
        entry = self.entries[index]
        descriptor = tree.open_file(parent, entry.name)
        try:
            if entry.size <= BLOCK:
                self._gather_small_file(descriptor, index, former, entry.size)
            else:
                self._compare_large_file(descriptor, index, former, entry.size)
        finally:
            os.close(descriptor)

    def _gather_small_file(self, descriptor: int, index: int, former: int, size: int) -> None:
        self._count_blocks(1)
        content = os.read(descriptor, size)
        if len(content) != size:
            raise OSError("A file changed while it was being read")
        self._small_content += content
        self._small_content += _ZEROS[: -size % PAGE]
        self._small_files.append((index, former, -(-size // PAGE)))
        if len(self._small_content) > _CHUNK_PAGES * PAGE - BLOCK:
            self._compare_small_files()

    def _compare_small_files(self) -> None:
        if not self._small_files:
            return
        owners, formers, page_counts = np.array(self._small_files).T
        positions = np.zeros(len(owners), "<u4")
        pages = np.frombuffer(self._small_content, np.uint8).reshape(-1, PAGE)
        self._small_files, self._small_content = [], bytearray()
        blocks = self._inherit(owners, formers, positions)
        given = np.arange(BLOCK_PAGES) < page_counts[:, None]
        blocks.table.slots[~given] = 0
        differs = np.empty(len(pages), bool)
        self._compare(blocks.table.slots[given], pages, differs)
        self._keep(blocks.table, pages, given, differs)
        self.blocks.append(blocks)

    def _compare_large_file(self, descriptor: int, index: int, former: int, size: int) -> None:
        if size > MAX_FILE_BYTES:
            raise TooLarge(f"A file of the job is longer than {MAX_FILE_BYTES >> 40} TiB. Make it shorter.")
        self._compare_small_files()
        if former < 0 and self.base:
            former = self.base.nearest_in_size(size)
        positions = self._data_positions(descriptor, size)
        blocks = self._inherit(np.full(len(positions), index), np.full(len(positions), former), positions)
        differs = np.ones((len(positions), BLOCK_PAGES), bool)

        def compare_chunk(start: int) -> None:
            rows = slice(start, start + CHUNK_BLOCKS)
            pages = _read_runs(descriptor, size, positions[rows], BLOCK, self._buffer("new"))
            self._compare(blocks.table.slots[rows].reshape(-1), pages, differs[rows].reshape(-1))

        chunks = np.unique(np.flatnonzero(blocks.sources >= 0) // CHUNK_BLOCKS) * CHUNK_BLOCKS
        in_parallel(compare_chunk, chunks.tolist(), _THREADS)
        self._copy_out(descriptor, size, blocks, differs)
        self.blocks.append(blocks)

    def _copy_out(self, descriptor: int, size: int, blocks: Blocks, differs: Array) -> None:
        """Reads the changed pages again, which is cheaper than having the comparing threads keep them."""
        counts = differs.sum(axis=1, dtype=np.int8)
        changed = np.flatnonzero(counts)
        for rows in batches(changed, counts[changed], _CHUNK_PAGES - BLOCK_PAGES, _CHUNK_PAGES):
            table, flags = blocks.table.take(rows), differs[rows]
            present = flags | (table.slots != 0)
            given = flags | present & gets_new_home(table.homes, present.sum(axis=1), counts[rows])[:, None]
            places = block_pages(blocks.positions[rows].astype(np.int64))[given]
            pages = _read_runs(descriptor, size, places, PAGE, self._buffer("new", len(places)))
            self._keep(table, pages, given, flags[given])
            blocks.table.put(rows, table)

    def _data_positions(self, descriptor: int, size: int) -> Array:
        """The blocks that are not wholly in a hole."""
        positions: list[int] = []
        offset = 0
        while offset < size:
            try:
                start = os.lseek(descriptor, offset, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                break
            stop = os.lseek(descriptor, start, os.SEEK_HOLE)
            extent = range(start // BLOCK, -(-min(stop, size) // BLOCK))
            self._count_blocks(len(extent))
            positions += extent
            offset = extent.stop * BLOCK
        return np.array(positions, "<u4")

    def _count_blocks(self, more: int) -> None:
        self._block_count += more
        if self._block_count > MAX_BLOCKS:
            raise TooLarge(
                f"The job's directory holds more than {MAX_BLOCKS * BLOCK >> 30} GiB. Delete some."
            )

    def _inherit(self, owners: Array, formers: Array, positions: Array) -> Blocks:
        if not self.base:
            return Blocks(owners, positions, np.full(len(owners), -1), Table.blank(len(owners)))
        reader = self.base.reader
        sources = find(reader.manifest.places, place_keys(formers, positions))
        return Blocks(owners, positions, sources, reader.table.take(sources))

    def _compare(self, slots: Array, pages: Array, differs: Array) -> None:
        """Sets `differs` for the pages that are not what `slots` hold."""
        former = self.draft.file.read(slots, self._buffer("former", len(slots)))
        (pages.view(np.uint64) != former.view(np.uint64)).any(axis=1, out=differs)
        # Stored zeros are never taken for unchanged, since a page that the disk has lost reads as zeros too.
        differs |= _are_zeros(former, among=slots != 0)

    def _keep(self, table: Table, pages: Array, given: Array, differs: Array) -> None:
        """Updates `table`, which comes from the base, to describe `pages`, which are those in `given`."""
        zeros = _are_zeros(pages, among=differs)
        table.slots[given] *= ~zeros
        changed = np.zeros_like(given)
        changed[given] = differs & ~zeros
        if changed.any():
            self.draft.store(table, pages, given, changed)

    def _buffer(self, use: str, pages: int = 0) -> Array:
        """Each thread reuses its own, because touching new memory costs as much as comparing it."""
        buffers: dict[str, Array] = vars(self._buffers)
        if use not in buffers and self.base:
            with suppress(IndexError):
                buffers[use] = self.base.buffers.pop()
        if use not in buffers or len(buffers[use]) < pages:
            buffers[use] = np.empty((max(pages + BLOCK_PAGES, _CHUNK_PAGES), PAGE), np.uint8)
        return buffers[use]


def _are_zeros(pages: Array, among: Array) -> Array:
    words = pages.view(np.uint64)
    zeros: Array = among & (words[:, 0] == 0)
    if zeros.any():
        zeros &= (words[:, PAGE // 16] | words[:, -1]) == 0
        zeros[zeros] = ~words[zeros].any(axis=1)
    return zeros


def _read_runs(descriptor: int, size: int, places: Array, unit: int, buffer: Array) -> Array:
    """Reads the units at those places in a file, as pages. What lies past its end is zeros."""
    content = buffer.reshape(-1)
    view, starts = content.data, places.tolist()
    for start, stop in consecutive_runs(places):
        offset, wanted = starts[start] * unit, (stop - start) * unit
        length = os.preadv(descriptor, [view[start * unit : stop * unit]], offset)
        if length < wanted:
            if length != max(size - offset, 0):
                raise OSError("A file changed while it was being read")
            content[start * unit + length : stop * unit] = 0
    return buffer[: len(places) * unit // PAGE]
