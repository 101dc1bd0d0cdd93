"""Collects a server's garbage without stopping it for long. See journal/bounded-steps.md.

A collection walks every live object, and a server that stands for 1.5 s is taken for dead. So in a large
server, what survives a collection is left out of the next. Garbage among that is rare, but for a core that
has been thrown away, and waits until memory grows.
"""

import asyncio
import ctypes
import gc
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from tidepool.process_tree import read_fields

# With Python's 700, the timers of thousands of connections live long enough to bring on full collections.
SERVER_GC_OBJECTS = 50_000
TAKEOVER_SECONDS = 8.0
COLLECT_SECONDS, COUNT_SECONDS = 60.0, 2.0
MANY_OBJECTS, TOO_MANY_OBJECTS = 150_000, 300_000  # to walk at once
OBJECT_SECONDS = 0.5e-6
BRIEF_SECONDS = 0.05  # of a collection that may as well be repeated
WALK_SHARE = 0.0005  # of a core, which spaces out the walks over everything
DOUBLED_SECONDS = 6 * 3600.0  # between those, while the machine has memory to spare

_terms: list[None] = []  # that this process leads
_ventures: list[None] = []


def put_off_collections() -> None:
    """A takeover makes a million objects that all live on. Walking them would take a fifth of its time."""
    if gc.isenabled():
        gc.disable()
        timer = threading.Timer(TAKEOVER_SECONDS, gc.enable)  # the loop's might end with it first
        timer.daemon = True
        timer.start()


@contextmanager
def leading() -> Iterator[None]:
    """The whole pool would wait for a walk over everything, so meanwhile only a lack of memory starts one."""
    _terms.append(None)
    try:
        yield
    finally:
        _terms.pop()


@contextmanager
def venture() -> Iterator[None]:
    """What is built meanwhile may all be thrown away, so none of it is left out of later collections."""
    _ventures.append(None)
    try:
        yield
    finally:
        _ventures.pop()


class Collector:
    def __init__(self) -> None:
        self._walked_at, self._resident = time.monotonic(), _resident()
        self._collected_at, self._blocks = self._walked_at, 0
        self._left_out = 0.0  # the seconds that it takes to walk those objects

    def keep_collecting(self) -> None:
        self.review(time.monotonic())
        asyncio.get_running_loop().call_later(COUNT_SECONDS, self.keep_collecting)

    def review(self, now: float) -> None:
        """A failed connection is few objects in a cycle, with 256 KiB of buffer. Counting misses that."""
        if _ventures:
            return
        is_due, blocks = now >= self._collected_at + COLLECT_SECONDS, sys.getallocatedblocks()
        if not is_due and blocks < self._blocks + SERVER_GC_OBJECTS:  # since counting is a walk too
            self._blocks = min(blocks, self._blocks)
            return
        self._blocks, count = blocks, _count_objects()
        if count > (TOO_MANY_OBJECTS if gc.isenabled() else MANY_OBJECTS):
            gc.freeze()
            self._left_out += count * OBJECT_SECONDS
        elif gc.isenabled() and (is_due or count > MANY_OBJECTS):
            self.collect(now)

    def collect(self, now: float) -> None:
        self._collected_at = now
        if self._left_out and self._must_walk_all(now - self._walked_at):
            gc.unfreeze()
            self._left_out = 0.0
        began = time.thread_time()
        gc.collect()
        seconds = time.thread_time() - began
        # Each TLS read takes 256 KiB and keeps a few bytes of it, which leaves ever more holes in the heap.
        ctypes.CDLL(None).malloc_trim(0)
        if not self._left_out:
            self._walked_at, self._resident = now, _resident()
        if seconds > BRIEF_SECONDS or _count_objects() > MANY_OBJECTS:
            gc.freeze()
            self._left_out += seconds

    def _must_walk_all(self, since: float) -> bool:
        resident = _resident()
        if _kibibytes("/proc/meminfo", "MemAvailable") < resident:
            return since > self._left_out / WALK_SHARE
        return resident > 2 * self._resident and since > DOUBLED_SECONDS and not _terms


def _count_objects() -> int:
    """In one call, so that no thread runs while the list exists: a tuple that it was building would fail."""
    return sum(map(len, map(gc.get_objects, [None])))


def _resident() -> int:
    return _kibibytes("/proc/self/status", "VmRSS")


def _kibibytes(file: str, field: str) -> int:
    return int(read_fields(file)[field].split()[0])
