"""Running coroutines side by side."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from tidepool.model.errors import Code, TidepoolError

POLL_SECONDS = 0.1

T = TypeVar("T")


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


async def first_success(attempts: Iterable[Callable[[], Coroutine[Any, Any, T]]], hedge: float) -> T:
    """Each attempt begins when the one before has failed, or after `hedge` seconds.

    If all fail, the error is NOT_FOUND only if each of them said so.
    """
    waiting = list(attempts)
    running: set[asyncio.Task[T]] = set()
    failure = TidepoolError(Code.NOT_FOUND, "No broker has it.")
    try:
        while waiting or running:
            if waiting:
                running.add(asyncio.create_task(waiting.pop(0)()))
            done, _ = await asyncio.wait(
                running, timeout=hedge if waiting else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                running.remove(task)
                try:
                    return task.result()
                except TidepoolError as error:
                    if error.code is not Code.NOT_FOUND:
                        failure = TidepoolError(Code.UNAVAILABLE, error.message)
        raise failure
    finally:
        await cancel_all(running)


async def cancel_all(tasks: Iterable[asyncio.Future[Any]]) -> None:
    cancelled = list(tasks)
    for task in cancelled:
        task.cancel()
    await asyncio.gather(*cancelled, return_exceptions=True)


async def until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(POLL_SECONDS)
