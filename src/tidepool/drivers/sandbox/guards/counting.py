"""Spaces out the counts of a job's memory where they are dear.

To share out what forked processes have in common, the kernel visits every page of each. For 64 workers with
1.5 GB that takes seconds of CPU. See journal/pause-by-shape.md.
"""

import time
from resource import getpagesize

from tidepool import process_tree
from tidepool.drivers.interface import Launch, Use
from tidepool.drivers.sandbox.guards import usage
from tidepool.model.job import Outcome

DEAR_SECONDS = 0.02  # of CPU
SHARE = 0.002  # of a core
_GROWTH = 1 / 8  # that the last count may lag behind
_FAULTS, _MAJOR_FAULTS, _RESIDENT = 7, 9, 21  # among the fields of `stat` that follow the name


def is_dear(use: Use) -> bool:
    return use.counting_seconds > DEAR_SECONDS


class MemoryCount:
    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._due_at, self._counted = 0.0, 0
        self._pages: dict[int, tuple[int, int]] = {}  # before the last count

    def check(self, pids: list[int]) -> Outcome | None:
        """As `usage.check_memory`, which it skips for a while if the job has taken few new pages."""
        pages = {pid: _faults_and_size(pid) for pid in pids} if is_dear(self._launch.use) else {}
        if pages and self._pages and time.monotonic() < self._due_at:
            pairs = (zip(now, self._pages.get(pid, (0, 0)), strict=True) for pid, now in pages.items())
            growth = sum(max(now - then, 0) for each in pairs for now, then in each) * getpagesize()
            if growth <= min(_GROWTH * self._counted, usage.memory_limit(self._launch) - self._counted):
                return None
        began = time.thread_time()
        verdict = usage.check_memory(pids, self._launch)
        cost = self._launch.use.counting_seconds = time.thread_time() - began
        self._due_at = time.monotonic() + cost / SHARE
        self._pages, self._counted = pages, self._launch.use.memory
        return verdict


def _faults_and_size(pid: int) -> tuple[int, int]:
    """In pages. A copy of a shared one shows only as a fault, and a huge one only in the size."""
    if not (fields := process_tree.read(f"/proc/{pid}/stat").rpartition(")")[2].split()):
        return 0, 0
    if fields[0] == "Z":  # its other threads may live on
        thread = process_tree.read(f"/proc/{process_tree.living_thread(pid)}/stat")
        fields = thread.rpartition(")")[2].split() or fields
    return int(fields[_FAULTS]) + int(fields[_MAJOR_FAULTS]), int(fields[_RESIDENT])
