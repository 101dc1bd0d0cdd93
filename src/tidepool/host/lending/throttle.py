"""The owner's limit on the network, which all of a host's transfers share. Heartbeats are not held to it."""

import asyncio
import time


class Lane:
    """One direction. Pieces pass in the order in which they asked, each once the last has had its time."""

    def __init__(self, rate: int | None) -> None:
        self._rate = rate
        self._free_at = 0.0
        self._turn = asyncio.Lock()

    async def admit(self, size: int) -> None:
        """Call before sending a piece, or after receiving one and before asking for the next."""
        if self._rate is None:
            return
        async with self._turn:
            now = time.monotonic()
            await asyncio.sleep(self._free_at - now)
            self._free_at = max(self._free_at, now) + size / self._rate


class Throttle:
    def __init__(self, rate: int | None = None) -> None:
        self.up, self.down = Lane(rate), Lane(rate)
