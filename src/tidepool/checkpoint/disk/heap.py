"""One job's pages, in one sparse file of 4 KiB *slots* that all of its versions share.

One rule makes it safe: a slot is never written or freed while a claim covers it. Every record on disk,
every reader and every writer has a claim. Slots come in *groups* of sixteen. Slot 0 stands for zeros.
"""

from __future__ import annotations

import ctypes
import errno
import logging
import os
import threading
from pathlib import Path

from tidepool.checkpoint.disk.read_back import ReadTimes, open_uncached
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import (
    BLOCK,
    BLOCK_PAGES,
    PAGE,
    Array,
    block_pages,
    consecutive_runs,
    equal_runs,
    np,
    to_flags,
    to_masks,
)

log = logging.getLogger(__name__)

_PUNCH_HOLE_KEEP_SIZE = 3
_START_WRITING = 2  # SYNC_FILE_RANGE_WRITE, which neither waits nor takes a failure's report from fsync
_WRITE_BEHIND_BYTES = 32 * 2**20
_libc = ctypes.CDLL(None, use_errno=True)


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    if _libc.fallocate64(descriptor, _PUNCH_HOLE_KEEP_SIZE, ctypes.c_int64(offset), ctypes.c_int64(length)):
        # The slots are used again all the same; the disk only gets their space back later.
        log.debug("Could not free pages: %s", os.strerror(ctypes.get_errno()))


def write_all(descriptor: int, content: memoryview, offset: int) -> None:
    while content:
        written = os.pwrite(descriptor, content, offset)
        content, offset = content[written:], offset + written


def write_pages(descriptor: int, size: int, places: Array, pages: Array) -> None:
    """Into a job's file of that size, at those page numbers."""
    for start, stop in consecutive_runs(places):
        offset = int(places[start]) * PAGE
        write_all(descriptor, pages[start:stop].reshape(-1).data[: size - offset], offset)


def start_writing(descriptor: int) -> None:
    """Has the disk begin on what a sync will wait for. It is only a hint."""
    _libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), _START_WRITING)


