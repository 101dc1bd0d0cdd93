"""Running coroutines side by side."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

POLL_SECONDS = 0.1


async def first_of(*work: Coroutine[Any, Any, object]) -> None:
    """Runs them until one returns or raises, then cancels the rest and waits for their clean-up."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        outcomes = await asyncio.gather(*tasks, return_exceptions=True)
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome


async def until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(POLL_SECONDS)
