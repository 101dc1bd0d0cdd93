"""A typed, two-way stream of messages: one websocket whose frames are msgpack lists.

    async with accept(request, FromHost, SMALL_FRAME_BYTES) as channel:
        async for message in channel:
            channel.send(answer)
    return channel.response

Whatever ends a channel, its iteration simply stops and `reason` says why. Nothing outlives the connection.
"""

import asyncio
import functools
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import Any, Generic, TypeVar, cast

import aiohttp
import msgspec
from aiohttp import web

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.net.dialling import outlast_cuts
from tidepool.net.frames import Inlet, binary_frame
from tidepool.net.http import CONNECT_SECONDS
from tidepool.net.identity import Identity, identity_in

SMALL_FRAME_BYTES = 32 << 20  # the most that is taken from a host
LARGE_FRAME_BYTES = 256 << 20  # from a controller
ANY_FRAME_BYTES = 0  # from a broker: an `Assign` holds the whole directory, and all of a campus's jobs
WIRE_HEADER = "Tidepool-Wire"

_BATCH_BYTES = 256 << 10  # small enough to decode without holding up the reader's loop
_NEVER_WAITS_BYTES = 16 << 10  # far below where a transport pauses, so it needs no task and no timer
_WRITE_SECONDS = 60.0
_CLOSE_SECONDS = 1.0
_CLOSE_REASON_BYTES = 120  # a websocket's close frame holds no more
_OUR_VERSION = {WIRE_HEADER: str(Format.WIRE.version)}
_encode = msgspec.msgpack.Encoder().encode

In = TypeVar("In")
Out = TypeVar("Out")


class _Overheard(asyncio.Protocol):
    def __init__(self, protocol: asyncio.BaseProtocol, heard: Callable[[], None]) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)
        self._heard = heard

    def data_received(self, data: bytes) -> None:
        self._heard()
        self._protocol.data_received(data)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def connection_lost(self, error: Exception | None) -> None:
        self._protocol.connection_lost(error)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()


