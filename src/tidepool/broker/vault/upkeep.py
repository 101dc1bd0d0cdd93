"""Deleting what the ledger has let go, and repairing what has rotted."""

import asyncio
import logging
import time

from tidepool.broker.vault.authority import Authority
from tidepool.broker.vault.contents import Contents
from tidepool.broker.vault.questions import Fate, Fates
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.shelf import VaultShelf
from tidepool.model.errors import TidepoolError

SHELVES_IN_A_QUESTION = 500
SCRUB_REST_FACTOR = 30  # it rests this many times as long as it worked, so a busy disk slows it

log = logging.getLogger(__name__)


class Collector:
    """Deletes only on the ledger's word, which is never taken back, so it needs no lock against a commit."""

    def __init__(self, replicas: Replicas, contents: Contents, authority: Authority) -> None:
        self._replicas = replicas
        self._contents = contents
        self._authority = authority
        self._trimmed: dict[VaultShelf, int] = {}  # to how many blobs

    async def round(self) -> None:
        shelves = await self._replicas.off_loop(lambda: tuple(self._replicas.disk.shelves()))
        for start in range(0, len(shelves), SHELVES_IN_A_QUESTION):
            batch = shelves[start : start + SHELVES_IN_A_QUESTION]
            answer = await self._authority.ask(Fates(batch))
            for shelf, fate in zip(batch, answer.fates, strict=True):
                try:
                    await self._apply(shelf, fate)
                except TidepoolError as error:
                    log.warning("Keeping all of %s for now: %s", shelf, error)

    async def _apply(self, shelf: VaultShelf, fate: Fate) -> None:
        disk, off_loop = self._replicas.disk, self._replicas.off_loop
        if fate.gone:
            self._trimmed.pop(shelf, None)
            await off_loop(disk.remove, shelf)
        elif fate.final_output and len(await off_loop(disk.digests, shelf)) != self._trimmed.get(shelf):
            keep = await self._contents.referred_to(shelf, fate.final_output, fate.results)
            await off_loop(disk.trim, shelf, keep)
            self._trimmed[shelf] = len(keep)


async def scrub(replicas: Replicas, rest_factor: float = SCRUB_REST_FACTOR) -> None:
    """Read every blob once. Reading verifies it, and replaces a damaged one from another broker."""
    for shelf in await replicas.off_loop(lambda: tuple(replicas.disk.shelves())):
        for digest in await replicas.off_loop(replicas.disk.digests, shelf):
            began = time.monotonic()
            if not await replicas.off_loop(replicas.disk.folder(shelf).has, digest):
                continue
            try:
                await replicas.read(shelf, digest)
            except TidepoolError as error:
                log.error("A damaged blob in %s could not be replaced: %s", shelf, error)
            await asyncio.sleep((time.monotonic() - began) * rest_factor)
