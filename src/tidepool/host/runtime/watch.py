"""Holds a running job to its limits, and looks no more often than it must. All of it blocks."""

import time

from tidepool.host.runtime import host_memory, usage
from tidepool.host.runtime.cgroups import JobCgroup
from tidepool.host.runtime.interface import Launch
from tidepool.model.job import Cause, Outcome

SHORTEST_GAP_SECONDS, LONGEST_GAP_SECONDS = 0.25, 5.0
GAP_OF_AGE = 1 / 8  # a job that is far too large mostly shows it as it starts
DISK_CHECK_SHARE = 0.0003  # of a core, which spaces out the walks of a large directory
YOUNG_DISK_CHECK_SHARE = 0.02
MAX_DISK_CHECK_GAP_SECONDS = 60.0
LEAST_SLEEP_SECONDS = 0.1
# The kernel freezes every thread for it, which cuts blocked writes short.
SUSPENDED = Outcome(Cause.LOST, detail="the host was suspended")


class Watch:
    """Sampling need not save the host: a cgroup or an out-of-memory killer ends a job that outruns this."""

    def __init__(self, bwrap: str, launch: Launch, cgroup: JobCgroup | None) -> None:
        self.gap = SHORTEST_GAP_SECONDS  # until the next `check`
        self._bwrap, self._launch, self._cgroup = bwrap, launch, cgroup
        self._began = time.monotonic()
        self._slept = time.clock_gettime(time.CLOCK_BOOTTIME) - self._began
        self._next_disk_check = 0.0
        self._kernel_kills = host_memory.kernel_kills()
        self._killer = host_memory.find_killer()

    def check(self, pids: list[int]) -> Outcome | None:
        """The job's own limits come first, as passing them may be what exhausted the host."""
        self.gap = min(max(self._age() * GAP_OF_AGE, SHORTEST_GAP_SECONDS), LONGEST_GAP_SECONDS)
        verdict = usage.check_memory(pids, self._launch.limits.memory) or self._check_disk(pids)
        if self._killer and pids and not verdict:
            self.gap = min(self.gap, self._killer.seconds_away())
            verdict = None if self.gap else host_memory.OUT_OF_MEMORY
        return verdict or self.check_host()

    def check_host(self) -> Outcome | None:
        """Whether the host has done something to the job that process 1 cannot witness."""
        if time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic() > self._slept + LEAST_SLEEP_SECONDS:
            return SUSPENDED
        if self._cgroup:
            return self._cgroup.check()
        # The kernel does not tell an ordinary user whom it killed, so any kill near the job counts.
        return host_memory.OUT_OF_MEMORY if host_memory.kernel_kills() > self._kernel_kills else None

    def _age(self) -> float:
        return time.monotonic() - self._began

    def _check_disk(self, pids: list[int]) -> Outcome | None:
        if pids and time.monotonic() < self._next_disk_check:
            return None
        began = time.monotonic()
        verdict = usage.check_disk(self._bwrap, self._launch, pids)
        cost = time.monotonic() - began
        gap = max(min(cost / DISK_CHECK_SHARE, self._age() * GAP_OF_AGE), cost / YOUNG_DISK_CHECK_SHARE)
        self._next_disk_check = time.monotonic() + min(gap, MAX_DISK_CHECK_GAP_SECONDS)
        return verdict
