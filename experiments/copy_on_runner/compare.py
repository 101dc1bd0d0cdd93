"""Compares a file with the base, and writes the pages that differ into a pending version.

Only content is compared, never times, because a write through `mmap` need not change them. Changed pages
go straight to free slots of the heap, unsynced, so memory does not grow with the amount of change.
"""

from __future__ import annotations

import errno
import os
import threading
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import reduce

from tidepool.checkpoint.disk.version import PendingVersion, Reader, Table
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import (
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
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import place_keys

CHUNK_BLOCKS = 60  # compared at a time by one thread
CHUNK_PAGES = CHUNK_BLOCKS * BLOCK_PAGES
_THREADS = 2  # more only queue for the interpreter's lock


def warm_up() -> None:
    """Imports numpy, which takes ten times as long as a small pause."""
    np.unique(np.zeros(1))


class Base:
    """A version made ready for comparing: it finds the file that a new one probably descends from."""

    def __init__(self, reader: Reader) -> None:
        self.reader = reader
        self.checkpoint = reader.manifest.checkpoint
        self.buffers: list[Array] = []
        keys, indices, times = array("q"), array("q"), array("q")
        parents = [-1]
        for index, entry in enumerate(reader.manifest.entries):
            keys.append(hash((parents[entry.depth], entry.name)))
            indices.append(entry.same_as if entry.kind is Kind.HARD_LINK else index)
            times.append(entry.mtime_ns)
            parents[entry.depth + 1 :] = [index]
        order, sizes = np.argsort(keys), reader.manifest.sizes
        self._keys, self._indices = np.array(keys)[order].data, np.array(indices)[order].data
        large = np.flatnonzero(sizes > BLOCK)
        large = large[np.lexsort((~np.array(times)[large], sizes[large]))]  # by size, and the newest first
        self._large, self._large_sizes = large.data, sizes[large].data

    def child(self, parent: int, name: bytes) -> int:
        """Names are told apart by a hash, which at worst makes a wrong guess."""
        at = bisect_left(self._keys, key := hash((parent, name)))
        return self._indices[at] if parent >= 0 and at < len(self._keys) and self._keys[at] == key else -1

    def at(self, path: Iterable[bytes]) -> int:
        return reduce(self.child, path, 0)

    def former_of(self, namesake: int, size: int) -> int:
        """For a large file with a new name, it guesses the newest of that size. A wrong guess costs time."""
        if namesake >= 0 or size <= BLOCK:
            return namesake
        sizes = self._large_sizes
        at = bisect_left(sizes, size)
        near = range(max(at - 1, 0), min(at + 1, len(sizes)))
        return self._large[min(near, key=lambda each: abs(sizes[each] - size))] if near else -1

    def preload(self) -> None:
        """Caches its pages, so that the pause waits neither for the disk nor for memory."""
        size = min(CHUNK_PAGES, int(self.reader.manifest.page_counts.sum()))
        if size == CHUNK_PAGES:
            self.buffers = [np.ones((size, PAGE), np.uint8) for _ in range(2 * _THREADS)]
        buffer = np.empty((size, PAGE), np.uint8)
        for rows in self.reader.batches(np.arange(len(self.reader.manifest))):
            slots = self.reader.table.slots[rows]
            self.reader.file.read(slots[slots != 0], buffer)


@dataclass
class Blocks:
    """Some captured blocks. Those that are all zeros are still among them."""

    owners: Array  # the index of each one's entry
    positions: Array
    sources: Array  # the row of the base that each was compared with, or -1
    table: Table

    @classmethod
    def join(cls, parts: list[Blocks]) -> Blocks:
        none = np.zeros(0, np.int64)
        parts = [*parts, cls(none, np.zeros(0, "<u4"), none, Table.blank(0))]
        columns = zip(*((part.owners, part.positions, part.sources) for part in parts), strict=True)
        owners, positions, sources = (spill.joined(list(column)) for column in columns)
        return cls(owners, positions, sources, Table.join([part.table for part in parts]))

    def take(self, rows: Array) -> Blocks:
        owners, positions, sources = (
            spill.kept(each[rows]) for each in (self.owners, self.positions, self.sources)
        )
        return Blocks(owners, positions, sources, self.table.take(rows))


class Comparer:
    def __init__(self, writer: PendingVersion, base: Base | None) -> None:
        self.writer = writer
        self.base = base
        self._buffers = threading.local()

    def inherit(self, owners: Array, formers: Array, positions: Array) -> Blocks:
        """Those blocks as the base has them. `formers` are entries of the base, or -1."""
        if not self.base:
            return Blocks(owners, positions, spill.kept(np.full(len(owners), -1)), Table.blank(len(owners)))
        reader = self.base.reader
        sources = spill.kept(find(reader.manifest.places, place_keys(formers, positions)))
        return Blocks(owners, positions, sources, reader.table.take(sources))

    def inherit_file(self, owner: int, former: int, positions: Array) -> Blocks:
        owners, formers = (np.broadcast_to(np.int64(entry), len(positions)) for entry in (owner, former))
        return self.inherit(owners, formers, positions)

    def update_from_pages(self, blocks: Blocks, pages: Array, page_counts: Array) -> None:
        """Makes inherited blocks describe `pages`, which are the first so many pages of each."""
        given = np.arange(BLOCK_PAGES) < page_counts[:, None]
        blocks.table.slots[~given] = 0
        differs = np.empty(len(pages), bool)
        self._compare(blocks.table.slots[given], pages, differs)
        self._keep(blocks.table, pages, given, differs)

    def update_from_file(self, blocks: Blocks, descriptor: int, size: int, places: Array) -> None:
        """Makes inherited blocks describe those at `places` in a file."""
        for span in spill.spans(len(places)):
            table = Table(blocks.table.slots[span])
            part = Blocks(blocks.owners[span], blocks.positions[span], blocks.sources[span], table)
            self._update_part(part, descriptor, size, places[span])

    def _update_part(self, blocks: Blocks, descriptor: int, size: int, places: Array) -> None:
        differs = np.ones((len(places), BLOCK_PAGES), bool)

        def compare_chunk(start: int) -> None:
            rows = slice(start, start + CHUNK_BLOCKS)
            pages = _read_runs(descriptor, size, places[rows], BLOCK, self._buffer("new"))
            self._compare(blocks.table.slots[rows].reshape(-1), pages, differs[rows].reshape(-1))

        chunks = np.unique(np.flatnonzero(blocks.sources >= 0) // CHUNK_BLOCKS) * CHUNK_BLOCKS
        in_parallel(compare_chunk, chunks.tolist(), _THREADS)
        # Reading the changed pages again is cheaper than having the comparing threads keep them.
        counts = differs.sum(axis=1, dtype=np.int8)
        changed = np.flatnonzero(counts)
        for rows in batches(changed, counts[changed], CHUNK_PAGES - BLOCK_PAGES, CHUNK_PAGES):
            table, given = blocks.table.take(rows), differs[rows]
            wanted = block_pages(places[rows].astype(np.int64))[given]
            pages = _read_runs(descriptor, size, wanted, PAGE, self._buffer("new", len(wanted)))
            self._keep(table, pages, given, given[given])
            blocks.table.put(rows, table)

    def _compare(self, slots: Array, pages: Array, differs: Array) -> None:
        """Sets `differs` for the pages that are not what `slots` hold."""
        former = self.writer.file.read(slots, self._buffer("former", len(slots)))
        (pages.view(np.uint64) != former.view(np.uint64)).any(axis=1, out=differs)
        # Stored zeros are never taken for unchanged, since a page that the disk has lost reads as zeros too.
        differs |= are_zeros(former, among=slots != 0)

    def _keep(self, table: Table, pages: Array, given: Array, differs: Array) -> None:
        """Updates `table`, which comes from the base, to describe `pages`, which are those in `given`."""
        zeros = are_zeros(pages, among=differs)
        table.slots[given] *= ~zeros
        changed = np.zeros_like(given)
        changed[given] = differs & ~zeros
        if changed.any():
            self.writer.store(table, changed, pages[changed[given]])

    def _buffer(self, use: str, pages: int = 0) -> Array:
        """Each thread reuses its own, because touching new memory costs as much as comparing it."""
        buffers: dict[str, Array] = vars(self._buffers)
        if use not in buffers and self.base:
            with suppress(IndexError):
                buffers[use] = self.base.buffers.pop()
        if use not in buffers or len(buffers[use]) < pages:
            buffers[use] = np.empty((max(pages + BLOCK_PAGES, CHUNK_PAGES), PAGE), np.uint8)
        return buffers[use]


def are_zeros(pages: Array, among: Array) -> Array:
    words = pages.view(np.uint64)
    zeros: Array = among & (words[:, 0] == 0)
    if zeros.any():
        zeros &= (words[:, PAGE // 16] | words[:, -1]) == 0
        zeros[zeros] = ~words[zeros].any(axis=1)
    return zeros


def data_positions(descriptor: int, size: int, at_most: int) -> Array:
    """The first so many blocks that are not wholly in a hole."""
    starts, lengths, room = [], [], at_most
    for extent in _data_extents(descriptor, size):
        starts.append(extent.start - (at_most - room))
        lengths.append(min(len(extent), room))
        room -= lengths[-1]
        if not room:
            break
    positions: Array = (np.repeat(starts, np.array(lengths, int)) + np.arange(at_most - room)).astype("<u4")
    return positions


def _data_extents(descriptor: int, size: int) -> Iterator[range]:
    offset = 0
    while offset < size:
        try:
            start = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
            return
        stop = os.lseek(descriptor, start, os.SEEK_HOLE)
        if stop <= start or start >= size:
            raise OSError("A file changed while it was being read")
        extent = range(start // BLOCK, -(-min(stop, size) // BLOCK))
        yield extent
        offset = extent.stop * BLOCK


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
