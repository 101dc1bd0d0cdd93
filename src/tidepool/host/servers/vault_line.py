"""Which broker a host's vault request goes to: its own campus's, until that fails or falls silent."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from typing import Any, TypeAlias, TypeVar

import aiohttp

from tidepool.files import wire
from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.host.lending.throttle import Throttle
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net import ping
from tidepool.net.brokers import exchange
from tidepool.net.identity import Role, tls_name
from tidepool.net.pacer import Pieces

REQUEST_SECONDS = 300.0
PING_AFTER_SECONDS = 0.5
PING_SECONDS = 1.0
HASTY_PING_SECONDS = 0.5  # beside a small upload, which costs little to send again and holds up a save
FIRST_PAUSE_SECONDS = 0.02
LONGEST_PAUSE_SECONDS = 0.5
UNTRIED_SHARE = 0.1  # of a request's trouble so far, in which only brokers that have not failed it are pinged
LONGEST_PING_GAP_SECONDS = 8.0
LAST_PING_SECONDS = 10.0
WAKING_SECONDS = 4.0  # brokers that were silent together wake together, and the first to answer is no better
SMALL_REQUESTS_A_CONNECTION = 8
FULL_PACKET_BYTES = 9216  # a jumbo frame: a route with a wrong MTU carries a plain ping, and no upload
OVERDUE_SECONDS = 10.0  # after a request has waited this long, the host asks whether it is cut off
KEY_RETRY_SECONDS = 60.0
HOMESICK_SECONDS = 10.0  # how often a host that has left its campus's broker sees whether it answers again

T = TypeVar("T")
Body: TypeAlias = bytes | Pieces | None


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
        self._is_doubted = False
        self._pings: set[asyncio.Task[Any]] = set()
        self._ping_key: ping.Key | None = None
        self._ask_for_key_at = 0.0
        self._overdue = asyncio.Event()
        self._small_done = asyncio.Event()
        self._small_wanted = self._small_sent = 0

    def doubt(self) -> None:
        """The broker may have gone with the host's controller, so the next request pings it at once."""
        self._is_doubted = self._favourite is not None

    def forget_ping_key(self) -> None:
        self._ping_key, self._ask_for_key_at = None, 0.0

    async def keep_watch(self, on_cut_off: Callable[[bool], None]) -> None:
        """Only the controller can tell whether the brokers are away, or just out of this host's reach."""
        while await self._overdue.wait():
            is_cut_off = not await self.has_a_broker()
            on_cut_off(is_cut_off)
            if not is_cut_off:
                self._overdue.clear()
            await asyncio.sleep(PING_SECONDS)

    async def has_a_broker(self) -> bool:
        return await self._first_to_answer(self._brokers(), LAST_PING_SECONDS, FULL_PACKET_BYTES) is not None

    async def has_a_leader(self) -> bool:
        with suppress(TidepoolError):
            if address := await self._first_to_answer(self._brokers(), LAST_PING_SECONDS, FULL_PACKET_BYTES):
                await self._exchange(address, "GET", f"{ping.KEY_PATH}?led", None, LAST_PING_SECONDS)
                return True
        return False

    async def request(self, method: str, path: str, body: Body = None) -> bytes:
        alarm = asyncio.get_running_loop().call_later(OVERDUE_SECONDS, self._overdue.set)
        try:
            return await self._request(method, path, body)
        finally:
            alarm.cancel()

    async def _request(self, method: str, path: str, body: Body) -> bytes:
        give_up, pause = time.monotonic() + self._patience, FIRST_PAUSE_SECONDS
        failed: set[Address] = set()
        first_failure = None
        while True:
            await self._throttle.up.admit(len(body or b""))
            async with self._turn_of_small_upload() if _is_small(body) else nullcontext():
                address = self._choose()
                if self._ping_key is None and time.monotonic() >= self._ask_for_key_at:
                    self._ask_for_key_at = time.monotonic() + KEY_RETRY_SECONDS
                    await asyncio.wait(
                        [self._in_background(self._get_key(address))], timeout=HASTY_PING_SECONDS
                    )
                try:
                    answer = await self._attempt(address, method, path, body)
                    break
                except TidepoolError as error:
                    if error.code is not Code.UNAVAILABLE or time.monotonic() >= give_up:
                        raise
                first_failure = first_failure or time.monotonic()
                failed = {address} if {address, *failed}.issuperset(self._brokers()) else {address, *failed}
                await self._move_on_from(address, failed, time.monotonic() - first_failure)
            await asyncio.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
        await self._throttle.down.admit(len(answer))
        return answer

    @asynccontextmanager
    async def _turn_of_small_upload(self) -> AsyncIterator[None]:
        """Jobs that save together share a connection. Another would cost the broker as much as ten saves."""
        self._small_wanted += 1
        try:
            while self._small_sent * SMALL_REQUESTS_A_CONNECTION >= self._small_wanted:
                self._small_done.clear()
                await self._small_done.wait()
            self._small_sent += 1
            try:
                yield
            finally:
                self._small_sent -= 1
                self._small_done.set()
        finally:
            self._small_wanted -= 1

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
        if await self._answers(address, PING_SECONDS, FULL_PACKET_BYTES):
            self._favourite = address

    def _in_background(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._pings.add(task)
        task.add_done_callback(self._pings.discard)
        return task

    async def _move_on_from(self, address: Address, failed: set[Address], trouble_seconds: float) -> None:
        """Never to a silent broker: the leader that was just lost is often why this one could not serve."""
        self._look_home_at = time.monotonic() + HOMESICK_SECONDS
        if self._favourite == address:
            # Two near brokers that cannot serve would otherwise pass the request between them for ever.
            untried = [each for each in self._brokers() if each not in failed] if len(failed) > 1 else []
            self._favourite = (
                await self._first_to_answer(untried, min(trouble_seconds * UNTRIED_SHARE, PING_SECONDS))
                or await self._first_to_answer_besides(address)
                or address
            )

    async def _first_to_answer_besides(self, address: Address) -> Address | None:
        return await self._first_to_answer(
            [each for each in self._brokers() if each != address], PING_SECONDS
        )

    async def _first_to_answer(
        self, brokers: Sequence[Address], seconds: float, padding: int = 0
    ) -> Address | None:
        async def ask(other: Address) -> Address | None:
            return other if await self._answers(other, seconds, padding) else None

        pings = [self._in_background(ask(other)) for other in brokers]
        for answer in asyncio.as_completed(pings):
            if other := await answer:
                return other
        return None

    async def _attempt(self, address: Address, method: str, path: str, body: Body) -> bytes:
        request = asyncio.create_task(self._exchange(address, method, path, body, REQUEST_SECONDS))
        ping_seconds = HASTY_PING_SECONDS if _is_small(body) else PING_SECONDS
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
        wait, began, were_all_silent = PING_AFTER_SECONDS, time.monotonic(), False
        while True:
            is_doubted, self._is_doubted = self._is_doubted, False
            await asyncio.sleep(0 if is_doubted else wait)
            wait = min(2 * wait, LONGEST_PING_GAP_SECONDS)  # a crowd may be waiting its turn there
            waited = time.monotonic() - began
            padding = FULL_PACKET_BYTES * (waited > 2 * OVERDUE_SECONDS)
            own = self._in_background(self._uptime(address, padding))
            await asyncio.wait([own], timeout=ping_seconds)
            if _answer_of(own) is None:
                other = await self._first_to_answer_besides(address)
                if other and _answer_of(own) is None:  # if all are slow, a move would only add to their load
                    if not were_all_silent:
                        return other
                    wait = min(wait, WAKING_SECONDS)
                were_all_silent = other is None
            if (uptime := _answer_of(own)) is not None and uptime < waited:
                return address  # it lost power, and the request with it

    async def _answers(self, address: Address, seconds: float, padding: int = 0) -> bool:
        asking = self._in_background(self._uptime(address, padding))
        await asyncio.wait([asking], timeout=seconds)
        return _answer_of(asking) is not None

    async def _uptime(self, address: Address, padding: int = 0) -> float | None:
        """None if it does not answer."""
        with suppress(TidepoolError, TimeoutError):
            async with asyncio.timeout(LAST_PING_SECONDS):
                key = self._ping_key
                uptime = await ping.uptime_of(self._session, address, key, padding) if key else None
                if uptime is not None or self._session.closed:
                    return uptime
                answer = await self._exchange(address, "GET", ping.PATH, None, LAST_PING_SECONDS)
                return wire.parse(answer, float)
        return None

    async def _get_key(self, address: Address) -> None:
        """Before the first request, which then has the same connection."""
        with suppress(TidepoolError):
            if not self._session.closed:
                answer = await self._exchange(address, "GET", ping.KEY_PATH, None, LAST_PING_SECONDS)
                self._ping_key = wire.parse(answer, ping.Key)

    async def _exchange(self, address: Address, method: str, path: str, body: Body, seconds: float) -> bytes:
        name, is_paced = (
            tls_name(Role.BROKER),
            len(body or b"") > wire.UNPACED_BYTES and address not in self._near(),
        )
        return await exchange(
            self._session, address, name, method, path, body, seconds, MAX_BLOB_BYTES, asks_leave=is_paced
        )


def _is_small(body: Body) -> bool:
    return body is not None and len(body) <= wire.UNPACED_BYTES


def _answer_of(asking: asyncio.Task[float | None]) -> float | None:
    return asking.result() if asking.done() else None
