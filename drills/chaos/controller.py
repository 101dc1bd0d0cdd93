"""A site controller's shell around `ControllerCore`: its sockets, timers and probes."""

from collections.abc import Mapping
from functools import partial
from math import inf
from random import Random
from typing import cast

import msgspec
from msgspec.structs import replace

from drills.chaos.barriers import Relay
from drills.chaos.broker import Broker
from drills.chaos.network import End
from drills.chaos.process import Reply, sleep
from drills.chaos.stage import Stage
from drills.chaos.verdict import require
from tidepool.model.host_messages import Beat, FromHost, Hello, TurnAway
from tidepool.model.site_messages import SITE_BEAT_SECONDS, SITE_SILENCE_SECONDS, FromCampus, FromSite, ToSite
from tidepool.site.controller import ControllerCore, Grant, Probe, ToConnection
from tidepool.site.server import PROBE_SECONDS, REDIAL_SECONDS, REPROBE_SECONDS

_decode_up = msgspec.msgpack.Decoder(FromSite).decode
_decode_down = msgspec.msgpack.Decoder(ToSite).decode


class Controller:
    def __init__(self, world: Stage, name: str, brokers: Mapping[str, Broker]) -> None:
        self.name = name
        self._world = world
        self._brokers = brokers
        self.start()

    def start(self) -> None:
        world = self._world
        self.process = process = world.new_process(self.name)
        random = Random(world.random.random())
        self.core = ControllerCore(self.name, world.layout.tuning, random, process.now)
        self._relay_of = world.barriers.relays
        self._relay_of[self.name] = Relay(process)
        self._leader: End | None = None
        self._leader_heard_at = 0.0
        self._awaiting_loss: list[Reply[None]] = []
        self._drain_at = inf
        self._stir()
        process.spawn(self._beat)
        for broker in self._brokers.values():
            process.spawn(self._dial, broker)

    def accept(self, end: End) -> None:
        end.on_message, end.on_close = partial(self._from_host, end), partial(self._lose_host, end)

    def _from_host(self, end: End, message: FromHost) -> None:
        now, node = self.process.now, end.peer.process.node
        if isinstance(message, Hello):
            desktop = self._world.machines[node].desktop
            self.core.host_connected(end, desktop.name, desktop.campus, node, message, now, desktop.lab)
        else:
            self.core.from_host(end, message, now)
        self._stir()

    def _lose_host(self, end: End) -> None:
        self.core.host_disconnected(end, self.process.now)
        self._stir()

    def _stir(self, seconds: float = 0.0) -> None:
        if (at := self.process.now + seconds) < self._drain_at:
            self._drain_at = at
            self.process.after(seconds, self._drain, at)

    def _drain(self, planned_at: float) -> None:
        if planned_at != self._drain_at:
            return
        now, self._drain_at = self.process.now, inf
        effects = self.core.drain(now, self._world.wall(self.name))
        overruns = sum(campus.overruns for campus in self.core._campuses.values())
        require(not overruns or self._world.may_overrun, "hang", f"{self.name} went round in circles")
        errors = sum(campus.mishaps.count for campus in self.core._campuses.values())
        require(not errors or self._world.may_err, "crash", f"{self.name} met an unexpected error")
        for effect in effects:
            match effect:
                case ToConnection(connection, message):
                    self._world.send(cast(End, connection), message)
                    if isinstance(message, TurnAway):
                        cast(End, connection).close()
                case FromCampus():
                    if self._leader:
                        self._leader.send(effect)
                case Grant(token):
                    self._relay_of[self.name].grants.add(token)
                case Probe():
                    self.process.spawn(self._probe, effect)
        if self.core.next_wake <= now:
            self._world.traffic.count(f"{self.name}'s timer")
        self._stir(max(0.001, self.core.next_wake - now))

    async def _probe(self, probe: Probe) -> None:
        network, machine = self._world.network, self._world.machines[probe.address]
        end = cast(End, probe.connection)
        while True:
            was_open = end.is_open
            await sleep(2 * network.delay(self.name, machine.node))
            is_open = self._world.barriers.admit(self.name.removesuffix("-site"), machine)
            answers = is_open and network.joins(self.name, machine.node)
            accepted = answers and machine.port is not None
            if not answers:
                await sleep(PROBE_SECONDS)
            refused = answers and not accepted and not was_open
            self.core.probed(probe, accepted=accepted, refused=refused, now=self.process.now)
            self._stir()
            if accepted or not end.is_open:
                return
            await sleep(REPROBE_SECONDS)
            if not end.is_open:
                return

    async def _beat(self) -> None:
        while True:
            await sleep(SITE_BEAT_SECONDS)
            if self._leader and self.process.now > self._leader_heard_at + SITE_SILENCE_SECONDS:
                self._leader.abort()
            elif self._leader:
                self._leader.send(Beat(SITE_BEAT_SECONDS))

    async def _dial(self, broker: Broker) -> None:
        network = self._world.network
        while True:
            if self._leader:
                self._awaiting_loss.append(Reply())
                await self._awaiting_loss[-1]
            if broker.commit_loop or not broker.process.is_running:  # a follower refuses the handshake
                end = await network.dial(self.process, broker, SITE_SILENCE_SECONDS, _decode_up, _decode_down)
                if end and self._leader:
                    end.close()
                elif end:
                    self._follow(end)
            await sleep(REDIAL_SECONDS)

    def _follow(self, end: End) -> None:
        if end.is_open:
            self._leader, self._leader_heard_at = end, self.process.now
            end.on_message, end.on_close = self._from_broker, self._lose_broker
            is_forwarded = self.name.removesuffix("-site") in self._world.barriers.behind_nat
            end.send(replace(self.core.greet_broker(), is_forwarded=is_forwarded))

    def _from_broker(self, message: ToSite) -> None:
        self._leader_heard_at = self.process.now
        if not isinstance(message, Beat):
            self.core.from_broker(message, self.process.now)
            self._stir()

    def _lose_broker(self) -> None:
        self._leader = None
        self.core.broker_lost(self.process.now)
        while self._awaiting_loss:
            self._awaiting_loss.pop().give(None)
