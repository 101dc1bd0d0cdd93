"""Reading from the disk itself, and remembering when (rule 4). The page cache would hide rot."""

from __future__ import annotations

import errno
import mmap
import os
import threading
import time
from pathlib import Path

from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, np

SMALL_COPY_BYTES = 128 * 2**20
# Rule 4 allows a minute and half an hour. The rest is for the save to be committed in.
SMALL_COPY_SECONDS = 30.0
ANY_COPY_SECONDS = 25 * 60.0


def trusted_seconds(copy_bytes: int) -> float:
    return SMALL_COPY_SECONDS if copy_bytes <= SMALL_COPY_BYTES else ANY_COPY_SECONDS


def now() -> float:
    """Counts the time for which the machine was suspended too."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def open_uncached(path: Path) -> int:
    """Read it only into `aligned_pages`."""
    try:
        return os.open(path, os.O_RDONLY | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    evict(path)
    return os.open(path, os.O_RDONLY)


def evict(path: Path) -> None:
    """Makes the next read of a synced file go to the disk."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def aligned_pages(count: int) -> Array:
    memory = mmap.mmap(-1, max(count, 1) * PAGE, mmap.MAP_PRIVATE)
    return np.frombuffer(memory, np.uint8).reshape(-1, PAGE)[:count]


class ReadTimes:
    """When each slot was last read back from the disk and found right."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._seconds: Array = np.zeros(0, np.uint32)  # 0 for never

    def note(self, slots: Array, moment: float) -> None:
        with self._lock:
            if len(slots) and (needed := int(slots.max()) + 1) > len(self._seconds):
                longer = spill.zeros(needed + needed // 4, np.uint32)
                longer[: len(self._seconds)] = self._seconds
                self._seconds = longer
            self._seconds[slots] = int(moment)

    def forget(self, slots: Array) -> None:
        with self._lock:
            self._seconds[slots[slots < len(self._seconds)]] = 0

    def are_since(self, slots: Array, moment: float) -> Array:
        with self._lock:
            known = slots < len(self._seconds)
            fresh = np.zeros(slots.shape, bool)
            fresh[known] = self._seconds[slots[known]] >= max(moment, 1)
            return fresh
