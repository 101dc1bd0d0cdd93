"""Collects a server's garbage without stopping it for long. See journal/where-the-time-goes.md.

A collection walks every live object, and a server that stands for 1.5 s is taken for dead. So in a large
server, what survives a collection is left out of the next. Garbage among that waits until memory grows.
"""

import asyncio
import ctypes
import gc
import threading
import time

from tidepool.process_tree import read_fields

# With Python's 700, the timers of thousands of connections live long enough to bring on full collections.
SERVER_GC_OBJECTS = 50_000
TAKEOVER_SECONDS = 8.0
COLLECT_SECONDS = 60.0
BRIEF_SECONDS = 0.05  # of a collection that may as well be repeated
WALK_SHARE = 0.0005  # of a core, which spaces out the walks over everything
DOUBLED_SECONDS = 6 * 3600.0  # between those, while the machine has memory to spare


def put_off_collections() -> None:
    """A takeover makes a million objects that all live on. Walking them would take a fifth of its time."""
    if gc.isenabled():
        gc.disable()
        timer = threading.Timer(TAKEOVER_SECONDS, gc.enable)  # the loop's might end with it first
        timer.daemon = True
        timer.start()


class Collector:
    def __init__(self) -> None:
        self._walked_at, self._resident = time.monotonic(), _resident()
        self._left_out = 0.0  # the seconds that it took to walk those objects

    def keep_collecting(self) -> None:
        """A closed connection is few objects in a cycle, with 256 KiB of buffer. Counting misses that."""
        self.collect(time.monotonic())
        asyncio.get_running_loop().call_later(COLLECT_SECONDS, self.keep_collecting)

    def collect(self, now: float) -> None:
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
        if seconds > BRIEF_SECONDS:
            gc.freeze()
            self._left_out += seconds

    def _must_walk_all(self, since: float) -> bool:
        resident = _resident()
        if _kibibytes("/proc/meminfo", "MemAvailable") < resident:
            return since > self._left_out / WALK_SHARE
        return resident > 2 * self._resident and since > DOUBLED_SECONDS


def _resident() -> int:
    return _kibibytes("/proc/self/status", "VmRSS")


def _kibibytes(file: str, field: str) -> int:
    return int(read_fields(file)[field].split()[0])
