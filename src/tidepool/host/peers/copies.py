"""Copies on their way to and from other hosts.

A peer is let in only for a transfer that the controller has ordered, and only if that order names it.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass, field
from typing import NoReturn

from tidepool.checkpoint import transfer
from tidepool.checkpoint.errors import TransferError
from tidepool.checkpoint.exchange import Bounds
from tidepool.host.core.events import TransferEnded
from tidepool.host.lending.throttle import Throttle
from tidepool.host.peers.meetings import Meetings, Unreachable
from tidepool.host.peers.stream import Stream, open_stream
from tidepool.host.store_adapter import StoreAdapter
from tidepool.host.tasks import Spawn, Tell
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import CRAWL_SECONDS, Transfer, TransferFailed, TransferFault, crawl_report
from tidepool.model.ids import JobId
from tidepool.net.pacer import Pacer

CONNECTION_BYTES = 4096  # of the handshake and small packets, which are much of a small delta on a thin link

log = logging.getLogger(__name__)


@dataclass
class _Session:
    order: Transfer
    sending: bool
    pacer: Pacer
    task: asyncio.Task[None] = field(init=False)
    needs: int = 0  # once it has outgrown its order
    is_chained: bool = False  # it began before this host had the whole checkpoint

    @property
    def peer(self) -> Peer:
        return self.order.target if self.sending else self.order.source


class HostPeers:
    def __init__(
        self,
        meetings: Meetings,
        adapter: StoreAdapter,
        spawn: Spawn,
        tell: Tell,
        throttle: Throttle,
        report: Callable[[TransferFailed], None],
    ) -> None:
        self._meetings = meetings
        self._adapter = adapter
        self._spawn = spawn
        self._tell = tell
        self._throttle = throttle
        self._report = report
        self._sessions: dict[tuple[JobId, str], _Session] = {}

    def begin(self, order: Transfer, sending: bool) -> None:
        self._sessions[order.job, order.id] = session = _Session(order, sending, Pacer(order.rate))
        session.is_chained = sending and not self._adapter.will_keep(order.job, order.checkpoint)
        session.task = self._spawn(self._run(session))

    def set_rate(self, job: JobId, transfer_id: str, rate: int) -> None:
        if session := self._sessions.get((job, transfer_id)):
            session.pacer.grant(rate)  # a large piece would take minutes at a trickle

    def cancel(self, job: JobId, transfer_id: str) -> None:
        if session := self._sessions.pop((job, transfer_id), None):
            session.task.cancel()

    async def _run(self, session: _Session) -> None:
        order, arrivals = session.order, self._adapter.store.arrivals
        with (
            self._adapter.mishaps.containing(
                order.job, "moving a copy", lambda _: self._end(session, TransferFault.BROKEN)
            ),
            nullcontext() if session.sending else arrivals.expecting(order.job, order.checkpoint),
        ):
            try:
                await self._connect_and_move(session)
            except OSError as error:
                why, is_unreachable = str(error) or "timeout", isinstance(error, Unreachable)
                log.info("Job %s: no connection with %s: %s", order.job, session.peer.name, why)
                self._end(session, TransferFault.UNREACHABLE if is_unreachable else TransferFault.BROKEN)

    async def _connect_and_move(self, session: _Session) -> None:
        """The core hears of the end before the connection is closed, which may take a while."""
        order, pacer = session.order, session.pacer
        if order.rendezvous is None:
            raise Unreachable("it is older than 0.5.1")
        line = await self._meetings.meet(session.peer, order.rendezvous, leads=session.sending)
        pacer.charge(CONNECTION_BYTES)
        async with open_stream(line, pacer, self._throttle, transfer.MAX_MESSAGE_BYTES) as stream:
            watch = asyncio.create_task(self._keep_measuring(session, stream))
            try:
                self._end(session, await self._move(session, stream))
            finally:
                watch.cancel()

    async def _keep_measuring(self, session: _Session, stream: Stream) -> NoReturn:
        while True:
            size, seconds = stream.frame_bytes, stream.wire_seconds
            await asyncio.sleep(CRAWL_SECONDS)
            size, seconds = stream.frame_bytes - size, stream.wire_seconds - seconds
            if report := crawl_report(session.order, session.pacer.rate, size, seconds):
                self._report(report)

    async def _move(self, session: _Session, pipe: Stream) -> TransferFault | None:
        order, store = session.order, self._adapter.store
        await self._adapter.open_for(order.job)
        if order.in_memory and not session.sending:
            await self._adapter.memory.make_room_for_draft(order.size)
        bounds = Bounds(order.size, order.limit) if order.limit else transfer.UNBOUNDED
        bounds = bounds._replace(in_memory=order.in_memory, is_crowded=self._adapter.is_crowded)
        try:
            with self._adapter.noticing_damage(order.job):
                if session.sending:
                    await transfer.send(store, order.job, order.checkpoint, pipe, lambda: session.pacer.rate)
                else:
                    await transfer.receive(store, order.job, order.checkpoint, pipe, bounds)
        except (TransferError, OSError) as error:
            session.needs = error.needs if isinstance(error, TransferError) else 0
            outgrew = f"outgrew its estimate of {order.size} bytes, and will resume for up to {session.needs}"
            fate = outgrew if session.needs else f"failed: {error}"
            log.info("Job %s: the transfer with %s %s", order.job, session.peer.name, fate)
            return error.fault if isinstance(error, TransferError) else TransferFault.BROKEN
        except asyncio.CancelledError:
            self._end(session, TransferFault.BROKEN)  # the copy may have arrived just in time
            raise
        return None

    def _end(self, session: _Session, fault: TransferFault | None) -> None:
        order = session.order
        current = self._sessions.get((order.job, order.id)) is session
        if current:
            del self._sessions[order.job, order.id]
        copy = self._adapter.describe(order.job, order.checkpoint)
        has_come = self._adapter.will_keep(order.job, order.checkpoint) and copy.in_memory <= order.in_memory
        if has_come and not session.sending:
            if copy.in_memory:
                log.info("Job %s: keeps draft %d in memory", order.job, order.checkpoint.number)
            self._tell(TransferEnded(order.job, order.id, None, copy))
        elif current and fault is None and not session.sending:  # it came, and is already being deleted
            self._tell(TransferEnded(order.job, order.id, TransferFault.BROKEN))
        elif current and fault is TransferFault.BAD_SOURCE and session.is_chained:
            self._tell(TransferEnded(order.job, order.id, TransferFault.BROKEN))  # it had no copy to blame
        elif current:
            self._tell(TransferEnded(order.job, order.id, fault, needs=session.needs))
