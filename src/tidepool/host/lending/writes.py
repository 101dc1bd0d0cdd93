"""Counts what the agent and its jobs write to the disk, and remembers the last day's across restarts."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path

from tidepool import process_tree
from tidepool.host.core import events
from tidepool.host.core.wear import Diary
from tidepool.host.memory import recall
from tidepool.host.runtime import usage
from tidepool.host.tasks import Tell, in_thread
from tidepool.node.checked_file import write_checked

log = logging.getLogger(__name__)

WRITES_FILE = "written.json"
COUNT_SECONDS = 1.0
UNLIMITED_COUNT_SECONDS = 30.0  # the figure is then only for the owner to read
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
        self._diary.add(0, time.time())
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
        self._diary.add(fresh, time.time())
        self._unrecorded += fresh
        if self._unrecorded > forgettable:
            try:
                write_checked(self._path, self._diary)
                self._unrecorded = 0
            except OSError as error:
                log.warning("Cannot write %s: %s", self._path, error)


def _written_by_tree() -> int:
    return usage.written(process_tree.tree(os.getpid()))
