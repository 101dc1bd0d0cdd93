"""Finds damage in this broker's own etcd member, whether or not it leads. etcd checks only its log.

The records have a checksum. The few keys that steer etcd's transactions have none, and a member with one of
those damaged goes its own way, so they are compared with the other members'.
"""

import asyncio
import sqlite3
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple, NoReturn

from tidepool.broker.ledger.aside import OpenGateway, aside
from tidepool.broker.ledger.checksum import verify
from tidepool.broker.ledger.etcd import all_records, steering_keys
from tidepool.broker.ledger.gateway import OUT_OF_RANGE, Gateway, Outcome, Pair, Range
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import LedgerDamaged
from tidepool.broker.replication.process import client_endpoint
from tidepool.model.ids import Address

COMPARE_SECONDS = 1.0
SCRUB_SECONDS = 5.0
SCRUB_SHARE = 0.01  # of the time, which spaces out the scrubs of a large ledger
DIFFERENCES_IN_A_ROW = 2  # one may come of a stale read after a pause


async def until_damaged(is_damaged: Callable[[], Awaitable[bool]]) -> None:
    """For files of SQLite. A disk that fails shows at the next write."""
    took = 0.0
    while True:
        await asyncio.sleep(max(SCRUB_SECONDS, took / SCRUB_SHARE))
        began = time.monotonic()
        with suppress(sqlite3.OperationalError):
            if await is_damaged():
                return
        took = time.monotonic() - began


class _Opinion(NamedTuple):
    revision: int
    pairs: list[Pair] | None  # at our revision; None if it has no such revision


class Audit:
    def __init__(
        self, own: Gateway, open_own: OpenGateway, others: Callable[[], list[Address]], alarm: asyncio.Event
    ) -> None:
        """`alarm` is set by whoever has read damage from some member."""
        self._own = own
        self._open_own = open_own
        self._others = others
        self._alarm = alarm

    async def keep_scrubbing(self) -> NoReturn:
        """Raises `LedgerDamaged`."""
        while True:
            self._alarm.clear()
            began = time.monotonic()
            try:
                await self.scrub()
                pause = max(SCRUB_SECONDS, (time.monotonic() - began) / SCRUB_SHARE)
            except Unanswered:
                pause = SCRUB_SECONDS
            with suppress(TimeoutError):
                await asyncio.wait_for(self._alarm.wait(), pause)

    async def scrub(self) -> None:
        await aside(self._open_own, _verify_member)

    async def keep_comparing(self) -> NoReturn:
        differences = 0
        while differences < DIFFERENCES_IN_A_ROW:
            await asyncio.sleep(COMPARE_SECONDS)
            with suppress(Unanswered):
                differences = differences + 1 if await self._is_odd_one_out() else 0
        raise LedgerDamaged("it disagrees with the other members")

    async def _is_odd_one_out(self) -> bool:
        """Of two that disagree, the one that is behind has missed a write."""
        others = [self._own.only(client_endpoint(other)) for other in self._others()]
        revisions = await asyncio.gather(*map(_revision_of, others))
        own = await self._own.ask_once("kv/txn", {"success": steering_keys()}, Outcome)
        heard = await asyncio.gather(
            *(
                _opinion(other, revision, own.header.revision)
                for other, revision in zip(others, revisions, strict=True)
            )
        )
        opinions = [each for each in heard if each]
        if not opinions or any(each.pairs == own.pairs for each in opinions):
            return False
        return len(opinions) > 1 or opinions[0].revision > own.header.revision


async def _verify_member(gateway: Gateway) -> None:
    """It needs no quorum, so a learner can be checked before it votes."""
    verify(await all_records(gateway))


async def _revision_of(member: Gateway) -> int | None:
    with suppress(Unanswered):
        return (await member.ask_once("kv/range", {"key": b"seal"}, Range)).header.revision
    return None


async def _opinion(member: Gateway, its_revision: int | None, at: int) -> _Opinion | None:
    if its_revision is None:
        return None
    try:
        outcome = await member.ask_once("kv/txn", {"success": steering_keys(at)}, Outcome)
    except Unanswered as error:
        return _Opinion(its_revision, None) if error.code == OUT_OF_RANGE else None
    return _Opinion(its_revision, outcome.pairs)
