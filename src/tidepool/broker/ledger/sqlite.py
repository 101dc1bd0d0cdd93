"""The ledger of a lone broker: one SQLite file, synced at every commit."""

import asyncio
import secrets
import sqlite3
import threading
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn, TypeVar

from tidepool.broker.ledger.interface import Record, TermLost, Writes
from tidepool.durable import make_directory
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format

T = TypeVar("T")

PAGE_RECORDS = 2_000
QUICK_SECONDS = 0.001
RUN_SECONDS = 0.005  # between the commits of a run
SMALL_RECORDS = 16
_SUPERSEDED = "another term has begun"

_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE term (id TEXT NOT NULL);
INSERT INTO term VALUES ('');
PRAGMA user_version = {Format.LEDGER.version};
COMMIT;
"""


class SqliteLedger:
    def __init__(self, path: Path) -> None:
        make_directory(path.parent)
        self._path = path
        self.latest_term = ""
        try:
            self._database = _open(path)
        except sqlite3.DatabaseError as error:
            raise _unusable(path, error) from error
        self._thread = ThreadPoolExecutor(1, thread_name_prefix="ledger")
        self._in_use = threading.Lock()
        self._run_ends_at = 0.0

    async def vacancy(self) -> None:
        """The lock on the broker's folder leaves no rival to wait for."""

    async def take(self) -> "SqliteTerm":
        term = SqliteTerm(self)
        self.latest_term = term.id
        await self.transact(lambda database: database.execute("UPDATE term SET id = ?", (term.id,)).rowcount)
        return term

    async def transact(self, work: Callable[[sqlite3.Connection], T], *, is_small: bool = False) -> T:
        """On a thread, so that a stalled disk does not stall the loop.

        But waking it takes as long as a quick commit, so in a run of those the loop takes that risk.
        """
        try:
            if is_small and time.monotonic() < self._run_ends_at and not self._in_use.locked():
                return self._commit(work, is_small)
            return await asyncio.get_running_loop().run_in_executor(
                self._thread, self._commit, work, is_small
            )
        except sqlite3.OperationalError as error:
            raise TermLost(f"the ledger's disk failed: {error}") from error
        except sqlite3.DatabaseError as error:
            raise _unusable(self._path, error) from error

    def _commit(self, work: Callable[[sqlite3.Connection], T], is_small: bool) -> T:
        with self._in_use:
            began, self._run_ends_at = time.monotonic(), 0.0
            with self._database:
                self._database.execute("BEGIN IMMEDIATE")
                result = work(self._database)
            if is_small and time.monotonic() < began + QUICK_SECONDS:
                self._run_ends_at = began + RUN_SECONDS
            return result

    def close(self) -> None:
        self._thread.shutdown()
        self._database.close()


class SqliteTerm:
    gather_seconds = 0.0

    def __init__(self, ledger: SqliteLedger) -> None:
        self.id = secrets.token_hex(8)
        self._ledger = ledger

    async def write(self, writes: Writes) -> None:
        def apply(database: sqlite3.Connection) -> None:
            puts = [(key, value) for key, value in writes.items() if value is not None]
            deletes = [(key,) for key, value in writes.items() if value is None]
            database.executemany("INSERT OR REPLACE INTO records VALUES (?, ?)", puts)
            if deletes:
                database.executemany("DELETE FROM records WHERE key = ?", deletes)

        await self._guarded(apply, is_small=len(writes) <= SMALL_RECORDS)

    async def stage(self, writes: Writes) -> bool:
        await self.write(writes)
        return True

    async def settle(self) -> None:
        """Every commit is synced."""

    async def confirm(self) -> None:
        """Only the process that has locked the folder takes terms, so it need not ask the disk."""
        if self._ledger.latest_term != self.id:
            raise TermLost(_SUPERSEDED)

    async def pages(self) -> AsyncIterator[list[Record]]:
        after = ""
        while page := await self._page(after):
            yield page
            after = page[-1][0]

    async def hold(self) -> NoReturn:
        while True:
            await asyncio.sleep(1)
            await self._guarded(lambda _: None)

    async def _page(self, after: str) -> list[Record]:
        query = "SELECT key, value FROM records WHERE key > ? ORDER BY key LIMIT ?"
        return await self._guarded(lambda database: database.execute(query, (after, PAGE_RECORDS)).fetchall())

    async def _guarded(self, work: Callable[[sqlite3.Connection], T], *, is_small: bool = False) -> T:
        def check_then_work(database: sqlite3.Connection) -> T:
            if database.execute("SELECT id FROM term").fetchone() != (self.id,):
                raise TermLost(_SUPERSEDED)
            return work(database)

        return await self._ledger.transact(check_then_work, is_small=is_small)


def _unusable(path: Path, error: sqlite3.DatabaseError) -> TidepoolError:
    return TidepoolError(
        Code.UNFIT_MACHINE,
        f"Cannot use the ledger in {path}: {error}. See that its disk is sound and has room. If the file is "
        "damaged, run `tidepool backup restore`.",
    )


def _open(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    try:
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version:
            Format.LEDGER.require(version)
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        if not version:
            database.executescript(_SCHEMA)
    except BaseException:
        database.close()
        raise
    return database
