"""Asks one member after another until any answers.

A request that reaches a paused member hangs, and one on a slow disk must not be cut short, so earlier
attempts stay open while the next is made.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeAlias, TypeVar

T = TypeVar("T")
Attempt: TypeAlias = Callable[[int], Coroutine[Any, Any, T]]  # is given its number, from 0

RETRY_SECONDS = 0.03


class Unanswered(Exception):
    """etcd refused or was silent. A write may still be applied."""


async def first_answer(attempt: Attempt[T], hedge: float, patience: float) -> T:
    """Begins another attempt whenever one raises `Unanswered`, or `hedge` seconds pass.

    The first runs in the caller's own task, which halves the turns of the loop that an answer takes.
    """
    later: asyncio.Task[T] | None = None
    silence = Unanswered("no member of the ledger answered")

    def abandon_first(_: object) -> None:
        if first_is_open:
            first.reschedule(0)

    def begin_later() -> None:
        nonlocal later
        later = asyncio.create_task(_in_turn(attempt, hedge, patience - hedge, silence))
        later.add_done_callback(abandon_first)

    timer, first_is_open = asyncio.get_running_loop().call_later(hedge, begin_later), True
    try:
        try:
            async with asyncio.timeout(None) as first:
                return await attempt(0)
        except (Unanswered, TimeoutError) as error:
            problem = error if isinstance(error, Unanswered) else silence
        finally:
            first_is_open = False
            timer.cancel()
        return await (later or _in_turn(attempt, hedge, patience, problem))
    finally:
        if later:
            _discard(later)


async def _in_turn(attempt: Attempt[T], hedge: float, patience: float, problem: Unanswered) -> T:
    attempts: set[asyncio.Task[T]] = set()
    numbers = itertools.count(1)
    try:
        while patience > 0:
            started = time.monotonic()
            await asyncio.sleep(RETRY_SECONDS)
            attempts.add(asyncio.create_task(attempt(next(numbers))))
            done, _ = await asyncio.wait(attempts, timeout=hedge, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                attempts.remove(task)
                try:
                    return task.result()
                except Unanswered as error:
                    problem = error
            # Time for which this process was itself paused says nothing about the members.
            patience -= min(time.monotonic() - started, hedge + RETRY_SECONDS)
        raise problem
    finally:
        for task in attempts:
            _discard(task)


def _discard(task: asyncio.Task[T]) -> None:
    if not task.cancel():
        with suppress(asyncio.CancelledError):
            task.exception()  # or asyncio would log it
