"""A scrub without rests, before a broker is wiped or revoked on the word that the others have every file."""

import asyncio
import time
from math import inf

from tidepool.broker.vault.duty_cycle import DutyCycle
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.upkeep import scrub

NO_REST = DutyCycle(factor=0, least_seconds=0, most_seconds=0)
LONG_SECONDS = 10.0
LONG_COUNTS_FOR_SECONDS = 3600.0  # or a command that gave up waiting would begin another when it is repeated


class ReadThrough:
    def __init__(self, replicas: Replicas) -> None:
        self._replicas = replicas
        self._counts_until = -inf
        self._reading: asyncio.Task[None] | None = None

    async def close(self) -> None:
        if self._reading:
            self._reading.cancel()
            await asyncio.gather(self._reading, return_exceptions=True)

    def covers(self, moment: float) -> bool:
        return moment <= self._counts_until

    async def since(self, moment: float) -> None:
        """Returns once all damage from before then is known. The reading goes on if this is cancelled."""
        while not self.covers(moment):
            if self._reading is None or self._reading.done():
                self._reading = asyncio.create_task(self._read())
            await asyncio.shield(self._reading)

    async def _read(self) -> None:
        began = time.monotonic()
        await scrub(self._replicas, cycle=NO_REST)
        ended = time.monotonic()
        self._counts_until = ended + LONG_COUNTS_FOR_SECONDS if ended - began > LONG_SECONDS else began