class Channel(Generic[In, Out]):
    """Made by `accept` or `connect`. Only one task may iterate; any code on the loop may send or abort."""

    def __init__(
        self,
        socket: web.WebSocketResponse | aiohttp.ClientWebSocketResponse,
        transport: asyncio.Transport,
        receives: object,
        max_frame_bytes: int,
        max_queued_bytes: int,
    ) -> None:
        peer = identity_in(transport.get_extra_info("peercert"))
        if peer is None:
            transport.abort()
            raise ConnectionError("the peer is not a member of this pool")
        self.peer: Identity = peer
        self.peer_ip: str = transport.get_extra_info("peername", ("",))[0]
        self.own_ip: str = transport.get_extra_info("sockname", ("",))[0]
        self.reason = ""  # why it closed; empty while it is open
        self._socket = socket
        self._transport = transport
        self._decoder = _decoder(receives)
        self._is_dialler = isinstance(socket, aiohttp.ClientWebSocketResponse)
        self._soon = asyncio.get_running_loop().call_soon
        self._inlet: Inlet[In] | None = None
        self._max_frame_bytes = max_frame_bytes
        self._max_queued_bytes = max_queued_bytes
        self._queue: deque[bytes] = deque()
        self._queued_bytes = 0
        self._carried = [0, 0]  # bytes in and out
        self._largest = 0  # of the messages since the queue was last empty
        self._write_seconds: float | None = _WRITE_SECONDS
        self._wake_writer = asyncio.Event()

    @property
    def closed(self) -> bool:
        return bool(self.reason)

    @property
    def response(self) -> web.WebSocketResponse:
        """What the handler that accepted this channel returns."""
        assert isinstance(self._socket, web.WebSocketResponse)
        return self._socket

    def on_life(self, heard: Callable[[], None]) -> None:
        """For a caller that judges the peer's silence itself. A frame may take long, so any byte counts."""
        if not self._transport.is_closing():
            self._transport.set_protocol(_Overheard(self._transport.get_protocol(), heard))
        self._write_seconds = None

    def take_counts(self) -> tuple[int, int]:
        """The bytes that have come and gone since the last call."""
        (received, sent), self._carried = self._carried, [0, 0]
        return received, sent

    def send(self, message: Out) -> None:
        """Never blocks or raises. What is sent in one turn of the loop leaves together, in order."""
        if self.reason:
            return
        size = len(encoded := _encode(message))
        if not self._queue:
            self._largest = size
            self._soon(self._flush)
        elif size > self._largest:
            self._largest = size
        self._queue.append(encoded)
        self._queued_bytes += size
        if self._queued_bytes - self._largest > self._max_queued_bytes:
            self.abort("the peer is not reading")

    def close(self, reason: str = "closed") -> None:
        """Sends what is queued, then ends. Nothing more is received. The peer is told the reason."""
        self.reason = self.reason or reason
        self._wake_writer.set()

    def abort(self, reason: str = "aborted") -> None:
        """Ends at once, and drops what is queued."""
        self._queue.clear()
        self.close(reason)
        self._transport.abort()
        self.go_on()

    async def deliver(self, take: Callable[[In], None]) -> None:
        """In place of iterating, and cheaper: until the end, `take` is called straight from the socket.

        Await it first thing after `accept`. `take` must not raise.
        """

        def take_if_open(message: In) -> None:
            if not self.reason:
                take(message)

        if not self._transport.is_closing():
            self._inlet = Inlet(self._transport, self._max_frame_bytes, self._decode, take_if_open)
        async for _ in self:
            self.close("malformed message: it came in fragments")

    def hold(self) -> None:
        """Nothing more is delivered until `go_on`."""
        if self._inlet:
            self._inlet.hold()

    def go_on(self) -> None:
        if self._inlet:
            self._inlet.go_on()

    async def __aiter__(self) -> AsyncIterator[In]:
        while batch := await self.receive_batch():
            for message in batch:
                if self.closed:
                    return
                yield message

    async def receive_batch(self) -> list[In]:
        """The messages of the next frame; empty once the channel has ended."""
        while not self.closed:
            try:
                frame = await self._socket.receive()
            except ConnectionError:  # it answers pings, and so may write to a connection that is closing
                self.abort("the connection was lost")
                break
            if frame.type is aiohttp.WSMsgType.BINARY:
                if batch := self._decode(frame.data):
                    return batch
            elif frame.type is aiohttp.WSMsgType.TEXT:
                self.close("malformed message: text in place of msgpack")
            elif frame.type is aiohttp.WSMsgType.CLOSE:
                self.close(f"the peer closed the connection: {frame.extra or frame.data}")
            elif frame.type is aiohttp.WSMsgType.ERROR:
                self.abort(f"the connection failed: {frame.data}")
            else:
                self.abort("the connection was lost")
        return []

    def _decode(self, frame: bytes | bytearray) -> list[In]:
        self._carried[0] += len(frame)
        try:
            return [] if self.reason else self._decoder.decode(frame)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self.close(f"malformed message: {error}")
            return []

    def _flush(self) -> None:
        transport = self._transport
        if (
            self._queue
            and not transport.is_closing()
            and self._queued_bytes + transport.get_write_buffer_size() < _NEVER_WAITS_BYTES
        ):
            transport.write(binary_frame(self._next_frame(), is_dialler=self._is_dialler))
        else:
            self._wake_writer.set()

    async def _write(self) -> None:
        """What may have to wait for the peer."""
        try:
            while self._queue or not self.closed:
                if not self._queue:
                    self._wake_writer.clear()
                    await self._wake_writer.wait()
                else:
                    async with asyncio.timeout(self._write_seconds):
                        await self._socket.send_bytes(self._next_frame())
            farewell = self.reason.encode("ascii", "replace")[:_CLOSE_REASON_BYTES]
            async with asyncio.timeout(_CLOSE_SECONDS):
                await self._socket.close(message=farewell)
        except TimeoutError:
            self.abort("the peer is not reading")
        except (OSError, aiohttp.ClientError):
            self.abort("the connection was lost")

    def _next_frame(self) -> bytes:
        queue, size, batch = self._queue, 0, list[msgspec.Raw]()
        while queue and (not batch or size + len(queue[0]) <= _BATCH_BYTES):
            size += len(queue[0])
            batch.append(msgspec.Raw(queue.popleft()))
        self._queued_bytes -= size
        self._carried[1] += size
        return _encode(batch)

    @asynccontextmanager
    async def _open(self) -> AsyncIterator[None]:
        writer = asyncio.create_task(self._write())
        try:
            yield
            self.close()
            await asyncio.wait([writer], timeout=_CLOSE_SECONDS)
        finally:
            self.abort()
            writer.cancel()
            await asyncio.wait([writer])
            with suppress(asyncio.CancelledError):
                writer.result()


