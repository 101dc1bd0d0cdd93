"""Pairs the connections that show the same granted token, and passes their bytes on."""

import os
import select
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, NoReturn

from tidepool.net import handover
from tidepool.relay.protocol import BEAT_SECONDS, GRANT, GREETING, JOINED, OPENING

WAIT_SECONDS = 10.0  # for the other end and the grant
GRANT_SECONDS = 20.0
IDLE_SECONDS = 15.0  # hosts ping each other every second
MOST_WAITING = 4096
_CHUNK_BYTES = 256 * 1024
_NO_LINGER = struct.pack("ii", 1, 0)
_ANY_CHANGE = select.EPOLLIN | select.EPOLLOUT | select.EPOLLET


class _Grant(NamedTuple):
    most_bytes: int
    until: float


class _Waiter(NamedTuple):
    connection: socket.socket
    until: float


@dataclass(slots=True)
class _Direction:
    source: socket.socket
    sink: socket.socket
    allowance: int
    has_ended: bool = False


@dataclass(slots=True, eq=False)
class _Pair:
    directions: tuple[_Direction, _Direction]
    moved_at: float


class Relay:
    def __init__(self, connections: socket.socket, grants: socket.socket) -> None:
        self._entrance, self._grant_line = handover.Receiver(connections), grants
        self._grants: dict[bytes, _Grant] = {}
        self._waiting: dict[tuple[bytes, bool], _Waiter] = {}  # by token and end, the oldest first
        self._pairs: set[_Pair] = set()
        self._ready: set[_Pair] = set()  # may have bytes to move
        self._buffer = memoryview(bytearray(_CHUNK_BYTES))
        self._poll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._watch(connections, select.EPOLLIN, self._take_connections)
        self._watch(grants, select.EPOLLIN, self._take_grants)

    def run(self, beats: int) -> NoReturn:
        """Raises `BrokenPipeError` once nobody reads the descriptor `beats`."""
        beat_at = 0.0
        while True:
            if time.monotonic() >= beat_at:
                beat_at = time.monotonic() + BEAT_SECONDS
                os.write(beats, b".")
                self._expire()
            for descriptor, _ in self._poll.poll(0 if self._ready else BEAT_SECONDS):
                self._handlers[descriptor]()
            self._ready = set(filter(self._serve, self._ready))

    def _watch(self, line: socket.socket, events: int, handler: Callable[[], None]) -> None:
        line.setblocking(False)
        self._poll.register(line, events)
        self._handlers[line.fileno()] = handler

    def _take_grants(self) -> None:
        with suppress(BlockingIOError):
            while message := self._grant_line.recv(GRANT.size):
                token, most_bytes = GRANT.unpack(message)
                self._grants[token] = _Grant(most_bytes, time.monotonic() + GRANT_SECONDS)
                self._join(token)

    def _take_connections(self) -> None:
        for connection in self._entrance.arrivals(MOST_WAITING):
            try:
                opening, token, end = GREETING.unpack(connection.recv(GREETING.size, socket.MSG_DONTWAIT))
            except (OSError, struct.error):
                opening = b""
            if opening != OPENING:
                connection.close()
                continue
            self._dismiss((token, end))
            self._waiting[token, end] = _Waiter(connection, time.monotonic() + WAIT_SECONDS)
            self._join(token)
            if len(self._waiting) > MOST_WAITING:
                ungranted = (key for key in self._waiting if key[0] not in self._grants)
                self._dismiss(next(ungranted, (token, end)))

    def _dismiss(self, key: tuple[bytes, bool]) -> None:
        if waiter := self._waiting.pop(key, None):
            waiter.connection.close()

    def _join(self, token: bytes) -> None:
        keys = (token, False), (token, True)
        if token not in self._grants or not all(key in self._waiting for key in keys):
            return
        one, other = (self._waiting.pop(key).connection for key in keys)
        most = self._grants.pop(token).most_bytes
        pair = _Pair((_Direction(one, other, most), _Direction(other, one, most)), time.monotonic())
        self._pairs.add(pair)
        for end in (one, other):
            self._watch(end, _ANY_CHANGE, partial(self._stir, pair))
            with suppress(OSError):  # it has left, which the first read finds too
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                end.send(JOINED)

    def _stir(self, pair: _Pair) -> None:
        self._ready.add(pair)

    def _serve(self, pair: _Pair) -> bool:
        """One chunk each way, so that no pair holds up the others. True if there may be more."""
        try:
            moved = sum(self._move(each) for each in pair.directions if not each.has_ended)
        except OSError:
            self._close(pair, reset=True)
            return False
        if all(each.has_ended for each in pair.directions):
            self._close(pair, reset=False)
        elif moved:
            pair.moved_at = time.monotonic()
        return moved > 0

    def _move(self, direction: _Direction) -> int:
        """Bytes stay in the source's socket until the sink has taken them, so nothing is buffered here."""
        source, sink = direction.source, direction.sink
        try:
            if not (count := source.recv_into(self._buffer, 0, socket.MSG_PEEK)):
                direction.has_ended = True
                sink.shutdown(socket.SHUT_WR)
                return 0
            if count > direction.allowance:
                raise ConnectionError("more was sent than was granted")
            count = sink.send(self._buffer[:count])
        except BlockingIOError:
            return 0
        source.recv_into(self._buffer, count, socket.MSG_TRUNC)  # which drops them without a copy
        direction.allowance -= count
        return count

    def _close(self, pair: _Pair, *, reset: bool) -> None:
        self._pairs.remove(pair)
        for end in (each.source for each in pair.directions):
            self._poll.unregister(end)
            del self._handlers[end.fileno()]
            if reset:
                end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
            end.close()

    def _expire(self) -> None:
        now = time.monotonic()
        self._grants = {token: grant for token, grant in self._grants.items() if grant.until > now}
        for key in [key for key, waiter in self._waiting.items() if waiter.until <= now]:
            self._dismiss(key)
        for pair in [pair for pair in self._pairs if pair.moved_at + IDLE_SECONDS <= now]:
            self._ready.discard(pair)
            self._close(pair, reset=True)
