"""A second TLS connection for a large transfer's frames, which its own thread reads or writes.

Through the websocket each byte was copied eight times, and each message woke two threads. The websocket still
carries the rest of the conversation, and tells whether the peer is there. See journal/bulk-connection.md.
"""

import asyncio
import socket
import ssl
import struct
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import NamedTuple, TypeVar

from blake3 import blake3

from tidepool.checkpoint.transfer import IDLE_SECONDS, MIN_PIECE_BYTES, PIECE_SECONDS
from tidepool.host.lending.throttle import Lane, Throttle
from tidepool.host.pipe import STALL_SECONDS
from tidepool.host.tasks import Spawn
from tidepool.model.ids import Address, HostName
from tidepool.net import handover
from tidepool.net.acceptor import readable
from tidepool.net.addresses import split_address
from tidepool.net.identity import Role, identity_in, tls_name
from tidepool.net.pacer import Pacer
from tidepool.net.tls import BULK_MARK

_CHUNK_BYTES = 256 * 1024  # encrypted or decrypted at a time, within a core's cache
_PIECE_BYTES = 8 * _CHUNK_BYTES  # paced at a time
_RECORD_BYTES = 17 * 1024  # TLS may be holding back this much
_KEY_BYTES = 32
_MOST_GREETINGS = 64  # at once
_NO_LINGER = struct.pack("ii", 1, 0)

Result = TypeVar("Result")


