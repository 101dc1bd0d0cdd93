"""Reading and writing a file of 4 KiB *slots*. Slot 0 stands for zeros."""

from __future__ import annotations

import ctypes
import errno
import logging
import os
from pathlib import Path

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.errors import BadCopy, Unreadable
from tidepool.checkpoint.file_systems import promises_direct_reads
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, consecutive_runs, np

log = logging.getLogger(__name__)

IN_MEMORY = 2**31  # slots from here on are in a second file, which is in memory

_PUNCH_HOLE_KEEP_SIZE = 3
_START_WRITING = 2  # SYNC_FILE_RANGE_WRITE, which neither waits nor takes a failure's report from fsync
_WRITE_BEHIND_BYTES = 32 * 2**20
# One read spans so many unwanted pages, which cost less than a second read.
_CACHED_GAP_PAGES, _UNCACHED_GAP_PAGES = 4, 32
_LONG_RUN_PAGES = 32  # on average; shorter ones are too many for a loop in Python
_HUGE_BYTES, _NUMPY_HUGE_BYTES = 2 * 2**20, 4 * 2**20  # numpy asks for huge pages from this size on
_LEAST_DIRECT_PAGES = 64  # a write past the cache waits for the disk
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
    """As a read past the page cache needs them. Huge pages spare it half of its CPU."""
    step = _HUGE_BYTES if count * PAGE >= _NUMPY_HUGE_BYTES else PAGE
    memory = np.empty(count * PAGE + step, np.uint8)
    return memory[-memory.ctypes.data % step :][: count * PAGE].reshape(-1, PAGE)


def evict(path: Path) -> None:
    """Makes the next read of a synced file go to the disk."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class PageFile:
    """Each writer opens its own, because Linux reports a failed write-back once to each open file."""

    def __init__(self, on_disk: int, in_memory: int, gap_pages: int = _CACHED_GAP_PAGES) -> None:
        """It takes both descriptors over."""
        self._descriptors = (on_disk, in_memory)
        self._path = Path(f"/proc/self/fd/{on_disk}")
        self._direct: int | None = None
        self._gap_pages = gap_pages
        self._unstarted_bytes = 0

    def uncached(self) -> PageFile:
        """For reading the disk itself, even if the file has been deleted. The page cache would hide rot."""
        on_disk = self._open_direct(os.O_RDONLY)
        if on_disk is None or not promises_direct_reads(on_disk):
            os.posix_fadvise(self._descriptors[0], 0, 0, os.POSIX_FADV_DONTNEED)
        if on_disk is None:
            on_disk = os.open(self._path, os.O_RDONLY)
        return PageFile(on_disk, os.dup(self._descriptors[1]), _UNCACHED_GAP_PAGES)

    def read(self, slots: Array, buffer: Array | None = None) -> Array:
        """Goes in the file's order, so each save that the pages come from costs about one read."""
        pages = aligned_pages(len(slots)) if buffer is None else buffer[: len(slots)]
        spill.shed_now_and_then()
        if not len(slots):
            return pages
        breaks = np.flatnonzero(slots[1:] != slots[:-1] + 1) + 1
        if len(breaks) * _LONG_RUN_PAGES < len(slots) and slots.all():
            error = self._read_long_runs(slots, [0, *breaks.tolist(), len(slots)], pages)
        else:
            error = read_short_runs(self._descriptors, slots, pages, self._gap_pages)
        if error == errno.EIO:
            raise Unreadable("The disk cannot read a copy's pages.")
        if error == errno.ENODATA:
            raise BadCopy("A copy's pages are cut short.")
        native.check(error)
        return pages

    def read_packs(self, addresses: Array) -> packs.Packs:
        """The slots in which those pages' packs lie, end to end."""
        slots, firsts = packs.slots_under(addresses), packs.first_slots(addresses)
        content = self.read(slots).reshape(-1)
        return packs.Packs(content, packs.moved(addresses, (np.searchsorted(slots, firsts) - firsts) * PAGE))

    def write(self, first: int, content: Array) -> None:
        """Bytes, from that slot on. The disk works behind it, so that little is left for `sync`."""
        spill.shed_now_and_then()
        (file, slot), whole = divmod(first, IN_MEMORY), len(content) // PAGE * PAGE
        descriptor = self._descriptors[file]
        if not file and self._direct is not None and whole >= _LEAST_DIRECT_PAGES * PAGE:
            write_all(self._direct, _aligned(content[:whole]).data, slot * PAGE)
        else:
            write_all(descriptor, content[:whole].data, slot * PAGE)
            self._unstarted_bytes += 0 if file else whole
        if rest := content[whole:].tobytes():  # as a whole page, or the kernel would read the old one first
            write_all(descriptor, memoryview(rest.ljust(PAGE, b"\0")), slot * PAGE + whole)
        if self._unstarted_bytes >= _WRITE_BEHIND_BYTES:
            self._unstarted_bytes = 0
            _libc.sync_file_range(self._descriptors[0], ctypes.c_int64(0), ctypes.c_int64(0), _START_WRITING)

    def write_past_cache(self) -> None:
        """From now on. For pages that will not be read again, since new room in the cache is dear."""
        if self._direct is None:
            self._direct = self._open_direct(os.O_WRONLY)

    def sync(self) -> None:
        os.fsync(self._descriptors[0])

    def close(self) -> None:
        for descriptor in (*self._descriptors, self._direct):
            if descriptor is not None:
                os.close(descriptor)

    def _open_direct(self, mode: int) -> int | None:
        """None if the file system has no such thing."""
        try:
            return os.open(self._path, mode | os.O_DIRECT)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            return None

    def _read_long_runs(self, slots: Array, edges: list[int], pages: Array) -> int:
        for first, start, stop in sorted(zip(slots[edges[:-1]].tolist(), edges, edges[1:], strict=False)):
            (file, slot), run = divmod(first, IN_MEMORY), pages[start:stop]
            try:
                if os.preadv(self._descriptors[file], [run.reshape(-1).data], slot * PAGE) != run.nbytes:
                    return errno.ENODATA
            except OSError as error:
                return error.errno or errno.EIO
        return 0


def read_short_runs(files: tuple[int, int], slots: Array, to: Array, gap: int) -> int:
    """A row of `to` for each slot. Returns an errno."""
    slots, size = np.ascontiguousarray(slots, np.uint32), to.shape[1]
    order = np.argsort(slots, kind="stable").astype(np.int64, copy=False)
    spare = aligned_pages(native.SPARE_PAGES * size // PAGE)
    tables = address(slots), address(order), len(slots)
    return int(native.calls().read_slots(*files, *tables, address(to), address(spare), gap, size))


def _aligned(content: Array) -> Array:
    if not content.ctypes.data % PAGE:
        return content
    copy = aligned_pages(len(content) // PAGE).reshape(-1)
    copy[:] = content
    return copy
