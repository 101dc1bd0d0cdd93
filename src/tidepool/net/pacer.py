"""Holds a flow of bytes to a rate."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable

PIECE_BYTES = 64 << 10
_OVERSLEEP_SECONDS = 0.02
_RATE_CHECK_SECONDS = 0.02  # a transfer may make way for only a tenth of a second, and often


class Pacer:
    def __init__(self, rate: int, burst_seconds: float = _OVERSLEEP_SECONDS) -> None:
        """`burst_seconds` is how much unused time it saves up."""
        self.rate = rate  # may be changed at any time
        self._burst_seconds = burst_seconds
        self._owed_bytes = 0.0
        self._paid_at = time.monotonic()

    def grant(self, rate: int) -> None:
        """A new rate, at which what has been admitted takes no longer than it would have."""
        self._owed_bytes *= min(rate / max(self.rate, 1), 1)
        self.rate = rate

    def charge(self, size: int) -> None:
        """Makes the next to come wait as if that much more had been admitted."""
        self._owed_bytes += size

    async def admit(self, size: int) -> None:
        """Waits until what was admitted before has had its time."""
        while seconds := self.try_admit(size):
            await asyncio.sleep(seconds)

    async def pay(self, size: int) -> None:
        """Waits until these bytes have had their time too, so that a booking never ends before its bytes."""
        await self.admit(size)
        await self.admit(0)

    def try_admit(self, size: int) -> float:
        """0 if it is admitted, and otherwise the seconds after which to try again."""
        now, rate = time.monotonic(), max(self.rate, 1)
        owed = self._owed_bytes - (now - self._paid_at) * rate
        self._owed_bytes, self._paid_at = max(owed, -self._burst_seconds * rate), now
        if self._owed_bytes <= 0:
            self._owed_bytes += size
            return 0.0
        return min(self._owed_bytes / rate, _RATE_CHECK_SECONDS)


class Pieces:
    """A body whose every piece waits until it is admitted."""

    def __init__(self, body: bytes, admit: Callable[[int], Awaitable[None]], size: int = PIECE_BYTES) -> None:
        self._size = size
        self._body = body
        self._admit = admit

    def __len__(self) -> int:
        return len(self._body)

    def then(self, also: Callable[[int], Awaitable[None]]) -> "Pieces":
        async def admit(size: int) -> None:
            await self._admit(size)
            await also(size)

        return Pieces(self._body, admit, self._size)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        for start in range(0, len(self._body), self._size):
            piece = self._body[start : start + self._size]
            await self._admit(len(piece))
            yield piece
