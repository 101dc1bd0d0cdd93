"""Which broker a host's vault request goes to: its own campus's, until that fails or falls silent."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from typing import Any

import aiohttp

from tidepool.files import wire
from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.host.lending.throttle import Throttle
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.brokers import exchange
from tidepool.net.identity import Role, tls_name

REQUEST_SECONDS = 300.0
PING_AFTER_SECONDS = 0.5
PING_SECONDS = 1.0
HASTY_PING_SECONDS = 0.5  # beside a small upload, which costs little to send again and holds up a save
FIRST_PAUSE_SECONDS = 0.02
LONGEST_PAUSE_SECONDS = 0.5
MOST_SLACK = 16
HOMESICK_SECONDS = 10.0  # how often a host that has left its campus's broker sees whether it answers again


class VaultLine:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        brokers: Callable[[], Sequence[Address]],
        near: Callable[[], Sequence[Address]],
        patience: float,
        throttle: Throttle,
    ) -> None:
        self._throttle = throttle
        self._session = session
        self._brokers = brokers
        self._near = near
        self._look_home_at = 0.0
        self._patience = patience
        self._favourite: Address | None = None
        # Multiplies the waits above. Giving up on a ping costs a handshake, which slows a busy broker.
        self._slack = 1
        self._is_doubted = False
        self._pings: set[asyncio.Task[Address | None]] = set()

    def doubt(self) -> None:
        """The broker may have gone with the host's controller, so the next request pings it at once."""
        self._is_doubted = self._favourite is not None

    async def request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        give_up, pause = time.monotonic() + self._patience, FIRST_PAUSE_SECONDS
        while True:
            await self._throttle.up.admit(len(body or b""))
            address, began = self._choose(), time.monotonic()
            try:
                answer = await self._attempt(address, method, path, body)
                if time.monotonic() < began + PING_AFTER_SECONDS:
                    self._slack = 1
                await self._throttle.down.admit(len(answer))
                return answer
            except TidepoolError as error:
                if error.code is not Code.UNAVAILABLE or time.monotonic() >= give_up:
                    raise
            await self._move_on_from(address)
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS * self._slack)

    def _choose(self) -> Address:
        brokers, near = self._brokers(), self._near()
        if not brokers:
            raise TidepoolError(Code.UNAVAILABLE, "This host has not yet been told of any broker.")
        if self._favourite is None or self._favourite not in brokers:
            self._favourite = random.choice(near or brokers)
        elif near and self._favourite not in near and time.monotonic() >= self._look_home_at:
            self._look_home_at = time.monotonic() + HOMESICK_SECONDS
            self._in_background(self._return_to(random.choice(near)))
        return self._favourite

    async def _return_to(self, address: Address) -> None:
        if await self._answers(address):
            self._favourite = address

    def _in_background(self, ping: Coroutine[Any, Any, Address | None]) -> asyncio.Task[Address | None]:
        task = asyncio.create_task(ping)
        self._pings.add(task)
        task.add_done_callback(self._pings.discard)
        return task

    async def _move_on_from(self, address: Address) -> None:
        """Never to a silent broker: the leader that was just lost is often why this one could not serve."""
        self._look_home_at = time.monotonic() + HOMESICK_SECONDS
        if self._favourite == address:
            self._favourite = await self._first_to_answer_besides(address) or address

    async def _first_to_answer_besides(self, address: Address) -> Address | None:
        async def ping(other: Address) -> Address | None:
            return other if await self._answers(other) else None

        # The slower one runs on to its deadline, and so keeps its connection.
        pings = [self._in_background(ping(other)) for other in self._brokers() if other != address]
        for answer in asyncio.as_completed(pings):
            if other := await answer:
                return other
        return None

    async def _attempt(self, address: Address, method: str, path: str, body: bytes | None) -> bytes:
        request = asyncio.create_task(self._exchange(address, method, path, body, REQUEST_SECONDS))
        ping_seconds = HASTY_PING_SECONDS if body and len(body) <= wire.UNPACED_BYTES else PING_SECONDS
        watch = asyncio.create_task(self._until_another_is_livelier(address, ping_seconds))
        try:
            await asyncio.wait((request, watch), return_when=asyncio.FIRST_COMPLETED)
            if request.done():
                return request.result()
            self._favourite = watch.result()
            raise TidepoolError(Code.UNAVAILABLE, f"The broker at {address} has stopped answering.")
        finally:
            request.cancel()
            watch.cancel()
            await asyncio.gather(request, watch, return_exceptions=True)

    async def _until_another_is_livelier(self, address: Address, ping_seconds: float) -> Address:
        """A deadline cannot tell a paused broker from a slow link, but a ping to each broker can."""
        wait, began = PING_AFTER_SECONDS, time.monotonic()
        while True:
            is_doubted, self._is_doubted = self._is_doubted, False
            await asyncio.sleep(0 if is_doubted else max(wait, PING_AFTER_SECONDS * self._slack))
            wait = min(2 * wait, PING_AFTER_SECONDS * MOST_SLACK)  # a crowd may be waiting its turn there
            waited, uptime = time.monotonic() - began, await self._uptime(address, ping_seconds)
            if uptime is None and (other := await self._first_to_answer_besides(address)):
                return other
            if uptime is not None and uptime < waited:  # it lost power, and the request with it
                return address

    async def _answers(self, address: Address) -> bool:
        return await self._uptime(address, PING_SECONDS) is not None

    async def _uptime(self, address: Address, seconds: float) -> float | None:
        """None if it does not answer."""
        began, slack = time.monotonic(), self._slack
        with suppress(TidepoolError):
            answer = await self._exchange(address, "GET", "/vault/ping", None, seconds * slack)
            return wire.parse(answer, float)
        if address == self._favourite and time.monotonic() > began + seconds / 2:  # slow, and not dead
            self._slack = min(2 * slack, MOST_SLACK)
        return None

    async def _exchange(
        self, address: Address, method: str, path: str, body: bytes | None, seconds: float
    ) -> bytes:
        name, is_paced = (
            tls_name(Role.BROKER),
            len(body or b"") > wire.UNPACED_BYTES and address not in self._near(),
        )
        return await exchange(
            self._session, address, name, method, path, body, seconds, MAX_BLOB_BYTES, asks_leave=is_paced
        )
