"""Copies on their way between hosts. Each end acts only on its own order, and gives up on its own."""

from collections.abc import Callable
from dataclasses import dataclass

from drills.chaos import disk
from drills.chaos.barriers import Relay
from drills.chaos.process import sleep
from drills.chaos.program import State
from drills.chaos.shell import Shell
from tidepool.host.core.events import Copy, TransferEnded
from tidepool.host.peers import stream
from tidepool.host.peers.meetings import MEET_SECONDS, REACH_SECONDS
from tidepool.model.host_messages import CRAWL_SECONDS, Transfer, TransferFailed, TransferFault, crawl_report

POLL_SECONDS = 0.5


@dataclass(eq=False)
class Session:
    agent: Shell
    peers: "Peers"
    order: Transfer
    is_sending: bool
    rate: int
    heard_at: float
    other: "Session | None" = None
    relay: Relay | None = None

    @property
    def is_current(self) -> bool:
        return self.agent.process.alive and self.peers.sessions.get(self.order.id) is self

    def brings(self, key: disk.Key) -> bool:
        return not self.is_sending and (self.order.job, self.order.checkpoint) == key

    def end(self, fault: TransferFault | None) -> None:
        if self.is_current:
            del self.peers.sessions[self.order.id]
            self.agent.tell(TransferEnded(self.order.job, self.order.id, fault))


class Peers:
    def __init__(self, agent: Shell) -> None:
        self.sessions: dict[str, Session] = {}
        self.report: Callable[[TransferFailed], None] = lambda _: None
        self._agent = agent
        self._world = agent.world

    def begin(self, order: Transfer, *, sending: bool) -> None:
        process = self._agent.process
        self.sessions[order.id] = session = Session(
            self._agent, self, order, sending, order.rate, process.now
        )
        process.spawn(self._run, session)

    def set_rate(self, transfer_id: str, rate: int) -> None:
        if session := self.sessions.get(transfer_id):
            session.rate = rate

    def cancel(self, transfer_id: str) -> None:
        self.sessions.pop(transfer_id, None)

    async def _run(self, session: Session) -> None:
        fault = await self._meet(session)
        if fault is None and session.is_current:
            fault = await (self._wait(session) if session.is_sending else self._receive(session))
        session.end(fault)

    async def _meet(self, session: Session) -> TransferFault | None:
        order, process, barriers = session.order, self._agent.process, self._world.barriers
        assert order.rendezvous is not None
        peer, was_answered = order.target if session.is_sending else order.source, False
        machine = self._world.machines[peer.own_address or peer.name]
        while session.is_current and session.other is None:
            peers = machine.port if isinstance(machine.port, Peers) else None
            if relay := None if barriers.hides_relays else barriers.relays.get(order.rendezvous.relay or ""):
                was_answered |= relay.controller.alive and self._joins(relay.controller.node)
                may_pass = order.rendezvous.token in relay.grants
            else:
                may_pass = peers is not None and barriers.admit(self._agent.machine.desktop.campus, machine)
                was_answered |= may_pass and self._joins(machine.node)
            in_reach = peers and may_pass and self._can_talk(peers._agent, relay)
            other = peers.sessions.get(order.id) if peers and in_reach else None
            if other and other.other is None and other.is_sending != session.is_sending:
                session.other, other.other = other, session
                session.relay = other.relay = relay
                self._world.note("two hosts met at a relay" if relay else "two hosts met directly")
            elif process.now > session.heard_at + (MEET_SECONDS if was_answered else REACH_SECONDS):
                return TransferFault.BROKEN if was_answered else TransferFault.UNREACHABLE
            else:
                await sleep(min(POLL_SECONDS, 0.01 + process.now - session.heard_at))
        session.heard_at = process.now
        return None

    async def _wait(self, session: Session) -> TransferFault | None:
        while session.is_current and (fault := self._look(session)) is None:
            await sleep(POLL_SECONDS)
        return fault if session.is_current else None

    async def _receive(self, session: Session) -> TransferFault | None:
        agent, order, source = self._agent, session.order, session.other
        assert source is not None
        key = (order.job, order.checkpoint)
        left, measured_at = float(order.size), agent.process.now
        while left > 0:
            wire = self._world.barriers.rate_between(agent.machine, source.agent.machine)
            seconds = min(POLL_SECONDS, left / min(source.rate, wire) + 0.002)
            await sleep(seconds)
            if not session.is_current or (fault := self._look(session)):
                return TransferFault.BROKEN
            left -= seconds * min(source.rate, wire) if self._can_talk(source.agent, session.relay) else 0
            if wire < source.rate and agent.process.now >= measured_at + CRAWL_SECONDS:
                measured_at = agent.process.now
                if report := crawl_report(order, session.rate, int(wire * CRAWL_SECONDS), CRAWL_SECONDS):
                    self._world.note("a transfer crawled")
                    self.report(report)
        is_chained = False
        while not (state := source.agent.disk.written.get(key) or source.agent.in_memory.get(key)):
            if not any(each.brings(key) for each in source.peers.sessions.values()):
                break
            is_chained = True
            await sleep(0.05)
            if not session.is_current or self._look(session):
                return TransferFault.BROKEN
        fault = TransferFault.BROKEN if is_chained and not state else self._fault_of(order, state)
        if not (fault or source.agent.can_serve(key, agent)):
            self._world.note("a runner could not serve a host with no base")
            fault = TransferFault.NO_BASE
        source.agent.process.after(0.0, source.end, fault)
        if state and not fault and (copy := await self._keep(order, state)):
            if is_chained:
                self._world.note("a copy was relayed as it arrived")
            if session.is_current:
                del self.sessions[order.id]
            agent.tell(TransferEnded(order.job, order.id, None, copy))
        return fault or TransferFault.BROKEN

    async def _keep(self, order: Transfer, state: State) -> Copy | None:
        agent, key = self._agent, (order.job, order.checkpoint)
        return agent.hold(key, state) if order.in_memory else await agent.keep(key, state)

    def _fault_of(self, order: Transfer, state: State | None) -> TransferFault | None:
        if state is None or not disk.is_intact(order.checkpoint, state):
            return TransferFault.BAD_SOURCE
        return (
            None if order.in_memory or self._agent.has_room_for(order.job, state.size) else TransferFault.FULL
        )

    def _look(self, session: Session) -> TransferFault | None:
        other, now = session.other, self._agent.process.now
        assert other is not None
        relay = session.relay
        has_closed = not other.is_current or (relay is not None and relay.was_killed)
        if has_closed and self._joins(relay.controller.node if relay else other.agent.machine.node):
            return TransferFault.BROKEN
        if self._can_talk(other.agent, relay):
            session.heard_at = now
        patience = stream.STALL_SECONDS
        return TransferFault.BROKEN if now > session.heard_at + patience else None

    def _can_talk(self, other: Shell, relay: Relay | None = None) -> bool:
        if relay is None:
            return other.process.is_running and self._joins(other.machine.node)
        middle = relay.controller
        is_running = other.process.is_running and middle.is_running and not relay.was_killed
        return (
            is_running
            and self._joins(middle.node)
            and self._world.network.joins(middle.node, other.machine.node)
        )

    def _joins(self, node: str) -> bool:
        return self._world.network.joins(self._agent.machine.node, node)