@asynccontextmanager
async def accept(
    request: web.Request, receives: object, max_frame_bytes: int, max_queued_bytes: int = LARGE_FRAME_BYTES
) -> AsyncIterator[Channel[Any, Any]]:
    """Answers a `connect`. Call `require_member` first. `receives` is the union of the messages expected."""
    try:
        Format.WIRE.require(request.headers.get(WIRE_HEADER, "missing"))
    except TidepoolError as error:
        raise web.HTTPBadRequest(text=error.message, headers=_OUR_VERSION) from None
    socket = web.WebSocketResponse(max_msg_size=max_frame_bytes, compress=False, timeout=_CLOSE_SECONDS)
    socket.headers.update(_OUR_VERSION)
    transport = request.transport
    try:
        if transport is None:
            raise ConnectionError("the peer has gone")
        channel: Channel[Any, Any] = Channel(socket, transport, receives, max_frame_bytes, max_queued_bytes)
        await socket.prepare(request)
    except ConnectionError as error:
        raise web.HTTPForbidden(text=str(error)) from None
    async with channel._open():
        yield channel


@asynccontextmanager
async def connect(
    session: aiohttp.ClientSession,
    address: Address,
    path: str,
    expect: str,
    receives: object,
    *,
    max_frame_bytes: int = LARGE_FRAME_BYTES,
    max_queued_bytes: int = LARGE_FRAME_BYTES,
    timeout: float = CONNECT_SECONDS,
    ping_every: float | None = None,
) -> AsyncIterator[Channel[Any, Any]]:
    """Dials the member that `expect`, a `tls_name`, stands for.

    Raises `TidepoolError`: `UNKNOWN_FORMAT` if the peer speaks another version, and otherwise `UNAVAILABLE`.
    """
    try:
        async with asyncio.timeout(timeout):
            socket = await session.ws_connect(
                f"https://{address}{path}",
                server_hostname=expect,
                headers=_OUR_VERSION,
                max_msg_size=max_frame_bytes,
                heartbeat=ping_every,
            )
        connection = socket._conn  # aiohttp has no public way to drop a websocket at once
        if connection is None or connection.transport is None:
            raise ConnectionError("the connection was lost")
        outlast_cuts(connection.transport.get_extra_info("socket"))
        channel: Channel[Any, Any] = Channel(
            socket, connection.transport, receives, max_frame_bytes, max_queued_bytes
        )
    except aiohttp.WSServerHandshakeError as error:
        if error.headers and WIRE_HEADER in error.headers:
            Format.WIRE.require(error.headers[WIRE_HEADER])
        raise TidepoolError(Code.UNAVAILABLE, f"{address} declined with status {error.status}.") from error
    except (OSError, aiohttp.ClientError) as error:
        raise TidepoolError(
            Code.UNAVAILABLE, f"Cannot reach {address}: {str(error) or 'no answer'}"
        ) from error
    try:
        async with channel._open():
            yield channel
    finally:
        connection.close()


@functools.cache
def _decoder(receives: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(list[receives])
