"""Lets callers who overlap share a commit, where one costs several times what a call does.

It waits for as many calls as there have just been. So a lone caller never waits, a few in a loop wait only
for each other, and a steady stream is taken a few at a time.
"""

import asyncio

ENOUGH_CALLS = 12


class BatchWindow:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._answered = 0  # since the last wait
        self._expected = 0
        self._complete = asyncio.Event()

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
