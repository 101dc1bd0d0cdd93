"""The ledger of three or more brokers.

Every write compares the term, so no lease or clock has a part in safety. The leader rewrites the term's key
a few times a second, only so that the others can see that it lives.

Each write is followed by a second one, its barrier, before it counts. etcd acknowledges an entry once a
majority has it, but a member learns that it was committed, durably, only with the next entry. After the
barrier, a majority of disks can each show the write unaided, which is what a cold start relies on. A busy
leader's next write or confirmation is the barrier of its last.
"""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import pairwise
from math import inf
from typing import Any, NoReturn

from tidepool.broker.ledger import checksum
from tidepool.broker.ledger.aside import OpenGateway, aside
from tidepool.broker.ledger.gateway import (
    Body,
    Gateway,
    Outcome,
    delete,
    get,
    has_value,
    put,
    unchanged_since,
)
from tidepool.broker.ledger.heartbeat import keep_beating
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import LedgerDamaged, Record, TermLost, Writes, decode_key
from tidepool.broker.ledger.replica import Replica
from tidepool.broker.tasks import cancel_all
from tidepool.model.ids import Address

RECORDS = b"record/"
OPEN = b"cluster/open"  # holds the format's version; absent until the ledger is whole and on two disks
HOLDER = b"term/holder"  # "TERM ADDRESS"
WRITTEN = b"term/written"  # "TERM COUNT", which lets a repeated write find that it was applied
_CHECKSUM = RECORDS + checksum.KEY.encode()

SILENCE_SECONDS = 1.5
ENDED_SECONDS = 0.5  # of silence, from one whose machine says that its process is not there
DOUBTED_POLLS = 5  # of silence, after which a follower gets ready. Its own stalls do not count.
POLL_SECONDS = 0.1
STEADY_SECONDS = 0.7  # of prompt answers in a row, so that the leader had a working ledger to beat in
PROMPT_SECONDS = 0.5

# A new leader reads these side by side, since etcd gives one core to a request. Each has one large table.
_RANGES = (b"", b"i", b"k", b"n", b"p", b"t", b"")

_SUPERSEDED = "another term has begun"


def record_steps(writes: Writes) -> list[Body]:
    return [
        delete(RECORDS + key.encode()) if value is None else put(RECORDS + key.encode(), value)
        for key, value in writes.items()
    ]


async def record_pages(
    gateway: Gateway, revision: int = 0, between: tuple[bytes, bytes] = (b"", b"")
) -> AsyncIterator[list[Record]]:
    async for page in gateway.pages(RECORDS, revision, between):
        yield [(decode_key(pair.key.removeprefix(RECORDS)), pair.value) for pair in page]


async def all_records(gateway: Gateway) -> list[Record]:
    """As one member has them at one moment, while writes go on."""
    return _as_records((await gateway.snapshot(RECORDS)).items())


def _as_records(pairs: Iterable[tuple[bytes, bytes]]) -> list[Record]:
    return [(decode_key(key.removeprefix(RECORDS)), value) for key, value in pairs]


async def _read_side_by_side(gateway: Gateway) -> list[list[Record]]:
    async def read_range(between: tuple[bytes, bytes]) -> list[list[Record]]:
        return [page async for page in record_pages(gateway, between=between)]

    ranges = [asyncio.create_task(read_range(each)) for each in pairwise(_RANGES)]
    try:
        with _lost_if_unanswered():
            return [page for each in await asyncio.gather(*ranges) for page in each]
    finally:
        await cancel_all(ranges)


def steering_keys(revision: int = 0) -> list[Body]:
    """Reads the keys that are not records, and the checksum that stands for those."""
    ranges: list[Body] = [{"key": key} for key in (HOLDER, WRITTEN, _CHECKSUM)]
    ranges.append({"key": b"cluster/", "range_end": b"cluster0"})
    return [{"request_range": {**each, "revision": revision}} for each in ranges]


