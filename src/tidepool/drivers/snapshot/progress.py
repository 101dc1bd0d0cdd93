"""Tells a restore that is stuck from one that is large, or whose host is slow, busy or paused."""

import os
import time

from tidepool import process_tree
from tidepool.model.job import Cause, Outcome

# With no progress, a rehearsal may spend so long with nothing to do, or computing.
IDLE_SECONDS, CPU_SECONDS = 10.0, 30.0
IMAGE_BYTES_A_SECOND = 100_000  # for which it may compute longer: the image grows with files and mappings
PATIENCE = 3  # a real restore has so many times as long, since its host may be slower than the runner
STARVED_SECONDS = 600.0  # whatever it waits for
LOOK_SECONDS = 1.0
_STATE, _USER_TIME, _SYSTEM_TIME, _RESIDENT = 0, 11, 12, 21  # in a thread's `stat`, after its name


class Progress:
    """Progress is more tasks or more memory than ever before, or more read of the snapshot."""

    def __init__(self, image_bytes: int, is_rehearsal: bool) -> None:
        patience = 1 if is_rehearsal else PATIENCE
        self._most_idle = patience * IDLE_SECONDS
        self._most_cpu = patience * (CPU_SECONDS + image_bytes / IMAGE_BYTES_A_SECOND)
        self._looked_at = time.monotonic()
        self._peaks: tuple[int, ...] = (0, 0, 0)
        self._cpu_before = self._idle = self._waited = 0.0

    def check(self, pids: list[int], bytes_read: int, waits_for_agent: bool) -> Outcome | None:
        """It blocks."""
        if (gap := time.monotonic() - self._looked_at) < LOOK_SECONDS:
            return None
        self._looked_at, gap = self._looked_at + gap, min(gap, 2 * LOOK_SECONDS)  # the agent may have paused
        processes = list(filter(None, map(_threads_of, pids)))
        threads = [thread for process in processes for thread in process]
        ticks = sum(int(each[_USER_TIME]) + int(each[_SYSTEM_TIME]) for each in threads)
        cpu = ticks / os.sysconf("SC_CLK_TCK")
        signs = len(threads), sum(int(each[0][_RESIDENT]) for each in processes), bytes_read
        if (peaks := tuple(map(max, signs, self._peaks))) != self._peaks:
            self._peaks, self._cpu_before, self._idle, self._waited = peaks, cpu, 0.0, 0.0
            return None
        self._waited += gap
        if not (waits_for_agent or any(each[_STATE] in "RD" for each in threads)):
            self._idle += gap
        if self._idle > self._most_idle or cpu - self._cpu_before > self._most_cpu:
            return Outcome(Cause.CANNOT_RESTORE, detail=f"it made no progress for {self._waited:.0f} s")
        if self._waited > STARVED_SECONDS:
            return Outcome(Cause.LOST, detail="the host was too busy or too slow to restore it")
        return None


def _threads_of(pid: int) -> list[list[str]]:
    lines = (process_tree.read(f"/proc/{pid}/task/{thread}/stat") for thread in process_tree.threads(pid))
    return [line.rpartition(")")[2].split() for line in lines if line]
