"""A host's connection to its controller, with the agent's own order of tries, waits and heartbeats."""

import msgspec
from msgspec.structs import replace

from drills.chaos.network import End
from drills.chaos.process import Reply, Task, sleep
from drills.chaos.shell import Shell
from tidepool.host.core import events
from tidepool.host.servers.link import ASK_BROKERS_EVERY_SECONDS, NEEDS_PERSON_SECONDS
from tidepool.host.servers.pulse import OWN_PAUSE_SECONDS, WELCOME_SECONDS
from tidepool.model.host_messages import (
    BUSY_BEAT_SECONDS,
    IDLE_BEAT_SECONDS,
    SILENCE_SECONDS,
    Beat,
    FromHost,
    Summons,
    ToHost,
    TurnAway,
    Welcome,
)

_decode_up = msgspec.msgpack.Decoder(FromHost).decode
_decode_down = msgspec.msgpack.Decoder(ToHost).decode


class Link:
    """The pools here are too small to have deputies."""

    def __init__(self, agent: Shell) -> None:
        self.visits: list[Visit] = []
        self.serves_alone = False
        self.complaint = ""  # the last that needs a person
        self._agent = agent
        self._world = agent.world
        self._process = agent.process
        self._suggested: tuple[str, ...] = ()
        self._latest = ""
        self._serving: Visit | None = None
        self._search: Task | None = None
        self._alone_since = self._process.now
        self._ask_brokers_at = 0.0
        self.review()

    @property
    def is_connected(self) -> bool:
        return self._serving is not None and not self._serving.is_silent

    def send(self, message: FromHost) -> None:
        for visit in self.visits:
            self._world.send(visit.end, message)
            visit.keep_up()

    def review(self, parting: TurnAway | None = None) -> None:
        if self.is_connected and not self.serves_alone:
            self._end_search()
        elif self._search is None:
            self._alone_since = self._process.now
            self._search = self._process.spawn(self._keep_searching, parting)

    def _end_search(self) -> None:
        if self._search:
            self._search.cancelled, self._search = True, None

    def settle_with(self, visit: "Visit") -> None:
        replaced, self._serving = self._serving, visit
        if replaced:
            replaced.end.abort()
        self._latest, self._suggested = visit.end.peer.process.node, ()
        self._agent.machine.controller = self._latest
        self._end_search()
        self.review()

    def part_with(self, visit: "Visit", parting: TurnAway) -> None:
        if visit in self.visits:
            self.visits.remove(visit)
            visit.parting.give(parting)
            if visit is self._serving:
                self._serving = None
                self.review(parting)

    async def _keep_searching(self, parting: TurnAway | None) -> None:
        first = await self._heed(parting) if parting else None
        if first:
            self._latest = ""
        elif self._latest:
            await self._pause()
        while True:
            reached, first = await self._try_each(first), None
            if not reached or self._alone() > SILENCE_SECONDS:
                await self._ask_brokers()
            await self._pause()

    async def _pause(self) -> None:
        await sleep(self._world.random.uniform(0.1, 1.0) * min(0.3 + self._alone() / 10, 4.0))

    async def _try_each(self, first: str | None) -> bool:
        known = self._agent.known.controllers
        waiting = [*self._suggested, *self._world.random.sample(known, len(known))]
        waiting.sort(key=lambda address: address == self._latest)
        if first:
            waiting.insert(0, first)
        reached_any = False
        tried: set[str] = set()
        while waiting:
            if (address := waiting.pop(0)) in tried:
                continue
            tried.add(address)
            if self.is_connected and address == self._latest:
                continue
            if parting := await self._visit(address):
                reached_any = True
                if elsewhere := await self._heed(parting):
                    waiting.insert(0, elsewhere)
        return reached_any

    async def _heed(self, parting: TurnAway) -> str | None:
        if parting.needs_person:
            self.complaint = parting.reason
            await sleep(min(1.0 + self._alone(), NEEDS_PERSON_SECONDS))
        return parting.try_instead

    async def _ask_brokers(self) -> None:
        if (self._suggested or self._agent.known.controllers) and self._process.now < self._ask_brokers_at:
            return
        self._ask_brokers_at = self._process.now + ASK_BROKERS_EVERY_SECONDS
        answer = await self._world.ask(self._process, lambda core: core.reports.pool().controllers)
        if isinstance(answer, tuple):
            self._suggested = answer

    async def _visit(self, address: str) -> TurnAway | None:
        controller, patience = self._world.controllers[address], min(1.0 + self._alone() / 5, 10.0)
        end = await self._world.network.dial(self._process, controller, patience, _decode_up, _decode_down)
        if end is None:
            return None
        self.visits.append(Visit(self._agent, self, end))
        return await self.visits[-1].parting

    def _alone(self) -> float:
        return self._process.now - self._alone_since


