"""Paces the blobs that cross between campuses, at this vault's shares of the uplinks at both ends.

Between brokers the sender keeps the pace, and between a broker and a host the broker does.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from itertools import product
from typing import NoReturn

from tidepool.broker.core.placement.uplinks import ASK_SECONDS, Shares, Way
from tidepool.files.wire import LARGE_BLOB_BYTES, UNPACED_BYTES
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import CampusName
from tidepool.net.pacer import PIECE_BYTES, Pacer, Pieces

BURST_SECONDS = 0.4  # so that on an idle link a small upload waits for nothing
HARMLESS_BURST_SECONDS = 0.75
IDLE_ASK_SECONDS = 5.0
FIRST_SHARES_SECONDS = 3.0


class _Lane:
    def __init__(self, rate: int) -> None:
        self.pacer = Pacer(rate, BURST_SECONDS)
        self.turn = asyncio.Lock()
        self._large_queue = asyncio.Lock()
        self._small_queue = asyncio.Lock()

    def queue_for(self, size: int) -> AbstractAsyncContextManager[None]:
        """A crowd of blobs that took turns piece by piece would all get leave together, and come as one."""
        if size <= PIECE_BYTES:
            return nullcontext()
        return self._large_queue if size > LARGE_BLOB_BYTES else self._small_queue


class Uplinks:
    """It waits a little for its first shares, and paces nothing if none come. It keeps the last."""

    def __init__(self, me: str) -> None:
        self._me = me
        self._campuses: dict[str, CampusName] = {}
        self._asked_about: set[str] = set()
        self._lanes: dict[Way, _Lane] = {}
        self._used: set[Way] = set()  # since it last asked
        self._claimed: set[Way] = set()
        self._unclaimed = asyncio.Event()
        self._begun = asyncio.Event()
        self._begun.set()

    @property
    def is_holding_back(self) -> bool:
        return any(lane.turn.locked() for lane in self._lanes.values())

    def body_for(self, broker: str, blob: bytes) -> bytes | Pieces:
        async def admit(size: int) -> None:
            await self._begun.wait()
            await self.send(self._campuses.get(broker, ""), size)

        if len(blob) <= UNPACED_BYTES:
            return blob
        if self._campuses and broker not in self._campuses and broker not in self._asked_about:
            self._asked_about.add(broker)  # it has joined since the last shares, and is about to be filled
            self._begin()
        may_cross = self._ways(self._campuses.get(broker, ""), len(blob), sending=True)
        return Pieces(blob, admit) if may_cross or not self._begun.is_set() else blob

    def is_near(self, campus: CampusName) -> bool:
        return self._campuses.get(self._me) == campus

    async def send(self, campus: CampusName, size: int) -> None:
        """Returns once one piece may go."""
        if size > UNPACED_BYTES:
            await self._begun.wait()
        for way in self._ways(campus, size, sending=True):
            await self._pass(way, size)

    async def receive(self, campus: CampusName, size: int) -> None:
        """Returns once a whole blob may come. Large and small ones queue apart, and take turns."""
        await self._begun.wait()
        if not (ways := self._ways(campus, size, sending=False)):
            return
        async with self._lanes[ways[0]].queue_for(size):
            for start, way in product(range(0, size, PIECE_BYTES), ways):
                await self._pass(way, min(PIECE_BYTES, size - start))
            # It comes at the line's rate. On a thin link that is a burst, which needs a lull after it too.
            for pacer in (self._lanes[way].pacer for way in ways):
                pacer.charge(max(0, size - int(pacer.rate * HARMLESS_BURST_SECONDS)))

    async def keep_shares(
        self, ask: Callable[[tuple[Way, ...], tuple[Way, ...]], Awaitable[Shares]]
    ) -> NoReturn:
        self._begin()
        while True:
            self._unclaimed.clear()
            waiting = tuple(way for way, lane in self._lanes.items() if lane.turn.locked())
            self._claimed = self._used.union(waiting)
            self._used = set()
            with suppress(TidepoolError):
                self.take(await ask(tuple(self._claimed), waiting))
            with suppress(TimeoutError):
                async with asyncio.timeout(
                    ASK_SECONDS if self._claimed or not self._lanes else IDLE_ASK_SECONDS
                ):
                    await self._unclaimed.wait()

    def take(self, shares: Shares) -> None:
        self._campuses = shares.campuses
        for way, rate in shares.rates:
            if way not in self._lanes:
                self._lanes[way] = _Lane(rate)
            self._lanes[way].pacer.rate = rate
        self._begun.set()

    def _begin(self) -> None:
        """Has it ask for shares at once, and large blobs wait a little for them."""
        self._begun.clear()
        self._unclaimed.set()
        asyncio.get_running_loop().call_later(FIRST_SHARES_SECONDS, self._begun.set)

    def _ways(self, campus: CampusName, size: int, *, sending: bool) -> tuple[Way, ...]:
        """The far one first, so that the queue for a thin uplink holds up no other campus."""
        home = self._campuses.get(self._me, campus)
        if size <= UNPACED_BYTES or campus == home or Way(campus, sending) not in self._lanes:
            return ()
        return Way(campus, inward=sending), Way(home, inward=not sending)

    async def _pass(self, way: Way, size: int) -> None:
        self._used.add(way)
        if way not in self._claimed:
            self._unclaimed.set()
        async with self._lanes[way].turn:
            await self._lanes[way].pacer.admit(size)
