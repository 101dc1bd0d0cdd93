"""A connection to a controller that tasks can hand on, and the idle one that a host keeps to a deputy."""

import asyncio
import random
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from typing import Self

import aiohttp

from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import DEPUTY_SPREAD_SECONDS, Beat, FromHost, InHand, Summons, ToHost
from tidepool.model.ids import Address
from tidepool.net.channel import Channel, connect
from tidepool.net.http import CONNECT_SECONDS
from tidepool.net.identity import Role, tls_name

PING_SECONDS = 240.0  # so that no firewall forgets an idle connection


@dataclass(eq=False)
class Line:
    address: Address
    channel: Channel[ToHost, FromHost]
    _stack: AsyncExitStack

    @classmethod
    async def dial(
        cls, http: aiohttp.ClientSession, address: Address, seconds: float, *, idle: bool = False
    ) -> Self:
        """The caller must close it, or hand it to a task that will."""
        path, ping = ("/standby?greet", PING_SECONDS) if idle else ("/host", None)
        opening = connect(http, address, path, tls_name(Role.SITE), ToHost, timeout=seconds, ping_every=ping)
        stack = AsyncExitStack()
        return cls(address, await stack.enter_async_context(opening), stack)

    async def close(self) -> None:
        await self._stack.aclose()


class Deputy:
    """Shakes hands ahead of time with the controller that would take over, and waits to be summoned."""

    def __init__(
        self, http: aiohttp.ClientSession, tasks: asyncio.TaskGroup, on_summons: Callable[[Line], object]
    ) -> None:
        self._http = http
        self._tasks = tasks
        self._on_summons = on_summons
        self._address: Address | None = None
        self._task: asyncio.Task[None] | None = None
        self._line: Line | None = None
        self._listens = False  # it has greeted that line, unlike one of 0.6.0, which cannot read `InHand`

    @property
    def is_ready(self) -> bool:
        return self._line is not None and not self._line.channel.closed

    def tell(self, capture: InHand) -> None:
        if self._line and self._listens:
            self._line.channel.send(capture)

    def move_to(self, address: Address | None, within: float = DEPUTY_SPREAD_SECONDS) -> None:
        if address == self._address:
            return
        if self._task:
            self._task.cancel()
        self._address, self._line = address, None
        self._task = self._tasks.create_task(self._keep(address, within)) if address else None

    async def _keep(self, address: Address, within: float) -> None:
        while True:
            await asyncio.sleep(random.uniform(0, min(within, DEPUTY_SPREAD_SECONDS)))
            within = min(2 * within + 1, DEPUTY_SPREAD_SECONDS)
            with suppress(TidepoolError):
                await self._wait_on(await Line.dial(self._http, address, CONNECT_SECONDS, idle=True))

    async def _wait_on(self, line: Line) -> None:
        self._line, self._listens = line, False
        async with AsyncExitStack() as unless_summoned:
            unless_summoned.push_async_callback(line.close)
            batch = await line.channel.receive_batch()
            if batch and isinstance(batch[0], Beat):
                self._listens = True
                batch = batch[1:] or await line.channel.receive_batch()
            self._line = None
            if batch == [Summons()]:
                unless_summoned.pop_all()
                self._on_summons(line)
