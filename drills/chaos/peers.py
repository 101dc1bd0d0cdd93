"""Copies on their way between hosts. Each end acts only on its own order, and gives up on its own."""

from dataclasses import dataclass

from drills.chaos import disk
from drills.chaos.process import sleep
from drills.chaos.program import State
from drills.chaos.shell import Shell
from tidepool.host.core.events import Copy, TransferEnded
from tidepool.host.peers import DIAL_SECONDS
from tidepool.host.pipe import STALL_SECONDS
from tidepool.model.host_messages import Transfer, TransferFault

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
        order, process = session.order, self._agent.process
        peer = order.target if session.is_sending else order.source
        dials = (order.target.address is not None or order.source.address is None) == session.is_sending
        machine = self._world.machines[peer.address or peer.name]
        while session.is_current and session.other is None:
            peers = machine.port if isinstance(machine.port, Peers) else None
            in_reach = peers is not None and self._can_talk(peers._agent) and machine.is_dialable
            other = peers.sessions.get(order.id) if peers and dials and in_reach else None
            if other and other.other is None and other.is_sending != session.is_sending:
                session.other, other.other = other, session
            elif process.now > session.heard_at + (DIAL_SECONDS if dials else STALL_SECONDS):
                return TransferFault.UNREACHABLE if dials and not in_reach else TransferFault.BROKEN
            else:
                await sleep(min(POLL_SECONDS, 0.01 + process.now - session.heard_at))
        return None

    async def _wait(self, session: Session) -> TransferFault | None:
        while session.is_current and (fault := self._look(session)) is None:
            await sleep(POLL_SECONDS)
        return fault if session.is_current else None

    async def _receive(self, session: Session) -> TransferFault | None:
        agent, order, source = self._agent, session.order, session.other
        assert source is not None
        key = (order.job, order.checkpoint)
        left = float(order.size)
        while left > 0:
            seconds = min(POLL_SECONDS, left / source.rate + 0.002)
            await sleep(seconds)
            if not session.is_current or (fault := self._look(session)):
                return TransferFault.BROKEN
            left -= seconds * source.rate if self._can_talk(source.agent) else 0
        is_relay = False
        while not (state := source.agent.disk.written.get(key) or source.agent.in_memory.get(key)):
            if not any(each.brings(key) for each in source.peers.sessions.values()):
                break
            is_relay = True
            await sleep(0.05)
            if not session.is_current or self._look(session):
                return TransferFault.BROKEN
        fault = TransferFault.BROKEN if is_relay and not state else self._fault_of(order, state)
        if not (fault or source.agent.can_serve(key, agent)):
            self._world.note("a runner could not serve a host with no base")
            fault = TransferFault.NO_BASE
        source.agent.process.after(0.0, source.end, fault)
        if state and not fault and (copy := await self._keep(order, state)):
            if is_relay:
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
        if (
            self._world.network.joins(self._agent.machine.node, other.agent.machine.node)
            and not other.is_current
        ):
            return TransferFault.BROKEN
        if self._can_talk(other.agent):
            session.heard_at = now
        return TransferFault.BROKEN if now > session.heard_at + STALL_SECONDS else None

    def _can_talk(self, other: Shell) -> bool:
        return other.process.is_running and self._world.network.joins(
            self._agent.machine.node, other.machine.node
        )
