"""Answers questions about running jobs, one at a time, so that no crowd of them delays a save."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import msgspec

from tidepool.host.inspection.files import NAMES_KEPT_SECONDS, JobFiles, Names
from tidepool.host.inspection.processes import Meter
from tidepool.host.instance.workplace import Workplace
from tidepool.host.mishaps import Mishaps
from tidepool.host.tasks import Spawn
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.host_messages import Inspect, Inspected
from tidepool.model.ids import JobId
from tidepool.model.live import Answer
from tidepool.model.problem import Problem
from tidepool.tasks import in_thread

MOST_WAITING = 32  # questions about one job


@dataclass
class _Line:
    """The questions about one instance."""

    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    waiting: int = 0
    meter: Meter = field(default_factory=Meter)
    names: Names = field(default_factory=Names)


class Inspector:
    def __init__(
        self,
        runner: Callable[[JobId, int], Workplace | None],
        spawn: Spawn,
        send: Callable[[Inspected], object],
        mishaps: Mishaps,
    ) -> None:
        self._runner, self._spawn, self._send, self._mishaps = runner, spawn, send, mishaps
        self._lines = WeakKeyDictionary[Workplace, _Line]()
        self._turn = asyncio.Lock()

    def obey(self, order: Inspect) -> None:
        self._spawn(self._serve(order))

    async def _serve(self, order: Inspect) -> None:
        with self._mishaps.containing(order.job, "showing its processes or files"):
            try:
                await self._serve_in_turn(order, self._place(order))
            except TidepoolError as error:
                self._reply(order, Answer(refusal=Problem.of(error)))

    async def _serve_in_turn(self, order: Inspect, place: Workplace) -> None:
        line = self._lines.setdefault(place, _Line())
        if line.waiting >= MOST_WAITING:
            raise TidepoolError(Code.OVERLOADED, f"Too much is being asked about {order.job} at once.")
        line.waiting += 1
        try:
            async with line.turn:
                if not (order.question.file or order.question.folder):
                    await asyncio.sleep(
                        await in_thread(line.meter.begin, place.use, order.question.totals_only)
                    )
                async with self._turn:
                    began = time.monotonic()
                    try:
                        answer = await in_thread(_answer, order, place, line)
                    finally:
                        self._place(order)  # or a directory that is being removed would look empty
                self._reply(order, answer)
                if answer.folder:
                    asyncio.get_running_loop().call_later(2 * NAMES_KEPT_SECONDS, line.names.forget_if_old)
                await asyncio.sleep(time.monotonic() - began)  # so a job's watchers get half a core at most
        finally:
            line.waiting -= 1

    def _place(self, order: Inspect) -> Workplace:
        place = self._runner(order.job, order.epoch)
        if place is None or place.use.measure is None:
            raise TidepoolError(Code.CONFLICT, f"{order.job} is just starting or ending.", Subcode.NO_ANSWER)
        return place

    def _reply(self, order: Inspect, answer: Answer) -> None:
        self._send(Inspected(order.job, order.id, msgspec.msgpack.encode(answer)))


def _answer(order: Inspect, place: Workplace, line: _Line) -> Answer:
    if order.question.folder:
        return Answer(folder=_files(place, order.epoch).list(order.epoch, order.question.folder, line.names))
    if order.question.file:
        return Answer(file=_files(place, order.epoch).read(order.epoch, order.question.file))
    return Answer(
        processes=line.meter.measure(place.launch(order.epoch), place.used(), order.question.totals_only)
    )


def _files(place: Workplace, epoch: int) -> JobFiles:
    return JobFiles(place.services.runtime.live_folders(place.launch(epoch)), place.order.spec.work)
