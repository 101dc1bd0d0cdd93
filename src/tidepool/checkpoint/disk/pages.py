"""Reading and writing a file of 4 KiB *slots*. Slot 0 stands for zeros."""

from __future__ import annotations

import ctypes
import errno
import logging
import os
from pathlib import Path

from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, consecutive_runs, np

log = logging.getLogger(__name__)

IN_MEMORY = 2**31  # slots from here on are in a second file, which is in memory

_PUNCH_HOLE_KEEP_SIZE = 3
_START_WRITING = 2  # SYNC_FILE_RANGE_WRITE, which neither waits nor takes a failure's report from fsync
_WRITE_BEHIND_BYTES = 32 * 2**20
# One read spans so many unwanted pages, which cost less than a second read.
_CACHED_GAP_PAGES, _UNCACHED_GAP_PAGES = 4, 32
_SPARE_PAGES = 256  # that they are read into
_MAX_BUFFERS = 1000  # of one read; Linux takes 1,024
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


def aligned_pages(count: int) -> Array:
    """As a read past the page cache needs them."""
    memory = np.empty((count + 1) * PAGE, np.uint8)
    return memory[-memory.ctypes.data % PAGE :][: count * PAGE].reshape(-1, PAGE)


def evict(path: Path) -> None:
    """Makes the next read of a synced file go to the disk."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class PageFile:
    """Each writer opens its own, because Linux reports a failed write-back once to each open file."""

    def __init__(self, on_disk: int, in_memory: int, gap_pages: int = _CACHED_GAP_PAGES) -> None:
        """It takes both descriptors over."""
        self._descriptors = (on_disk, in_memory)
        self._gap_pages = gap_pages
        self._unstarted_bytes = 0

    def uncached(self) -> PageFile:
        """For reading the disk itself, even if the file has been deleted. The page cache would hide rot."""
        path = Path(f"/proc/self/fd/{self._descriptors[0]}")
        try:
            on_disk = os.open(path, os.O_RDONLY | os.O_DIRECT)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            evict(path)
            on_disk = os.open(path, os.O_RDONLY)
        return PageFile(on_disk, os.dup(self._descriptors[1]), _UNCACHED_GAP_PAGES)

    def read(self, slots: Array, buffer: Array | None = None) -> Array:
        """Goes in the file's order, so each save that the pages come from costs about one read."""
        pages = aligned_pages(len(slots)) if buffer is None else buffer[: len(slots)]
        spill.shed_now_and_then()
        if not len(slots):
            return pages
        starts = np.flatnonzero(np.concatenate(([True], (slots[1:] != slots[:-1] + 1) | (slots[:-1] == 0))))
        firsts = slots[starts]
        order = np.argsort(firsts)
        runs = np.stack([firsts, starts, np.append(starts[1:], len(slots))], axis=1)[order].tolist()
        content, spare = pages.reshape(-1).data, memoryview(b"")
        buffers: list[memoryview] = []
        first = end = skipped = 0
        for slot, start, stop in runs:
            if not slot:
                pages[start] = 0
                continue
            gap = slot - end
            if not (buffers and 0 <= gap <= self._gap_pages and skipped + gap <= _SPARE_PAGES) or (
                len(buffers) >= _MAX_BUFFERS
            ):
                self._read_into(buffers, first, end)
                buffers, first, skipped = [], slot, 0
            elif gap:
                spare = spare or aligned_pages(_SPARE_PAGES).reshape(-1).data
                buffers.append(spare[skipped * PAGE : (skipped + gap) * PAGE])
                skipped += gap
            buffers.append(content[start * PAGE : stop * PAGE])
            end = slot + stop - start
        self._read_into(buffers, first, end)
        return pages

    def write(self, slots: Array, pages: Array) -> None:
        """The disk works behind it, so that little is left for `sync`."""
        spill.shed_now_and_then()
        for start, stop in consecutive_runs(slots):
            file, slot = divmod(int(slots[start]), IN_MEMORY)
            write_all(self._descriptors[file], pages[start:stop].reshape(-1).data, slot * PAGE)
            self._unstarted_bytes += 0 if file else (stop - start) * PAGE
        if self._unstarted_bytes >= _WRITE_BEHIND_BYTES:
            self._unstarted_bytes = 0
            _libc.sync_file_range(self._descriptors[0], ctypes.c_int64(0), ctypes.c_int64(0), _START_WRITING)

    def sync(self) -> None:
        os.fsync(self._descriptors[0])

    def close(self) -> None:
        for descriptor in self._descriptors:
            os.close(descriptor)

    def _read_into(self, buffers: list[memoryview], first: int, end: int) -> None:
        file, slot = divmod(first, IN_MEMORY)
        try:
            length = os.preadv(self._descriptors[file], buffers, slot * PAGE) if buffers else 0
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise BadCopy("The disk cannot read a copy's pages.") from error
        if length != (end - first) * PAGE:
            raise BadCopy("A copy's pages are cut short.")
