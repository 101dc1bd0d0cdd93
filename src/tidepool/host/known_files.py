"""Fingerprints of large files that were found right. Checking those takes a fraction of the CPU of a hash.

A disk's damage reaches a job only through a page that is read from it. So what has stayed in the page cache
since it was checked is not read again. See journal/cached-data.md.
"""

from __future__ import annotations

import ctypes
import mmap
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from weakref import finalize

from blake3 import blake3

from tidepool.checkpoint.capture.native import Key, calls
from tidepool.checkpoint.tables.arrays import PAGE, np
from tidepool.files.bundle import Entry, Kind
from tidepool.files.cursor import Cursor, Place
from tidepool.host import pagemap

LEAST_BYTES = 2**20
LEAST_MAPPED_BYTES = 16 * 2**20  # a process may have only 65,000 mappings
_WINDOW_PAGES = 512  # a fault maps its neighbours too, but only within one page table
_MADV_POPULATE_READ = 22
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_long


class _Cached:
    """Tells which pages of a file have stayed in the page cache, by a mapping that nothing else touches.

    The kernel unmaps a page before it drops it. When anyone reads it from the disk again, it stays unmapped.
    """

    def __init__(self, file: int, pages: int) -> None:
        size, zero = ctypes.c_size_t(pages * PAGE), ctypes.c_long(0)
        if (start := _libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file, zero)) == -1:
            raise OSError(ctypes.get_errno(), "The file cannot be mapped")
        finalize(self, _libc.munmap, ctypes.c_void_p(start), size)
        self._first = first = start // PAGE
        self._edges = np.array(
            [0, *range(-first % _WINDOW_PAGES or _WINDOW_PAGES, pages, _WINDOW_PAGES), pages]
        )
        self.hashes = [b""] * (len(self._edges) - 1)  # of each window's fingerprints

    def fresh_windows(self) -> Iterator[tuple[int, int, int]]:
        """The number, start and stop of each that may have come from the disk, for the caller to check."""
        starts, stops = self._first + self._edges[:-1], self._first + self._edges[1:]
        has_stayed = np.zeros(len(starts), bool)
        with open("/proc/self/pagemap", "rb", buffering=0) as file:
            for runs in pagemap.scan(file.fileno(), starts[0] * PAGE, stops[-1] * PAGE, pagemap.IS_PRESENT):
                ends = np.append(runs[:, 1], 0)
                has_stayed |= ends[np.searchsorted(runs[:, 0], starts, side="right") - 1] >= stops
        return map(self._mapped, np.flatnonzero(~has_stayed).tolist())

    def _mapped(self, window: int) -> tuple[int, int, int]:
        """A page that it fails to map is only checked again."""
        start, stop = self._edges[window : window + 2].tolist()
        calls().madvise((self._first + start) * PAGE, (stop - start) * PAGE, _MADV_POPULATE_READ)
        return window, start, stop


class KnownFiles:
    """All of it blocks."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._key: Key | None = None
        self._right: dict[bytes, bytes] = {}
        self._seen: dict[bytes, bytes] = {}
        self._cached: dict[bytes, _Cached] = {}

    def unknown(self, entries: list[Entry]) -> list[Entry]:
        """Leaves out the large files that are still as they were confirmed."""
        self._seen = {}
        with Cursor() as cursor:
            known = {entry.path for entry in entries if self._is_as_before(cursor, entry)}
        return [
            each
            for each in entries
            if (each.target if each.kind is Kind.HARD_LINK else each.path) not in known
        ]

    def confirm(self) -> None:
        """Call once all that `unknown` returned has been found right."""
        self._right |= self._seen

    def unmap(self) -> None:
        """From any thread. A mapping would keep a deleted file's disk, and count as the agent's memory."""
        self._cached = {}

    def _is_as_before(self, cursor: Cursor, entry: Entry) -> bool:
        if entry.kind is not Kind.FILE or entry.data_bytes < max(LEAST_BYTES, entry.size // 2):
            return False
        with cursor.file(Place(self._folder, entry.path)) as file:
            seen = self._seen[entry.path] = self._print_of(entry.path, file)
        return seen == self._right.get(entry.path)

    def _print_of(self, path: bytes, file: int) -> bytes:
        """It depends on where the file is mapped, so a new mapping costs one hash of the content."""
        pages, rest = divmod(size := (status := os.fstat(file)).st_size, PAGE)
        tail = b"%d " % size + os.pread(file, rest, pages * PAGE)
        known = self._cached
        cached, fresh = known.pop(path, None), None  # until each window that it maps has been checked
        if LEAST_MAPPED_BYTES <= size <= status.st_blocks * 512:  # a mapping would fill a hole in tmpfs
            with suppress(OSError):
                fresh = (cached := cached or _Cached(file, pages)).fresh_windows()
        if cached and fresh:
            for window, start, stop in fresh:
                cached.hashes[window] = self._hash_of(file, start, stop)
            known[path], hashes = cached, cached.hashes
        else:
            starts = range(0, pages, _WINDOW_PAGES)
            hashes = [self._hash_of(file, start, min(start + _WINDOW_PAGES, pages)) for start in starts]
        return blake3(b"".join([tail, *hashes])).digest()

    def _hash_of(self, file: int, start: int, stop: int) -> bytes:
        key = self._key = self._key or Key()
        return blake3(key.fingerprints_in(file, np.arange(start, stop)).tobytes()).digest()
