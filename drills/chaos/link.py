"""A host's connection to its controller, with the agent's own order of tries, waits and heartbeats."""

from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from drills.chaos.network import End
from drills.chaos.process import Reply, sleep
from tidepool.host.core import events
from tidepool.host.link import ASK_BROKERS_EVERY_SECONDS, NEEDS_PERSON_SECONDS, Reception
from tidepool.host.pulse import OWN_PAUSE_SECONDS, WELCOME_SECONDS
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

if TYPE_CHECKING:
    from drills.chaos.agent import Agent

_decode_up = msgspec.msgpack.Decoder(FromHost).decode
_decode_down = msgspec.msgpack.Decoder(ToHost).decode


class Link:
    def __init__(self, agent: "Agent") -> None:
        self.visit: Visit | None = None
        self.complaint = ""  # the last that needs a person
        self._agent = agent
        self._world = agent.world
        self._process = agent.process
        self._suggested: tuple[str, ...] = ()
        self._latest = ""
        self._alone_since = self._process.now
        self._ask_brokers_at = 0.0
        self._process.spawn(self._keep_connected)

    def send(self, message: FromHost) -> None:
        if self.visit:
            self._world.send(self.visit.end, message)
            self.visit.keep_up()

    async def _keep_connected(self) -> None:
        while True:
            best = await self._try_each()
            if best is Reception.NONE or (best is Reception.TURNED_AWAY and self._alone() > SILENCE_SECONDS):
                await self._ask_brokers()
            await sleep(self._world.random.uniform(0.1, 1.0) * min(0.3 + self._alone() / 10, 4.0))

    async def _try_each(self) -> Reception:
        known = self._agent.known.controllers
        waiting = [*self._suggested, *self._world.random.sample(known, len(known))]
        waiting.sort(key=lambda address: address == self._latest)
        best = Reception.NONE
        tried: set[str] = set()
        while waiting:
            if (address := waiting.pop(0)) in tried:
                continue
            tried.add(address)
            reception, parting = await self._visit(address)
            best = max(best, reception)
            if parting.needs_person:
                self.complaint = parting.reason
                await sleep(min(1.0 + self._alone(), NEEDS_PERSON_SECONDS))
            if parting.try_instead:
                waiting.insert(0, parting.try_instead)
            elif reception is Reception.SERVED:
                break
        return best

    async def _ask_brokers(self) -> None:
        if (self._suggested or self._agent.known.controllers) and self._process.now < self._ask_brokers_at:
            return
        self._ask_brokers_at = self._process.now + ASK_BROKERS_EVERY_SECONDS
        answer = await self._world.ask(self._process, lambda core: core.reports.pool().controllers)
        if isinstance(answer, tuple):
            self._suggested = answer

    async def _visit(self, address: str) -> tuple[Reception, TurnAway]:
        controller, patience = self._world.controllers[address], min(1.0 + self._alone() / 5, 10.0)
        end = await self._world.network.dial(self._process, controller, patience, _decode_up, _decode_down)
        if end is None:
            return Reception.NONE, TurnAway("")
        self.visit = visit = Visit(self._agent, end)
        parting = await visit.parting
        self.visit = None
        if not visit.is_served:
            return Reception.TURNED_AWAY, parting
        self._latest, self._suggested, self._alone_since = address, (), self._process.now
        return Reception.SERVED, parting

    def _alone(self) -> float:
        return self._process.now - self._alone_since


class Visit:
    def __init__(self, agent: "Agent", end: End) -> None:
        self.end = end
        self.is_served = False
        self.parting: Reply[TurnAway] = Reply()
        self._agent = agent
        self._process = agent.process
        self._beats = 0
        self._is_idling = False
        self._deadline: float | None = None
        end.on_message, end.on_close = self._hear, lambda: self.parting.give(TurnAway(""))
        end.send(agent.core.hello(1, agent.known.generation, agent.known.stamp, self._process.now))
        self._expect(WELCOME_SECONDS)

    def keep_up(self) -> None:
        if self._is_idling and self._agent.core.is_busy:
            self._beat(self._beats)

    def _hear(self, message: ToHost) -> None:
        agent = self._agent
        if isinstance(message, TurnAway):
            if message.revoked:
                agent.tell(events.Revoked())
            self.parting.give(message)
            self.end.close()
        elif isinstance(message, Welcome):
            if message.generation < agent.known.generation:
                agent.world.note("a host refused an older generation", agent.machine.node)
                return self.end.close()
            agent.known = replace(agent.known, generation=message.generation, controllers=message.controllers)
            agent.witness(message.stamp)
            if not self.is_served:
                self.is_served, self._deadline = True, None
                self._beat(self._beats)
        elif self.is_served:
            self._deadline = None
            if not isinstance(message, Beat | Summons):
                agent.obey(message)
        return None

    def _beat(self, number: int) -> None:
        if number != self._beats or not self.end.is_open:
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
        else:
            self.end.abort()
            self.parting.give(TurnAway(""))