class Visit:
    def __init__(self, agent: Shell, link: Link, end: End) -> None:
        self.end = end
        self.is_served = self.is_silent = False
        self.parting: Reply[TurnAway] = Reply()
        self._agent = agent
        self._link = link
        self._process = agent.process
        self._beats = 0
        self._is_idling = False
        self._deadline: float | None = None
        end.on_message, end.on_close = self._hear, lambda: link.part_with(self, TurnAway(""))
        agent.core.paused_seconds = self._process.slept_seconds
        hello = agent.core.hello(1, agent.known.generation, agent.known.stamp, self._process.now)
        end.send(replace(hello, own_address=agent.machine.node))
        self._expect(WELCOME_SECONDS)

    def keep_up(self) -> None:
        if self._is_idling and self._agent.core.is_busy:
            self._beat(self._beats)

    def _hear(self, message: ToHost) -> None:
        agent = self._agent
        if isinstance(message, TurnAway):
            if message.revoked:
                agent.tell(events.Revoked())
            self._link.part_with(self, message)
            self.end.close()
        elif isinstance(message, Welcome):
            message = replace(message, is_alone=False) if agent.is_old else message
            if message.is_alone and self._link.is_connected and not self.is_served:
                self._link.part_with(self, TurnAway(""))
                return self.end.close()
            if message.generation < agent.known.generation:
                agent.world.note("a host refused an older generation", agent.machine.node)
                return self.end.close()
            agent.known = replace(agent.known, generation=message.generation, controllers=message.controllers)
            agent.witness(message.stamp)
            agent.tell(events.Welcomed(message.can_save, message.is_erased))
            self._link.serves_alone = message.is_alone
            if self.is_served:
                self._link.review()
            else:
                self.is_served, self._deadline = True, None
                self._beat(self._beats)
                self._link.settle_with(self)
        elif self.is_served:
            self._deadline = None
            if self.is_silent:
                self.is_silent = False
                self._beat(self._beats)
                self._link.review()
            if not isinstance(message, Beat | Summons):
                agent.obey(message)
        return None

    def _beat(self, number: int) -> None:
        if number != self._beats or self.is_silent or not self.end.is_open:
            return
        self._beats += 1
        self._is_idling = not self._agent.core.is_busy
        interval = IDLE_BEAT_SECONDS if self._is_idling else BUSY_BEAT_SECONDS
        self.end.send(Beat(interval))
        self._process.after(interval, self._beat, self._beats)
        if self._deadline is None:
            self._expect(SILENCE_SECONDS)

    def _expect(self, seconds: float) -> None:
        self._deadline = self._process.now + seconds
        self._process.after(seconds, self._expire, self._deadline)

    def _expire(self, deadline: float) -> None:
        if deadline != self._deadline:
            return
        if self._process.now - deadline > OWN_PAUSE_SECONDS:
            self._expect(SILENCE_SECONDS / 2)
        elif self.is_served:
            self.is_silent = True
            self._link.review()
        else:
            self.end.abort()
