"""A client must tell a paused broker from one with no news. This costs far less than its asking again."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from aiohttp import web

EVERY_SECONDS = 2.0  # half of what a waiting client allows a silent broker
TICK_SECONDS = 0.25  # those that fall due in one are given together, as waking costs more than writing


class SignsOfLife:
    def __init__(self) -> None:
        self._ticks: dict[int, set[asyncio.Transport]] = {}

    @contextmanager
    def to(self, request: web.Request) -> Iterator[None]:
        loop, transport = asyncio.get_running_loop(), request.transport
        if transport is None:
            yield
            return
        tick = int(loop.time() % EVERY_SECONDS / TICK_SECONDS)
        if tick not in self._ticks:
            self._ticks[tick] = set()
            loop.call_later(EVERY_SECONDS - loop.time() % TICK_SECONDS, self._give, tick)
        (waiting := self._ticks[tick]).add(transport)
        try:
            yield
        finally:
            waiting.discard(transport)

    def _give(self, tick: int) -> None:
        if not self._ticks[tick]:
            del self._ticks[tick]
            return
        for transport in self._ticks[tick]:
            if not transport.is_closing():
                transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        asyncio.get_running_loop().call_later(EVERY_SECONDS, self._give, tick)
