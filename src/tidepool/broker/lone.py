"""Leads from SQLite, mending the file when it is damaged and waiting when its disk is full."""

import asyncio
import logging
import sqlite3
from contextlib import ExitStack, closing, suppress
from typing import NoReturn

from tidepool.broker.core import BrokerCore
from tidepool.broker.core.schema import ONLY, Doubt, LedgerRows, Table
from tidepool.broker.departures import brokers_in
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger import spare
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.ledger.last_stamp import LastStamp
from tidepool.broker.ledger.sqlite import SqliteLedger, create, renew_index
from tidepool.broker.mirror.holder import Step, Tip
from tidepool.broker.mirror.sender import History, Line, Mirrors, TermOver
from tidepool.broker.origin import Origin
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.recovery import Notes
from tidepool.broker.replication.audit import until_damaged
from tidepool.broker.replication.storage import Storage
from tidepool.broker.tasks import first_of, until
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Stamp
from tidepool.node.folder import Folder

LISTEN_FIRST_SECONDS = 0.5
RETRY_SECONDS = 0.5

log = logging.getLogger(__name__)


class LoneLeader:
    def __init__(
        self, folder: Folder, storage: Storage, peers: BrokerPeers, leadership: Leadership, line: Line
    ) -> None:
        self.mirrors: Mirrors | None = None
        self._name = folder.name
        self._notes = Notes(folder)
        self._line = line
        self._storage = storage
        self._origin = Origin(folder.data)
        self._peers = peers
        self._leadership = leadership
        self._is_new_start = True  # until the doubt that this raises is in the ledger
        self._has_lost_files = False  # likewise
        self._first_brokers: set[str] = set()  # in the ledger as it was read

    async def run(self) -> NoReturn:
        if self._storage.sqlite.exists():
            # If this is an old copy of the folder and the pool has grown since, the others will say so.
            await asyncio.sleep(LISTEN_FIRST_SECONDS)
        while True:
            try:
                await self._lead()
            except TermOver:
                continue
            except LedgerDamaged as damage:
                log.error("The ledger in %s is damaged: %s", self._storage.sqlite, damage)
            except (OSError, sqlite3.OperationalError) as error:
                self._peers.say(self._peers.full_disk or f"The ledger's disk has failed: {error}.")
            await asyncio.sleep(RETRY_SECONDS)

    async def _lead(self) -> None:
        await asyncio.to_thread(renew_index, self._storage.sqlite)
        with ExitStack() as stack:
            last = stack.enter_context(closing(LastStamp(self._storage.directory / "last-stamp")))
            acknowledged = stamp.sequence if (stamp := last.read()) else 0
            if self._peers.others():
                if fate := await asyncio.to_thread(spare.mend_or_give_up, self._storage.sqlite, acknowledged):
                    self._peers.note_damage(f"its ledger {fate}")
            elif await asyncio.to_thread(spare.mend, self._storage.sqlite, acknowledged):
                self._peers.note_damage("its ledger was damaged, and was mended from its spare copy")
            history = await self._latest(last)
            ledger = stack.enter_context(closing(SqliteLedger(self._storage.sqlite)))
            is_behind = asyncio.Event()

            def on_ahead(name: str, tip: Tip) -> None:
                with suppress(TidepoolError):
                    commit_loop = self._leadership.commit_loop()
                    if not commit_loop.apply(lambda core: core.trust.is_unwitnessed):
                        commit_loop.apply(lambda core: core.trust.witness_mirror(name, tip.sequence))
                    elif self._peers.is_at_its_address:
                        is_behind.set()

            mirrors = self.mirrors = Mirrors(
                ledger, self._storage.sqlite, history, self._line, self._peers, self._may_send, on_ahead
            )

            def prepare(core: BrokerCore) -> None:
                self._first_brokers = set(brokers_in(core))
                core.trust.witness(last.read())
                if self._is_new_start:
                    core.trust.begin(copied=self._origin.is_copy())
                if self._has_lost_files:
                    core.trust.void_receipts()

            self._peers.say("")
            leading = self._leadership.run(mirrors, prepare, last.write)
            await first_of(leading, mirrors.run(), is_behind.wait(), self._adopt(), self._scrub(history))

    def unheard_mirrors(self) -> set[str]:
        """The brokers whose ledger may yet be taken in place of the one that this broker leads from."""
        if not self._leadership.commit_loop().apply(lambda core: core.trust.is_unwitnessed):
            return set()
        others = self._peers.brokers().keys()
        enrolled_since = self._leadership.commit_loop().apply(brokers_in).keys() - self._first_brokers
        return others - enrolled_since - {self._name, *(self.mirrors.heard if self.mirrors else ())}

    def _may_send(self) -> bool:
        return self._leadership.leading and self._leadership.commit_loop().is_trusted

    async def _latest(self, last: LastStamp) -> History:
        """Takes the ledger from a mirror that has more, unless this one has been believed since."""
        records = await asyncio.to_thread(spare.sound_records, self._storage.sqlite)
        history = History(records)
        if not self._peers.others() or (records and not self._is_unbelieved(LedgerRows(records))):
            return history
        awaited = self._peers.brokers().keys() - {self._name}
        while True:
            reports = await self._peers.survey()
            if self._peers.wrong_address or await self._peers.rival():
                return history
            for name in [each for each in awaited if self._peers.brokers().get(each) in reports]:
                with suppress(TidepoolError):
                    if history.lacks(await self._line.send(name, Step())):
                        had_any = bool(records)
                        history = History(records := await self._line.fetch(name))
                        await asyncio.to_thread(self._notes.await_files_of, name)
                        if had_any:  # or its stamp may be all that shows a mirror to be behind
                            last.write(Stamp(0, "", ""))  # its own writes in doubt are given up
                        await asyncio.to_thread(self._replace_with, records)
                        log.warning("This disk was old or empty, so the ledger was taken from %s", name)
                    awaited.remove(name)
            if records or not awaited or self._notes.wants_recovery():
                return history
            self._peers.say(
                f"This broker's disk is empty, and waits for the ledger from {' or '.join(sorted(awaited))}. "
                "If that is gone too, restore a backup, or run `tidepool broker recover DIR` to go on "
                "without the jobs."
            )
            await asyncio.sleep(RETRY_SECONDS)

    def _is_unbelieved(self, ledger: LedgerRows) -> bool:
        doubt = ledger.row(Table.DOUBT, ONLY, Doubt) or Doubt()
        return doubt.unwitnessed or (self._is_new_start and not ledger.raw(Table.HALT))

    def _replace_with(self, records: list[Record]) -> None:
        create(self._storage.sqlite, records)
        self._origin.adopt()
        self._is_new_start = self._has_lost_files = True

    async def _adopt(self) -> NoReturn:
        while True:
            await until(lambda: self._is_new_start and self._leadership.leading)
            with suppress(TidepoolError, OSError):
                await self._leadership.commit_loop().committed()
                await asyncio.to_thread(self._origin.adopt)
                self._is_new_start = self._has_lost_files = False
            await asyncio.sleep(RETRY_SECONDS)

    async def _scrub(self, history: History) -> NoReturn:
        path = self._storage.sqlite
        await until_damaged(lambda: asyncio.to_thread(spare.is_damaged, path, history.position))
        raise LedgerDamaged("a file of it is gone, does not match its checksum, or has pages out of order")
