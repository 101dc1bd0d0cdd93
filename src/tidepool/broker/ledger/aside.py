"""Talks to etcd from a thread, loop and connections of its own.

A request takes five or six turns of a loop, and a crowded broker's turns are slow.
"""

import asyncio
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from typing import TypeAlias, TypeVar

from tidepool.broker.ledger.gateway import Gateway
from tidepool.broker.tasks import first_of, until

T = TypeVar("T")
OpenGateway: TypeAlias = Callable[[], AbstractAsyncContextManager[Gateway]]


async def aside(open_gateway: OpenGateway, work: Callable[[Gateway], Awaitable[T]]) -> T:
    """Both are called on the other thread. If this is cancelled, so is `work`, a moment later."""
    stop, results = threading.Event(), list[T]()

    async def run() -> None:
        async with open_gateway() as gateway:
            results.append(await work(gateway))

    thread = ThreadPoolExecutor(1, "ledger")
    try:
        await asyncio.wrap_future(thread.submit(lambda: asyncio.run(first_of(run(), until(stop.is_set)))))
        return results[0]
    finally:
        stop.set()
        thread.shutdown(wait=False)
