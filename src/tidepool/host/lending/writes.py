"""Counts what the agent and its jobs write to the disk, and remembers the last day's across restarts."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path

from tidepool import process_tree
from tidepool.drivers.sandbox.guards import usage
from tidepool.host.core import events
from tidepool.host.core.wear import Diary
from tidepool.host.lending.lost_counts import LostCounts
from tidepool.host.lending.senses import written_by_all
from tidepool.host.servers.memory import recall
from tidepool.host.tasks import Tell
from tidepool.node.checked_file import write_checked
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

WRITES_FILE = "written.json"
COUNT_SECONDS = 1.0
UNLIMITED_COUNT_SECONDS = 30.0  # the figure is then only for the owner to read
STEP_SECONDS = 600.0
FORGETTABLE_FRACTION = 100  # of the limit, which a crash may lose; recording every count would wear the disk
MOST_FORGETTABLE_BYTES = 64 << 20


class WriteMeter:
    def __init__(
        self, data: Path, limit: int | None, on_damage: Callable[[str], None] = lambda _: None
    ) -> None:
        self._path = data / WRITES_FILE
        self._every = COUNT_SECONDS if limit else UNLIMITED_COUNT_SECONDS
        self._forgettable = MOST_FORGETTABLE_BYTES
        if limit:
            self._forgettable = min(limit // FORGETTABLE_FRACTION, MOST_FORGETTABLE_BYTES)
        self._diary = recall(self._path, Diary, on_damage)
        self._recalled, self._since_start = (
            self._diary.hours,
            Diary(),
        )  # the second goes by the time since boot
        self._booted_at = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        self._diary.add(0, time.time())
        self._lost_counts, self._by_all = LostCounts() if limit else None, written_by_all()
        self._seen = _written_by_tree()
        self._unrecorded = 0

    @property
    def last_day(self) -> int:
        return self._diary.total

    async def keep_counting(self, tell: Tell) -> None:
        try:
            while True:
                await asyncio.sleep(self._every)
                await in_thread(self._count, self._forgettable)
                tell(events.Written(self.last_day))
        finally:
            await in_thread(self._count, 0)

    def _count(self, forgettable: int) -> None:
        before, self._seen = self._seen, _written_by_tree()
        fresh = max(self._seen - before, 0)  # a process that dies with its sandbox takes its count along
        before, self._by_all = self._by_all, written_by_all()
        if self._may_miss_some():
            fresh = max(fresh, self._by_all - before)
        self._note(fresh)
        self._unrecorded += fresh
        if self._unrecorded > forgettable:
            try:
                write_checked(self._path, self._diary)
                self._unrecorded = 0
            except OSError as error:
                log.warning("Cannot write %s: %s", self._path, error)

    def _note(self, fresh: int) -> None:
        now, uptime = time.time(), time.clock_gettime(time.CLOCK_BOOTTIME)
        self._since_start.add(fresh, uptime)
        if abs(now - uptime - self._booted_at) < STEP_SECONDS:
            self._diary.add(fresh, now)
        else:  # the clock has been set, so what it made us forget may count after all
            self._diary, self._booted_at = Diary(self._recalled), now - uptime
            self._diary.add(self._since_start.total, now)

    def _may_miss_some(self) -> bool:
        if not self._lost_counts:
            return False
        pids = process_tree.tree(os.getpid())
        tree = {pid: process_tree.read(f"/proc/{pid}/stat").rpartition(")")[2].split() for pid in pids}
        jobs = (pid for pid, fields in tree.items() if fields[16:17] == ["19"])  # by their nice
        return self._lost_counts.are_any(tree) or any(map(_is_undumpable, jobs))


def _is_undumpable(pid: int) -> bool:
    try:
        process_tree.read(f"/proc/{pid}/io")
    except PermissionError:
        return "VmSize" in process_tree.read(f"/proc/{pid}/status")  # or it is only ending
    return False


def _written_by_tree() -> int:
    return usage.written(process_tree.tree(os.getpid()))