async def barrier(gateway: Gateway, raft_term: int = 0) -> int:
    """Make a majority of disks show all that is committed. Returns etcd's term, to pass next time.

    A leader that was elected since `raft_term` may not yet know what is committed, so then it takes another.
    """
    while True:
        outcome = await gateway.transact([], [put(b"seal", b"")])
        if outcome.header.raft_term == raft_term:
            return raft_term
        raft_term = outcome.header.raft_term


class EtcdLedger:
    def __init__(
        self,
        gateway: Gateway,
        open_another: OpenGateway,
        address: Address,
        on_leader: Callable[[Address], None],
        refuses_connections: Callable[[Address], bool],
    ) -> None:
        self._gateway = gateway
        self._open_another = open_another
        self._address = address
        self._on_leader = on_leader
        self._refuses_connections = refuses_connections
        self._vacant_at: int | None = None  # so that of two who saw one vacancy, only one takes it
        self._next_term, self._foreseen = secrets.token_hex(8), 0
        self.replica = Replica(gateway, RECORDS, WRITTEN + b"\0")

    async def vacancy(self) -> None:
        seen, changed_at, polled_at, steady_since = -1, 0.0, -inf, 0.0
        while True:
            try:
                revision, holder = await self._holder()
            except (Unanswered, TermLost):
                polled_at = -inf
            else:
                now = time.monotonic()
                if holder is None or holder == self._address:
                    self._vacant_at = revision
                    return
                if revision != seen:
                    seen, changed_at = revision, now
                    self._on_leader(holder)
                    self.replica.want()
                if now - polled_at > POLL_SECONDS + PROMPT_SECONDS:
                    steady_since = now
                polled_at = now
                has_ended = now - changed_at > ENDED_SECONDS and self._refuses_connections(holder)
                if has_ended or (now - steady_since > STEADY_SECONDS and now - changed_at > SILENCE_SECONDS):
                    self._vacant_at = revision
                    return
            await asyncio.sleep(POLL_SECONDS)

    async def foresee(self) -> tuple[str, Callable[[], list[Record]]]:
        """Waits until the leader's beats are late. Gives our next term's id, and lists its likely records."""
        seen = polls = 0
        while polls < DOUBTED_POLLS or seen in (0, self._foreseen):
            await asyncio.sleep(POLL_SECONDS)
            polls, seen = polls + 1 if self.replica.followed == seen else 0, self.replica.followed
        self._foreseen, pairs = seen, self.replica.as_it_stands()
        return self._next_term, lambda: _as_records(pairs())

    async def take(self) -> "EtcdTerm":
        revision, self._vacant_at = self._vacant_at, None
        with _lost_if_unanswered():
            if revision is None:
                revision, _ = await self._holder()
            term_id, self._next_term = self._next_term, secrets.token_hex(8)
            term = EtcdTerm(term_id, self._gateway, self._open_another, self._address, self.replica)
            await term.begin(revision)
        return term

    async def _holder(self) -> tuple[int, Address | None]:
        outcome = await self._gateway.transact([], [get(OPEN), get(HOLDER)])
        found = {pair.key: pair for pair in outcome.pairs}
        if OPEN not in found:
            raise TermLost("the ledger is not open yet")
        if HOLDER not in found:
            return 0, None
        return found[HOLDER].mod_revision, found[HOLDER].value.decode(errors="replace").partition(" ")[2]


