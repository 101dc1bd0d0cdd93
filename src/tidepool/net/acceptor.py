"""Lets connections in so that a crowd of diallers cannot bring a server down.

A handshake costs milliseconds of CPU, and diallers give up after a few seconds. Served in order of arrival, a
crowd gets handshakes only for those who have already left. So the newest go first, those who have left cost
nothing, and only a few start in each turn of the loop, which keeps established connections on time.

A server with more pressing work lets the crowd in at a trickle. The pool's own servers never queue.
"""

import asyncio
import logging
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn, Protocol

from tidepool.net import handover
from tidepool.net.tls import SERVER_MARK

MAX_WAITING = 4096
_HANDSHAKES_A_TURN = 4
_MOST_FIRST = 16  # a turn, since anyone can bear the mark
_TRICKLE_SECONDS = 0.025  # between handshakes, which then take a tenth of a core
_SERVER = handover.as_listed(SERVER_MARK)
_HANDSHAKE_SECONDS = 30.0
_ACCEPT_AGAIN_SECONDS = 0.5

log = logging.getLogger(__name__)


class Entrance(Protocol):
    def fileno(self) -> int:
        """Readable when someone has arrived."""

    def arrivals(self, most: int) -> list[socket.socket]:
        """Never waits."""


class Listener:
    def __init__(self, listener: socket.socket, sender: handover.Sender | None = None) -> None:
        self._listener = listener
        self._sender = sender
        listener.setblocking(False)
        if sender:
            sender.attach(listener)

    def fileno(self) -> int:
        return self._listener.fileno()

    def arrivals(self, most: int) -> list[socket.socket]:
        found: list[socket.socket] = []
        try:
            while len(found) < most:
                found.append(self._listener.accept()[0])
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError:
            if not found:
                raise
        return self._sender.sift(found) if self._sender else found


class Acceptor:
    def __init__(
        self,
        entrance: Entrance,
        tls: ssl.SSLContext,
        make_protocol: Callable[[], asyncio.Protocol],
        is_pressed: Callable[[], bool] = lambda: False,
    ) -> None:
        self._is_pressed = is_pressed
        self._entrance = entrance
        self._tls = tls
        self._make_protocol = make_protocol
        self._waiting: deque[socket.socket] = deque()

    async def run(self) -> NoReturn:
        try:
            async with asyncio.TaskGroup() as handshakes:
                while True:
                    for connection in await self._accept_arrivals():
                        handshakes.create_task(self._shake_hands(connection))
                    is_pressed = self._is_pressed()
                    for _ in range(min(1 if is_pressed else _HANDSHAKES_A_TURN, len(self._waiting))):
                        handshakes.create_task(self._shake_hands(self._waiting.pop()))
                    await asyncio.sleep(_TRICKLE_SECONDS if is_pressed else 0)
        finally:
            for connection in self._waiting:
                connection.close()

    async def _accept_arrivals(self) -> list[socket.socket]:
        """Waits for one only if none is waiting. Returns those that do not queue."""
        first: list[socket.socket] = []
        if not self._waiting:
            await readable(self._entrance.fileno())
        try:
            for each in self._entrance.arrivals(MAX_WAITING):
                is_first = len(first) < _MOST_FIRST and _SERVER in handover.first_packet(each)
                (first if is_first else self._waiting).append(each)
            while len(self._waiting) > MAX_WAITING:
                self._waiting.popleft().close()
        except OSError as error:  # out of descriptors, most likely
            if not self._waiting:
                log.warning("Cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_AGAIN_SECONDS)
        return first

    async def _shake_hands(self, connection: socket.socket) -> None:
        if has_left(connection):
            connection.close()
            return
        with suppress(OSError):  # a stranger, or a dialler that has given up
            await asyncio.get_running_loop().connect_accepted_socket(
                self._make_protocol, connection, ssl=self._tls, ssl_handshake_timeout=_HANDSHAKE_SECONDS
            )


async def readable(descriptor: int) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)


def has_left(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))
