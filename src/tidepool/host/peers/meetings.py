"""Connects two hosts that a controller has sent to the same `Rendezvous`: directly, or through a relay.

Directly, each dials the other's addresses, and the first connection wins. One end leads: it dials first,
and says which connection won. Either way, each end has checked the other's certificate against its order.
"""

import asyncio
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from socket import socket
from ssl import SSLContext, SSLError
from typing import Any, NamedTuple

from tidepool.host.tasks import Spawn
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import Rendezvous
from tidepool.model.ids import Address, HostName
from tidepool.model.lru import LruCache
from tidepool.net import handover
from tidepool.net.acceptor import readable
from tidepool.net.dialling import dial
from tidepool.net.identity import Identity, Role, tls_name
from tidepool.net.secure_socket import SecureSocket
from tidepool.net.tls import PEER_MARK
from tidepool.relay.protocol import GREETING, JOINED, OPENING, TOKEN_BYTES

HEAD_START_SECONDS = 0.25  # of the end that leads, so that an open network costs one handshake
REACH_SECONDS = 2.0  # for anything to answer; a lost first packet is sent again after one
DOUBTED_SECONDS = 0.5  # instead, if the peer last needed a relay, which a new controller does not know
ORDER_WAIT_SECONDS = 3.0  # the peer's order may have overtaken ours
MEET_SECONDS = REACH_SECONDS + ORDER_WAIT_SECONDS
_MOST_GREETINGS = 128  # at once
_PEERS_REMEMBERED = 1024
_CHOSEN = b"!"


class Unreachable(ConnectionError):
    """Neither the peer nor its relay answered, as against a peer that answered and did not go on."""


class Contexts(NamedTuple):
    server: SSLContext
    client: SSLContext  # which marks its connections


@dataclass(eq=False)
class _Meeting:
    peer: Peer
    token: bytes
    leads: bool
    line: asyncio.Future[SecureSocket] = field(default_factory=asyncio.Future)
    answers: int = 0  # connections that were accepted, and not by a stranger
    has_spoken: bool = (
        False  # the peer itself. A firewall may let a connection be made, and pass nothing on it.
    )