class EtcdTerm:
    gather_seconds = 0.015

    def __init__(
        self, term_id: str, gateway: Gateway, open_another: OpenGateway, address: Address, replica: Replica
    ) -> None:
        self.id = term_id
        self._replica = replica
        self._gateway = gateway
        self._open_another = open_another
        self._holder = f"{self.id} {address}".encode()
        self._count = 0
        self._raft_term = 0

    async def begin(self, vacant_at: int) -> None:
        claim = [put(HOLDER, self._holder)]
        await self._advance(unchanged_since(HOLDER, vacant_at), claim, "the term was not vacant after all")
        await self.settle()

    async def write(self, writes: Writes) -> None:
        if not await self.stage(writes):
            await self.settle()

    async def stage(self, writes: Writes) -> bool:
        outcome = await self._advance(has_value(WRITTEN, self._mark()), record_steps(writes), _SUPERSEDED)
        return await self._settle_if_elected(outcome)

    async def settle(self) -> None:
        with _lost_if_unanswered():
            self._raft_term = await barrier(self._gateway, self._raft_term)

    async def confirm(self) -> None:
        await self._settle_if_elected(await self._confirm_through(self._gateway))

    async def _settle_if_elected(self, outcome: Outcome) -> bool:
        """After an election in etcd, one entry is no barrier."""
        if outcome.header.raft_term == self._raft_term:
            return False
        await self.settle()
        return True

    async def _confirm_through(self, gateway: Gateway) -> Outcome:
        """It writes, because only a write surely needs a quorum.

        A member answers a bare comparison from its own copy, and etcd's reads can be stale after a pause.
        """
        with _lost_if_unanswered():
            outcome = await gateway.transact([has_value(HOLDER, self._holder)], [put(HOLDER, self._holder)])
        if not outcome.succeeded:
            raise TermLost(_SUPERSEDED)
        return outcome

    async def pages(self) -> AsyncIterator[list[Record]]:
        known = _as_records(await self._replica.hand_over(WRITTEN, self._mark()) or ())
        for page in await aside(self._open_another, partial(self._read_through, known)):
            yield page

    async def _read_through(self, known: list[Record], gateway: Gateway) -> list[list[Record]]:
        pages = [known] if known else await _read_side_by_side(gateway)
        await self._confirm_through(gateway)
        read = next((value for page in pages for key, value in page if key == checksum.KEY), None)
        await self._require_a_second_opinion(gateway, [self._mark(), *filter(None, [read])])
        return pages

    async def _require_a_second_opinion(self, gateway: Gateway, expected: list[bytes]) -> None:
        """Each member judges a guard by its own disk, so a damaged one may be alone in granting a term."""
        dissenters: list[Address] = []

        async def agrees(endpoint: Address) -> bool:
            with suppress(Unanswered):
                request = {"success": [get(WRITTEN), get(_CHECKSUM)]}
                outcome = await gateway.only(endpoint).ask_once("kv/txn", request, Outcome)
                if [pair.value for pair in outcome.pairs] == expected:
                    return True
                dissenters.append(endpoint)
            return False

        with _lost_if_unanswered():
            listed = await gateway.ask("cluster/member/list", {}, dict[str, Any])
        wanted = min(2, sum(not member.get("isLearner") for member in listed["members"]))
        opinions = [asyncio.create_task(agrees(endpoint)) for endpoint in gateway.endpoints()]
        try:
            for opinion in asyncio.as_completed(opinions):
                if (wanted := wanted - await opinion) <= 0:
                    return
        finally:
            await cancel_all(opinions)
        await self._confirm_through(gateway)
        if dissenters:
            raise LedgerDamaged(f"the member at {dissenters[0]} has something else")
        raise TermLost("no second member confirmed what was read")

    async def hold(self) -> NoReturn:
        await keep_beating(self._open_another, self._confirm_through)

    async def _advance(self, guard: Body, steps: Sequence[Body], if_refused: str) -> Outcome:
        self._count += 1
        with _lost_if_unanswered():
            outcome = await self._gateway.transact(
                [guard], [put(WRITTEN, self._mark()), *steps], otherwise=[get(WRITTEN)]
            )
        if not outcome.succeeded and not self._was_applied(outcome):
            raise TermLost(if_refused)
        return outcome

    def _was_applied(self, refused: Outcome) -> bool:
        return [pair.value for pair in refused.pairs] == [self._mark()]

    def _mark(self) -> bytes:
        return f"{self.id} {self._count}".encode()


@contextmanager
def _lost_if_unanswered() -> Iterator[None]:
    try:
        yield
    except Unanswered as error:
        raise TermLost(str(error)) from error
