"""The ledger of a lone broker: two SQLite files with the same records, both synced at every commit."""

import asyncio
import fcntl
import secrets
import sqlite3
import struct
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NoReturn, TypeVar

from tidepool.broker.ledger.index_pages import require_writable_index
from tidepool.broker.ledger.interface import LedgerDamaged, Record, TermLost, Writes, decode_key
from tidepool.durable import make_directory
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format

T = TypeVar("T")

PAGE_RECORDS = 2_000
QUICK_SECONDS = 0.001
RUN_SECONDS = 0.005  # between the commits of a run
SMALL_RECORDS = 16
TABLES = ("main.records", "spare.records")
_FS_IOC_SETFLAGS, _FS_NOCOW_FL = 0x40086602, 0x800000
_SUPERSEDED = "another term has begun"
_FILES_IN_USE = threading.RLock()

SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE term (id TEXT NOT NULL);
INSERT INTO term VALUES ('');
PRAGMA user_version = {Format.LEDGER.version};
COMMIT;
"""


@contextmanager
def exclusively() -> Iterator[None]:
    """Keeps readers apart from work on the files themselves. A reader's thread outlives a cancelled task.

    SQLite's locks belong to the process, so they do not do this, and closing any descriptor drops them.
    """
    with _FILES_IN_USE:
        yield


class SqliteLedger:
    def __init__(self, path: Path) -> None:
        make_directory(path.parent)
        self.latest_term = ""
        self._path = path
        try:
            self._database = _open_both(path)
        except sqlite3.OperationalError:
            raise  # its disk is full or failing, which may pass
        except sqlite3.DatabaseError as error:
            raise unusable(path, error) from error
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
            raise LedgerDamaged(str(error)) from error

    def _commit(self, work: Callable[[sqlite3.Connection], T], is_small: bool) -> T:
        with self._in_use:
            began, self._run_ends_at = time.monotonic(), 0.0
            require_writable_index(self._path)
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
            for table in TABLES:
                database.executemany(f"INSERT OR REPLACE INTO {table} VALUES (?, ?)", puts)
                if deletes:
                    database.executemany(f"DELETE FROM {table} WHERE key = ?", deletes)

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
        source = "records WHERE key > ? ORDER BY records.key LIMIT ?"
        return await self._guarded(lambda database: select_records(database, source, after, PAGE_RECORDS))

    async def _guarded(self, work: Callable[[sqlite3.Connection], T], *, is_small: bool = False) -> T:
        def check_then_work(database: sqlite3.Connection) -> T:
            if database.execute("SELECT id FROM term").fetchone() != (self.id,):
                raise TermLost(_SUPERSEDED)
            return work(database)

        return await self._ledger.transact(check_then_work, is_small=is_small)


def select_records(database: sqlite3.Connection, source: str, *parameters: object) -> list[Record]:
    """As bytes, whatever type damage has given them."""
    rows = database.execute(f"SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM {source}", parameters)
    return [(decode_key(key or b""), value or b"") for key, value in rows]


def files_of(ledger: Path) -> tuple[Path, Path]:
    return ledger, ledger.with_name(f"{ledger.name}.spare")


@exclusively()
def create(ledger: Path, records: list[Record]) -> None:
    for file in files_of(ledger):
        unlink(file)
        fill(file, records)


def unlink(file: Path) -> None:
    for ending in ("", "-wal", "-shm"):
        file.with_name(file.name + ending).unlink(missing_ok=True)


@exclusively()
def fill(file: Path, records: list[Record]) -> None:
    """Leaves it with just those. It writes only what differs, so it needs little room."""
    with closing(_open(file)) as database:
        with database:
            database.execute("BEGIN IMMEDIATE")
            had = dict(select_records(database, "records"))
            changed = [(key, value) for key, value in records if had.pop(key, None) != value]
            database.executemany("INSERT OR REPLACE INTO records VALUES (?, ?)", changed)
            database.executemany("DELETE FROM records WHERE key = ?", [(key,) for key in had])
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")  # closing would hide a failure of this


def unusable(path: Path, error: object) -> TidepoolError:
    return TidepoolError(
        Code.UNFIT_MACHINE,
        f"Cannot use the ledger in {path}: {error}. See that its disk is sound and has room. If the file is "
        "damaged, run `tidepool backup restore`.",
    )


@exclusively()
def renew_index(ledger: Path) -> None:
    """One that a crash or a copy left may lack the flag. SQLite rebuilds it from the log."""
    for path in map(_index_of, files_of(ledger)):
        with suppress(OSError), path.open("r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # or a backup is reading through it
            path.unlink()


def _index_of(database: Path) -> Path:
    return database.with_name(f"{database.name}-shm")


def prepare_index(database: Path) -> None:
    """Call it before connecting.

    SQLite maps this file. If btrfs had to copy a page of it on a full disk, the process would get SIGBUS.
    """
    path = _index_of(database)
    with suppress(OSError):  # most file systems have no such flag, and need none
        path.touch(0o644, exist_ok=False)
        with path.open("rb") as file:
            fcntl.ioctl(file, _FS_IOC_SETFLAGS, struct.pack("l", _FS_NOCOW_FL))


def _open_both(ledger: Path) -> sqlite3.Connection:
    main, spare = files_of(ledger)
    database = _open(main)
    try:
        _open(spare).close()
        prepare_index(spare)
        database.execute("ATTACH ? AS spare", (str(spare),))
        database.execute("PRAGMA spare.synchronous = FULL")
    except BaseException:
        database.close()
        raise
    return database


def _open(path: Path) -> sqlite3.Connection:
    prepare_index(path)
    database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    try:
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version:
            Format.LEDGER.require(version)
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        if not version:
            database.executescript(SCHEMA)
    except BaseException:
        database.close()
        raise
    return database
