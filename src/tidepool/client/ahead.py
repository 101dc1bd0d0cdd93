"""Asks about several of an array's jobs at once, so that a command does not pay a round trip for each."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

AT_ONCE = 8


def ahead(work: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[tuple[Item, Result]]:
    """In order, and never far in front of the reader."""
    begun: deque[tuple[Item, Future[Result]]] = deque()
    with ThreadPoolExecutor(AT_ONCE) as threads:
        for item in items:
            begun.append((item, threads.submit(work, item)))
            if len(begun) == AT_ONCE:
                oldest, result = begun.popleft()
                yield oldest, result.result()
        for item, result in begun:
            yield item, result.result()
