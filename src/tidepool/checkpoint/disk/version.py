"""One version on this host's disk: its record, a reader of it, and the draft that it begins as."""

from __future__ import annotations

import errno
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from io import BufferedReader
from itertools import chain
from pathlib import Path
from typing import Self

import msgspec

from tidepool import durable
from tidepool.checkpoint.disk import read_back
from tidepool.checkpoint.disk.heap import Claim, Heap
from tidepool.checkpoint.disk.room import Reservation, Room
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, batches, block_pages, np
from tidepool.checkpoint.tables.manifest import DIGEST_BYTES, Manifest, digest_of

READ_PAGES = 256  # at a time, by one thread
_REWRITE_PAGES = BLOCK_PAGES // 2  # from here on, writing a block anew is no dearer than folding it later
_ALLOCATE_GROUPS = 1024  # at a time; it costs no disk
_ARRAY_OF_THREE = b"\x93"  # msgpack's. A record is written piece by piece, which its encoder cannot do.


@dataclass
class Table:
    """Where each row's pages are. Unlike the manifest, this differs from host to host."""

    slots: Array  # sixteen for each row
    homes: Array  # for each row, the group that folding gathers its pages in; 0 for none

    @classmethod
    def blank(cls, rows: int) -> Table:
        return cls(spill.zeros((rows, BLOCK_PAGES), "<u4"), spill.zeros(rows, "<u4"))

    @classmethod
    def join(cls, tables: list[Table]) -> Table:
        return cls(spill.joined([t.slots for t in tables]), spill.joined([t.homes for t in tables]))

    def take(self, rows: Array) -> Table:
        """A copy of those rows, in which row -1 is blank."""
        taken = Table.blank(len(rows))
        for span in spill.spans(len(rows) if len(self.homes) else 0):
            some, slots, homes = rows[span], taken.slots[span], taken.homes[span]
            slots[:], homes[:] = self.slots[some], self.homes[some]
            slots[some < 0] = homes[some < 0] = 0
        return taken

    def put(self, rows: Array, other: Table) -> None:
        for span in spill.spans(len(rows)):
            self.slots[rows[span]] = other.slots[span]
            self.homes[rows[span]] = other.homes[span]


def record_bytes(manifest: Manifest) -> int:
    return len(manifest.encoded) + 4 * (BLOCK_PAGES + 1) * len(manifest) + 2 * PAGE


def write_record(path: Path, manifest: bytes | memoryview, table: Table, watch: spill.Watch) -> None:
    def body() -> Iterator[memoryview]:
        yield memoryview(_ARRAY_OF_THREE)
        for part in (
            manifest,
            *(column.reshape(-1).view(np.uint8).data for column in (table.slots, table.homes)),
        ):
            yield memoryview(spill.LONG_BYTES_MARK + len(part).to_bytes(4))
            yield from spill.pieces(part)
        watch.check()  # before the file gets its name

    durable.write_file(path, chain([memoryview(digest_of(body()))], body()))


def read_record(path: Path) -> tuple[memoryview, Table]:
    try:
        content = read_whole(path)
    except OSError as error:
        if error.errno not in (errno.EIO, errno.ENOENT):
            raise
        raise BadCopy(f"The record {path.name} cannot be read: {error.strerror}.") from error
    if digest_of(spill.pieces(content[DIGEST_BYTES:])) != content[:DIGEST_BYTES]:
        raise BadCopy(f"The record {path.name} does not match its checksum.")
    parts = msgspec.msgpack.decode(content[DIGEST_BYTES:], type=tuple[memoryview, memoryview, memoryview])
    manifest, slots, homes = map(spill.copied, parts)  # which aligns them
    return manifest, Table(np.frombuffer(slots, "<u4").reshape(-1, BLOCK_PAGES), np.frombuffer(homes, "<u4"))


def read_whole(path: Path) -> memoryview:
    with path.open("rb") as file:
        return read_next(file, os.fstat(file.fileno()).st_size)


def read_next(file: BufferedReader, length: int) -> memoryview:
    """What the file lacks of that length is zeros."""
    content = spill.zeros(length, np.uint8).data
    for piece in spill.pieces(content):
        file.readinto(piece)
    return content


