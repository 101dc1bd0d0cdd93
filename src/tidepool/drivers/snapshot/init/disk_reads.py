"""Tells the agent when a job cannot have read from a disk. See journal/cached-data.md."""

import os

from tidepool.drivers.snapshot.init.job import Fields, Job, read
from tidepool.drivers.snapshot.init.snapshots import LAST_PID

_ENGINES_PIDS = 2  # at least: it always tries out `ptrace` on a child


class DiskReads:
    def __init__(self) -> None:
        self._era, self._last_pid = "", 0

    def of(self, job: Job, last_pid_at_freeze: int) -> str:
        """For `Frozen.reads`. A count can die with its process, so it also changes if any comes or goes."""
        before, self._last_pid = self._last_pid, int(read(LAST_PID))
        if last_pid_at_freeze != before + _ENGINES_PIDS:
            self._era = os.urandom(8).hex()
        try:
            total = sum(int(Fields(f"/proc/{each.pid}/io")["read_bytes"]) for each in job.processes)
        except (OSError, KeyError):
            return ""
        return f"{self._era} {len(job.processes)} {total}"
