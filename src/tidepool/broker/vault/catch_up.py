"""Bringing every other broker up to what this one has.

Each broker pushes. It compares all its shelves with a peer that is new or has restarted, since that peer's
disk may be old or empty, and again now and then. In between it compares only those where a write was missed.
"""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.peers import Listing, Peer
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.shelf import VaultShelf
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest

FULL_COMPARISON_SECONDS = 600.0
FULL_COMPARISON_REST_FACTOR = 50  # or a month of finished jobs would keep a vault comparing
MAX_NOTED_SHELVES = 100_000
DIGESTS_IN_A_LISTING = 2_000
PUSHES_AT_ONCE = 4

log = logging.getLogger(__name__)


@dataclass
class _Standing:
    compared_run: str = ""  # the run of that broker with which everything was last compared
    compare_at: float = 0.0
    missed: set[VaultShelf] = field(default_factory=set)
    level: bool = False


class CatchUp:
    def __init__(self, me: str) -> None:
        self._me = me
        self.run_id = secrets.token_hex(8)  # a new one has every peer compare in full
        self._standings: dict[str, _Standing] = {}

    def missed(self, name: str, shelf: VaultShelf) -> None:
        """A peer that has not been met yet needs no note, since it will be compared in full."""
        if name == self._me:
            self.run_id = secrets.token_hex(8)
        elif standing := self._standings.get(name):
            standing.level = False
            standing.missed.add(shelf)
            if len(standing.missed) > MAX_NOTED_SHELVES:
                self._standings[name] = _Standing()

    def is_level(self, name: str) -> bool:
        return name in self._standings and self._standings[name].level

    async def round(self, replicas: Replicas) -> None:
        peers = replicas.peers.current()
        self._standings = {peer.name: self._standings.get(peer.name) or _Standing() for peer in peers}
        await asyncio.gather(*(self._level(replicas, peer, self._standings[peer.name]) for peer in peers))

    async def _level(self, replicas: Replicas, peer: Peer, standing: _Standing) -> None:
        missed: set[VaultShelf] = set()
        try:
            run = await peer.post("run", None, str)
            missed, standing.missed = standing.missed, missed
            began = time.monotonic()
            if run != standing.compared_run or began >= standing.compare_at:
                standing.level &= run == standing.compared_run
                shelves = await replicas.off_loop(_shuffled_shelves, replicas.disk)
                await _push(replicas, peer, shelves)
                rest = max(FULL_COMPARISON_SECONDS, (time.monotonic() - began) * FULL_COMPARISON_REST_FACTOR)
                standing.compared_run, standing.compare_at = run, began + rest
            elif missed:
                await _push(replicas, peer, missed)
        except TidepoolError as error:
            if standing.level:
                log.warning("The vault of %s may fall behind: %s", peer.name, error)
            standing.level = False
            standing.missed |= missed
            return
        if not standing.level and not standing.missed:
            standing.level = True
            log.info("The vault of %s has all that this one has.", peer.name)


def _shuffled_shelves(disk: Disk) -> list[VaultShelf]:
    """Two brokers that fill a third then seldom send it the same blob."""
    shelves = list(disk.shelves())
    random.shuffle(shelves)
    return shelves


def _listings(disk: Disk, shelves: Iterable[VaultShelf]) -> Iterator[Listing]:
    listing: Listing = []
    count = 0
    for shelf in shelves:
        digests = disk.digests(shelf)
        for start in range(0, len(digests), DIGESTS_IN_A_LISTING):
            listing.append((shelf, digests[start : start + DIGESTS_IN_A_LISTING]))
            count += len(listing[-1][1])
            if count >= DIGESTS_IN_A_LISTING:
                yield listing
                listing, count = [], 0
    if listing:
        yield listing


async def _push(replicas: Replicas, peer: Peer, shelves: Iterable[VaultShelf]) -> None:
    listings = _listings(replicas.disk, shelves)
    while listing := await replicas.off_loop(lambda: next(listings, None)):
        lacking = await peer.post("compare", listing, list[list[Digest]])
        wanted = [
            (shelf, digest)
            for (shelf, _), digests in zip(listing, lacking, strict=True)
            for digest in digests
        ]
        for start in range(0, len(wanted), PUSHES_AT_ONCE):
            pushes = (_push_one(replicas, peer, *blob) for blob in wanted[start : start + PUSHES_AT_ONCE])
            for failure in await asyncio.gather(*pushes, return_exceptions=True):
                if failure:
                    raise failure


async def _push_one(replicas: Replicas, peer: Peer, shelf: VaultShelf, digest: Digest) -> None:
    try:
        blob = await replicas.read(shelf, digest)
    except TidepoolError as error:
        if error.code is Code.NOT_FOUND:  # collected meanwhile
            return
        raise
    await peer.put(shelf, digest, blob)
