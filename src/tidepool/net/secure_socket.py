"""TLS over any connected socket, such that the event loop and a thread can each use one direction."""

import asyncio
import socket
import ssl
import struct
import threading
from contextlib import suppress

from tidepool.net.acceptor import readable
from tidepool.net.identity import Identity, identity_in

CHUNK_BYTES = 256 * 1024  # encrypted or decrypted at a time, within a core's cache
_NO_LINGER = struct.pack("ii", 1, 0)


class SecureSocket:
    """Every failure is an `OSError`."""

    def __init__(self, raw: socket.socket, context: ssl.SSLContext, server_name: str | None) -> None:
        """With a `server_name` it is TLS's client."""
        raw.setblocking(False)
        self.raw = raw
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_name is None, server_name)
        self._in_tls = threading.Lock()
        self._received = memoryview(bytearray(CHUNK_BYTES))

    async def shake_hands(self) -> Identity | None:
        loop = asyncio.get_running_loop()
        self.raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            with suppress(ssl.SSLWantReadError):
                self._tls.do_handshake()
                await loop.sock_sendall(self.raw, self._outgoing.read())
                return identity_in(self._tls.getpeercert())
            await loop.sock_sendall(self.raw, self._outgoing.read())
            await self._take_soon(None)

    async def send(self, content: bytes) -> None:
        await asyncio.get_running_loop().sock_sendall(self.raw, self.encrypt(content))

    async def receive(self, size: int, silence_seconds: float | None = None) -> bytes:
        left = content = memoryview(bytearray(size))
        while left := left[self.decrypt_into(left) :]:
            await self._take_soon(silence_seconds)
        return bytes(content)

    def encrypt(self, *parts: bytes | memoryview) -> bytes:
        with self._in_tls:
            for part in filter(None, parts):
                self._tls.write(part)
            return self._outgoing.read()

    def decrypt_into(self, buffer: memoryview) -> int:
        """As much as has been taken from the socket."""
        at, size, read = 0, len(buffer), self._tls.read
        with self._in_tls, suppress(ssl.SSLWantReadError):
            while at < size:
                if not (count := read(size - at, buffer[at:])):
                    raise ConnectionError("the peer has closed the connection")
                at += count  # type: ignore[operator]
        return at

    def take(self) -> int:
        """What waits in the socket, or `BlockingIOError`."""
        if not (count := self.raw.recv_into(self._received)):
            raise ConnectionError("the peer has closed the connection")
        with self._in_tls:
            return self._incoming.write(self._received[:count])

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

    async def _take_soon(self, seconds: float | None) -> None:
        with suppress(TimeoutError):  # this process may have been the one that stood still
            async with asyncio.timeout(seconds):
                await readable(self.raw.fileno())
        try:
            self.take()
        except BlockingIOError:
            raise TimeoutError("the peer is silent") from None
