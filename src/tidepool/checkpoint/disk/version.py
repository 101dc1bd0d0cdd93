"""One version on this host: a reader of it, and the writer that it begins as."""

from __future__ import annotations

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from typing import Self

from tidepool.checkpoint.capture.native import PART_BYTES
from tidepool.checkpoint.disk.heap import Heaps, SlotSet
from tidepool.checkpoint.disk.pages import IN_MEMORY, PageFile, aligned_pages
from tidepool.checkpoint.disk.parts import hash_pages
from tidepool.checkpoint.disk.record import Table
from tidepool.checkpoint.disk.room import Reservation, Room
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, Array, batches, block_pages, np
from tidepool.checkpoint.tables.manifest import Manifest

__all__ = ["READ_PAGES", "PendingVersion", "Reader", "Table"]

READ_PAGES = 512  # at a time, by one thread
_MOST_GROUPS_AHEAD = 1024  # that a writer claims; it costs no disk


def batches_of(manifest: Manifest, rows: Array) -> list[Array]:
    return list(batches(rows, manifest.page_counts[rows], READ_PAGES, READ_PAGES))


class Lease:
    """A claim on a job's slots and a way to reach them. Closing it twice is harmless."""

    _MODE = os.O_RDONLY

    def __init__(self, heaps: Heaps, closed: Callable[[], None], watch: spill.Watch) -> None:
        self.heaps = heaps
        self.watch = watch  # over every table that it rests on
        self.file = heaps.open(self._MODE)
        self.claim = SlotSet()
        self.cleanup = ExitStack()
        self.cleanup.callback(closed)
        self.cleanup.callback(heaps.release, self.claim)
        self.cleanup.callback(self.file.close)

    def close(self) -> None:
        self.cleanup.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def read_rows(self, manifest: Manifest, table: Table, rows: Array) -> Array:
        """The non-zero pages of those rows, verified."""
        return _verified(self.file, manifest, rows, table.slots[rows][manifest.present(rows)])

    def read_back(self, manifest: Manifest, table: Table, is_wanted: Callable[[Array], Array]) -> None:
        """Reads the wanted slots from the disk itself, and raises `BadCopy` unless they are right."""
        sums, buffer = self.heaps.disk.read_back, aligned_pages(READ_PAGES + BLOCK_PAGES)
        spans = [(span, (table.slots[span] != 0) & is_wanted(table.slots[span])) for span in _spans(table)]
        groups = [np.unique(table.slots[span][wanted] // BLOCK_PAGES) for span, wanted in spans]
        if not sum(map(len, groups)):
            return
        with closing(self.file.uncached()) as disk:
            sound = sums.check_sums(disk, np.unique(np.concatenate(groups)))
            for span, wanted in spans:
                wanted[wanted] = ~np.isin(table.slots[span][wanted] // BLOCK_PAGES, sound)
                for rows in batches_of(manifest, np.flatnonzero(wanted.any(axis=1)) + span.start):
                    _verified(disk, manifest, rows, table.slots[rows][manifest.present(rows)], buffer)


class Reader(Lease):
    """Pins a version: it stays readable, whatever is dropped or compacted meanwhile."""

    def __init__(
        self, heaps: Heaps, closed: Callable[[], None], watch: spill.Watch, manifest: Manifest, table: Table
    ) -> None:
        super().__init__(heaps, closed, watch)
        self.manifest = manifest
        self.table = table
        heaps.hold(table.slots, self.claim)

    def read(self, rows: Array) -> Array:
        return self.read_rows(self.manifest, self.table, rows)

    def batches(self, rows: Array) -> list[Array]:
        return batches_of(self.manifest, rows)

    def verify(self) -> None:
        self.read_back(self.manifest, self.table, lambda slots: slots != 0)


class PendingVersion(Lease):
    """Appends the pages of a version that is not listed yet, to the disk or to memory."""

    _MODE = os.O_RDWR

    def __init__(
        self,
        heaps: Heaps,
        closed: Callable[[], None],
        watch: spill.Watch,
        room: Room,
        reservation: Reservation,
        in_memory: bool,
    ) -> None:
        super().__init__(heaps, closed, watch)
        self.in_memory = in_memory
        self.is_listed = False
        self.is_wanted: Callable[[], bool] = lambda: True
        self.written_bytes = 0
        self._heap = heaps.memory if in_memory else heaps.disk
        self._room = room
        self._reservation = reservation
        self._lock = threading.Lock()
        self._own = SlotSet()
        self._taken: list[Array] = [np.zeros(0, np.int64)]
        self._free_groups = self._taken[0]
        # Pages of blocks that are not wholly new are packed into one group after another.
        self._open_group, self._open_pages = 0, BLOCK_PAGES
        self.cleanup.callback(self.release_room)
        self.cleanup.callback(self._let_go)

    def reserve(self, size: int) -> None:
        self._room.reserve(self._reservation, size)

    def spend(self, size: int) -> None:
        self._room.spend(self._reservation, size)

    def release_room(self) -> None:
        self._room.release(self._reservation)

    def has_written(self, slots: Array) -> Array:
        return np.isin(slots // BLOCK_PAGES, np.concatenate(self._taken))

    def check(self, manifest: Manifest, rows: Array, slots: Array, given: Array, pages: Array) -> Array:
        """Raises `BadCopy` unless the rows consist of `pages`, where `given` says, and else of their `slots`.

        Returns the parts of `pages`.
        """
        present, parts = manifest.present(rows), np.empty((*given.shape, PART_BYTES), np.uint8)
        if (others := present & ~given).any():
            parts[others] = self.heaps.parts.read(slots[others])
        doubted = np.flatnonzero(manifest.differ(rows, hash_pages(pages, present, given, parts)))
        for some in batches(doubted, others[doubted].sum(axis=1), READ_PAGES, READ_PAGES):
            its_parts, its_slots = parts[some], slots[some][others[some]]
            hashes = hash_pages(self.file.read(its_slots), present[some], others[some], its_parts)
            if len(wrong := rows[some][manifest.differ(rows[some], hashes)]):
                raise manifest.mismatch(int(wrong[0]))
            is_on_disk = its_slots < IN_MEMORY
            self.heaps.parts.write(its_slots[is_on_disk], its_parts[others[some]][is_on_disk])
        found: Array = parts[given]
        return found

    def store(self, table: Table, changed: Array, pages: Array, parts: Array | None = None) -> None:
        """Writes the flagged pages of some rows, which `pages` consists of, and updates `table` to match."""
        is_whole = np.repeat(changed.all(axis=1), changed.sum(axis=1))  # for each page, its block
        slots = np.empty(len(pages), np.int64)
        self.spend(pages.nbytes)
        with self._lock:
            self.written_bytes += pages.nbytes
            for some, append in ((is_whole, self._append_blocks), (~is_whole, self._append_pages)):
                if some.any():
                    slots[some] = append(pages if some.all() else pages[some])
        if parts is not None and not self.in_memory:
            self.heaps.parts.write(slots, parts)
        table.slots[changed] = slots

    def rewrite(self, manifest: Manifest, table: Table, is_moving: Callable[[Array], Array]) -> None:
        """Appends some of a version's pages anew. Their blocks are verified, or rot would get a sound sum."""
        for span in _spans(table):
            moving = (table.slots[span] != 0) & is_moving(table.slots[span])
            found = np.flatnonzero(moving.any(axis=1))
            for some in batches(found, moving[found].sum(axis=1), READ_PAGES, READ_PAGES):
                if not self.is_wanted():
                    raise NoCopy("The draft was given up while it was being written.")
                part, flags = table.take(rows := some + span.start), moving[some]
                with _suspecting(part.slots[part.slots != 0]):
                    pages = self.file.read(part.slots[flags])
                    parts = self.check(manifest, rows, part.slots, flags, pages)
                self.store(part, flags, pages, parts)
                table.put(rows, part)

    def _append_blocks(self, pages: Array) -> Array:
        return self._write(block_pages(self._take_groups(len(pages) // BLOCK_PAGES)).reshape(-1), pages)

    def _append_pages(self, pages: Array) -> Array:
        used, count = self._open_pages, len(pages)
        groups = np.append(self._open_group, self._take_groups((used + count - 1) // BLOCK_PAGES))
        self._open_pages = BLOCK_PAGES  # in case the write fails
        slots = self._write(block_pages(groups).reshape(-1)[used : used + count], pages)
        self._open_group, self._open_pages = int(groups[-1]), (used + count - 1) % BLOCK_PAGES + 1
        return slots

    def _write(self, slots: Array, pages: Array) -> Array:
        self.file.write(slots, pages)
        if not self.in_memory:
            self._heap.read_back.wrote(slots, pages)
        return slots

    def _take_groups(self, count: int) -> Array:
        if (lacking := count - len(self._free_groups)) > 0:
            ahead = min(sum(map(len, self._taken)), _MOST_GROUPS_AHEAD)
            self._taken.append(self._heap.allocate(self._own, max(lacking, ahead)))
            self._free_groups = np.concatenate([self._free_groups, self._taken[-1]])
        groups, self._free_groups = self._free_groups[:count], self._free_groups[count:]
        return groups

    def _let_go(self) -> None:
        self.heaps.release(self.claim)
        self.heaps.release(self._own, sweep=not self.is_listed)


def _verified(
    file: PageFile, manifest: Manifest, rows: Array, slots: Array, buffer: Array | None = None
) -> Array:
    with _suspecting(slots):
        pages, present = file.read(slots, buffer), manifest.present(rows)
        hashes = hash_pages(pages, present, present, np.empty((*present.shape, PART_BYTES), np.uint8))
        if len(wrong := rows[manifest.differ(rows, hashes)]):
            raise manifest.mismatch(int(wrong[0]))
    return pages


@contextmanager
def _suspecting(slots: Array) -> Iterator[None]:
    try:
        yield
    except BadCopy as error:
        error.slots = slots.tolist()
        raise


def _spans(table: Table) -> Iterator[slice]:
    return spill.spans(len(table.slots))
