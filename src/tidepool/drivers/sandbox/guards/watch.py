"""Holds a running job to its limits, and looks no more often than it must. All of it blocks."""

import time
from math import inf
from pathlib import Path

from tidepool.drivers.interface import OUT_OF_MEMORY, Launch
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.sandbox.cgroups import JobCgroup
from tidepool.drivers.sandbox.guards import host_memory, usage
from tidepool.drivers.sandbox.guards.counting import MemoryCount
from tidepool.drivers.sandbox.guards.disk_errors import DiskErrors
from tidepool.drivers.sandbox.init import sleeper
from tidepool.model.job import Cause, Outcome

SHORTEST_GAP_SECONDS, LONGEST_GAP_SECONDS = 0.25, 10.0
GAP_OF_AGE = 1 / 8  # a job that is far too large mostly shows it as it starts
DISK_CHECK_SHARE = 0.0003  # of a core, which spaces out the walks of a large directory
YOUNG_DISK_CHECK_SHARE = 0.02
MAX_DISK_CHECK_GAP_SECONDS = 60.0
MAPPING_SECONDS = 60.0  # after that, its writes tell enough
SEARCH_SECONDS = 300.0  # for a killer, among all the host's processes
LEAST_SLEEP_SECONDS = 0.1
NOTICEABLE_BYTES = 32 << 20
UNSEEN_SHARE = 0.5  # of its limit. The kernel's count also has the tables of a job with many processes.
# The kernel freezes every thread for it, which cuts blocked writes short.
SUSPENDED = Outcome(Cause.LOST, detail="the host was suspended")
FROZEN = Outcome(Cause.LOST, detail="the host froze it, which may have cut a system call short")
DISK_ERROR = Outcome(Cause.LOST, detail="the host's disk refused a read or a write")


def memory_for_cgroup(launch: Launch) -> int:
    return max(launch.limits.memory, launch.memory_room)


class Watch:
    def __init__(self, bwrap: str, launch: Launch, cgroup: JobCgroup | None) -> None:
        self.gap = SHORTEST_GAP_SECONDS  # until the next `check`
        self._bwrap, self._launch, self._cgroup = bwrap, launch, cgroup
        self._began = time.monotonic()
        self._slept = time.clock_gettime(time.CLOCK_BOOTTIME) - self._began
        self._next_disk_check = self._disk_check_seconds = 0.0
        self._kernel_kills = host_memory.kernel_kills()
        self._memory = MemoryCount(launch)
        self._disk_errors = DiskErrors(_folders_read(launch))
        self._killer: host_memory.Killer | None = None
        self._next_search = self._unhurried_at = 0.0
        self._available = 0  # of the host's memory, at the last `check`

    def can_skip(self) -> bool:
        """Whether the next `check` was only for fear of the host's memory, and none has been taken since.

        This is cheap enough for the event loop.
        """
        if self._killer or self._age() + self.gap > self._unhurried_at:
            return False
        return host_memory.available() > self._available - NOTICEABLE_BYTES

    def check(self, pids: list[int]) -> Outcome | None:
        """The job's own limits come first, as passing them may be what exhausted the host."""
        launch = self._launch
        if launch.looks.has_strays():
            return Outcome(Cause.TOO_LARGE, detail=f"it made files in {bubblewrap.LOOKS}")
        if self._cgroup:
            self._cgroup.resize(memory_for_cgroup(launch))
        if (verdict := self._memory.check(pids)) and launch.memory_room:
            self._next_disk_check = 0.0  # the excess may be a mapped file that has grown
            verdict = self._check_disk(pids) or usage.check_memory(pids, launch)
        verdicts = verdict or self._check_unseen_memory(pids), self._check_disk(pids)
        usage.note_peaks(pids, launch)
        verdict = next((x for x in verdicts if x and not (x.used and launch.is_spared(x))), None)
        launch.use.note_cpu(pids)
        if not launch.memory_room:
            launch.use.written = launch.use.ended_written + usage.written(pids)
            is_young = self._age() < MAPPING_SECONDS
            launch.use.mapped = usage.mapped_for_writing(pids, launch.spec.mounts[0]) if is_young else 0
        return verdict or self.check_host() or (self._set_gap() if pids else None)

    def check_host(self) -> Outcome | None:
        """Whether the host has done something to the job that process 1 cannot see."""
        if time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic() > self._slept + LEAST_SLEEP_SECONDS:
            return SUSPENDED
        if (init := self._launch.use.init()) and sleeper.was_woken(str(init)):
            return FROZEN
        if self._disk_errors.are_new():
            return DISK_ERROR
        if self._cgroup:
            return self._cgroup.check()
        # The kernel does not tell an ordinary user whom it killed, so any kill near the job counts.
        return OUT_OF_MEMORY if host_memory.kernel_kills() > self._kernel_kills else None

    def _check_unseen_memory(self, pids: list[int]) -> Outcome | None:
        """Only a cgroup counts the likes of a memory file that no process maps."""
        limit = self._launch.limits.memory
        if not self._cgroup or (excess := self._cgroup.excess()) <= limit * UNSEEN_SHARE:
            return None
        if self._launch.memory_room:
            self._next_disk_check = 0.0  # the excess may be its files
            if verdict := self._check_disk(pids):
                return verdict
        detail = f"used {(limit + excess) >> 20} MB of memory, over its limit of {limit >> 20} MB"
        return Outcome(Cause.MEMORY_LIMIT, detail=detail, used=limit + excess)

    def _set_gap(self) -> Outcome | None:
        """Short enough that the job is found over its limit before the host runs out, or a killer acts."""
        gap = min(self._age() * GAP_OF_AGE, LONGEST_GAP_SECONDS)
        self._unhurried_at, self._available = self._age() + gap, host_memory.available()
        if not self._cgroup or self._launch.spec.max_memory:
            gap = min(gap, host_memory.seconds_to_fill(self._available, self._launch.limits.cores))
        if self._age() >= self._next_search:
            self._killer, self._next_search = host_memory.find_killer(), self._age() + SEARCH_SECONDS
        if self._launch.memory_room and self._launch.use.directory > NOTICEABLE_BYTES:
            self._killer = self._killer or host_memory.kernel_as_killer()
        self.gap = min(max(gap, SHORTEST_GAP_SECONDS), self._killer.seconds_away() if self._killer else inf)
        return None if self.gap else OUT_OF_MEMORY

    def _age(self) -> float:
        return time.monotonic() - self._began

    def _check_disk(self, pids: list[int]) -> Outcome | None:
        if pids and time.monotonic() < self._next_disk_check:
            return None
        began = time.monotonic()
        verdict = usage.check_disk(self._bwrap, self._launch, pids)
        seconds = time.monotonic() - began
        # One slow look may have met a stall of the machine, and says nothing of the directory.
        cost, self._disk_check_seconds = min(seconds, self._disk_check_seconds), seconds
        gap = max(min(cost / DISK_CHECK_SHARE, self._age() * GAP_OF_AGE), cost / YOUNG_DISK_CHECK_SHARE)
        self._next_disk_check = time.monotonic() + min(gap, MAX_DISK_CHECK_GAP_SECONDS)
        return verdict


def _folders_read(launch: Launch) -> list[Path]:
    """The job's directory may be in memory while its software and data are on a disk."""
    mounted = (launch.software, launch.container or Path("/usr"), *launch.data.values())
    return [launch.directory, *filter(None, mounted)]
