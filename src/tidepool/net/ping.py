"""Asks whether a broker's vault is alive, on the broker's port but without TLS.

A host pings when its request is slow, so a busy vault is pinged by all its hosts at once. A handshake for
each would cost ten times what their requests do, and make it slower still. So the answer is signed instead,
with a key of that host's own, which it gets once over TLS. Nothing else is served this way.
"""

import asyncio
import hmac
import re
import secrets
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple, TypeAlias, cast

import aiohttp

from tidepool.model.ids import Address
from tidepool.net.acceptor import Entrance, has_left
from tidepool.net.handover import PING_OPENING
from tidepool.net.http import IDLE_SECONDS

PATH = "/vault/ping"
KEY_PATH = "/vault/ping-key"
_MOST_BYTES = 64
_MOST_ASKED_BYTES = 4096
_HEADER = "Tidepool-Ping"  # in a request the host's name and a challenge, and in an answer the signature
_CHALLENGE = re.compile(rb"\r\n%s: ([!-~]+) ([0-9a-f]+)\r\n" % _HEADER.encode())

Secrets: TypeAlias = Callable[[str], str]  # by a host's name


class Key(NamedTuple):
    host: str
    secret: str


def _signature(secret: str, challenge: bytes, uptime: bytes) -> bytes:
    return hmac.digest(secret.encode(), b"%s %s" % (challenge, uptime), "sha256").hex().encode()


class Answerer(asyncio.Protocol):
    """Gives the uptime, whatever is asked. A fixed answer costs a tenth of a web server's."""

    def __init__(self, started_at: float, secret_of: Secrets) -> None:
        self._started_at, self._secret_of = started_at, secret_of
        self._asked = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._expiry = asyncio.get_running_loop().call_later(IDLE_SECONDS, self._transport.abort)

    def connection_lost(self, error: Exception | None) -> None:
        self._expiry.cancel()

    def data_received(self, data: bytes) -> None:
        self._asked = (self._asked + data)[-_MOST_ASKED_BYTES:]
        if self._transport.get_write_buffer_size():  # it asks, and does not read
            self._transport.abort()
        elif self._asked.endswith(b"\r\n\r\n") and not self._transport.is_closing():
            uptime = b"%.3f" % (time.monotonic() - self._started_at)
            lines = [b"HTTP/1.1 200 OK", b"Content-Length: %d" % len(uptime)]
            if asked := _CHALLENGE.search(self._asked):
                signature = _signature(self._secret_of(asked[1].decode()), asked[2], uptime)
                lines.append(b"%s: %s" % (_HEADER.encode(), signature))
            self._asked = b""
            self._transport.write(b"\r\n".join([*lines, b"", uptime]))


class Diverter:
    """An entrance without its pings. They are answered at once, and do not wait behind handshakes."""

    def __init__(self, entrance: Entrance, secret_of: Secrets, answerer: type[Answerer] = Answerer) -> None:
        self._entrance = entrance
        self._make_answerer = partial(answerer, time.monotonic(), secret_of)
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


async def uptime_of(
    session: aiohttp.ClientSession, address: Address, key: Key, padding: int = 0
) -> float | None:
    """None if it refuses, hangs up, or is not shown to be a broker of this pool."""
    challenge = secrets.token_hex(16)
    headers = {"Padding": "0" * padding} if padding else {}
    headers[_HEADER] = f"{key.host} {challenge}"
    with suppress(aiohttp.ClientError, OSError, ValueError):
        async with session.get(f"http://{address}{PATH}", headers=headers, allow_redirects=False) as response:
            if response.ok and 0 < (response.content_length or 0) <= _MOST_BYTES:
                uptime, shown = await response.read(), response.headers.get(_HEADER, "").encode()
                if hmac.compare_digest(shown, _signature(key.secret, challenge.encode(), uptime)):
                    return float(uptime)
    return None
