"""A websocket between two hosts, as the pipe of one transfer: paced, and quick to notice a lost peer."""

import asyncio
import struct
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from socket import SO_LINGER, SOL_SOCKET
from typing import TypeAlias

import aiohttp
from aiohttp import web

from tidepool.host.lending.throttle import Throttle
from tidepool.net.pacer import Pacer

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
