"""Where a runner holds pages until a holder has them: in memory, and past its limit packed in a file.

A page's place is its *slot*. Slots are used again from save to save, since touching new memory costs ten
times as much as copying a page. A slot is free once no `Holding` names it.
"""

from __future__ import annotations

import ctypes
import mmap
import os
import resource
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple
from weakref import WeakSet, finalize

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import IN_FILE, PACKED, address
from tidepool.checkpoint.errors import NoCopy
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, in_parallel, np
from tidepool.checkpoint.tables.spans import pages_of

MAX_THREADS = 8
_FIRST_SLOT = 1  # after a page of zeros
MAP_NORESERVE, _MADV_WIPEONFORK, _MADV_POPULATE_WRITE = 0x4000, 18, 23
_FREED_AT_ONCE = 8192
_MOVED = IN_FILE + IN_FILE // 2  # added to a slot, for the place in the file that it is moved to
_FILE_SLOTS = PACKED // BLOCK_PAGES
_WRITE_BEHIND = 3  # SYNC_FILE_RANGE_WAIT_BEFORE, and SYNC_FILE_RANGE_WRITE
_LIMITED_PAGES = 2**15
_SMALL_SLOTS = 2**14  # the first ones, where a huge page would be mostly waste
_CHUNK = 256  # pages that are given back together


class Limits(NamedTuple):
    memory: int = 2**62  # in all
    disk: int = 2**62  # more than the file has already
    spares_pause: bool = True  # with threads, whose CPU is spent in vain if jobs have every core


class Holding:
    """Sixteen slots for each row, with 0 for a page that is not held."""

    def __init__(self, pages: HeldPages, slots: Array) -> None:
        self.slots = slots
        self.used = slots[slots != 0]
        pages.claim(self)


