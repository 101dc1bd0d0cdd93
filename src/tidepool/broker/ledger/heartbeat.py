"""Shows the followers that the leader lives, however busy it is.

A request takes several turns of the loop, and a crowded leader's turns are slow. Deposing it would only move
the crowd. So the beats have a thread and connections of their own, and stop when the loop stops turning.
"""

import asyncio
import threading
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from typing import NoReturn, TypeAlias

from tidepool.broker.ledger.gateway import Gateway
from tidepool.broker.tasks import first_of, until

BEAT_SECONDS = 0.2
STUCK_SECONDS = 3.0

OpenGateway: TypeAlias = Callable[[], AbstractAsyncContextManager[Gateway]]


class Heartbeat:
    def __init__(self, open_gateway: OpenGateway, beat: Callable[[Gateway], Awaitable[None]]) -> None:
        """Both are called on the other thread."""
        self._open_gateway = open_gateway
        self._beat = beat
        self._turned_at = time.monotonic()
        self._stop = threading.Event()

    async def run(self) -> NoReturn:
        """Raises what a beat raises."""
        thread = ThreadPoolExecutor(1, "heartbeat")
        beating = asyncio.get_running_loop().run_in_executor(thread, self._beat_until_stopped)
        try:
            while True:
                self._turned_at = time.monotonic()
                await asyncio.wait([beating], timeout=BEAT_SECONDS)
                if beating.done():
                    beating.result()
        finally:
            self._stop.set()
            beating.cancel()
            thread.shutdown(wait=False)

    def _beat_until_stopped(self) -> None:
        asyncio.run(first_of(self._keep_beating(), until(self._stop.is_set)))

    async def _keep_beating(self) -> NoReturn:
        async with self._open_gateway() as gateway:
            while True:
                if time.monotonic() - self._turned_at < STUCK_SECONDS:
                    await self._beat(gateway)
                await asyncio.sleep(BEAT_SECONDS)
