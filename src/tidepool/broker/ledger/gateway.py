"""A thin client for etcd's JSON gateway: bytes are base64, integers are strings and zeros are omitted."""

import re
import ssl
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from typing import Any, TypeAlias, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from tidepool.broker.ledger.hedge import Unanswered, first_answer
from tidepool.model.ids import Address
from tidepool.net.http import client_session

T = TypeVar("T")
Body: TypeAlias = dict[str, Any]

PATIENCE_SECONDS = 3.0  # outlasts an election
HEDGE_SECONDS = 0.25  # before the next member is asked as well
SLOWEST_BYTES_PER_SECOND = 2 << 20
PAGE_BYTES = 4 << 20
CATCH_UP_TRIES = 5
FEWEST_PAIRS, MOST_PAIRS = 100, 10_000  # to a page
OUT_OF_RANGE = 11  # the code for a revision that is compacted, or yet to come
_NO_DEADLINE = aiohttp.ClientTimeout()


class _Refusal(Struct):
    code: int


class Header(Struct):
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0
    cluster_id: int = 0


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


class Event(Struct):
    kv: Pair
    type: str = "PUT"


class _Watched(Struct):
    events: list[Event] = []
    canceled: bool = False


class _WatchLine(Struct):
    result: _Watched | None = None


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
        self.endpoints = endpoints
        self._turn = 0  # stays with the endpoint that answered last

    def only(self, endpoint: Address) -> "Gateway":
        return Gateway(self._session, lambda: [endpoint])

    async def transact(
        self, guards: Sequence[Body], then: Sequence[Body], otherwise: Sequence[Body] = ()
    ) -> Outcome:
        """It may be applied more than once, and late, so `guards` must make that harmless."""
        return await self.ask("kv/txn", {"compare": guards, "success": then, "failure": otherwise}, Outcome)

    async def pages(
        self,
        prefix: bytes,
        revision: int = 0,
        between: tuple[bytes, bytes] = (b"", b""),
        keys_only: bool = False,
    ) -> AsyncIterator[list[Pair]]:
        """Without a revision, each page is a linearizable read of its own. With one, it needs no quorum.

        etcd limits only a page's count, so that is adjusted. `between` bounds what follows the prefix.
        """
        start = prefix + between[0]
        end = prefix + between[1] if between[1] else prefix[:-1] + bytes([prefix[-1] + 1])
        limit = FEWEST_PAIRS
        while True:
            body = {"key": start, "range_end": end, "limit": limit, "revision": revision}
            body |= {"serializable": bool(revision), "keys_only": keys_only}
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

    async def snapshot(self, prefix: bytes) -> dict[bytes, bytes]:
        """At one revision of one member, however long that takes. It needs no quorum.

        etcd soon forgets a revision. What has been read by then is brought up to a later one.
        """
        found, read_at, start = dict[bytes, bytes](), 0, b""
        tries = CATCH_UP_TRIES
        while True:
            revision = (
                await self.ask("kv/range", {"key": prefix, "serializable": True}, Range)
            ).header.revision
            if revision <= read_at:  # so it was not compacted
                raise Unanswered(f"etcd has gone back to revision {revision}")
            try:
                if start:
                    found = await self._brought_up(found, read_at, prefix, revision, start)
                read_at = revision
                async for page in self.pages(prefix, revision, (start, b"")):
                    found.update((pair.key, pair.value) for pair in page)
                    start = page[-1].key.removeprefix(prefix) + b"\0" if page else start
                return found
            except Unanswered as error:
                tries -= read_at != revision
                if error.code != OUT_OF_RANGE or not tries:
                    raise

    async def _brought_up(
        self, found: dict[bytes, bytes], read_at: int, prefix: bytes, revision: int, end: bytes
    ) -> dict[bytes, bytes]:
        """Lists the keys, and reads again only the stretches that have changed since `read_at`.

        With the filter `min_mod_revision`, etcd would load all the rest of the range for every page.
        """
        listing = self.pages(prefix, revision, (b"", end), keys_only=True)
        listed = [pair async for page in listing for pair in page]
        for first in range(0, len(listed), FEWEST_PAIRS):
            stretch = listed[first : first + FEWEST_PAIRS]
            if changed := [pair.key.removeprefix(prefix) for pair in stretch if pair.mod_revision > read_at]:
                async for page in self.pages(prefix, revision, (changed[0], changed[-1] + b"\0")):
                    found.update((pair.key, pair.value) for pair in page)
        return {pair.key: found[pair.key] for pair in listed}

    async def watch(self, start: bytes, end: bytes, revision: int) -> AsyncIterator[list[Event]]:
        """Every write from that revision on, whole and in order, until the member ends it."""
        request = {"create_request": {"key": start, "range_end": end, "start_revision": revision}}
        url, line = f"https://{self.endpoints()[0]}/v3/watch", bytearray()
        decode = msgspec.json.Decoder(_WatchLine, strict=False).decode_lines
        try:
            async with self._session.post(
                url, data=msgspec.json.encode(request), timeout=_NO_DEADLINE
            ) as response:
                async for piece in response.content.iter_any():
                    whole, newline, rest = piece.rpartition(b"\n")
                    if newline:
                        for each in decode(line + whole):
                            if each.result is None or each.result.canceled:
                                return
                            yield each.result.events
                        line.clear()
                    line += rest
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unanswered(f"a watch of etcd broke off ({type(error).__name__})") from None

    async def ask(self, path: str, body: Body, answer: type[T], extra_seconds: float = 0.0) -> T:
        """Of whichever member answers first. More than one may act on it."""
        content, first = msgspec.json.encode(body), self._turn
        extra_seconds += len(content) / SLOWEST_BYTES_PER_SECOND

        async def attempt(number: int) -> tuple[int, bytes]:
            return first + number, await self._post(first + number, path, content, _NO_DEADLINE)

        hedge, patience = HEDGE_SECONDS + extra_seconds, PATIENCE_SECONDS + 10 * extra_seconds
        self._turn, reply = await first_answer(attempt, hedge, patience)
        return msgspec.json.decode(reply, type=answer, strict=False)

    async def ask_once(self, path: str, body: Body, answer: type[T], seconds: float = 2.0) -> T:
        """For what must not be repeated blindly. It goes to the member that answered last."""
        reply = await self._post(self._turn, path, msgspec.json.encode(body), aiohttp.ClientTimeout(seconds))
        return msgspec.json.decode(reply, type=answer, strict=False)

    async def cluster_version(self) -> tuple[int, ...]:
        """Major and minor. Empty until the cluster has decided it."""
        reply = await self._request("GET", self._turn, "version", None, aiohttp.ClientTimeout(2.0))
        return tuple(map(int, re.findall(r"\d+", msgspec.json.decode(reply)["etcdcluster"])[:2]))

    async def metrics(self) -> str:
        return (await self._request("GET", self._turn, "metrics", None, aiohttp.ClientTimeout(2.0))).decode()

    async def _post(self, turn: int, path: str, content: bytes, deadline: aiohttp.ClientTimeout) -> bytes:
        return await self._request("POST", turn, f"v3/{path}", content, deadline)

    async def _request(
        self, method: str, turn: int, path: str, content: bytes | None, deadline: aiohttp.ClientTimeout
    ) -> bytes:
        endpoints = self.endpoints()
        if not endpoints:
            raise Unanswered("no member of the ledger is known")
        endpoint = endpoints[turn % len(endpoints)]
        url = f"https://{endpoint}/{path}"
        try:
            async with self._session.request(method, url, data=content, timeout=deadline) as response:
                reply = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise Unanswered(f"etcd at {endpoint} did not answer ({type(error).__name__})") from None
        if response.status != 200:
            words = reply[:200].decode(errors="replace")
            raise Unanswered(f"etcd at {endpoint} said {words}", _code_in(reply))
        return reply


def _code_in(refusal: bytes) -> int | None:
    try:
        return msgspec.json.decode(refusal, type=_Refusal).code
    except msgspec.DecodeError:
        return None


@asynccontextmanager
async def open_gateway(
    tls: ssl.SSLContext, source_ip: str | None, endpoints: Callable[[], Sequence[Address]]
) -> AsyncIterator[Gateway]:
    """With connections of its own, on the loop that enters it."""
    async with client_session(tls, source_ip) as session:
        yield Gateway(session, endpoints)
