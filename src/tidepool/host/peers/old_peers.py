"""Transfers to and from hosts of 0.4.0, which go by a websocket. It can go once no pool has such hosts."""

import asyncio
import struct
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from socket import SO_LINGER, SOL_SOCKET
from typing import TypeAlias

import aiohttp
from aiohttp import web

from tidepool.checkpoint.transfer import MAX_MESSAGE_BYTES
from tidepool.host.lending.throttle import Throttle
from tidepool.host.peers.meetings import MEET_SECONDS, ORDER_WAIT_SECONDS, Unreachable
from tidepool.model.formats import Format
from tidepool.model.host_messages import Transfer
from tidepool.net.http import require_member
from tidepool.net.identity import Role, tls_name
from tidepool.net.pacer import Pacer

COPY_PATH = f"/v{Format.WIRE.version}/copy"
STALL_SECONDS = 10.0
_KEEP_ALIVE_SECONDS = STALL_SECONDS / 4  # a peer that is syncing a large copy has nothing else to say
_QUEUED_MESSAGES = 2
_NO_LINGER = struct.pack("ii", 1, 0)

Socket: TypeAlias = web.WebSocketResponse | aiohttp.ClientWebSocketResponse


class SocketPipe:
    def __init__(self, socket: Socket, pacer: Pacer, throttle: Throttle) -> None:
        self._throttle = throttle
        self._socket = socket
        self._pacer = pacer
        self._arrived: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._space = asyncio.Semaphore(_QUEUED_MESSAGES)
        self._reader = asyncio.create_task(self._read())
        self._keeper = asyncio.create_task(self._keep_alive())

    async def send(self, message: bytes, /) -> None:
        # A write to a peer that has vanished may block for many minutes. The reader knows sooner.
        writer = asyncio.create_task(self._write(message))
        try:
            await asyncio.wait([writer, self._reader], return_when=asyncio.FIRST_COMPLETED)
            if not (writer.done() and writer.result()):
                raise ConnectionError("the peer is gone or silent")
        finally:
            writer.cancel()

    async def receive(self) -> bytes:
        message = await self._arrived.get()
        if message is None:
            self._arrived.put_nowait(None)
            raise ConnectionError("the peer is gone or silent")
        self._space.release()
        return message

    def reset(self) -> None:
        """Drops what is on its way. It piles up behind a cut, and would later burst over a busy link."""
        writer = self._socket._writer  # aiohttp has no public way to drop a websocket at once
        if (
            writer
            and not writer.transport.is_closing()
            and (raw := writer.transport.get_extra_info("socket"))
        ):
            with suppress(OSError):
                raw.setsockopt(SOL_SOCKET, SO_LINGER, _NO_LINGER)
            writer.transport.abort()

    async def close(self) -> None:
        self._reader.cancel()
        self._keeper.cancel()
        await asyncio.wait([self._reader, self._keeper])
        with suppress(TimeoutError, OSError):
            async with asyncio.timeout(STALL_SECONDS):
                await self._socket.close()

    async def _write(self, message: bytes) -> bool:
        await self._pacer.admit(len(message))
        await self._throttle.up.admit(len(message))
        try:
            await self._socket.send_bytes(message)
        except (OSError, aiohttp.ClientError):
            return False
        return True

    async def _read(self) -> None:
        with suppress(OSError, aiohttp.ClientError):  # TimeoutError is one
            while True:
                async with asyncio.timeout(STALL_SECONDS):
                    frame = await self._socket.receive()
                if frame.type is aiohttp.WSMsgType.BINARY:
                    await self._space.acquire()
                    self._arrived.put_nowait(frame.data)
                    await self._throttle.down.admit(len(frame.data))
                elif frame.type is not aiohttp.WSMsgType.TEXT:
                    break
        self._arrived.put_nowait(None)

    async def _keep_alive(self) -> None:
        with suppress(OSError, aiohttp.ClientError):
            while True:
                await asyncio.sleep(_KEEP_ALIVE_SECONDS)
                await self._socket.send_str("")


@asynccontextmanager
async def open_pipe(
    socket: Socket, pacer: Pacer, throttle: Throttle | None = None
) -> AsyncIterator[SocketPipe]:
    pipe = SocketPipe(socket, pacer, throttle or Throttle())
    try:
        yield pipe
    except asyncio.CancelledError:
        pipe.reset()
        raise
    finally:
        await pipe.close()


class OldPeers:
    def __init__(self, http: aiohttp.ClientSession) -> None:
        self._http = http
        self._expected: dict[tuple[str, ...], tuple[asyncio.Future[Socket], asyncio.Task[None]]] = {}
        self._ordered = asyncio.Event()

    async def connect(self, order: Transfer, sending: bool, user: asyncio.Task[None]) -> Socket:
        """The source dials, unless only the source can be dialled. The socket lasts as long as `user`."""
        peer = order.target if sending else order.source
        if (order.target.address is not None or order.source.address is None) != sending:
            key, caller = (peer.name, order.job, order.id), asyncio.Future[Socket]()
            self._expected[key] = caller, user
            self._ordered.set()
            self._ordered.clear()
            try:
                return await asyncio.wait_for(caller, STALL_SECONDS)
            finally:
                self._expected.pop(key, None)
        if peer.address is None:
            raise Unreachable("neither host can be dialled")
        try:
            async with asyncio.timeout(MEET_SECONDS):
                return await self._http.ws_connect(
                    f"https://{peer.address}{COPY_PATH}",
                    params={"job": order.job, "id": order.id},
                    server_hostname=tls_name(Role.HOST, peer.name),
                    max_msg_size=MAX_MESSAGE_BYTES + 1,
                )
        except aiohttp.WSServerHandshakeError as error:
            raise ConnectionError(str(error)) from error
        except (OSError, aiohttp.ClientError) as error:
            raise Unreachable(str(error)) from error

    async def answer(self, request: web.Request) -> web.StreamResponse:
        peer = require_member(request, Role.HOST)
        key = (peer.name, request.query.get("job", ""), request.query.get("id", ""))
        with suppress(TimeoutError):
            async with asyncio.timeout(ORDER_WAIT_SECONDS):
                while key not in self._expected:
                    await self._ordered.wait()
        if key not in self._expected:
            raise web.HTTPForbidden(text="This host has no order for that transfer with you.")
        caller, user = self._expected.pop(key)
        socket = web.WebSocketResponse(max_msg_size=MAX_MESSAGE_BYTES + 1, compress=False)
        try:
            await socket.prepare(request)
        except ConnectionError:
            raise web.HTTPGone from None
        if not caller.done():
            caller.set_result(socket)
            await asyncio.wait([user])
        return socket
