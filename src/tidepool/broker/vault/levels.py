"""Answers whether the brokers have every file, as of some moment, so that one may be stopped.

Later writes do not count if they are on two disks, or a busy link would never be found level.
"""

import asyncio
import time
from contextlib import suppress

from tidepool.broker.vault.batcher import Batcher
from tidepool.broker.vault.catch_up import CatchUp
from tidepool.broker.vault.peers import Peer
from tidepool.broker.vault.read_through import ReadThrough
from tidepool.broker.vault.replicas import Replicas
from tidepool.model.errors import TidepoolError

ANSWER_SECONDS = 1.0  # half of what a client allows


class Levels:
    def __init__(self, replicas: Replicas, catch_up: CatchUp) -> None:
        self._replicas = replicas
        self._catch_up = catch_up
        self._askers = Batcher(self._answer_all)  # anyone may ask, and a crowd must cost the others little
        self._leaving_since = 0.0
        self.read_through = ReadThrough(replicas)

    async def close(self) -> None:
        await self._askers.close()
        await self.read_through.close()

    async def lagging(self, age: float) -> list[str]:
        """Those that may lack something that this broker had `age` seconds ago. It may be one itself."""
        return await self._askers.submit(time.monotonic() - age)

    async def reads_all(self, moment: float) -> bool:
        """Whether this broker has verified all its files since then. If not, it begins to."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self.read_through.since(moment), ANSWER_SECONDS / 4)
            return True
        return False

    async def hand_over(self, leaver: str) -> list[str]:
        """From now on no write counts on `leaver`. Gives the others that may lack an earlier one."""
        if self._replicas.expect_to_lose(leaver):
            self._leaving_since = time.monotonic()
        return await self._lagging(self._leaving_since, but=leaver)

    async def _answer_all(self, moments: list[float]) -> list[list[str]]:
        return [await self._lagging(max(moments))] * len(moments)

    async def _lagging(self, as_of: float, but: str = "") -> list[str]:
        peers: dict[str, Peer | None] = {
            self._replicas.peers.me: None,
            **{each.name: each for each in self._replicas.peers.current()},
        }
        peers.pop(but, None)

        async def is_level(name: str, peer: Peer | None) -> bool:
            with suppress(TimeoutError, TidepoolError):
                async with asyncio.timeout(ANSWER_SECONDS):
                    if its := self._replicas.copier.awaited(name, as_of):
                        await asyncio.wait(its)
                    if peer is None:
                        if but:
                            await self.read_through.since(as_of)
                        return not self._replicas.disk.damaged
                    return await self._catch_up.is_still_level(peer, as_of)
            return False

        answers = await asyncio.gather(*(is_level(*each) for each in peers.items()))
        return sorted(name for name, level in zip(peers, answers, strict=True) if not level)
