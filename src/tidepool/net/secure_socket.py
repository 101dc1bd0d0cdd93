"""A secret, authenticated line over any connected socket. The loop and a thread can each use one direction.

TLS proves who the ends are, and carries a new key for each direction. All later bytes are records of
AES-256-GCM, numbered from 0: a length, and that many bytes with their tag. Python's TLS costs more
CPU, as it copies each byte three times, 16 KiB at a time. See journal/long-records.md.
"""

import asyncio
import os
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tidepool.net.acceptor import readable
from tidepool.net.identity import Identity, identity_in

T = TypeVar("T")

CHUNK_BYTES = 256 * 1024  # the longest record, which stays in a core's cache
_KEY_BYTES, _NONCE_BYTES, _TAG_BYTES = 32, 12, 16
_LENGTH = struct.Struct("<I")
_WRAPPING_BYTES = _LENGTH.size + _TAG_BYTES
_NO_LINGER = struct.pack("ii", 1, 0)


class _Direction:
    def __init__(self, key: bytes) -> None:
        self.cipher = AESGCM(key)
        self.records = 0

    @property
    def nonce(self) -> bytes:
        return self.records.to_bytes(_NONCE_BYTES)


class SecureSocket:
    """Every failure is an `OSError`."""

    _out: _Direction
    _in: _Direction

    def __init__(self, raw: socket.socket) -> None:
        raw.setblocking(False)
        self.raw = raw
        self._sealed = memoryview(b"")
        self._received = memoryview(bytearray(3 * (CHUNK_BYTES + _WRAPPING_BYTES)))
        self._start = self._stop = 0  # of what has been received and not opened
        self._opened = memoryview(b"")  # the rest of a record that was longer than its reader wanted

    @property
    def waiting_bytes(self) -> int:
        """Taken from the socket, of a record that is not whole yet."""
        return self._stop - self._start

    @property
    def may_have_more(self) -> bool:
        """The last `take` had no room for more."""
        return self._stop == len(self._received)

    async def shake_hands(self, context: ssl.SSLContext, server_name: str | None) -> Identity | None:
        """With a `server_name` it is TLS's client."""
        self.raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(incoming, outgoing, server_name is None, server_name)

        async def until_done(step: Callable[[], T]) -> T:
            while True:
                with suppress(ssl.SSLWantReadError):
                    return step()
                await asyncio.get_running_loop().sock_sendall(self.raw, outgoing.read())
                await self._take_soon(None)
                incoming.write(self._received[: self._stop])
                self._stop = 0

        await until_done(tls.do_handshake)
        tls.write(own_key := os.urandom(_KEY_BYTES))
        await asyncio.get_running_loop().sock_sendall(self.raw, outgoing.read())
        if len(its_key := await until_done(lambda: tls.read(_KEY_BYTES))) != _KEY_BYTES:
            raise ConnectionError("the peer sent no key")
        self._out, self._in = _Direction(own_key), _Direction(its_key)
        self._stop = incoming.pending
        self._received[: self._stop] = incoming.read()
        return identity_in(tls.getpeercert())

    async def send(self, content: bytes) -> None:
        await asyncio.get_running_loop().sock_sendall(self.raw, bytes(self.encrypt(content)))

    async def receive(self, size: int, silence_seconds: float | None = None) -> bytes:
        left = content = memoryview(bytearray(size))
        while left := left[self.decrypt_into(left) :]:
            await self._take_soon(silence_seconds)
        return bytes(content)

    def encrypt(self, *parts: bytes | memoryview) -> memoryview:
        """What it returns must be sent whole, before the next call overwrites it."""
        views = [memoryview(part) for part in parts]
        records = [each[at : at + CHUNK_BYTES] for each in views for at in range(0, len(each), CHUNK_BYTES)]
        if len(self._sealed) < (size := sum(map(len, records)) + _WRAPPING_BYTES * len(records)):
            self._sealed = memoryview(bytearray(size))
        at = 0
        for record in records:
            _LENGTH.pack_into(self._sealed, at, len(record))
            start, at = at + _LENGTH.size, at + _WRAPPING_BYTES + len(record)
            self._out.cipher.encrypt_into(self._out.nonce, record, None, self._sealed[start:at])
            self._out.records += 1
        return self._sealed[:at]

    def decrypt_into(self, buffer: memoryview) -> int:
        """As much as has been taken from the socket."""
        left = buffer
        while left:
            if self._opened:
                size = min(len(left), len(self._opened))
                left[:size], self._opened = self._opened[:size], self._opened[size:]
            elif (record := self._next_record()) is None:
                break
            elif (size := len(record) - _TAG_BYTES) <= len(left):
                self._open(record, left[:size])
            else:
                self._open(record, opened := memoryview(bytearray(size)))
                self._opened, size = opened, 0
            left = left[size:]
        return len(buffer) - len(left)

    def take(self) -> int:
        """What waits in the socket, or `BlockingIOError`. Call it when no whole record is left."""
        if self._start:
            self._received[: self.waiting_bytes] = self._received[self._start : self._stop]
            self._start, self._stop = 0, self.waiting_bytes
        if not (size := self.raw.recv_into(self._received[self._stop :])):
            raise ConnectionError("the peer has closed the connection")
        self._stop += size
        return size

    async def part(self, seconds: float) -> None:
        """Waits for the peer to close too. A reset could overtake what was sent last."""
        with suppress(OSError):
            self.raw.shutdown(socket.SHUT_WR)
            async with asyncio.timeout(seconds):
                while await asyncio.get_running_loop().sock_recv_into(self.raw, self._received):
                    pass

    def reset(self) -> None:
        """Closes, and drops what is on its way. It piles up behind a cut, and would later flood a link."""
        with self.raw, suppress(OSError):
            self.raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)

    def _next_record(self) -> memoryview | None:
        if self.waiting_bytes < _LENGTH.size:
            return None
        if not 0 < (size := _LENGTH.unpack_from(self._received, self._start)[0]) <= CHUNK_BYTES:
            raise ConnectionError("a record has an impossible length")
        stop = self._start + _WRAPPING_BYTES + size
        return self._received[self._start + _LENGTH.size : stop] if stop <= self._stop else None

    def _open(self, record: memoryview, to: memoryview) -> None:
        """A record that fails stays first in line, so nothing after it is ever believed."""
        try:
            self._in.cipher.decrypt_into(self._in.nonce, record, None, to)
        except InvalidTag:
            raise ConnectionError("a record was changed on its way") from None
        self._in.records += 1
        self._start += _LENGTH.size + len(record)

    async def _take_soon(self, seconds: float | None) -> None:
        with suppress(TimeoutError):  # this process may have been the one that stood still
            async with asyncio.timeout(seconds):
                await readable(self.raw.fileno())
        try:
            self.take()
        except BlockingIOError:
            raise TimeoutError("the peer is silent") from None
