"""A follower builds its core while it is still giving a silent leader time. See journal/failover-at-scale.md.

That core is used only if the new term then reads exactly the records that it was built from.
"""

import asyncio
import gc
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple, NoReturn, TypeAlias

from tidepool.broker.core import BrokerCore
from tidepool.broker.ledger import checksum
from tidepool.broker.ledger.cold import Read, whole
from tidepool.broker.ledger.interface import Record
from tidepool.node.heap import put_off_collections, venture

KEPT_SECONDS = 3.0  # once built. Its clock has stood still since.
BUSY_SHARE = 0.05  # of a core, that a leader which is often late may cost

log = logging.getLogger(__name__)


_Listing: TypeAlias = Callable[[], list[Record]]


class _Early(NamedTuple):
    term: str
    records: list[Record]
    core: asyncio.Future[BrokerCore | None]


class HeadStart:
    def __init__(self, build_core: Callable[[list[Record], str], BrokerCore], read: Read) -> None:
        self._build_core = build_core
        self._read = read
        self.is_under_way = False
        self._early: _Early | None = None
        self._verified: tuple[list[Record], checksum.Checksum] | None = None

    def verify(self, records: list[Record]) -> checksum.Checksum:
        """As `checksum.verify`. Comparing the bytes is quicker than hashing them again."""
        verified, self._verified = self._verified, None
        return verified[1] if verified and verified[0] == records else checksum.verify(records)

    async def core_for(self, records: list[Record], term: str) -> BrokerCore:
        early, self._early = self._early, None
        if early and (early.term, early.records) == (term, records) and (core := await early.core):
            log.info("Its core was built during the last leader's silence")
            return core
        return await asyncio.to_thread(self._build_core, records, term)

    async def keep_ready(self, foresee: Callable[[], Awaitable[tuple[str, _Listing]]]) -> NoReturn:
        """`foresee` waits until a term is likely to be ours soon, and gives its id and its records."""
        while True:
            await asyncio.sleep(await self._get_ready(*await foresee()) / BUSY_SHARE)

    async def _get_ready(self, term: str, listing: _Listing) -> float:
        """Returns how long the building took."""
        put_off_collections()
        began, self.is_under_way = time.monotonic(), True
        with venture():
            try:
                await self._begin(checksum.checked_id(term), listing)
                seconds = time.monotonic() - began
                await asyncio.sleep(KEPT_SECONDS)
            finally:
                was_needless, self.is_under_way = self._early is not None, False
                self._early = self._verified = None
            if was_needless:
                gc.collect()
        return seconds

    async def _begin(self, term: str, listing: _Listing) -> None:
        def build() -> BrokerCore | None:
            with suppress(Exception):
                return self._build_core(records, term)
            return None

        with suppress(Exception):  # the term will meet whatever is wrong too, and deal with it
            stored = await asyncio.to_thread(listing)  # the loop must go on watching for the vacancy
            self._verified = stored, await asyncio.to_thread(checksum.verify, stored)
            records = await whole([each for each in stored if each[0] != checksum.KEY], self._read)
            self._early = early = _Early(term, records, asyncio.ensure_future(asyncio.to_thread(build)))
            await asyncio.wait([early.core])
