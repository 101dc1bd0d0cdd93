"""Asks whether a broker's vault is alive, on the broker's port but without TLS.

A host pings when its request is slow, so a busy vault is pinged by all its hosts at once. A handshake for
each would cost ten times what their requests do, and make it slower still. The answer is only a hint of where
to send a request, and nothing else is served this way.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast

import aiohttp

from tidepool.model.ids import Address
from tidepool.net.acceptor import Entrance, has_left
from tidepool.net.handover import PING_OPENING
from tidepool.net.http import IDLE_SECONDS

PATH = "/vault/ping"
_MOST_BYTES = 64


class Answerer(asyncio.Protocol):
    """Gives the uptime, whatever is asked. A fixed answer costs a tenth of a web server's."""

    def __init__(self, started_at: float) -> None:
        self._started_at = started_at

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._expiry = asyncio.get_running_loop().call_later(IDLE_SECONDS, self._transport.abort)

    def connection_lost(self, error: Exception | None) -> None:
        self._expiry.cancel()

    def data_received(self, data: bytes) -> None:
        if self._transport.get_write_buffer_size():  # it asks, and does not read
            self._transport.abort()
        elif data.endswith(b"\r\n\r\n") and not self._transport.is_closing():
            uptime = b"%.3f" % (time.monotonic() - self._started_at)
            self._transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(uptime), uptime))


class Diverter:
    """An entrance without its pings. They are answered at once, and do not wait behind handshakes."""

    def __init__(self, entrance: Entrance, answerer: Callable[[float], asyncio.Protocol] = Answerer) -> None:
        self._entrance = entrance
        self._make_answerer = partial(answerer, time.monotonic())
        self._taking: set[asyncio.Task[None]] = set()

    def fileno(self) -> int:
        return self._entrance.fileno()

    def arrivals(self, most: int) -> list[socket.socket]:
        others = []
        for connection in self._entrance.arrivals(most):
            if has_left(connection):  # as thousands have, after a pause
                connection.close()
            elif _is_ping(connection):
                self._taking.add(task := asyncio.create_task(self._take(connection)))
                task.add_done_callback(self._taking.discard)
            else:
                others.append(connection)
        return others

    async def _take(self, connection: socket.socket) -> None:
        with suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(self._make_answerer, connection)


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
