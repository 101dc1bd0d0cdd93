"""Lets callers who overlap share a commit, where one costs several times what a call does.

It waits for as many calls as there have just been. So a lone caller never waits, a few in a loop wait only
for each other, and a steady stream is taken a few at a time.

Controllers wait for nothing before they send more, so they would keep the ledger writing as fast as it can.
Commits for them are held to one in two windows, beyond a short burst. See journal/leader-at-scale.md.
"""

import asyncio
import time

ENOUGH_CALLS = 12
BURST = 8  # commits


class BatchWindow:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._pace_seconds = 2 * seconds
        self._answered = 0  # since the last wait
        self._expected = 0
        self._complete = asyncio.Event()
        self._paid_until = 0.0

    def charge(self) -> None:
        """For a commit that controllers wait for."""
        self._paid_until = max(self._paid_until, time.monotonic()) + self._pace_seconds

    async def pace(self) -> None:
        if (early := self._paid_until - BURST * self._pace_seconds - time.monotonic()) > 0:
            await asyncio.sleep(early)
            self._expected = 0  # callers have had their time to gather

    def note_answers(self, answered: int, waiting: int) -> None:
        self._answered += answered
        self._expected = min(self._answered + waiting, ENOUGH_CALLS)

    def note_arrival(self, waiting: int) -> None:
        if waiting >= self._expected:
            self._complete.set()

    async def wait(self, waiting: int) -> None:
        if self._seconds and self._expected > max(1, waiting):
            self._complete.clear()
            timer = asyncio.get_running_loop().call_later(self._seconds, self._complete.set)
            await self._complete.wait()
            timer.cancel()
        self._answered = self._expected = 0
