"""Tells the core when a job only waits for the pool, so that its time limit counts none of that."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tidepool import process_tree
from tidepool.drivers.interface import Awaited
from tidepool.host.core import events
from tidepool.host.instance.workplace import Workplace
from tidepool.tasks import in_thread

LOOK_SECONDS = 0.25
IDLE_SHARE = 0.1  # of a core


class Waits:
    def __init__(self, place: Workplace) -> None:
        self._place = place
        self._causes: set[str] = set()

    def note_last_work(self) -> None:
        """As `Launch.on_last_work`."""
        self._end("printing")
        self._causes.add("end")
        self._place.services.tell(events.Stood(self._place.job, self._place.ticket))

    def note_awaited(self, awaited: Awaited) -> None:
        """As `Launch.on_waiting`."""
        self._place.services.tell(events.Awaits(self._place.job, self._place.ticket, awaited.names))

    def note_end(self) -> None:
        self._begin("end")

    def note_restart(self) -> None:
        self._end("end")

    @contextmanager
    def for_upload(self) -> Iterator[None]:
        self._begin("upload")
        try:
            yield
        finally:
            self._end("upload")

    async def until_it_may_print(self, may_print: Callable[[], bool]) -> None:
        """Its pipes may not be full yet, and other processes may compute meanwhile."""
        used = await in_thread(self._cpu_seconds)
        while not may_print():
            await asyncio.sleep(LOOK_SECONDS)
            before, used = used, await in_thread(self._cpu_seconds)
            (self._begin if abs(used - before) < IDLE_SHARE * LOOK_SECONDS else self._end)("printing")
        self._end("printing")

    def _cpu_seconds(self) -> float:
        return sum(map(process_tree.cpu_seconds, self._place.use.pids()))

    def _begin(self, cause: str) -> None:
        if not self._causes:
            self._place.services.tell(events.Stood(self._place.job, self._place.ticket))
        self._causes.add(cause)

    def _end(self, cause: str) -> None:
        if self._causes == {cause}:
            self._place.services.tell(events.WentOn(self._place.job, self._place.ticket))
        self._causes.discard(cause)
