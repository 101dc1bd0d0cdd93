"""The owner's limit on the network, which all of a host's transfers share. Heartbeats are not held to it."""

import asyncio
import threading
import time

HELD_SECONDS = 0.1  # between looks at a lane that is held


class Lane:
    """One direction. Pieces pass in the order in which they asked, each once the last has had its time."""

    def __init__(self, rate: int | None) -> None:
        self.is_held = False  # while the owner of a reclaimed host is using the network
        self.passed = 0  # bytes
        self._rate = rate
        self._free_at = 0.0
        self._turn, self._booking = asyncio.Lock(), threading.Lock()

    async def admit(self, size: int) -> None:
        """Call before sending a piece, or after receiving one and before asking for the next."""
        while self.is_held:
            await asyncio.sleep(HELD_SECONDS)
        if self._rate is None:
            self.passed += size
            return
        async with self._turn:
            now = time.monotonic()
            await asyncio.sleep(self._free_at - now)
            self.book(size, now)

    def book(self, size: int, now: float) -> float:
        """For a thread, in place of `admit`, once it is not held. Returns the seconds that it must wait."""
        self.passed += size
        if self._rate is None:
            return 0.0
        with self._booking:
            turn = max(self._free_at, now)
            self._free_at = turn + size / self._rate
        return turn - now


class Throttle:
    def __init__(self, rate: int | None = None) -> None:
        self.up, self.down = Lane(rate), Lane(rate)
