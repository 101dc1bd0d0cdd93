"""Mends a lone broker's ledger from whichever of its two files is sound, and has the later writes.

Each has its own log, since SQLite silently drops a log from a damaged commit on.
"""

import errno
import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from tidepool.broker.ledger.checksum import position, verify
from tidepool.broker.ledger.index_pages import require_writable_index
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.ledger.sqlite import (
    SCHEMA,
    exclusively,
    files_of,
    fill,
    prepare_index,
    select_records,
    unlink,
    unusable,
)
from tidepool.durable import sync_directory
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format

_UNREADABLE = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)  # how btrfs and ZFS report rot


class _Copy(NamedTuple):
    records: list[Record] | None  # None if they cannot be read
    is_well_formed: bool = True
    obstacle: Exception | None = None  # to reading it, which counts as damage only if the other is sound

    def verified(self) -> list[Record] | None:
        with suppress(LedgerDamaged):
            if self.records is not None:
                verify(self.records)
                return self.records
        return None


def sound_records(path: Path) -> list[Record]:
    """At one moment, holding up no writer. Raises `TidepoolError` if neither copy is sound."""
    return _best(path, [_read(file) for file in files_of(path)])


def is_damaged(path: Path, written: int) -> bool:
    """Or lacks that write, as a file that was deleted does. Two differ if a later write came between."""
    first, second = (_read(file) for file in files_of(path))
    return any(
        not copy.is_well_formed or (records := copy.verified()) is None or position(records) < written
        for copy in ([first] if first == second else [first, second])
    )


@exclusively()
def mend_or_give_up(path: Path, acknowledged: int) -> str:
    """For a ledger that another broker has too. Says what became of any damage."""
    try:
        if mend(path, acknowledged):
            return "was damaged, and was mended from its spare copy"
        return "had lost writes, and is copied afresh" if position(sound_records(path)) < acknowledged else ""
    except TidepoolError as error:
        if error.code is not Code.UNFIT_MACHINE:
            raise
    for file in files_of(path):
        with suppress(FileNotFoundError):
            os.replace(file, _beside(file, "damaged"))
        unlink(file)
    sync_directory(path.parent)
    return "was damaged in both its files, and is copied afresh"


@exclusively()
def mend(path: Path, acknowledged: int = 0) -> bool:
    """Call it while the ledger is closed. True if a file was damaged, or had lost a write up to that one."""
    files = files_of(path)
    was_damaged = sum(map(_swap_in, files)) > 0
    # Not in `_read`: closing any descriptor of a file drops the locks that this process has on it.
    copies = [_read(f) if _may_be_written(f) else _read(f)._replace(is_well_formed=False) for f in files]
    if copies[0] == copies[1] and copies[0].is_well_formed and copies[0].verified() is not None:
        return was_damaged
    best = _best(path, copies)
    for file, copy in zip(files, copies, strict=True):
        if not copy.is_well_formed or (copy.records != best and copy.verified() is None):
            unlink(draft := _beside(file, "draft"))
            fill(draft, best)
            draft.rename(_beside(file, "mended"))
            sync_directory(file.parent)
            was_damaged = _swap_in(file)
        elif copy.records != best:  # as after a crash between the two commits
            fill(file, best)
            was_damaged |= position(copy.records or ()) < acknowledged <= position(best)
    return was_damaged


def _beside(file: Path, ending: str) -> Path:
    return file.with_name(f"{file.name}.{ending}")


def _swap_in(file: Path) -> bool:
    """The mended file, if there is one. The old one is kept beside it."""
    if not (mended := _beside(file, "mended")).exists():
        return False
    with suppress(FileNotFoundError):
        os.replace(file, _beside(file, "damaged"))
    unlink(file)  # or the new file would be given the old one's log
    mended.rename(file)
    sync_directory(file.parent)
    return True


def _may_be_written(path: Path) -> bool:
    """SQLite reads a file whose header has a later "write version", but will not change it."""
    try:
        with path.open("rb") as file:
            return file.read(19)[18:] in (b"", b"\1", b"\2")
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EIO):
            raise
        return error.errno == errno.ENOENT


@exclusively()
def _read(path: Path) -> _Copy:
    try:
        return _read_or_fail(path)
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode not in _UNREADABLE:
            raise
        return _Copy(None, is_well_formed=False, obstacle=error)


def _read_or_fail(path: Path) -> _Copy:
    if not path.exists():  # releases before 0.4.0 kept one file
        return _Copy([])
    prepare_index(path)
    require_writable_index(path)
    with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True, isolation_level=None)) as database:
        try:
            database.execute("BEGIN")
            (version,) = database.execute("PRAGMA user_version").fetchone()
            names = {name for (name,) in database.execute("SELECT name FROM sqlite_master")}
            if not version and not names:
                return _Copy([])
            try:
                Format.LEDGER.require(version or Format.LEDGER.version)
            except TidepoolError as error:
                return _Copy(None, is_well_formed=False, obstacle=error)
            is_well_formed = bool(version) and names == {"records", "term"} and _is_in_order(database)
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            _raise_if_the_disk_failed(error)
            is_well_formed = False
            database.execute("PRAGMA writable_schema = ON")  # so that one bad table hides no other
        records = _table(database, "records")
        return _Copy(records, is_well_formed and records is not None)


def _table(database: sqlite3.Connection, name: str) -> list[Record] | None:
    try:
        return select_records(database, f"{name} ORDER BY key")
    except (sqlite3.DatabaseError, UnicodeDecodeError, LedgerDamaged) as error:
        _raise_if_the_disk_failed(error)
        return None


def _is_in_order(database: sqlite3.Connection) -> bool:
    definitions = [sql for (sql,) in database.execute("SELECT sql FROM sqlite_master")]
    return (
        all(f"{sql};" in SCHEMA for sql in definitions)
        and database.execute("SELECT count(*) FROM term").fetchone() == (1,)
        and database.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
    )


def _raise_if_the_disk_failed(error: Exception) -> None:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_BUSY):
        raise error


def _best(path: Path, copies: list[_Copy]) -> list[Record]:
    """An empty copy is believed only if the other is empty too."""
    if all(copy.records == [] for copy in copies):
        return []
    if not (sound := [records for copy in copies if (records := copy.verified())]):
        obstacle = next((copy.obstacle for copy in copies if copy.obstacle), None)
        raise obstacle or unusable(path, "it is damaged, and holds no sound copy of its records")
    return max(sound, key=position)
