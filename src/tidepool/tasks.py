"""Waiting for work that must not be left half done."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import ParamSpec, TypeVar

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


async def uninterrupted(work: Awaitable[Result]) -> Result:
    """If the caller is cancelled, the work still finishes before the cancellation goes on."""
    task = asyncio.ensure_future(work)
    cancellation: asyncio.CancelledError | None = None
    while not task.done():
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        raise cancellation from (None if task.cancelled() else task.exception())
    return task.result()


async def in_thread(
    function: Callable[Arguments, Result], *args: Arguments.args, **kwargs: Arguments.kwargs
) -> Result:
    """A thread cannot be cancelled, so whoever cleans up after this must not start until it is over."""
    return await uninterrupted(asyncio.to_thread(function, *args, **kwargs))


async def next_tick(period: float) -> None:
    """Sleeps until a multiple of `period`, so that chores share a waking, which is most of their cost."""
    early = period / 20  # a timer may ring a little before its time
    await asyncio.sleep(period - (time.monotonic() + early) % period + early)
