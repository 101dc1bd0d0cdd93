"""Answers whether the brokers have every file, as of the moment of asking, so that one may be stopped."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from tidepool.broker.vault.batcher import Batcher
from tidepool.broker.vault.catch_up import CatchUp
from tidepool.broker.vault.copier import Copy
from tidepool.broker.vault.peers import Peer
from tidepool.broker.vault.replicas import Replicas
from tidepool.model.errors import TidepoolError

ANSWER_SECONDS = 1.0  # half of what a client allows


class Levels:
    def __init__(self, replicas: Replicas, catch_up: CatchUp) -> None:
        self._replicas = replicas
        self._catch_up = catch_up
        self._askers = Batcher(self._answer_all)  # anyone may ask, and a crowd must cost the others little
        self._before_leaving: list[Copy] = []

    async def close(self) -> None:
        await self._askers.close()

    async def lagging(self) -> list[str]:
        """Those that may lack something that this broker has acknowledged or holds. It may be one itself."""
        return await self._askers.submit(None)

    async def hand_over(self, leaver: str) -> list[str]:
        """From now on no write counts on `leaver`. Gives the others that may lack an earlier one."""
        if self._replicas.expect_to_lose(leaver):
            self._before_leaving = list(self._replicas.copier.under_way)
        return await self._lagging(self._before_leaving, but=leaver)

    async def _answer_all(self, askers: list[None]) -> list[list[str]]:
        return [await self._lagging(list(self._replicas.copier.under_way))] * len(askers)

    async def _lagging(self, copies: Collection[Copy], but: str = "") -> list[str]:
        me, under_way = self._replicas.peers.me, self._replicas.copier.under_way
        peers: dict[str, Peer | None] = {
            me: None,
            **{each.name: each for each in self._replicas.peers.current()},
        }
        peers.pop(but, None)

        async def is_level(name: str, peer: Peer | None) -> bool:
            with suppress(TimeoutError, TidepoolError):
                async with asyncio.timeout(ANSWER_SECONDS):
                    if its := [copy for copy in copies if copy in under_way and under_way[copy][1] == name]:
                        await asyncio.wait(its)
                    return (
                        await self._catch_up.is_still_level(peer) if peer else not self._replicas.disk.damaged
                    )
            return False

        answers = await asyncio.gather(*(is_level(*each) for each in peers.items()))
        return sorted(name for name, level in zip(peers, answers, strict=True) if not level)
