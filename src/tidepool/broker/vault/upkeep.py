"""Deleting what the ledger has let go, and repairing what has rotted."""

import asyncio
import logging
import time
from functools import partial

from tidepool.broker.vault.authority import Authority
from tidepool.broker.vault.contents import Contents
from tidepool.broker.vault.questions import Fate, Fates
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.shelf import VaultShelf
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Digest

SHELVES_IN_A_QUESTION = 500
SCRUB_REST_FACTOR = 30  # it rests this many times as long as it worked, so a busy disk slows it

log = logging.getLogger(__name__)


class Collector:
    """Deletes only on the ledger's word, which is never taken back, so it needs no lock against a commit."""

    def __init__(self, replicas: Replicas, contents: Contents, authority: Authority) -> None:
        self._replicas = replicas
        self._contents = contents
        self._authority = authority
        self._trimmed: dict[VaultShelf, int] = {}  # and the extent that each had then

    async def round(self) -> None:
        shelves = await self._replicas.off_loop(lambda: tuple(self._replicas.disk.shelves()))
        for start in range(0, len(shelves), SHELVES_IN_A_QUESTION):
            batch = shelves[start : start + SHELVES_IN_A_QUESTION]
            answer = await self._authority.ask(Fates(batch))
            fates = dict(zip(batch, answer.fates, strict=True))
            for shelf in await self._replicas.off_loop(self._due, fates):
                try:
                    await self._apply(shelf, fates[shelf])
                except TidepoolError as error:
                    log.warning("Keeping all of %s for now: %s", shelf, error)

    def _due(self, fates: dict[VaultShelf, Fate]) -> list[VaultShelf]:
        extent = self._replicas.disk.extent
        return [
            shelf
            for shelf, fate in fates.items()
            if fate.gone or (fate.final_output and extent(shelf) != self._trimmed.get(shelf))
        ]

    async def _apply(self, shelf: VaultShelf, fate: Fate) -> None:
        disk, off_loop = self._replicas.disk, self._replicas.off_loop
        if fate.gone:
            self._trimmed.pop(shelf, None)
            await off_loop(disk.remove, shelf)
        elif fate.final_output:
            keep = await self._contents.referred_to(shelf, fate.final_output, fate.results)
            before = await off_loop(disk.extent, shelf)
            await off_loop(disk.trim, shelf, keep)
            self._trimmed[shelf] = before  # so if that changed it, or a late upload did, it is seen to again


async def scrub(
    replicas: Replicas,
    known_damage: dict[VaultShelf, int] | None = None,
    rest_factor: float = SCRUB_REST_FACTOR,
) -> None:
    """Verify every blob once, and replace a damaged one from another broker.

    Damage stays in a pack until its job is over, so `known_damage` notes what earlier rounds saw to.
    """
    disk, off_loop, seen_to = replicas.disk, replicas.off_loop, {} if known_damage is None else known_damage

    async def check_pack(shelf: VaultShelf) -> None:
        damage = await off_loop(disk.damage_in_pack, shelf)
        if damage > seen_to.get(shelf, 0):
            seen_to[shelf] = damage
            if not await replicas.refill(shelf):
                log.error("%d bytes of %s are torn or rotten, and may not have been replaced.", damage, shelf)

    async def check_file(shelf: VaultShelf, digest: Digest) -> None:
        if await off_loop(disk.has_unpacked, shelf, digest):
            await replicas.read(shelf, digest)

    for shelf in await off_loop(lambda: tuple(disk.shelves())):
        files = (partial(check_file, shelf, digest) for digest in await off_loop(disk.unpacked, shelf))
        for check in (partial(check_pack, shelf), *files):
            began = time.monotonic()
            try:
                await check()
            except TidepoolError as error:
                log.error("A damaged blob in %s could not be replaced: %s", shelf, error)
            await asyncio.sleep((time.monotonic() - began) * rest_factor)
