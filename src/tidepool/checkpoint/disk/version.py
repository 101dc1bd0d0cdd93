"""One version on this host: a reader of it, and the writer that it begins as."""

from __future__ import annotations

import os
import threading
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from itertools import compress
from typing import Self

from tidepool.checkpoint import packs
from tidepool.checkpoint.disk.heap import Heaps, SlotSet
from tidepool.checkpoint.disk.pages import IN_MEMORY, aligned_pages
from tidepool.checkpoint.disk.record import Table
from tidepool.checkpoint.disk.room import Reservation, Room
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.packs import Packs
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, batches, consecutive_runs, np
from tidepool.checkpoint.tables.manifest import Manifest

__all__ = ["READ_PAGES", "PendingVersion", "Reader", "Table"]

READ_PAGES = 512  # at a time, by one thread
_MOST_GROUPS_AHEAD = 1024  # that a writer claims; it costs no disk
WORTH_COPYING = 7 / 8  # of a pack's pages must be wanted, or those are packed again


def is_in_memory(addresses: Array) -> Array:
    return packs.first_slots(addresses) >= IN_MEMORY


def packing_of(table: Table) -> float:
    """The share of its pages' bytes that their packs take, from a sample."""
    some = table.addresses[:: len(table.addresses) // 1024 + 1]
    return float(packs.weights(some[some != 0]).mean()) / PAGE if some.any() else 1.0


def batches_of(manifest: Manifest, rows: Array) -> list[Array]:
    return list(batches(rows, manifest.page_counts[rows], READ_PAGES, READ_PAGES))


def pack_batches(rows: Array, pages: Array, about_pages: int, most_rows: int = READ_PAGES) -> Iterator[Array]:
    """As `batches`, but cut where spans end, since a pack that two batches share would be made again."""
    starts = np.flatnonzero(np.diff(rows // packs.SPAN_ROWS, prepend=-1))
    first = taken = 0
    for start, stop, count in zip(
        starts.tolist(),
        [*starts[1:].tolist(), len(rows)],
        np.add.reduceat(pages, starts).tolist() if len(rows) else [],
        strict=False,
    ):
        if start > first and (taken + count > about_pages or stop - first > most_rows):
            yield rows[first:start]
            first, taken = start, 0
        taken += count
    if len(rows):
        yield rows[first:]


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

    def read_rows(self, manifest: Manifest, table: Table, rows: Array, buffer: Array | None = None) -> Array:
        """The non-zero pages of those rows, verified."""
        addresses = table.addresses[rows][manifest.present(rows)]
        with _suspecting(addresses):
            manifest.check(rows, pages := self.file.read_packs(addresses).unpack(buffer))
        return pages

    def read_unverified(self, addresses: Array) -> Array:
        """Address 0 gives zeros."""
        if addresses.all():
            return self.file.read_packs(addresses).unpack()
        pages = np.zeros((len(addresses), PAGE), np.uint8)
        pages[addresses != 0] = self.file.read_packs(addresses[addresses != 0]).unpack()
        return pages

    def read_packed(
        self, manifest: Manifest, table: Table, rows: Array, flags: Array, least: float = WORTH_COPYING
    ) -> Packs:
        """The flagged pages of those rows, verified. A pack stays as it is if `least` of it is wanted."""
        addresses = table.addresses[rows][flags]
        _, of_page, wanted = np.unique(packs.packs_of(addresses), return_inverse=True, return_counts=True)
        counts = packs.counts(addresses)
        stays = (counts > 0) & (wanted[of_page] >= least * counts)
        with _suspecting(addresses[stays]):
            (kept := self.file.read_packs(addresses[stays]).without_gaps()).check()
        if stays.all():
            return kept
        again = np.zeros_like(flags)
        again[flags] = ~stays
        some, again = rows[again.any(axis=1)], again[again.any(axis=1)]
        pages = self.read_rows(manifest, table, some)[again[manifest.present(some)]]
        both = kept.then(packs.pack(pages, np.repeat(some, again.sum(axis=1))))
        addresses[np.argsort(~stays, kind="stable")] = both.addresses
        return Packs(both.content, addresses)

    def read_back(
        self, manifest: Manifest, table: Table, is_wanted: Callable[[Array], Array], *, unpacks: bool = True
    ) -> None:
        """Reads the wanted addresses from the disk itself, and raises `BadCopy` unless they are right.

        What has no sum is checked against its digest, and against the manifest too if it `unpacks` or this
        run has not yet seen that digest there.
        A wrong sum calls for the manifest in any case, since a lost write may leave an older pack intact.
        """
        spans = [
            (span, (its := table.addresses[span]).astype(bool) & is_wanted(its)) for span in _spans(table)
        ]
        groups = [
            np.unique(packs.slots_under(table.addresses[span][wanted]) // BLOCK_PAGES)
            for span, wanted in spans
        ]
        if not sum(map(len, groups)):
            return
        needed, buffer = np.unique(np.concatenate(groups)), aligned_pages(READ_PAGES + BLOCK_PAGES)
        with closing(self.file.uncached()) as disk:
            right, wrong = (known := self.heaps.disk.read_back).check_sums(disk, needed)
            doubted = np.setdiff1d(needed, right, True)
            for span, wanted in spans if len(doubted) else ():
                addresses = table.addresses[span][wanted]
                starts = packs.offsets(addresses)
                ends = (starts + packs.lengths(addresses) - 1) // BLOCK
                wanted[wanted] = np.searchsorted(doubted, starts // BLOCK) < np.searchsorted(
                    doubted, ends, "right"
                )
                for rows in batches_of(manifest, np.flatnonzero(wanted.any(axis=1)) + span.start):
                    with _suspecting(addresses := table.addresses[rows][manifest.present(rows)]):
                        found, unsummed = disk.read_packs(addresses), wanted[rows - span.start]
                        digests = _by_address(addresses, found.check(), table.addresses[rows][unsummed])
                        is_bare = not packs.counts(addresses).all()
                        if unpacks or len(wrong) or is_bare or not known.are_known(digests):
                            manifest.check(rows, found.unpack(buffer))
                            known.know(digests)


class Reader(Lease):
    """Pins a version: it stays readable, whatever is dropped or compacted meanwhile."""

    def __init__(
        self, heaps: Heaps, closed: Callable[[], None], watch: spill.Watch, manifest: Manifest, table: Table
    ) -> None:
        super().__init__(heaps, closed, watch)
        self.manifest = manifest
        self.table = table
        heaps.hold(table.addresses, self.claim)

    def read(self, rows: Array, buffer: Array | None = None) -> Array:
        """Verified, at the start of `buffer`. Several threads may read at once."""
        return self.read_rows(self.manifest, self.table, rows, buffer)

    def batches(self, rows: Array) -> list[Array]:
        return batches_of(self.manifest, rows)

    def verify(self) -> None:
        self.read_back(self.manifest, self.table, lambda addresses: addresses != 0)


class PendingVersion(Lease):
    """Appends the packs of a version that is not listed yet, to the disk or to memory."""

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
        self._free: deque[range] = deque()  # runs of slots
        self.cleanup.callback(self.release_room)
        self.cleanup.callback(self._let_go)

    def reserve(self, size: int) -> None:
        self._room.reserve(self._reservation, size)

    def spend(self, size: int) -> None:
        self._room.spend(self._reservation, size)

    def release_room(self) -> None:
        self._room.release(self._reservation)

    def has_written(self, addresses: Array) -> Array:
        return np.isin(packs.first_slots(addresses) // BLOCK_PAGES, np.concatenate(self._taken))

    def store(self, new: Packs) -> Array:
        """Appends packs that are verified and have no gaps. Returns the new addresses of their pages."""
        with self._lock:
            if len(new.content) and self._free and len(self._free[0]) * PAGE >= len(new.content):
                return packs.moved(new.addresses, np.array([self._append(new.content)]))
            edges = np.append(packs.offsets(packs.distinct(new.addresses)), len(new.content))
            shifts, first = np.zeros(len(edges) - 1, np.int64), 0
            while first < len(shifts):
                start = int(edges[first])
                free = self._run_for(int(edges[first + 1]) - start, len(new.content) - start)
                stop = int(np.searchsorted(edges, start + len(free) * PAGE, "right")) - 1
                shifts[first:stop] = self._append(new.content[start : edges[stop]]) - start
                first = stop
        return packs.moved(new.addresses, shifts[np.searchsorted(edges, packs.offsets(new.addresses))])

    def rewrite(
        self,
        manifest: Manifest,
        table: Table,
        is_moving: Callable[[Array], Array],
        least: float = WORTH_COPYING,
    ) -> None:
        """Appends some of a version's pages anew. They are verified, or rot would get a sound sum."""
        for span in _spans(table):
            moving = (table.addresses[span] != 0) & is_moving(table.addresses[span])
            for some in pack_batches(
                np.flatnonzero(moving.any(axis=1)) + span.start,
                moving.sum(axis=1)[moving.any(axis=1)],
                READ_PAGES,
            ):
                if not self.is_wanted():
                    raise NoCopy("The draft was given up while it was being written.")
                part, flags = table.take(some), moving[some - span.start]
                part.addresses[flags] = self.store(self.read_packed(manifest, table, some, flags, least))
                table.put(some, part)

    def _run_for(self, size: int, rest: int) -> range:
        """Free slots in a row, for a pack of that size. `rest` bytes are yet to be written."""
        free = self._free
        while not (free and len(free[0]) * PAGE >= size):
            if len(free) > 1:
                free.popleft()
                continue
            ahead = min(sum(map(len, self._taken)), _MOST_GROUPS_AHEAD)
            self._taken.append(groups := self._heap.allocate(self._own, max(-(-rest // BLOCK), ahead)))
            for start, stop in consecutive_runs(groups):
                run = range(int(groups[start]) * BLOCK_PAGES, (int(groups[stop - 1]) + 1) * BLOCK_PAGES)
                free.append(range(free.pop().start, run.stop) if free and free[-1].stop == run.start else run)
        return free[0]

    def _append(self, content: Array) -> int:
        """To the first free run. Returns its offset."""
        slots = -(-len(content) // PAGE)
        self.spend(slots * PAGE)
        free = self._free.popleft()  # and stays out if a write fails, since its group's sum would be wrong
        self.file.write(free.start, content)
        if not self.in_memory:
            self._heap.read_back.wrote(free.start, content)
        self._free.appendleft(free[slots:])
        self.written_bytes += slots * PAGE
        return free.start * PAGE

    def _let_go(self) -> None:
        self.heaps.release(self.claim)
        self.heaps.release(self._own, sweep=not self.is_listed)


def _by_address(addresses: Array, digests: bytes, wanted: Array) -> dict[int, int]:
    """A word of the digest of each pack on the disk that has a wanted page."""
    firsts = packs.distinct(addresses[packs.counts(addresses) > 0])
    pairs = zip(firsts.tolist(), np.frombuffer(digests, np.uint64)[::2].tolist(), strict=True)
    return dict(compress(pairs, np.isin(firsts, packs.packs_of(wanted)) & ~is_in_memory(firsts)))


@contextmanager
def _suspecting(addresses: Array) -> Iterator[None]:
    try:
        yield
    except BadCopy as error:
        error.packs = packs.distinct(addresses).tolist()
        raise


def _spans(table: Table) -> Iterator[slice]:
    return spill.spans(len(table.addresses))
