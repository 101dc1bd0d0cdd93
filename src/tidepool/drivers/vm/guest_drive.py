"""In a guest: tells the host how much of the drive the job's files take, and gives freed blocks back."""

import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress

JOB_USER = 1000
MOUNT = "/mnt"
BUSY_SECONDS, QUIET_SECONDS = 0.1, 0.5  # between looks, each of which is dear under emulation
SPARE_SHARE = 0.15  # of the drive, which is more than a job can write between two looks
STEP_BYTES = 1 << 20  # of the reports, each of which stays in the job's checkpoints
COMMIT_BYTES = 16 << 20


class Drive:
    """Made while the drive is empty."""

    def __init__(self, report: Callable[[list[object]], None]) -> None:
        self._report = report
        self._lock = threading.Lock()
        self._told: list[object] = []
        self._is_full = self._is_over = False
        self._has_written = threading.Event()
        self._marker = os.open(f"{MOUNT}/marker", os.O_WRONLY | os.O_CREAT, 0o600)
        space = os.statvfs(MOUNT)
        self._free, self._inodes = space.f_bfree * space.f_frsize, space.f_ffree
        self._room, self._dirtied = space.f_bavail * space.f_frsize, _dirtied()  # at the last look
        self.size = os.lseek(device := os.open("/dev/vdb", os.O_RDONLY), 0, os.SEEK_END)
        os.close(device)

    def start(self) -> None:
        self.look()
        for work in (self._keep_looking, self._keep_committing):
            threading.Thread(target=work, daemon=True).start()

    def tell_again(self) -> None:
        """At the next look, since the host reads only the latest news."""
        self._told = []

    def look(self, is_last: bool = False, is_full: bool = False) -> None:
        """Once it has been full it stays so, as the job may have gone on from a refused write."""
        with self._lock:
            dirtied, space = _dirtied(), os.statvfs(MOUNT)
            self._is_full |= dirtied - self._dirtied > self._room - SPARE_SHARE * self.size / 2  # perhaps
            self._room, self._dirtied = space.f_bavail * space.f_frsize, dirtied
            used = self._free - space.f_bfree * space.f_frsize
            self._is_full |= is_full or space.f_bavail * space.f_frsize < SPARE_SHARE * self.size
            self._is_full |= space.f_ffree < SPARE_SHARE * self._inodes
            news: list[object] = ["disk", max(used, 0) // STEP_BYTES * STEP_BYTES, self._is_full]
            if news != self._told and not self._is_over:
                self._report(news)
            self._told, self._is_over = news, self._is_over or is_last

    def _keep_looking(self) -> None:
        gap, written, committed = QUIET_SECONDS, 0, 0
        statistics = os.open("/sys/block/vdb/stat", os.O_RDONLY)
        while not self._is_over:
            time.sleep(gap)
            with suppress(OSError):  # memory has run out
                told, before = self._told, written
                self.look()
                written = int(os.pread(statistics, 4096, 0).split()[6]) * 512
                gap = BUSY_SECONDS if told != self._told or written - before > STEP_BYTES else QUIET_SECONDS
                if written - committed > COMMIT_BYTES:
                    committed = written
                    self._has_written.set()

    def _keep_committing(self) -> None:
        """ext4 discards a deleted file's blocks at its journal's next commit, which may be 5 s away."""
        while self._has_written.wait():
            self._has_written.clear()
            with suppress(OSError):
                os.utime(self._marker)
                os.fsync(self._marker)


def _dirtied() -> int:
    """All that was ever written, even if it was deleted before it reached the drive."""
    with open("/proc/vmstat", "rb") as counts:
        return int(counts.read().partition(b"nr_dirtied ")[2].split()[0]) * os.sysconf("SC_PAGE_SIZE")
