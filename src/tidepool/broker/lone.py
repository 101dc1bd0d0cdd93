"""Leads from SQLite, mending the file when it is damaged and waiting when its disk is full."""

import asyncio
import logging
import sqlite3
import time
from contextlib import closing, suppress
from typing import NoReturn

from tidepool.broker.core import BrokerCore
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger import spare
from tidepool.broker.ledger.interface import LedgerDamaged
from tidepool.broker.ledger.last_stamp import LastStamp
from tidepool.broker.ledger.sqlite import SqliteLedger, renew_index
from tidepool.broker.origin import Origin
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.audit import SCRUB_SECONDS, SCRUB_SHARE
from tidepool.broker.replication.storage import Storage
from tidepool.broker.tasks import first_of, until
from tidepool.model.errors import TidepoolError

LISTEN_FIRST_SECONDS = 0.5
RETRY_SECONDS = 0.5

log = logging.getLogger(__name__)


class LoneLeader:
    def __init__(self, storage: Storage, origin: Origin, peers: BrokerPeers, leadership: Leadership) -> None:
        self._storage = storage
        self._origin = origin
        self._peers = peers
        self._leadership = leadership
        self._is_new_start = True  # until the doubt that this raises is in the ledger

    async def run(self) -> NoReturn:
        if self._storage.sqlite.exists():
            # If this is an old copy of the folder and the pool has grown since, the others will say so.
            await asyncio.sleep(LISTEN_FIRST_SECONDS)
        while True:
            try:
                await self._lead()
            except LedgerDamaged as damage:
                log.error("The ledger in %s is damaged: %s", self._storage.sqlite, damage)
                await asyncio.to_thread(
                    spare.sound_records, self._storage.sqlite
                )  # or there is no mending it
            except (OSError, sqlite3.OperationalError) as error:
                self._peers.say(self._peers.full_disk or f"The ledger's disk has failed: {error}.")
            await asyncio.sleep(RETRY_SECONDS)

    async def _lead(self) -> None:
        renew_index(self._storage.sqlite)
        if await asyncio.to_thread(spare.mend, self._storage.sqlite):
            self._peers.note_damage("its ledger was damaged, and was mended from its spare copy")
        with (
            closing(SqliteLedger(self._storage.sqlite)) as ledger,
            closing(LastStamp(self._storage.directory / "last-stamp")) as last,
        ):

            def prepare(core: BrokerCore) -> None:
                core.trust.witness(last.read())
                if self._is_new_start:
                    core.trust.begin(copied=self._origin.is_copy())

            self._peers.say("")
            await first_of(self._leadership.run(ledger, prepare, last.write), self._adopt(), self._scrub())

    async def _adopt(self) -> NoReturn:
        while True:
            await until(lambda: self._is_new_start and self._leadership.leading)
            with suppress(TidepoolError, OSError):
                await self._leadership.commit_loop().committed()
                await asyncio.to_thread(self._origin.adopt)
                self._is_new_start = False
            await asyncio.sleep(RETRY_SECONDS)

    async def _scrub(self) -> NoReturn:
        took = 0.0
        while True:
            await asyncio.sleep(max(SCRUB_SECONDS, took / SCRUB_SHARE))
            began = time.monotonic()
            with suppress(sqlite3.OperationalError):
                if await asyncio.to_thread(spare.is_damaged, self._storage.sqlite):
                    raise LedgerDamaged("its two copies differ, or its pages are out of order")
            took = time.monotonic() - began