class Connection:
    """A `transfer.Bulk`, once it has shaken hands and been handed to its thread."""

    _pacer: Pacer
    _throttle: Throttle

    def __init__(self, raw: socket.socket, context: ssl.SSLContext, server: str | None) -> None:
        raw.setblocking(False)
        self._socket = raw
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self._incoming, self._outgoing, server is None, server)
        self._received = memoryview(bytearray(_CHUNK_BYTES))
        self._low_water = 1
        self._aborted, self._in_use = threading.Event(), threading.Lock()

    async def complete(self, step: Callable[[], Result]) -> Result:
        """On the event loop, so that a stranger who dawdles takes no thread."""
        loop = asyncio.get_running_loop()
        while True:
            try:
                result = step()
            except ssl.SSLWantReadError:
                await loop.sock_sendall(self._socket, self._outgoing.read())
                self._take(await loop.sock_recv_into(self._socket, self._received))
            else:
                await loop.sock_sendall(self._socket, self._outgoing.read())
                return result

    def hand_to_thread(self, pacer: Pacer, throttle: Throttle) -> None:
        self._pacer, self._throttle = pacer, throttle
        self._socket.settimeout(IDLE_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def write(self, head: bytes, content: memoryview) -> None:
        self.tls.write(head)
        self._pacer.charge(len(head))
        start = 0
        while self._outgoing.pending or start < len(content):
            # It is cut anew after each wait, in which the rate may have fallen.
            while seconds := self._pacer.try_admit(len(piece := content[start:][: self._piece_bytes()])):
                self._sleep(seconds)
            start += len(piece)
            self._pass(self._throttle.up, len(piece))
            with self._using():
                for at in range(0, len(piece), _CHUNK_BYTES):
                    self.tls.write(piece[at : at + _CHUNK_BYTES])
                    self._socket.sendall(self._outgoing.read())
                self._socket.sendall(self._outgoing.read())

    def read_into(self, buffer: memoryview) -> None:
        at, read = 0, self.tls.read
        with self._using():
            while left := len(buffer) - at:
                try:
                    if not (count := read(left, buffer[at:])):
                        raise ConnectionError("the peer has closed the connection")
                    at += count  # type: ignore[operator]
                except ssl.SSLWantReadError:
                    self._wake_for(min(max(left - _RECORD_BYTES, 1), _CHUNK_BYTES))
                    self._take(size := self._socket.recv_into(self._received))
                    self._pass(self._throttle.down, size)

    def abort(self) -> None:
        self._aborted.set()
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Drops what is on its way. It piles up behind a cut, and would later burst over a busy link."""
        self.abort()
        with self._in_use, self._socket, suppress(OSError):
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)

    @contextmanager
    def _using(self) -> Iterator[None]:
        with self._in_use:
            try:
                yield
            except OSError as error:  # TLS's errors and timeouts too
                raise ConnectionError(f"the connection for frames has failed: {error}") from error

    def _piece_bytes(self) -> int:
        return int(min(max(self._pacer.rate * PIECE_SECONDS, MIN_PIECE_BYTES), _PIECE_BYTES))

    def _pass(self, lane: Lane, size: int) -> None:
        if seconds := lane.book(size, time.monotonic()):
            self._sleep(seconds)

    def _sleep(self, seconds: float) -> None:
        if self._aborted.wait(seconds):
            raise ConnectionError("the transfer has ended")

    def _wake_for(self, size: int) -> None:
        """Or every few packets would wake the thread."""
        if size != self._low_water:
            self._low_water = size
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)

    def _take(self, count: int) -> None:
        if not count:
            raise ConnectionError("the peer has closed the connection")
        self._incoming.write(self._received[:count])


class Contexts(NamedTuple):
    server: ssl.SSLContext
    client: ssl.SSLContext  # which marks its connections


class Connections:
    """They come to the host's one port. Give `sender` to its listener, and keep `keep_answering` running."""

    def __init__(self, contexts: Contexts, source_ip: str | None) -> None:
        self._contexts, self._source_ip = contexts, source_ip
        self._ends = handover.line_for_connections()
        self.sender = handover.Sender(BULK_MARK, self._ends[0])
        self._expected: dict[tuple[HostName, bytes], asyncio.Future[Connection]] = {}
        self._greetings: set[asyncio.Task[None]] = set()

    @asynccontextmanager
    async def dial(self, address: Address, peer: HostName, transfer: str) -> AsyncIterator[Connection]:
        loop, (host, port) = asyncio.get_running_loop(), split_address(address)
        async with asyncio.timeout(STALL_SECONDS):
            connection = await self._reach(await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM), peer)
        try:
            async with asyncio.timeout(STALL_SECONDS):
                await connection.complete(connection.tls.do_handshake)
                await connection.complete(partial(connection.tls.write, _key(transfer)))
            yield connection
        finally:
            connection.close()

    @contextmanager
    def expecting(self, peer: HostName, transfer: str) -> Iterator[asyncio.Future[Connection]]:
        """Only that host is let in for that transfer, and only once."""
        key, caller = (peer, _key(transfer)), asyncio.Future[Connection]()
        self._expected[key] = caller
        try:
            yield caller
        finally:
            if self._expected.get(key) is caller:
                del self._expected[key]
            if not (caller.cancel() or caller.cancelled()):
                caller.result().close()

    async def keep_answering(self, spawn: Spawn) -> None:
        entrance = handover.Receiver(self._ends[1])
        with self._ends[0], self._ends[1]:
            while True:
                await readable(entrance.fileno())
                for raw in entrance.arrivals(_MOST_GREETINGS):
                    if not self._expected or len(self._greetings) >= _MOST_GREETINGS:
                        raw.close()
                        continue
                    self._greetings.add(task := spawn(self._greet(raw)))
                    task.add_done_callback(self._greetings.discard)

    async def _reach(self, places: list, peer: HostName) -> Connection:  # type: ignore[type-arg]
        failure: OSError = ConnectionError("the peer has no address")
        for family, _, _, _, place in places:
            raw = socket.socket(family)
            try:
                connection = Connection(raw, self._contexts.client, tls_name(Role.HOST, peer))
                if self._source_ip:
                    raw.bind((self._source_ip, 0))
                await asyncio.get_running_loop().sock_connect(raw, place)
                return connection
            except BaseException as error:
                raw.close()
                if not isinstance(error, OSError):
                    raise
                failure = error
        raise failure

    async def _greet(self, raw: socket.socket) -> None:
        connection, caller = Connection(raw, self._contexts.server, None), None
        try:
            async with asyncio.timeout(STALL_SECONDS):
                await connection.complete(connection.tls.do_handshake)
                key = await connection.complete(partial(connection.tls.read, _KEY_BYTES))
            if (peer := identity_in(connection.tls.getpeercert())) and peer.role is Role.HOST:
                caller = self._expected.pop((peer.name, key), None)
        except OSError:
            pass  # a stranger, or a dialler that has given up
        finally:
            if caller and not caller.done():
                caller.set_result(connection)
            else:
                connection.close()


def _key(transfer: str) -> bytes:
    return blake3(transfer.encode()).digest(_KEY_BYTES)
