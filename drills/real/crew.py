"""Researchers in several processes. One cannot read and judge 20,000 jobs as fast as they end."""

import asyncio
import itertools
import multiprocessing
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.process import BaseProcess
from multiprocessing.queues import Queue
from pathlib import Path
from queue import Empty
from typing import NamedTuple

from drills.real.api import Api, DrillError, new_session
from drills.real.researcher import OVER, Researchers
from drills.record import Event, Recorder, Status
from drills.trace import Batch

_TICK_SECONDS = 0.05
_EVENTS_A_TICK = 2000


class Setting(NamedTuple):
    command: list[str]
    users: dict[str, Path]
    brokers: list[str]
    folder: Path
    cutoff: float
    processes: int


class _Relay:
    def __init__(self, events: "Queue[Event]") -> None:
        self.write = events.put


class Crew:
    """Each process sees its submissions through, and passes all that it would record to this one."""

    def __init__(self, setting: Setting) -> None:
        context = multiprocessing.get_context("spawn")
        self._events: Queue[Event] = context.Queue()
        self._inboxes: list[Queue[tuple[str, Batch] | None]] = [
            context.Queue() for _ in range(setting.processes)
        ]
        self._processes: list[BaseProcess] = [
            context.Process(target=_work, args=(setting, inbox, self._events), daemon=True)
            for inbox in self._inboxes
        ]
        self._submitted = 0
        self._over: set[str] = set()

    @property
    def unfinished(self) -> int:
        return self._submitted - len(self._over)

    @contextmanager
    def started(self) -> Iterator[None]:
        for process in self._processes:
            process.start()
        try:
            yield
        finally:
            for process, inbox in zip(self._processes, self._inboxes, strict=True):
                inbox.cancel_join_thread()
                process.kill()
                process.join()

    def submit(self, key: str, batch: Batch) -> None:
        self._submitted += len(batch.tasks)
        self._inboxes[zlib.crc32(key.encode()) % len(self._inboxes)].put((key, batch))

    def submit_no_more(self) -> None:
        for inbox in self._inboxes:
            inbox.put(None)

    async def record(self, recorder: Recorder) -> None:
        """Returns once every job has been judged."""
        while True:
            codes = [process.exitcode for process in self._processes]
            if any(codes):
                raise DrillError("A process of the client failed, and has said why.")
            events = list(itertools.islice(self._arrived(), _EVENTS_A_TICK))
            for event in events:
                recorder.write(event)
                if isinstance(event, Status) and event.view["state"] in OVER:
                    self._over.add(event.job)
            if not events and None not in codes:
                return
            await asyncio.sleep(0 if len(events) == _EVENTS_A_TICK else _TICK_SECONDS)

    def _arrived(self) -> Iterator[Event]:
        while True:
            try:
                yield self._events.get_nowait()
            except Empty:
                return


def _work(setting: Setting, inbox: "Queue[tuple[str, Batch] | None]", events: "Queue[Event]") -> None:
    async def see_through() -> None:
        async with new_session() as session, asyncio.TaskGroup() as group:
            apis = {user: Api(session, file, setting.brokers) for user, file in setting.users.items()}
            people = Researchers(
                setting.command, apis, _Relay(events), setting.folder, setting.cutoff, setting.processes
            )
            while order := await asyncio.to_thread(inbox.get):
                people.unfinished += len(order[1].tasks)
                group.create_task(people.see_through(*order))

    asyncio.run(see_through())
