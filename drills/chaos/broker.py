"""A broker's shell around `BrokerCore`: leadership, group commit and controllers' links."""

from collections.abc import Callable
from functools import partial
from typing import Any

from drills.chaos.network import End
from drills.chaos.process import Process, Reply, sleep
from drills.chaos.stage import Stage
from drills.chaos.vault import SIGNER
from tidepool.broker.commit_loop import TICK_SECONDS
from tidepool.broker.core import Batch, BrokerCore, LinkId
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Beat
from tidepool.model.site_messages import SILENT_BEATS, SITE_BEAT_SECONDS, FromCampus, FromSite, SiteHello

LEDGER = "ledger"
LEASE_SECONDS = 2.0
WRITE_PATIENCE_SECONDS = 2.0
UNAVAILABLE = TidepoolError(Code.UNAVAILABLE, "No leader answered.")


class Broker:
    def __init__(self, world: Stage, name: str) -> None:
        self.name = name
        self.commit_loop: CommitLoop | None = None
        self._world = world
        self.start()

    def start(self) -> None:
        self.commit_loop = None
        self.process = self._world.new_process(self.name)
        self.process.spawn(self._campaign)

    def accept(self, end: End) -> None:
        if self.commit_loop:
            self.commit_loop.accept(end)
        else:
            end.close()

    async def _campaign(self) -> None:
        world, ledger = self._world, self._world.ledger
        while True:
            await sleep(world.random.uniform(0.3, 0.7))
            if self.commit_loop and self.commit_loop.is_over:
                self.commit_loop = None
            in_touch = world.network.joins(self.name, LEDGER)
            if self.commit_loop and in_touch and self.commit_loop.term == ledger.term:
                ledger.lease_ends = world.clock.now + LEASE_SECONDS
            elif self.commit_loop and world.random.random() < 0.3:  # a deposed leader lives on for a while
                self.commit_loop.end()
            elif not self.commit_loop and in_touch and world.clock.now >= ledger.lease_ends:
                ledger.term, ledger.lease_ends = world.new_id("term"), world.clock.now + LEASE_SECONDS
                world.note("a broker took the lead", self.name)
                self.commit_loop = CommitLoop(world, self.process)


class CommitLoop:
    def __init__(self, world: Stage, process: Process) -> None:
        self.term = world.ledger.term
        self.is_over = False
        self.core = BrokerCore(
            world.ledger.pairs.items(),
            self.term,
            SIGNER,
            world.layout.settings,
            now=process.now,
            wall=world.wall(process.node),
        )
        self._world = world
        self._process = process
        self._ends: dict[End, int] = {}  # with the beats sent since each last spoke
        self._links: dict[End, LinkId] = {}
        self._uncommitted: list[Callable[[bool], None]] = []
        self._work: Reply[None] = Reply()
        self._tasks = [process.spawn(work) for work in (self._commit, self._tick, self._beat)]

    def call(self, use: Callable[[BrokerCore], Any], answer: Callable[[Any], None]) -> None:
        """Answers with the result or the `TidepoolError`, once that is durable and the term confirmed."""
        if self.is_over:
            return answer(UNAVAILABLE)
        try:
            self.core.require_running()
            result = use(self._core_now())
        except TidepoolError as error:
            result = error
        return self._uncommitted.append(lambda durable: answer(result if durable else UNAVAILABLE))

    def accept(self, end: End) -> None:
        if self.is_over or self.core.halted:
            return end.close()
        self._ends[end] = 0
        end.on_message, end.on_close = partial(self._take, end), partial(self._lose, end)
        return None

    def end(self) -> None:
        self.is_over = True
        for task in self._tasks:
            task.cancelled = True
        for end in self._ends:
            end.abort()
        for waiter in self._uncommitted:
            waiter(False)

    def _core_now(self) -> BrokerCore:
        self._work.give(None)
        self.core.set_time(self._process.now, self._world.wall(self._process.node))
        return self.core

    def _take(self, end: End, message: FromSite) -> None:
        self._ends[end] = 0
        if isinstance(message, SiteHello):
            self._links[end] = self._core_now().sites.connect(end.peer.process.node, message)
        elif isinstance(message, FromCampus):
            self._core_now().sites.receive(self._links[end], message)

    def _lose(self, end: End) -> None:
        del self._ends[end]
        if (link := self._links.pop(end, None)) and not self.is_over:
            self._core_now().sites.disconnect(link)

    async def _tick(self) -> None:
        while True:
            self._core_now().tick()
            await sleep(TICK_SECONDS)

    async def _beat(self) -> None:
        while True:
            await sleep(SITE_BEAT_SECONDS)
            for end in self._ends:
                self._ends[end] += 1
                end.send(Beat(SITE_BEAT_SECONDS))
                if self._ends[end] > SILENT_BEATS:
                    end.abort()

    async def _commit(self) -> None:
        while True:
            await self._work
            self._work = Reply()
            waiting = len(self._uncommitted)
            for batch in self.core.drain() or ([Batch()] if waiting else []):
                if not await self._write(batch):
                    return self.end()
                self._speak(batch)
            for _ in range(waiting):
                self._uncommitted.pop(0)(True)

    async def _write(self, batch: Batch) -> bool:
        world, here = self._world, self._process.node
        network, ledger, random = world.network, world.ledger, world.random
        await sleep(network.delay(here, LEDGER))
        if not network.joins(here, LEDGER) or (batch.writes and random.random() < ledger.doubtful_share):
            world.note("a write's outcome was unknown", here)
            if network.passes(here, LEDGER) and random.random() < 0.6:  # it may land after the broker gave up
                world.clock.after(random.choice((0.0, 1.0, 3.0)), ledger.write, self.term, batch)
            await sleep(random.uniform(0, WRITE_PATIENCE_SECONDS))
            return False
        if not ledger.write(self.term, batch):
            world.note("a deposed leader's write was refused", here)
            return False
        await sleep(network.delay(LEDGER, here))
        return True

    def _speak(self, batch: Batch) -> None:
        ends = {link: end for end, link in self._links.items()}
        for link, message in batch.messages:
            if link in ends:
                ends[link].send(message)
        for link in batch.closes:
            if link in ends:
                ends[link].close()
