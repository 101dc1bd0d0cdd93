"""Copies on their way to and from other hosts.

A peer is let in only for a transfer that the controller has ordered, and only if that order names it.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field

import aiohttp
from aiohttp import web

from tidepool.checkpoint import transfer
from tidepool.checkpoint.errors import TransferError
from tidepool.checkpoint.exchange import Bounds
from tidepool.host.bulk import Connection, Connections
from tidepool.host.core.events import TransferEnded
from tidepool.host.lending.throttle import Throttle
from tidepool.host.pipe import STALL_SECONDS, Socket, open_pipe
from tidepool.host.store_adapter import StoreAdapter
from tidepool.host.tasks import Spawn, Tell
from tidepool.model.fleet import Peer
from tidepool.model.formats import Format
from tidepool.model.host_messages import Transfer, TransferFault
from tidepool.model.ids import JobId
from tidepool.net.http import require_member
from tidepool.net.identity import Role, tls_name
from tidepool.net.pacer import Pacer

log = logging.getLogger(__name__)

COPY_PATH = f"/v{Format.WIRE.version}/copy"
ORDER_WAIT_SECONDS = 3.0  # the peer's order may have overtaken ours
DIAL_SECONDS = ORDER_WAIT_SECONDS + 2.0
BULK_FROM_BYTES = 4 * 2**20  # for less, a second handshake costs more than it saves
_WITH_BULK = "bulk"  # as a websocket's protocol, which both ends must name; 0.3.0 does not
_FRAME_BYTES = transfer.MAX_MESSAGE_BYTES + 1


@dataclass
class _Session:
    order: Transfer
    sending: bool
    pacer: Pacer
    caller: asyncio.Future[Socket] = field(default_factory=asyncio.Future)
    task: asyncio.Task[None] = field(init=False)
    needs: int = 0  # once it has outgrown its order
    is_relay: bool = False  # it began before this host had the whole checkpoint

    bulk: asyncio.Future[Connection] | None = None  # if the peer is to dial it

    @property
    def name(self) -> str:
        return f"{self.order.job} {self.order.id}"

    @property
    def peer(self) -> Peer:
        return self.order.target if self.sending else self.order.source

    @property
    def dials(self) -> bool:
        source_dials = self.order.target.address is not None or self.order.source.address is None
        return source_dials == self.sending


class HostPeers:
    def __init__(
        self,
        http: aiohttp.ClientSession,
        adapter: StoreAdapter,
        spawn: Spawn,
        tell: Tell,
        throttle: Throttle,
        connections: Connections,
    ) -> None:
        self._throttle = throttle
        self._connections = connections
        self._http = http
        self._adapter = adapter
        self._spawn = spawn
        self._tell = tell
        self._sessions: dict[tuple[JobId, str], _Session] = {}
        self._ordered = asyncio.Event()

    def begin(self, order: Transfer, sending: bool) -> None:
        self._sessions[order.job, order.id] = session = _Session(order, sending, Pacer(order.rate))
        session.is_relay = sending and not self._adapter.will_keep(order.job, order.checkpoint)
        session.task = self._spawn(self._run(session))
        self._ordered.set()
        self._ordered.clear()

    def set_rate(self, job: JobId, transfer_id: str, rate: int) -> None:
        if session := self._sessions.get((job, transfer_id)):
            session.pacer.grant(rate)  # a large piece would take minutes at a trickle

    def cancel(self, job: JobId, transfer_id: str) -> None:
        if session := self._sessions.pop((job, transfer_id), None):
            session.task.cancel()

    async def answer(self, request: web.Request) -> web.StreamResponse:
        peer = require_member(request, Role.HOST)
        key = (request.query.get("job", ""), request.query.get("id", ""))
        with suppress(TimeoutError):
            async with asyncio.timeout(ORDER_WAIT_SECONDS):
                while key not in self._sessions:
                    await self._ordered.wait()
        session = self._sessions.get(key)
        if not session or session.peer.name != peer.name or session.dials or session.caller.done():
            raise web.HTTPForbidden(text="This host has no order for that transfer with you.")
        socket = web.WebSocketResponse(max_msg_size=_FRAME_BYTES, compress=False, protocols=[_WITH_BULK])
        try:
            await socket.prepare(request)
        except ConnectionError:
            raise web.HTTPGone from None
        if not session.caller.done():
            session.caller.set_result(socket)
            await asyncio.wait([session.task])
        return socket

    async def _run(self, session: _Session) -> None:
        order, arrivals = session.order, self._adapter.store.arrivals
        with (
            self._adapter.mishaps.containing(
                order.job, "moving a copy", lambda _: self._end(session, TransferFault.BROKEN)
            ),
            nullcontext() if session.sending else arrivals.expecting(order.job, order.checkpoint),
            nullcontext()
            if session.dials
            else self._connections.expecting(session.peer.name, session.name) as session.bulk,
        ):
            await self._adapter.open_for(order.job)
            await self._adapter.memory.expect(order.size if order.in_memory and not session.sending else 0)
            await self._connect_and_move(session)

    async def _connect_and_move(self, session: _Session) -> None:
        order = session.order
        try:
            async with (
                self._connect(session) as socket,
                open_pipe(socket, session.pacer, self._throttle) as pipe,
                self._bulk(session, socket) as bulk,
            ):
                # The core hears before the socket is closed, which may take a while.
                self._end(session, await self._move(session, pipe, bulk))
        except (OSError, aiohttp.ClientError) as error:
            log.info(
                "Job %s: no connection with %s: %s", order.job, session.peer.name, str(error) or "timeout"
            )
            refused = isinstance(error, aiohttp.WSServerHandshakeError) or not session.dials
            self._end(session, TransferFault.BROKEN if refused else TransferFault.UNREACHABLE)

    async def _move(
        self, session: _Session, pipe: transfer.Pipe, bulk: Connection | None
    ) -> TransferFault | None:
        order, store = session.order, self._adapter.store
        bounds = Bounds(order.size, order.limit) if order.limit else transfer.UNBOUNDED
        bounds = bounds._replace(in_memory=order.in_memory, is_crowded=self._adapter.is_crowded)
        try:
            with self._adapter.noticing_damage(order.job):
                if session.sending:
                    await transfer.send(
                        store, order.job, order.checkpoint, pipe, lambda: session.pacer.rate, bulk
                    )
                else:
                    await transfer.receive(store, order.job, order.checkpoint, pipe, bounds, bulk)
        except (TransferError, OSError) as error:
            log.info("Job %s: the transfer with %s failed: %s", order.job, session.peer.name, error)
            if not isinstance(error, TransferError):
                return TransferFault.BROKEN
            session.needs = error.needs
            return error.fault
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
            self._tell(TransferEnded(order.job, order.id, None, copy))
        elif current and fault is None and not session.sending:  # it came, and is already being deleted
            self._tell(TransferEnded(order.job, order.id, TransferFault.BROKEN))
        elif current and fault is TransferFault.BAD_SOURCE and session.is_relay:
            self._tell(TransferEnded(order.job, order.id, TransferFault.BROKEN))  # it had no copy to blame
        elif current:
            self._tell(TransferEnded(order.job, order.id, fault, needs=session.needs))

    @asynccontextmanager
    async def _connect(self, session: _Session) -> AsyncIterator[Socket]:
        order, peer = session.order, session.peer
        if not session.dials:
            yield await asyncio.wait_for(session.caller, STALL_SECONDS)
            return
        if peer.address is None:
            raise ConnectionError("neither host can be dialled")
        async with asyncio.timeout(DIAL_SECONDS):
            socket = await self._http.ws_connect(
                f"https://{peer.address}{COPY_PATH}",
                params={"job": order.job, "id": order.id},
                server_hostname=tls_name(Role.HOST, peer.name),
                max_msg_size=_FRAME_BYTES,
                protocols=[_WITH_BULK] if order.size >= BULK_FROM_BYTES else [],
            )
        yield socket

    @asynccontextmanager
    async def _bulk(self, session: _Session, socket: Socket) -> AsyncIterator[Connection | None]:
        agreed = socket.ws_protocol if isinstance(socket, web.WebSocketResponse) else socket.protocol
        if agreed != _WITH_BULK:
            yield None
            return
        peer = session.peer
        async with AsyncExitStack() as stack:
            if session.bulk:
                connection = await asyncio.wait_for(session.bulk, STALL_SECONDS)
            else:
                assert peer.address is not None
                dialling = self._connections.dial(peer.address, peer.name, session.name)
                connection = await stack.enter_async_context(dialling)
            connection.hand_to_thread(session.pacer, self._throttle)
            yield connection
