"""A thin client for etcd's JSON gateway: bytes are base64, integers are strings and zeros are omitted."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from typing import Any, TypeAlias, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from tidepool.model.ids import Address
from tidepool.net.http import client_session

T = TypeVar("T")
Body: TypeAlias = dict[str, Any]

PATIENCE_SECONDS = 3.0  # outlasts an election
HEDGE_SECONDS = 0.25  # before the next member is asked as well
RETRY_SECONDS = 0.03
SLOWEST_BYTES_PER_SECOND = 2 << 20
PAGE_BYTES = 4 << 20
FEWEST_PAIRS, MOST_PAIRS = 100, 10_000  # to a page


class Unanswered(Exception):
    """etcd refused or was silent. A write may still be applied."""


class Header(Struct):
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class Pair(Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Range(Struct):
    header: Header = msgspec.field(default_factory=Header)
    kvs: list[Pair] = []
    more: bool = False


class Result(Struct):
    response_range: Range | None = None


class Outcome(Struct):
    header: Header
    succeeded: bool = False
    responses: list[Result] = []

    @property
    def pairs(self) -> list[Pair]:
        return [pair for each in self.responses if each.response_range for pair in each.response_range.kvs]


def put(key: bytes, value: bytes) -> Body:
    return {"request_put": {"key": key, "value": value}}


def delete(key: bytes) -> Body:
    return {"request_delete_range": {"key": key}}


def get(key: bytes) -> Body:
    return {"request_range": {"key": key}}


def has_value(key: bytes, value: bytes) -> Body:
    return {"key": key, "target": "VALUE", "value": value}


def unchanged_since(key: bytes, revision: int) -> Body:
    """Revision 0 means that the key is absent."""
    return {"key": key, "target": "MOD", "mod_revision": str(revision)}


class Gateway:
    def __init__(self, session: aiohttp.ClientSession, endpoints: Callable[[], Sequence[Address]]) -> None:
        self._session = session
        self._endpoints = endpoints
        self._turn = 0  # stays with the endpoint that answered last

    def only(self, endpoint: Address) -> "Gateway":
        return Gateway(self._session, lambda: [endpoint])

    async def transact(
        self, guards: Sequence[Body], then: Sequence[Body], otherwise: Sequence[Body] = ()
    ) -> Outcome:
        """It may be applied more than once, and late, so `guards` must make that harmless."""
        return await self.ask("kv/txn", {"compare": guards, "success": then, "failure": otherwise}, Outcome)

    async def pages(self, prefix: bytes, revision: int = 0) -> AsyncIterator[list[Pair]]:
        """Without a revision, each page is a linearizable read of its own.

        etcd limits only a page's count, so that is adjusted.
        """
        start, end = prefix, prefix[:-1] + bytes([prefix[-1] + 1])
        limit = FEWEST_PAIRS
        while True:
            body = {"key": start, "range_end": end, "limit": limit, "revision": revision}
            try:
                page = await self.ask("kv/range", body, Range, extra_seconds=1.0)
            except Unanswered:
                if limit == FEWEST_PAIRS:
                    raise
                limit = FEWEST_PAIRS  # it may have run into a stretch of large values
                continue
            yield page.kvs
            if not page.more:
                return
            start = page.kvs[-1].key + b"\0"
            size = sum(len(pair.key) + len(pair.value) for pair in page.kvs)
            limit = max(FEWEST_PAIRS, min(limit * PAGE_BYTES // size, 10 * limit, MOST_PAIRS))

    async def ask(self, path: str, body: Body, answer: type[T], extra_seconds: float = 0.0) -> T:
        """Ask one member after another until any answers.

        A request that reaches a paused member hangs, and one on a slow disk must not be cut short, so
        earlier attempts stay open while the next is made.
        """
        content = msgspec.json.encode(body)
        extra_seconds += len(content) / SLOWEST_BYTES_PER_SECOND
        hedge, patience = HEDGE_SECONDS + extra_seconds, PATIENCE_SECONDS + 10 * extra_seconds
        attempts: dict[asyncio.Task[T | Unanswered], int] = {}
        turn, problem = self._turn, Unanswered("no member of the ledger answered")
        try:
            while patience > 0 and (endpoints := self._endpoints()):
                started = time.monotonic()
                attempt = self._post(endpoints[turn % len(endpoints)], path, content, answer, patience)
                attempts[asyncio.create_task(attempt)] = turn
                turn += 1
                done, _ = await asyncio.wait(attempts, timeout=hedge, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    answered_turn, result = attempts.pop(task), task.result()
                    if not isinstance(result, Unanswered):
                        self._turn = answered_turn
                        return result
                    problem = result
                await asyncio.sleep(RETRY_SECONDS)
                # Time for which this process was itself paused says nothing about the members.
                patience -= min(time.monotonic() - started, hedge + RETRY_SECONDS)
            raise problem
        finally:
            for task in attempts:
                task.cancel()

    async def ask_once(self, path: str, body: Body, answer: type[T], seconds: float = 2.0) -> T:
        """For what must not be repeated blindly. It goes to the member that answered last."""
        endpoints = self._endpoints()
        endpoint = endpoints[self._turn % len(endpoints)]
        result = await self._post(endpoint, path, msgspec.json.encode(body), answer, seconds)
        if isinstance(result, Unanswered):
            raise result
        return result

    async def _post(
        self, endpoint: Address, path: str, content: bytes, answer: type[T], seconds: float
    ) -> T | Unanswered:
        url, deadline = f"https://{endpoint}/v3/{path}", aiohttp.ClientTimeout(total=seconds)
        try:
            async with self._session.post(url, data=content, timeout=deadline) as response:
                reply = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            return Unanswered(f"etcd at {endpoint} did not answer ({type(error).__name__})")
        if response.status != 200:
            return Unanswered(f"etcd at {endpoint} said {reply[:200].decode(errors='replace')}")
        return msgspec.json.decode(reply, type=answer, strict=False)


@asynccontextmanager
async def open_gateway(
    tls: ssl.SSLContext, source_ip: str | None, endpoints: Callable[[], Sequence[Address]]
) -> AsyncIterator[Gateway]:
    """With connections of its own, on the loop that enters it."""
    async with client_session(tls, source_ip) as session:
        yield Gateway(session, endpoints)