class WriteBehind:
    """Keeps the disk busy while a file is being written, so that little is left for its sync."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._waiting_bytes = 0

    def wrote(self, size: int) -> None:
        self._waiting_bytes += size
        if self._waiting_bytes >= _WRITE_BEHIND_BYTES:
            self._waiting_bytes = 0
            start_writing(self._descriptor)


class PageFile:
    """Each writer opens its own, because Linux reports a failed write-back once to each open file."""

    def __init__(self, path: Path, uncached: bool = False) -> None:
        self._descriptor = open_uncached(path) if uncached else os.open(path, os.O_RDWR)
        self.behind = WriteBehind(self._descriptor)

    def uncached(self) -> PageFile:
        """The same file, even if it has been deleted."""
        return PageFile(Path(f"/proc/self/fd/{self._descriptor}"), uncached=True)

    def read(self, slots: Array, buffer: Array | None = None) -> Array:
        pages = np.empty((len(slots), PAGE), np.uint8) if buffer is None else buffer[: len(slots)]
        spill.shed_now_and_then()
        stored = slots.nonzero()[0]
        # One read spans the zero pages between its slots, which are blanked afterwards.
        for start, stop in equal_runs(slots[stored] - stored):
            first = stored[start]
            self._read_into(pages[first : stored[stop - 1] + 1], int(slots[first]))
        if len(stored) < len(slots):
            pages[slots == 0] = 0
        return pages

    def write(self, slots: Array, pages: Array) -> None:
        spill.shed_now_and_then()
        for start, stop in consecutive_runs(slots):
            write_all(self._descriptor, pages[start:stop].reshape(-1).data, int(slots[start]) * PAGE)

    def discard(self, groups: Array) -> None:
        """Spares the disk some groups that this writer filled, and does not need after all."""
        for start, stop in consecutive_runs(groups):
            punch_hole(self._descriptor, int(groups[start]) * BLOCK, (stop - start) * BLOCK)

    def start_writing(self) -> None:
        start_writing(self._descriptor)

    def sync(self) -> None:
        os.fsync(self._descriptor)

    def close(self) -> None:
        os.close(self._descriptor)

    def _read_into(self, pages: Array, slot: int) -> None:
        try:
            length = os.preadv(self._descriptor, [pages.data], slot * PAGE)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise BadCopy("The disk cannot read a copy's pages.") from error
        if length != pages.nbytes:
            raise BadCopy("A copy's pages are cut short.")


class Claim:
    """A set of slots, as one mask for each group."""

    def __init__(self) -> None:
        self.masks: Array = np.zeros(0, "<u2")

    def add(self, masks: Array) -> None:
        longer, shorter = (masks, self.masks) if len(masks) > len(self.masks) else (self.masks, masks)
        merged = longer.copy()
        merged[: len(shorter)] |= shorter
        self.masks = merged

    def covers(self, slots: Array) -> Array:
        masks = np.append(self.masks, np.uint16(0))
        covered: Array = masks[np.minimum(slots // BLOCK_PAGES, len(masks) - 1)] >> (slots % BLOCK_PAGES) & 1
        return covered.astype(bool)


def highest(slots: Array) -> int:
    return max((int(slots[span].max()) for span in spill.spans(len(slots))), default=0)


def _masks_of(slots: Array) -> Array:
    flags = spill.zeros((highest(slots) // BLOCK_PAGES + 1, BLOCK_PAGES), bool)
    for span in spill.spans(len(slots)):
        flags.reshape(-1)[slots[span]] = True
    return np.concatenate([to_masks(flags[span]) for span in spill.spans(len(flags))])


class Heap:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._claims: set[Claim] = set()
        self._abandoned = False
        self.read_times = ReadTimes()

    def open(self) -> PageFile:
        return PageFile(self._path)

    def hold(self, slots: Array, claim: Claim | None = None) -> Claim:
        """Adds slots to a claim, or to a new one. The caller makes sure that they are claimed already."""
        claim = claim or Claim()
        masks = _masks_of(slots)
        with self._lock:
            claim.add(masks)
            self._claims.add(claim)
        return claim

    def allocate(self, claim: Claim, count: int) -> Array:
        """Adds the lowest `count` free groups to the claim, and returns them."""
        with self._lock:
            taken = np.concatenate([self._taken(), np.zeros(count, "<u2")])
            groups = np.flatnonzero(taken == 0)[:count]
            masks = np.zeros(groups[-1] + 1, "<u2")
            masks[groups] = 0xFFFF
            claim.add(masks)
            self._claims.add(claim)
        self.read_times.forget(block_pages(groups))
        return groups

    def take_over(self, claim: Claim, slots: Array) -> Array:
        """Adds to the claim those of `slots` that no other claim covers, and says which they were."""
        with self._lock:
            others = self._taken(highest(slots) // BLOCK_PAGES + 1, but=claim)
            free: Array = others[slots // BLOCK_PAGES] >> (slots % BLOCK_PAGES) & 1 == 0
            claim.add(_masks_of(slots[free]))
            self._claims.add(claim)
        self.read_times.forget(slots[free])
        return free

    def release(self, claim: Claim) -> None:
        with self._lock:
            self._claims.discard(claim)
            self._free(claim.masks)

    def sweep(self) -> None:
        """Frees whatever a crash left unclaimed."""
        with self._lock:
            groups = self._path.stat().st_size // (PAGE * BLOCK_PAGES) + 1
            self._free(np.full(groups, 0xFFFF, "<u2"))

    def abandon(self) -> None:
        """The file is about to be deleted, and its name may then be another heap's."""
        with self._lock:
            self._abandoned = True

    def _taken(self, at_least: int = 1, but: Claim | None = None) -> Array:
        taken = np.zeros(max([at_least, 1, *(len(claim.masks) for claim in self._claims)]), "<u2")
        taken[0] = 0xFFFF
        for claim in self._claims - {but}:
            taken[: len(claim.masks)] |= claim.masks
        return taken

    def _free(self, masks: Array) -> None:
        unclaimed = masks & ~self._taken(len(masks))[: len(masks)]
        if self._abandoned or not unclaimed.any():
            return
        try:
            descriptor = os.open(self._path, os.O_WRONLY)
        except FileNotFoundError:
            return
        try:
            for span in spill.spans(len(unclaimed)):
                flags = to_flags(unclaimed[span]).reshape(-1)
                for start, stop in equal_runs(flags):
                    if flags[start]:
                        punch_hole(descriptor, span.start * BLOCK + start * PAGE, (stop - start) * PAGE)
        finally:
            os.close(descriptor)
