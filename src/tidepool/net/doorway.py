"""Lets connections in so that a crowd of diallers cannot bring a server down.

A handshake costs milliseconds of CPU, and diallers give up after a few seconds. Served in order of arrival, a
crowd gets handshakes only for those who have already left. So the newest go first, those who have left cost
nothing, and only a few start in each turn of the loop, which keeps established connections on time.
"""

import asyncio
import logging
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

MAX_WAITING = 4096
_HANDSHAKES_A_TURN = 4
_HANDSHAKE_SECONDS = 30.0
_ACCEPT_AGAIN_SECONDS = 0.5

log = logging.getLogger(__name__)


class Doorway:
    def __init__(
        self, listener: socket.socket, tls: ssl.SSLContext, make_protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        self._listener = listener
        self._tls = tls
        self._make_protocol = make_protocol
        self._waiting: deque[socket.socket] = deque()

    async def run(self) -> NoReturn:
        self._listener.setblocking(False)
        try:
            async with asyncio.TaskGroup() as handshakes:
                while True:
                    await self._accept_arrivals()
                    for _ in range(min(_HANDSHAKES_A_TURN, len(self._waiting))):
                        handshakes.create_task(self._shake_hands(self._waiting.pop()))
                    await asyncio.sleep(0)
        finally:
            for connection in self._waiting:
                connection.close()

    async def _accept_arrivals(self) -> None:
        """Waits for one only if none is waiting."""
        try:
            if not self._waiting:
                self._waiting.append((await asyncio.get_running_loop().sock_accept(self._listener))[0])
            for _ in range(MAX_WAITING):
                self._waiting.append(self._listener.accept()[0])
                if len(self._waiting) > MAX_WAITING:
                    self._waiting.popleft().close()
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # out of descriptors, most likely
            if not self._waiting:
                log.warning("Cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_AGAIN_SECONDS)

    async def _shake_hands(self, connection: socket.socket) -> None:
        if _has_left(connection):
            connection.close()
            return
        with suppress(OSError):  # a stranger, or a dialler that has given up
            await asyncio.get_running_loop().connect_accepted_socket(
                self._make_protocol, connection, ssl=self._tls, ssl_handshake_timeout=_HANDSHAKE_SECONDS
            )


def _has_left(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))