class Lease:
    """A claim on the heap and a way to reach its pages. Closing it twice is harmless."""

    def __init__(self, heap: Heap, closed: Callable[[], None], watch: spill.Watch) -> None:
        self.heap = heap
        self.watch = watch  # over every table that it rests on
        self.file = heap.open()
        self.claim = Claim()
        self.cleanup = ExitStack()
        self.cleanup.callback(closed)
        self.cleanup.callback(heap.release, self.claim)
        self.cleanup.callback(self.file.close)

    def close(self) -> None:
        self.cleanup.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Reader(Lease):
    """Pins a version: it stays readable, whatever is dropped or folded meanwhile."""

    def __init__(
        self, heap: Heap, closed: Callable[[], None], watch: spill.Watch, manifest: Manifest, table: Table
    ) -> None:
        super().__init__(heap, closed, watch)
        self.manifest = manifest
        self.table = table
        heap.hold(table.slots, self.claim)

    def read(self, rows: Array) -> Array:
        """The non-zero pages of those rows, verified."""
        pages = self.file.read(self.table.slots[rows][self.manifest.present(rows)])
        self.manifest.check(rows, pages)
        return pages

    def batches(self, rows: Array) -> list[Array]:
        return list(batches(rows, self.manifest.page_counts[rows], READ_PAGES, READ_PAGES))

    def verify(self, since: float | None = None, new: Claim | None = None) -> None:
        """Reads back from the disk all of it, or each block with a page that is not `new` nor read since."""
        times, buffer = self.heap.read_times, read_back.aligned_pages(READ_PAGES + BLOCK_PAGES)
        with closing(self.file.uncached()) as disk:
            for span in spill.spans(len(self.manifest)):
                slots = self.table.slots[span]
                unread = slots != 0
                if since is not None:
                    unread &= ~times.are_since(slots, since)
                if new is not None:
                    unread &= ~new.covers(slots)
                for rows in self.batches(np.flatnonzero(unread.any(axis=1)) + span.start):
                    present, moment = self.table.slots[rows][self.manifest.present(rows)], read_back.now()
                    self.manifest.check(rows, disk.read(present, buffer))
                    times.note(present, moment)


class Draft(Lease):
    """Writes the pages of a version that has no record yet. Several threads may `store` at once."""

    def __init__(
        self, heap: Heap, closed: Callable[[], None], watch: spill.Watch, room: Room, reservation: Reservation
    ) -> None:
        super().__init__(heap, closed, watch)
        self._room = room
        self._reservation = reservation
        self._lock = threading.Lock()
        self._groups: Array = np.zeros(0, np.int64)
        self._loose_slots: Array = np.zeros(0, np.int64)
        self.new = Claim()  # the slots that it shares with no older version
        self.cleanup.callback(self.release_room)

    def reserve(self, size: int) -> None:
        self._room.reserve(self._reservation, size)

    def spend(self, size: int) -> None:
        self._room.spend(self._reservation, size)

    def release_room(self) -> None:
        self._room.release(self._reservation)

    def store(self, table: Table, pages: Array, given: Array, changed: Array) -> None:
        """Writes the changed pages of some rows, and updates `table` to match.

        `given` flags the pages that `pages` consists of, `changed` those of them that are new and not zeros,
        and `table` has the slots of the rest. A block that is mostly new gets a home of its own. Other
        changes go to loose slots, one after another, to be folded into their block's home later.
        """
        present = changed | (table.slots != 0)
        rehomed = gets_new_home(table.homes, present.sum(axis=1), changed.sum(axis=1))
        at_home, loose = present & rehomed[:, None], changed & ~rehomed[:, None]
        written = at_home | loose
        self.spend(int(written.sum()) * PAGE)
        with self._lock:
            groups = self._take_groups(int(rehomed.sum()))
            table.slots[loose] = self._take_loose_slots(int(loose.sum()))
        if len(groups):
            table.homes[rehomed] = groups
            table.slots[at_home] = block_pages(groups)[present[rehomed]]
        chosen = written[given]
        self.file.write(table.slots[written], pages if chosen.all() else pages[chosen])

    def _take_groups(self, count: int) -> Array:
        if len(self._groups) < count:
            more = self.heap.allocate(self.claim, max(count, _ALLOCATE_GROUPS))
            self._groups = np.concatenate([self._groups, more])
            masks = np.zeros(more[-1] + 1, "<u2")
            masks[more] = 0xFFFF
            self.new.add(masks)
        groups, self._groups = self._groups[:count], self._groups[count:]
        return groups

    def _take_loose_slots(self, count: int) -> Array:
        if len(self._loose_slots) < count:
            more = block_pages(self._take_groups(max(count // BLOCK_PAGES + 1, 64)))
            self._loose_slots = np.concatenate([self._loose_slots, more.reshape(-1)])
        slots, self._loose_slots = self._loose_slots[:count], self._loose_slots[count:]
        return slots


def gets_new_home(homes: Array, present_pages: Array, changed_pages: Array) -> Array:
    outgrown = (homes == 0) & (present_pages >= _REWRITE_PAGES) & (changed_pages > 0)
    rehomed: Array = (changed_pages >= _REWRITE_PAGES) | outgrown
    return rehomed
