"""While a pool's only broker keeps the ledger in etcd, no other member could rebuild that one. So every
write goes to SQLite first, in the member's folder, where a cold start finds it.
"""

import asyncio
import sqlite3
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NoReturn

from tidepool.broker.ledger import spare
from tidepool.broker.ledger.checksum import position, verify
from tidepool.broker.ledger.interface import Ledger, LedgerDamaged, Record, Term, TermLost, Writes, read_all
from tidepool.broker.ledger.sqlite import SqliteLedger, SqliteTerm, files_of, fill
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.audit import until_damaged
from tidepool.broker.replication.storage import Storage
from tidepool.broker.tasks import first_of, until
from tidepool.durable import sync_directory
from tidepool.model.errors import TidepoolError


class SparedLedger:
    def __init__(
        self, ledger: Ledger, storage: Storage, peers: BrokerPeers, is_sole: Callable[[], bool]
    ) -> None:
        self.vacancy = ledger.vacancy
        self.is_sole = is_sole
        self.peers = peers
        self._ledger = ledger
        self._storage = storage

    async def take(self) -> Term:
        term = await self._ledger.take()
        return _SparedTerm(term, self, self._storage.spare_of_member(self.peers.standing.generation))

    async def keep_tidy(self) -> NoReturn:
        """A spare that is no longer written would pass for a disk with one seat."""
        while True:
            await until(self.is_sole)
            await until(lambda: not self.is_sole())
            self._storage.discard_spare_of_member()


class _SparedTerm:
    def __init__(self, term: Term, ledger: SparedLedger, path: Path) -> None:
        self.id, self.gather_seconds = term.id, term.gather_seconds
        self.settle, self.confirm = term.settle, term.confirm
        self._term = term
        self._ledger = ledger
        self._path = path
        self._is_wanted = ledger.is_sole()
        self._files: SqliteLedger | None = None
        self._spare: SqliteTerm | None = None
        self._position = 0

    async def pages(self) -> AsyncIterator[list[Record]]:
        records = await read_all(self._term)
        if self._is_wanted and not self._files:
            await asyncio.to_thread(verify, records)  # or the member's damage would reach its spare
            with _lost_if_it_fails():
                if fate := await asyncio.to_thread(self._fill, records):
                    self._ledger.peers.note_damage(f"the spare of its ledger {fate}")
                self._files = SqliteLedger(self._path)
                self._spare, self._position = await self._files.take(), position(records)
        yield records

    async def write(self, writes: Writes) -> None:
        await self._write_spare(writes)
        await self._term.write(writes)

    async def stage(self, writes: Writes) -> bool:
        await self._write_spare(writes)
        return await self._term.stage(writes)

    async def hold(self) -> NoReturn:
        try:
            await first_of(self._term.hold(), self._until_a_spare_is_lacking())
            raise TermLost("the only broker's ledger needs a new spare")
        finally:
            if self._files:
                self._files.close()

    async def _until_a_spare_is_lacking(self) -> None:
        async def is_damaged() -> bool:
            if not self._spare:
                return False
            return await asyncio.to_thread(spare.is_damaged, self._path, self._position)

        if self._is_wanted:
            await first_of(until_damaged(is_damaged), until(lambda: not self._ledger.is_sole()))
            self._is_wanted &= self._ledger.is_sole()
        await until(self._ledger.is_sole)

    async def _write_spare(self, writes: Writes) -> None:
        if self._spare and self._is_wanted:
            with _lost_if_it_fails():
                await self._spare.write(writes)

    def _fill(self, records: list[Record]) -> str:
        self._path.parent.mkdir(exist_ok=True)
        sync_directory(self._path.parent.parent)
        fate = spare.mend_or_give_up(self._path, 0)
        for file in files_of(self._path):
            fill(file, records)
        return fate


@contextmanager
def _lost_if_it_fails() -> Iterator[None]:
    try:
        yield
    except (OSError, sqlite3.Error, LedgerDamaged, TidepoolError) as error:
        raise TermLost(f"the ledger's spare cannot be written: {error}") from None
