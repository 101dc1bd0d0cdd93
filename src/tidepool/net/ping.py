"""Asks whether a broker's vault is alive, on the broker's port but without TLS.

A host pings when its request is slow, so a busy vault is pinged by all its hosts at once. A handshake for
each would cost ten times what their requests do, and make it slower still. The answer is only a hint of where
to send a request, and nothing else is served this way.
"""

import asyncio
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

import aiohttp
from aiohttp import web

from tidepool.model.ids import Address
from tidepool.net.acceptor import Entrance
from tidepool.net.handover import PING_OPENING
from tidepool.net.http import IDLE_SECONDS

PATH = "/vault/ping"
_MOST_BYTES = 64
_SHUTDOWN_SECONDS = 0.01


class Answerer:
    def __init__(self) -> None:
        self._started_at = time.monotonic()

    async def answer(self, request: web.BaseRequest) -> web.Response:
        """Gives the uptime, whatever is asked."""
        return web.json_response(time.monotonic() - self._started_at)


@asynccontextmanager
async def diverted(
    entrance: Entrance, answer: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]
) -> AsyncIterator[Entrance]:
    """The same entrance without its pings. They are served at once, and do not wait behind handshakes."""
    server = web.Server(answer, access_log=None, keepalive_timeout=IDLE_SECONDS)
    try:
        yield _Diverter(entrance, server)
    finally:
        server.pre_shutdown()
        await server.shutdown(_SHUTDOWN_SECONDS)


class _Diverter:
    def __init__(self, entrance: Entrance, server: web.Server) -> None:
        self._entrance = entrance
        self._server = server
        self._taking: set[asyncio.Task[None]] = set()

    def fileno(self) -> int:
        return self._entrance.fileno()

    def arrivals(self, most: int) -> list[socket.socket]:
        others = []
        for connection in self._entrance.arrivals(most):
            if _is_ping(connection):
                self._taking.add(task := asyncio.create_task(self._take(connection)))
                task.add_done_callback(self._taking.discard)
            else:
                others.append(connection)
        return others

    async def _take(self, connection: socket.socket) -> None:
        with suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(self._server, connection)


def _is_ping(connection: socket.socket) -> bool:
    try:
        return connection.recv(len(PING_OPENING), socket.MSG_PEEK | socket.MSG_DONTWAIT) == PING_OPENING
    except OSError:
        return False


async def uptime_of(session: aiohttp.ClientSession, address: Address) -> float | None:
    """None if it refuses, or hangs up."""
    try:
        async with session.get(f"http://{address}{PATH}", allow_redirects=False) as response:
            if response.ok and 0 < (response.content_length or 0) <= _MOST_BYTES:
                return float(await response.read())
    except (aiohttp.ClientError, OSError, ValueError):
        pass
    return None
