"""Shows the followers that the leader lives, however busy it is. Deposing it would only move the crowd."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from tidepool.broker.ledger.aside import OpenGateway, aside
from tidepool.broker.ledger.gateway import Gateway
from tidepool.broker.long_steps import LONGEST_STEP_SECONDS, Effort
from tidepool.broker.tasks import first_of

BEAT_SECONDS = 0.2
STUCK_SECONDS = 3.0


async def keep_beating(open_gateway: OpenGateway, beat: Callable[[Gateway], Awaitable[object]]) -> NoReturn:
    """Beats from another thread, but only while this loop turns or computes. Raises what a beat raises."""
    turned_at, effort = time.monotonic(), Effort()

    async def note_turns() -> NoReturn:
        nonlocal turned_at
        while True:
            turned_at = time.monotonic()
            await asyncio.sleep(BEAT_SECONDS)

    async def beat_unless_stuck(gateway: Gateway) -> NoReturn:
        computed_at = turned_at
        while True:
            now = time.monotonic()
            if effort.seconds_computing() and now - turned_at < LONGEST_STEP_SECONDS:
                computed_at = now
            if now - max(turned_at, computed_at) < STUCK_SECONDS:
                await beat(gateway)
            await asyncio.sleep(BEAT_SECONDS)

    await first_of(note_turns(), aside(open_gateway, beat_unless_stuck))
    raise AssertionError("neither returns")