class HeldPages:
    def __init__(self, folder: Path) -> None:
        self.kept = 0  # so many slots stay in memory though they are free, for the next capture
        self.is_damaged = False  # so the next capture must not build on what is held
        self.is_closing = False
        self._most = _most_pages()
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_NORESERVE
        self._memory = mmap.mmap(-1, (_FIRST_SLOT + self._most) * PAGE, flags)
        self._memory.madvise(_MADV_WIPEONFORK)  # or starting a sandbox would make every page fault again
        self._memory.madvise(mmap.MADV_DONTDUMP)
        if self._most > _SMALL_SLOTS:
            with suppress(OSError):  # a kernel may have no huge pages, which cost a quarter as much to take
                self._memory.madvise(mmap.MADV_HUGEPAGE, (_FIRST_SLOT + _SMALL_SLOTS) * PAGE)
        with tempfile.TemporaryFile(dir=folder) as file:
            self.pool = native.Pool(address(np.frombuffer(self._memory, np.uint8)), os.dup(file.fileno()))
        finalize(self, os.close, self.pool.file)
        self._pack_slots = np.frombuffer(mmap.mmap(-1, _FILE_SLOTS, flags), np.uint8)  # how many each takes
        self.pool.pack_slots = address(self._pack_slots)
        self._lock = threading.RLock()  # a collection may end a holding at any moment
        self._holdings: WeakSet[Holding] = WeakSet()
        self._touched = np.zeros(0, bool)  # for each chunk from the first slot on
        self._moved = np.zeros(0, np.int64)  # the chunks whose pages are now in the file; replaced whole
        self._captures = self._steps = self._file_pages = self._resident = 0
        self._listed = np.zeros(0, np.uint32)  # the free slots in memory, as a capture found them
        self._is_revoked = self._has_helpers = False

    @property
    def memory_bytes(self) -> int:
        return int(self._touched.sum()) * _CHUNK * PAGE

    @property
    def file_bytes(self) -> int:
        return (self._file_pages + len(self._moved) * _CHUNK) * PAGE

    @property
    def is_filling(self) -> bool:
        return bool(self._captures)

    def claim(self, holding: Holding) -> None:
        with self._lock:
            self._holdings.add(holding)
        finalize(holding, self._end_holding).atexit = False

    @contextmanager
    def filling(self, limits: Limits) -> Iterator[None]:
        """For one capture at a time. Its slots are free again afterwards, unless a `Holding` has them."""
        with self._lock:
            assert not self._captures
            self._captures += 1
        in_memory, in_file = self._in_use()
        self._resident = int(np.count_nonzero(~np.isin(np.flatnonzero(in_memory) // _CHUNK, self._moved)))
        moved = (self._moved[:, None] * _CHUNK + np.arange(_CHUNK)).reshape(-1)
        in_memory = _flags(np.concatenate([np.flatnonzero(in_memory), moved])) if len(moved) else in_memory
        listed = self._listed = (np.flatnonzero(~in_memory) + _FIRST_SLOT).astype(np.uint32)
        free = max(min(limits.memory // PAGE, self._most - len(moved)) - self._resident, 0)
        self.pool.in_memory = native.Supply(address(listed), len(listed), _FIRST_SLOT + len(in_memory), free)
        gaps = np.flatnonzero(~in_file).astype(np.uint32)
        more = min(len(gaps) + limits.disk // PAGE, len(gaps) + _FILE_SLOTS - len(in_file))
        self.pool.in_file = native.Supply(address(gaps), len(gaps), len(in_file), more)
        try:
            yield
        finally:
            with self._lock:
                self._captures -= 1
                self._note_touched()
                self._file_pages += self.pool.in_file.taken
                self.trim()

    @contextmanager
    def working(self) -> Iterator[None]:
        """For each step of a capture. Between them it may wait long, so its pages count and can be moved."""
        with self._lock:
            self._steps += 1
        try:
            yield
        finally:
            with self._lock:
                self._steps -= 1
                if self._captures and not self._steps:
                    self._note_touched()

    def restrict(self, memory: int) -> None:
        """Lowers the limit of a capture, between its reads."""
        supply = self.pool.in_memory
        supply.limit = min(supply.limit, max(memory // PAGE - self._resident, supply.taken))

    def prefault(self, free_pages: int, memory: int) -> None:
        """Has the kernel find memory for so many free slots now, and not during the pause."""
        wanted = min(int(self._in_use()[0].sum()) + free_pages, memory // PAGE, self._most)
        for chunk in range(wanted // _CHUNK):
            with self._lock:
                if self.is_closing or self._is_revoked or self._captures:
                    return
                self.kept = max(self.kept, (chunk + 1) * _CHUNK)
                if chunk == len(self._touched):
                    self._touched = np.append(self._touched, False)
                if not (self._touched[chunk] or chunk in self._moved):
                    self._touched[chunk] = True
                    start = self.pool.memory + (_FIRST_SLOT + chunk * _CHUNK) * PAGE
                    native.calls().madvise(start, _CHUNK * PAGE, _MADV_POPULATE_WRITE)  # content is kept

    def move_out(self, memory: float, disk: float) -> None:
        """Moves at most `disk` to the file, until only `memory` is left. Readers may go on meanwhile."""
        with suppress(OSError):  # then they stay until they have been saved
            while self.memory_bytes > memory and (disk := disk - _CHUNK * PAGE) >= 0:
                with self._lock:
                    if self.is_closing or self._steps or not self._touched.any():
                        return
                    self.restrict(0)  # a capture that waits must not fill a chunk that has been moved
                    chunk = int(np.flatnonzero(self._touched)[-1])
                    first = _FIRST_SLOT + chunk * _CHUNK
                    content = self._memory[first * PAGE : (first + _CHUNK) * PAGE]
                    if os.pwrite(self.pool.file, content, (_MOVED - IN_FILE + first) * PAGE) < len(content):
                        return
                    self._moved, self._touched[chunk] = np.append(self._moved, chunk), False
                    self._give_back(range(first, first + _CHUNK))

    def write_behind(self) -> None:
        """Keeps the file from using up the dirty pages that the kernel allows before writers wait."""
        native.calls().sync_file_range(self.pool.file, ctypes.c_int64(0), ctypes.c_int64(0), _WRITE_BEHIND)

    def read(self, slots: Array, buffer: Array) -> Array:
        """Copies those pages to the start of `buffer`. Those from the file are not verified."""
        slots, pages = np.ascontiguousarray(slots, np.uint32), buffer[: len(slots)]
        assert pages.nbytes == len(slots) * PAGE
        moved, error = None, 0
        while moved is not self._moved:  # or some may have been moved while they were read
            now = slots
            if len(moved := self._moved):
                is_moved = np.isin((slots.astype(np.int64) - _FIRST_SLOT) // _CHUNK, moved)
                now = np.where(is_moved, slots + np.uint32(_MOVED), slots)
            error = native.calls().gather(
                ctypes.byref(self.pool), packs.packer(), address(now), len(now), address(pages)
            )
        if self._is_revoked:
            raise NoCopy("The runner has given the checkpoint's memory back.")
        native.check(error)
        return pages

    def pack(
        self, slots: Array, key: native.Key, prints: Array, rows: Array, room: Array
    ) -> packs.Packs | None:
        """None if the pages are not all in their slots, with those fingerprints. `read` can then tell why."""
        is_in_place = not (len(self._moved) or self._is_revoked)
        return packs.pack_held(self.pool, slots, key, prints, rows, room) if is_in_place else None

    def used_bytes(self) -> int:
        """The memory and disk that would be left if all that is free were given back."""
        in_memory, in_file = self._in_use()
        return (len(np.unique(np.flatnonzero(in_memory) // _CHUNK)) * _CHUNK + len(in_file)) * PAGE

    def revoke(self) -> None:
        """Gives everything back at once. Whoever is still reading gets `NoCopy`."""
        with self._lock:
            self._is_revoked, self.kept = True, 0
            self._holdings.clear()
            self.trim(MAX_THREADS)

    def trim(self, threads: int = 1) -> None:
        with self._lock:
            if self._captures:
                return
            in_memory, in_file = self._in_use()
            used = np.zeros(len(self._touched) * _CHUNK, bool)
            used[: len(in_memory)] = in_memory
            had_moved = bool(len(self._moved))
            if had_moved:
                self._moved = self._moved[used.reshape(-1, _CHUNK)[self._moved].any(axis=1)]
            used[: self.kept] = True
            idle = self._touched & ~used.reshape(-1, _CHUNK).any(axis=1)
            self._touched &= ~idle
            edges = np.flatnonzero(np.diff(idle, prepend=False, append=False)) * _CHUNK + _FIRST_SLOT
            runs = [range(*run) for run in edges.reshape(-1, 2).tolist()]
            parts = [
                run[at : at + _FREED_AT_ONCE] for run in runs for at in range(0, len(run), _FREED_AT_ONCE)
            ]
            self._has_helpers = threads > 1
            try:
                in_parallel(self._give_back, parts, threads)
            finally:
                self._has_helpers = False
            # Only if it must, or it might wait for a busy disk for nothing.
            if (had_moved or self._file_pages > len(in_file)) and not len(self._moved):
                with suppress(OSError):  # it goes with the instance anyway
                    os.ftruncate(self.pool.file, len(in_file) * PAGE)
                self._file_pages = len(in_file)

    def _end_holding(self) -> None:
        """A collection may call it on one of `trim`'s own threads, which would wait for the lock for ever."""
        if not self._has_helpers:
            self.trim()

    def _give_back(self, slots: range) -> None:
        native.calls().madvise(self.pool.memory + slots.start * PAGE, len(slots) * PAGE, mmap.MADV_DONTNEED)

    def _in_use(self) -> tuple[Array, Array]:
        """Flags for the slots in memory and in the file, each up to the last that is in use."""
        with self._lock:
            slots = np.concatenate([np.zeros(0, np.uint32), *(each.used for each in self._holdings)])
        is_in_file = slots >= IN_FILE
        in_file = slots[is_in_file] - np.uint32(IN_FILE)
        firsts = np.flatnonzero(_flags(in_file[in_file >= PACKED] % PACKED // BLOCK_PAGES))
        in_packs = pages_of(np.stack([firsts, firsts + self._pack_slots[firsts]], axis=1))
        return _flags(slots[~is_in_file] - _FIRST_SLOT), _flags(
            np.append(in_file[in_file < PACKED], in_packs)
        )

    def _note_touched(self) -> None:
        supply, listed = self.pool.in_memory, self._listed
        fresh, taken = supply.fresh - _FIRST_SLOT, min(supply.taken, supply.limit)
        stop = -(-(fresh + max(taken - len(listed), 0)) // _CHUNK)
        touched = np.concatenate([self._touched, np.zeros(max(stop - len(self._touched), 0), bool)])
        touched[(listed[:taken] - _FIRST_SLOT) // _CHUNK] = True
        touched[fresh // _CHUNK : stop] = True
        touched[self._moved] = False
        self._touched = touched


def _most_pages() -> int:
    """Addresses that are never used cost nothing, unless they are limited or the kernel must back each."""
    is_strict = Path("/proc/sys/vm/overcommit_memory").read_text().strip() == "2"
    is_limited = resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY
    return _LIMITED_PAGES if is_strict or is_limited else os.sysconf("SC_PHYS_PAGES")


def _flags(indices: Array) -> Array:
    flags = np.zeros(int(indices.max()) + 1 if len(indices) else 0, bool)
    flags[indices] = True
    return flags
