"""Keeps a job's large files mapped from one capture to the next: reading them is then four times as quick.

A mapping would also keep a deleted file's memory or disk in use. So a file is mapped only once it has lasted
from one capture to another, and a thread lets go of it as soon as the kernel reports that it was deleted.
"""

from __future__ import annotations

import ctypes
import mmap
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from weakref import finalize

from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import BLOCK, PAGE, np
from tidepool.checkpoint.tables.entries import MAX_PAGES

MIN_BYTES = 2 * 2**20
_MAX_BYTES = MAX_PAGES * PAGE  # a few vast sparse files would use up the agent's addresses
_MAX_MAPPINGS = 64  # each takes two descriptors
_OUTGROWN = 1.25
_IN_ATTRIB = 4  # which a change in the number of links raises
_libc = ctypes.CDLL(None)

Identity = tuple[int, int]  # a device and an inode


class Mapping:
    """It lasts as long as anything refers to it."""

    def __init__(self, file: int, size: int, watch: int) -> None:
        self._bytes = np.frombuffer(mmap.mmap(file, size, prot=mmap.PROT_READ), np.uint8)
        self.address, self.blocks, self.watch = address(self._bytes), size // BLOCK, watch
        self.file = os.dup(file)
        finalize(self, os.close, self.file).atexit = False  # the watching thread may outlast that


class Mappings:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._kept: dict[Identity, Mapping] = {}  # no other file can get the identity of one that is mapped
        self._seen: set[Identity] = set()
        self._seen_before: set[Identity] = set()
        self._events = -1

    def of(self, identity: Identity, size: int, open_it: Callable[[], int]) -> Mapping | None:
        self._seen.add(identity)
        with self._lock:
            kept = self._kept.get(identity)
            has_room = size <= _MAX_BYTES and (kept or len(self._kept) < _MAX_MAPPINGS)
            is_good = kept and size <= kept.blocks * BLOCK * _OUTGROWN
            if identity in self._seen_before and has_room and not is_good:
                with suppress(OSError, ValueError):  # it is then read, which is only slower
                    self._map(identity, size, open_it())
            return self._kept.get(identity)

    def turn(self) -> None:
        """Call after each capture. It lets go of the files that were not in it."""
        self._seen_before, self._seen = self._seen, set()
        self._let_go(lambda identity, _: identity not in self._seen_before)

    def close(self) -> None:
        self._let_go(lambda *_: True)

    def _map(self, identity: Identity, size: int, file: int) -> None:
        try:
            status = os.fstat(file)
            events = self._events if self._events >= 0 else _libc.inotify_init1(os.O_CLOEXEC)
            watch = _libc.inotify_add_watch(events, b"/proc/self/fd/%d" % file, _IN_ATTRIB)
            try:
                if watch >= 0 and (status.st_dev, status.st_ino) == identity:
                    self._kept[identity] = Mapping(file, size, watch)
            finally:
                if self._events < 0 and self._kept:
                    self._events = events
                    threading.Thread(target=self._watch, name="mappings", daemon=True).start()
                elif self._events < 0 <= events:
                    os.close(events)
        finally:
            os.close(file)

    def _watch(self) -> None:
        while os.read(self._events, 4096):  # removing a watch is an event too
            self._let_go(lambda _, mapping: not os.fstat(mapping.file).st_nlink)
            with self._lock:
                if not self._kept:
                    os.close(self._events)
                    self._events = -1
                    return

    def _let_go(self, is_unwanted: Callable[[Identity, Mapping], bool]) -> None:
        with self._lock:
            gone = [self._kept.pop(key) for key, each in list(self._kept.items()) if is_unwanted(key, each)]
            for mapping in gone:
                _libc.inotify_rm_watch(self._events, mapping.watch)
