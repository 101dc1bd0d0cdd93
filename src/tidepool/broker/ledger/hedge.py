"""Asks one member after another until any answers.

A request that reaches a paused member hangs, and one on a slow disk must not be cut short, so earlier
attempts stay open while the next is made.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from functools import partial
from typing import Any, TypeAlias, TypeVar

from tidepool.broker import tasks

T = TypeVar("T")
Attempt: TypeAlias = Callable[[int], Coroutine[Any, Any, T]]  # is given its number, from 0

RETRY_SECONDS = 0.03


class Unanswered(Exception):
    """etcd refused or was silent. A write may still be applied."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.code = code  # gRPC's, if it refused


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
    problems, turn = [problem], hedge + RETRY_SECONDS

    async def after_a_pause(number: int) -> T:
        await asyncio.sleep(RETRY_SECONDS)
        return await attempt(number)

    def while_patient(left: float) -> Iterator[tasks.Attempt[T]]:
        numbers = itertools.count(1)
        while left > 0:
            started = time.monotonic()
            yield partial(after_a_pause, next(numbers))
            # Time for which this process was itself paused says nothing about the members.
            left -= min(time.monotonic() - started, turn)
        raise problems[-1]

    return await tasks.hedged(while_patient(patience), turn, Unanswered, problems)


def _discard(task: asyncio.Task[T]) -> None:
    if not task.cancel():
        with suppress(asyncio.CancelledError):
            task.exception()  # or asyncio would log it