class Meetings:
    """Peers come to the host's one port. Give `sender` to its listener, and keep `keep_answering` running."""

    def __init__(self, contexts: Contexts, source_ip: str | None) -> None:
        self._contexts, self._source_ip = contexts, source_ip
        self._ends = handover.line_for_connections()
        self.sender = handover.Sender(PEER_MARK, self._ends[0])
        self._expected: dict[tuple[HostName, bytes], _Meeting] = {}
        self._ordered = asyncio.Event()
        self._greetings: set[asyncio.Task[None]] = set()
        self._was_relayed = LruCache[HostName, bool](_PEERS_REMEMBERED)

    async def meet(self, peer: Peer, rendezvous: Rendezvous, *, leads: bool) -> SecureSocket:
        """The caller must close what it gets. Raises `ConnectionError`."""
        meeting = _Meeting(peer, rendezvous.token.encode(), leads)
        key = peer.name, meeting.token
        self._expected[key] = meeting
        self._ordered.set()
        self._ordered.clear()
        attempts = [asyncio.create_task(each) for each in self._attempts(meeting, rendezvous.relay)]
        is_doubted = not rendezvous.relay and self._was_relayed.get(peer.name)
        try:
            await asyncio.wait([meeting.line], timeout=DOUBTED_SECONDS if is_doubted else REACH_SECONDS)
            if not meeting.line.done() and meeting.answers:
                await asyncio.wait([meeting.line], timeout=ORDER_WAIT_SECONDS)
            if meeting.line.cancel():
                has_way = meeting.answers if rendezvous.relay else meeting.has_spoken
                raise ConnectionError("it did not come") if has_way else Unreachable("no answer")
            line = meeting.line.result()
            self._was_relayed.put(peer.name, bool(rendezvous.relay))
            return line
        except asyncio.CancelledError:
            if not meeting.line.cancel() and not meeting.line.exception():
                meeting.line.result().reset()
            raise
        finally:
            if self._expected.get(key) is meeting:
                del self._expected[key]
            for attempt in attempts:
                attempt.cancel()

    async def keep_answering(self, spawn: Spawn) -> None:
        entrance = handover.Receiver(self._ends[1])
        with self._ends[0], self._ends[1]:
            while True:
                await readable(entrance.fileno())
                for raw in entrance.arrivals(_MOST_GREETINGS):
                    if len(self._greetings) >= _MOST_GREETINGS:
                        raw.close()
                        continue
                    self._greetings.add(task := spawn(self._answer(raw)))
                    task.add_done_callback(self._greetings.discard)

    def _attempts(self, meeting: _Meeting, relay: Address | None) -> list[Coroutine[Any, Any, None]]:
        if relay:
            return [self._dial_relay(meeting, relay)]
        addresses = {meeting.peer.address, meeting.peer.own_address}
        return [self._dial_peer(meeting, address) for address in addresses if address]

    async def _dial_peer(self, meeting: _Meeting, address: Address) -> None:
        await asyncio.sleep(0 if meeting.leads else HEAD_START_SECONDS)
        with suppress(OSError, TidepoolError):  # the address is only the peer's own word
            raw = await dial(address, self._source_ip)
            meeting.answers += 1
            try:
                async with self._secured(raw, meeting.peer.name) as (line, _):
                    meeting.has_spoken = True
                    await line.send(meeting.token)
                    await _settle(meeting, line)
            except SSLError:  # private ranges overlap, so another machine may have that address here
                meeting.answers -= 1

    async def _dial_relay(self, meeting: _Meeting, relay: Address) -> None:
        loop, peer = asyncio.get_running_loop(), meeting.peer.name
        try:
            with await dial(relay, self._source_ip) as raw:
                meeting.answers += 1
                await loop.sock_sendall(raw, GREETING.pack(OPENING, meeting.token, meeting.leads))
                if await loop.sock_recv(raw, len(JOINED)) != JOINED:
                    raise ConnectionError("it hung up")
                joined = raw.dup()
            async with self._secured(joined, peer if meeting.leads else None) as (line, identity):
                if identity.name != peer:
                    raise ConnectionError(f"{identity.name} came in its place")
                await _settle(meeting, line)
        except OSError as error:
            if not meeting.line.done():
                kind = ConnectionError if meeting.answers else Unreachable
                meeting.line.set_exception(kind(f"at the relay {relay}: {error}"))

    async def _answer(self, raw: socket) -> None:
        with suppress(OSError):  # a stranger, or a dialler that has given up
            async with asyncio.timeout(MEET_SECONDS), self._secured(raw, None) as (line, identity):
                key = identity.name, await line.receive(TOKEN_BYTES)
                async with asyncio.timeout(ORDER_WAIT_SECONDS):
                    while key not in self._expected:
                        await self._ordered.wait()
                self._expected[key].answers += 1
                self._expected[key].has_spoken = True
                await _settle(self._expected[key], line)

    @asynccontextmanager
    async def _secured(
        self, raw: socket, server: HostName | None
    ) -> AsyncIterator[tuple[SecureSocket, Identity]]:
        """The connection is closed unless the block ends well."""
        context = self._contexts.client if server else self._contexts.server
        line = SecureSocket(raw)
        try:
            identity = await line.shake_hands(context, tls_name(Role.HOST, server) if server else None)
            if identity is None or identity.role is not Role.HOST:
                raise ConnectionError("it is no host of this pool")
            yield line, identity
        except BaseException:
            line.reset()
            raise


async def _settle(meeting: _Meeting, line: SecureSocket) -> None:
    if not meeting.leads:
        await line.receive(len(_CHOSEN))
    if meeting.line.done():
        raise ConnectionError("another connection came first")
    if meeting.leads:
        line.raw.sendall(line.encrypt(_CHOSEN))  # at once, or two might be chosen; a new socket has room
    meeting.line.set_result(line)
