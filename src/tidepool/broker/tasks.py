"""Running coroutines side by side."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any, TypeAlias, TypeVar

from tidepool.model.errors import Code, TidepoolError

POLL_SECONDS = 0.1

T = TypeVar("T")
E = TypeVar("E", bound=Exception)
Attempt: TypeAlias = Callable[[], Coroutine[Any, Any, T]]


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


async def hedged(attempts: Iterable[Attempt[T]], hedge: float, failure: type[E], failures: list[E]) -> T:
    """Each attempt begins when one before has failed, or after `hedge` seconds. Earlier ones stay open.

    It adds to `failures` as they come. If all fail it raises the last, so that list must not start empty.
    """
    waiting = iter(attempts)
    running: set[asyncio.Task[T]] = set()
    try:
        while (attempt := next(waiting, None)) or running:
            if attempt:
                running.add(asyncio.create_task(attempt()))
            done, _ = await asyncio.wait(
                running, timeout=hedge if attempt else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                running.remove(task)
                try:
                    return task.result()
                except failure as error:
                    failures.append(error)
        raise failures[-1]
    finally:
        await cancel_all(running)


async def first_success(attempts: Iterable[Attempt[T]], hedge: float) -> T:
    """As `hedged`. If all fail, the error is NOT_FOUND only if each of them said so."""
    failures = [TidepoolError(Code.NOT_FOUND, "No broker has it.")]
    with suppress(TidepoolError):
        return await hedged(list(attempts), hedge, TidepoolError, failures)
    if others := [each for each in failures if each.code is not Code.NOT_FOUND]:
        raise TidepoolError(Code.UNAVAILABLE, others[-1].message)
    raise failures[0]


async def cancel_all(tasks: Iterable[asyncio.Future[Any]]) -> None:
    cancelled = list(tasks)
    for task in cancelled:
        task.cancel()
    await asyncio.gather(*cancelled, return_exceptions=True)


async def until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(POLL_SECONDS)
