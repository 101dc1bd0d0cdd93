"""Gathers small requests, since a message or a sync costs about as much for a hundred as for one."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from math import inf
from typing import Generic, TypeVar

from tidepool.broker.tasks import cancel_all
from tidepool.model.errors import Code, TidepoolError

GAP_SECONDS = 0.08
BURST_BATCHES = 10  # which follow each other without a gap, so that in a quiet pool nothing waits
MOST_ITEMS = 256

Item = TypeVar("Item")
Result = TypeVar("Result")


class Batcher(Generic[Item, Result]):
    """Under load it starts one batch in each gap. So the more requests there are, the less each costs."""

    def __init__(
        self,
        handle: Callable[[list[Item]], Awaitable[Sequence[Result]]],
        at_once: float = inf,
        gap: float = GAP_SECONDS,
    ) -> None:
        """`handle` gives a result for each item. What it raises fails them all."""
        self._handle = handle
        self._at_once = at_once
        self._gap = gap
        self._waiting: deque[tuple[Item, asyncio.Future[Result]]] = deque()
        self._running: set[asyncio.Task[None]] = set()
        self._timer: asyncio.Handle | None = None
        self._due = -inf
        self._closed = False

    def submit(self, item: Item) -> asyncio.Future[Result]:
        self._waiting.append((item, result := asyncio.Future[Result]()))
        self._schedule()
        return result

    async def close(self) -> None:
        self._closed = True
        await cancel_all(self._running)

    def _schedule(self) -> None:
        if self._timer is None and self._waiting and len(self._running) < self._at_once:
            loop = asyncio.get_running_loop()
            wait = 0 if len(self._waiting) >= MOST_ITEMS else self._due - loop.time()
            self._timer = loop.call_later(max(0, wait), self._start)

    def _start(self) -> None:
        now, self._timer = asyncio.get_running_loop().time(), None
        self._due = min(max(self._due, now - BURST_BATCHES * self._gap), now) + self._gap
        batch = [self._waiting.popleft() for _ in range(min(len(self._waiting), MOST_ITEMS))]
        task = asyncio.create_task(self._run(batch))
        self._running.add(task)

        def finish(_: object) -> None:
            self._running.remove(task)
            _fail(batch, TidepoolError(Code.UNAVAILABLE, "This broker is stopping."))
            self._schedule()

        task.add_done_callback(finish)
        if self._closed:
            task.cancel()
        self._schedule()

    async def _run(self, batch: list[tuple[Item, asyncio.Future[Result]]]) -> None:
        try:
            results = await self._handle([item for item, _ in batch])
            for (_, future), result in zip(batch, results, strict=True):
                if not future.done():
                    future.set_result(result)
        except Exception as error:
            _fail(batch, error)


def _fail(batch: list[tuple[Item, asyncio.Future[Result]]], error: Exception) -> None:
    for _, future in batch:
        if not future.done():
            future.set_exception(error)
