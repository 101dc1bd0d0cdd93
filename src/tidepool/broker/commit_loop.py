"""One term's core, and the group commit that stands between it and the world: store, then speak."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple, NoReturn, TypeVar

from tidepool.broker.batch_window import BatchWindow
from tidepool.broker.chores import ChoreFailed
from tidepool.broker.core import Batch, BrokerCore, LinkId
from tidepool.broker.inspections import Inspections
from tidepool.broker.ledger.interface import WRITE_BYTES, WRITE_RECORDS, Term, TermLost
from tidepool.broker.long_steps import LongSteps
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Inspected, Tail
from tidepool.model.ids import JobId, submission_of
from tidepool.model.job import Stamp
from tidepool.model.site_messages import ToSite
from tidepool.net.channel import Channel
from tidepool.node import heap

T = TypeVar("T")

TICK_SECONDS = 0.2
LAG_SECONDS = 0.3  # a tick this late means that a handshake and a commit may take seconds
MAX_WAITING_CALLS = 20_000


class _Step(NamedTuple):
    """One write, and what may be said once it is durable."""

    batches: list[Batch]
    waiters: Sequence[asyncio.Future[None]] = ()
    stamp: Stamp | None = None


class CommitLoop:
    def __init__(self, core: BrokerCore, term: Term, on_durable: Callable[[Stamp], None]) -> None:
        self._on_durable = on_durable
        self.links: dict[LinkId, Channel[Any, ToSite]] = {}
        self.tails: dict[str, asyncio.Future[Tail]] = {}  # by the id of the question
        self.inspections = Inspections()
        self.long_steps = LongSteps()
        self.stamp: Stamp | None = None  # of the latest durable write
        self.over = False
        self._core = core
        self._term = term
        self._work = asyncio.Event()
        self._uncommitted: list[asyncio.Future[None]] = []
        self._committing: list[asyncio.Future[None]] = []
        self._staged: _Step | None = None  # applied, and waiting for the next write to make it durable
        self._watchers: defaultdict[JobId, set[asyncio.Event]] = defaultdict(set)
        self._window = BatchWindow(term.gather_seconds)
        self._broken = False
        self._fault = TermLost("a request hit a fault, so the core is being rebuilt from the ledger")

    @property
    def halted(self) -> str | None:
        return self._core.halted

    @property
    def is_trusted(self) -> bool:
        return not (self._core.halted or self._core.trust.is_grave)

    @property
    def doubt(self) -> str:
        return self._core.trust.explain()

    @property
    def stamp_for_clients(self) -> Stamp | None:
        return None if self._core.may_be_rehearsal else self.stamp

    async def run(self) -> NoReturn:
        """Commits until the term is lost."""
        try:
            with heap.leading():
                while not self._broken:
                    if not self._staged:
                        await self._work.wait()
                    await self._window.pace()
                    if not self._staged:
                        await self._window.wait(len(self._uncommitted))
                    self._work.clear()
                    await self._commit()
            raise self._fault
        finally:
            self._end()

    async def keep_time(self) -> NoReturn:
        while True:
            with self._own_work():
                self.apply(lambda core: core.tick())
            due = time.monotonic() + TICK_SECONDS
            await asyncio.sleep(TICK_SECONDS)
            self.long_steps.note_turn()
            if time.monotonic() > due + LAG_SECONDS:
                with self._own_work():
                    self.apply(lambda core: core.note_lag())

    @contextmanager
    def _own_work(self) -> Iterator[None]:
        """No caller is there to take an error, so it ends the term."""
        if self.over or self._broken:
            raise self._fault
        try:
            yield
        except Exception as error:
            self._broken, self._fault = True, ChoreFailed(self._core.chore)
            raise self._fault from error

    @property
    def seconds_deserted(self) -> float:
        return self._core.seconds_deserted

    @property
    def serves_every_campus(self) -> bool:
        return self._core.serves_every_campus

    def apply(self, use: Callable[[BrokerCore], T]) -> T:
        """What it returns is not yet durable, and must not leave this process."""
        if self.over or self._broken:
            raise _deposed()
        self._work.set()
        self._core.set_time(time.monotonic(), time.time())
        try:
            return use(self._core)
        except TidepoolError:
            raise
        except Exception:
            self._broken = True  # it may be half changed, so none of it is committed
            raise

    async def call(self, use: Callable[[BrokerCore], T]) -> T:
        result = await self.peek(use)
        await self.committed()
        return result

    async def peek(self, use: Callable[[BrokerCore], T]) -> T:
        """As `call`, but what it returns must not leave this process before `committed`."""
        if len(self._uncommitted) >= MAX_WAITING_CALLS:
            raise TidepoolError(Code.OVERLOADED, "The broker has too many requests waiting. Try again soon.")
        try:
            self._core.require_running()
            return self.apply(use)
        except TidepoolError:
            await self.committed()  # a refusal is also a fact about the ledger
            raise

    @contextmanager
    def watching(self, job: JobId) -> Iterator[asyncio.Event]:
        """The event is set by each commit that changes the job, and at the end of the term."""
        changed = asyncio.Event()
        names = (job, f"{submission_of(job)}.*")
        for name in names:
            self._watchers[name].add(changed)
        try:
            yield changed
        finally:
            for name in names:
                self._watchers[name].discard(changed)
                if not self._watchers[name]:
                    del self._watchers[name]

    def count_watchers(self, job: JobId) -> int:
        return len(self._watchers.get(job, ()))

    async def committed(self) -> None:
        """Returns once all that has been decided so far is durable."""
        if not self.over:
            self._work.set()
            self._uncommitted.append(asyncio.get_running_loop().create_future())
            self._window.note_arrival(len(self._uncommitted))
            return await self._uncommitted[-1]
        raise _deposed()

    async def _commit(self) -> None:
        if self._broken:
            return
        self._committing, self._uncommitted = self._uncommitted, []
        with self._own_work():
            groups, stamp = list(_grouped(self._core.drain())), self._core.stamp()
        for group in groups[:-1]:
            await self._take(_Step(group))
        await self._take(_Step(groups[-1] if groups else [], self._committing, stamp))

    async def _take(self, step: _Step) -> None:
        if any(batch.messages for each in (step, self._staged) if each for batch in each.batches):
            self._window.charge()
        if writes := {key: value for batch in step.batches for key, value in batch.writes.items()}:
            is_durable = await self._term.stage(writes)
            self._release_staged()
            self._staged = step
            if is_durable:
                self._release_staged()
            return
        if step.batches or step.waiters:
            await self._term.confirm()
        elif self._staged:
            await self._term.settle()
        self._release_staged()
        self._release(step)

    def _release_staged(self) -> None:
        if self._staged:
            self._release(self._staged)
            self._staged = None

    def _release(self, step: _Step) -> None:
        if step.stamp and step.stamp != self.stamp:
            self._on_durable(step.stamp)
        for batch in step.batches:
            self._speak(batch)
        self.stamp = step.stamp or self.stamp
        self._window.note_answers(len(step.waiters), len(self._uncommitted))
        for waiter in step.waiters:
            if not waiter.done():
                waiter.set_result(None)

    def _speak(self, batch: Batch) -> None:
        for link, message in batch.messages:
            if channel := self.links.get(link):
                channel.send(message)
        for link in batch.closes:
            if channel := self.links.get(link):
                channel.close("the broker has closed this link")
        for tail in batch.tails:
            if isinstance(tail, Inspected):
                self.inspections.hear(tail)
            elif (asker := self.tails.get(tail.id)) and not asker.done():
                asker.set_result(tail)
        for job in batch.changed:
            for changed in self._watchers.get(job, ()):
                changed.set()

    def _end(self) -> None:
        self.over = True
        staged = self._staged.waiters if self._staged else ()
        for waiter in (*staged, *self._committing, *self._uncommitted):
            if not waiter.done():
                waiter.set_exception(_deposed())
        for channel in self.links.values():
            channel.abort("this broker no longer leads")
        for watchers in self._watchers.values():
            for changed in watchers:
                changed.set()


def _grouped(batches: Iterable[Batch]) -> Iterator[list[Batch]]:
    """Consecutive batches that fit in one write."""
    group: list[Batch] = []
    records = size = 0
    for batch in batches:
        group.append(batch)
        records += len(batch.writes)
        size += sum(len(value) for value in batch.writes.values() if value)
        if records >= WRITE_RECORDS or size >= WRITE_BYTES:
            yield group
            group, records, size = [], 0, 0
    if group:
        yield group


def _deposed() -> TidepoolError:
    return TidepoolError(Code.UNAVAILABLE, "The leading broker has changed. Repeat the request.")
