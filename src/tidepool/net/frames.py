"""The short way through a websocket, for a server with thousands. See journal/cost-of-a-message.md.

aiohttp wakes a task for each frame in either direction, which costs as much as TLS and the kernel together.
So whole binary frames pass it by. It keeps the handshake, pings, closing, and the refusal of all else.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Generic, TypeVar, cast

T = TypeVar("T")

STEPS_A_TURN = 64  # frames and messages of one connection, before the others have theirs
_BINARY, _MASKED = 0x82, 0x80  # the first also says that the frame is its message's last
_TWO_BYTES, _EIGHT_BYTES = 126, 127  # in place of a length: how long that is
_NO_MASK = bytes(4)  # a dialler must name one, to shield proxies that cannot see into TLS anyway
_SCRATCH = memoryview(bytearray(256 << 10))  # for every connection, as each read is copied out at once


def binary_frame(payload: bytes, *, is_dialler: bool) -> bytes:
    """Of less than 64 KiB."""
    masked, mask = (_MASKED, _NO_MASK) if is_dialler else (0, b"")
    if len(payload) < _TWO_BYTES:
        return bytes((_BINARY, masked | len(payload))) + mask + payload
    return bytes((_BINARY, masked | _TWO_BYTES)) + len(payload).to_bytes(2) + mask + payload


class Inlet(asyncio.BufferedProtocol, Generic[T]):
    """Stands in front of aiohttp's protocol. The connection's end comes after all that had arrived."""

    def __init__(
        self,
        transport: asyncio.Transport,
        max_frame_bytes: int,
        decode: Callable[[bytes | bytearray], list[T]],
        take: Callable[[T], None],
    ) -> None:
        self._protocol = cast(asyncio.Protocol, transport.get_protocol())
        self._transport = transport
        self._max_frame_bytes = max_frame_bytes
        self._decode, self._take = decode, take
        self._bytes = bytearray()
        self._messages: deque[T] = deque()
        self._is_held = self._is_paused = self._is_due = self._is_unread = False
        self._end: Callable[[], None] | None = None
        transport.set_protocol(self)

    def hold(self) -> None:
        """Nothing is taken until `go_on`, and the peer soon has to wait."""
        self._is_held = True

    def go_on(self) -> None:
        if self._is_held:
            self._is_held = False
            self._work()

    def get_buffer(self, sizehint: int) -> memoryview:
        return _SCRATCH

    def buffer_updated(self, nbytes: int) -> None:
        self._bytes += _SCRATCH[:nbytes]
        self._work()

    def connection_lost(self, error: Exception | None) -> None:
        self._end = partial(self._protocol.connection_lost, error)
        self._work()

    def pause_writing(self) -> None:
        self._is_unread = True
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._is_unread = False
        self._protocol.resume_writing()

    def _work(self) -> None:
        if self._is_due:
            return
        steps = STEPS_A_TURN
        while steps and not self._is_held:
            steps -= 1
            if self._messages:
                self._take(self._messages.popleft())
            elif not (self._bytes and self._open_frame()):
                if end := self._end:
                    self._end = None
                    end()
                elif self._is_paused and not self._transport.is_closing():
                    self._is_paused = False
                    self._transport.resume_reading()
                return
        if not (self._is_paused or self._transport.is_closing()):
            self._is_paused = True
            self._transport.pause_reading()
        if not self._is_held:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._next_turn)

    def _next_turn(self) -> None:
        self._is_due = False
        self._work()

    def _open_frame(self) -> bool:
        """False unless a whole one has come."""
        data = self._bytes
        if len(data) < 2:
            return False
        size, start = data[1] & ~_MASKED, 2
        if size >= _TWO_BYTES:
            start = 10 if size == _EIGHT_BYTES else 4
            size = int.from_bytes(data[2:start])
        if len(data) < start:
            return False
        mask = data[start : start + 4] if data[1] & _MASKED else b""
        start += 4 if data[1] & _MASKED else 0
        if len(data) < start or (len(data) < start + size and size <= self._max_frame_bytes):
            return False
        if data[0] != _BINARY or size > self._max_frame_bytes:
            if self._is_unread:  # or pings would pile up behind their answers
                self._transport.abort()
            else:
                self._protocol.data_received(bytes(data[: start + size]))
        elif any(mask):
            key = int.from_bytes((mask * (size // 4 + 1))[:size])
            self._messages += self._decode((int.from_bytes(data[start : start + size]) ^ key).to_bytes(size))
        else:
            self._messages += self._decode(data[start : start + size])
        del data[: start + size]
        return True
