"""Mends a lone broker's ledger. With no other disk to copy from, its file holds every record twice."""

import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from tidepool.broker.ledger.checksum import position, verify
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.ledger.sqlite import (
    ADD_SPARE,
    SCHEMA,
    TABLES,
    create,
    prepare_index,
    select_records,
    unusable,
)
from tidepool.durable import sync_directory
from tidepool.model.formats import Format


def sound_records(path: Path) -> list[Record]:
    """At one moment, holding up no writer. Raises `TidepoolError` if neither copy is sound."""
    return _best(path, _read(path)[0])


def is_damaged(path: Path) -> bool:
    """The checksum is left to whoever uses the records: damage to one copy shows without it."""
    copies, is_well_formed = _read(path)
    return not is_well_formed or any(copy != copies[0] for copy in copies)


def mend(path: Path) -> bool:
    """Call it while the ledger is closed. True if it was damaged. The old file is kept beside it."""
    draft, mended, kept = (path.with_name(f"{path.name}.{end}") for end in ("draft", "mended", "damaged"))
    if not mended.exists():
        if not path.exists() or (_may_be_written(path) and not is_damaged(path)):
            return False
        create(draft, sound_records(path))
        draft.rename(mended)
        sync_directory(path.parent)
    for ending in ("-wal", "-shm"):  # before the swap, or the new file would be given the old one's log
        path.with_name(path.name + ending).unlink(missing_ok=True)
    with suppress(FileNotFoundError):
        os.replace(path, kept)
    mended.rename(path)
    sync_directory(path.parent)
    return True


def _may_be_written(path: Path) -> bool:
    """SQLite reads a file whose header has a later "write version", but will not change it."""
    with path.open("rb") as file:
        return file.read(19)[18:] in (b"", b"\1", b"\2")


def _read(path: Path) -> tuple[list[list[Record] | None], bool]:
    """Each copy, or None if it cannot be read, and whether SQLite finds the file in order."""
    copies: list[list[Record] | None] = []
    prepare_index(path)
    with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True, isolation_level=None)) as database:
        try:
            database.execute("BEGIN")
            (version,) = database.execute("PRAGMA user_version").fetchone()
            names = {name for (name,) in database.execute("SELECT name FROM sqlite_master")}
            if not version and not names:
                return [[]], True
            if version:
                Format.LEDGER.require(version)
            is_well_formed = version and names <= {*TABLES, "term"} and _is_in_order(database)
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            _raise_if_the_disk_failed(error)
            names, is_well_formed = set(TABLES), False
            database.execute("PRAGMA writable_schema = ON")  # so that one bad table hides no other
        for table in TABLES if TABLES[1] in names else TABLES[:1]:  # releases before 0.4.0 kept one
            try:
                copies.append(select_records(database, f"{table} ORDER BY key"))
            except (sqlite3.DatabaseError, UnicodeDecodeError, LedgerDamaged) as error:
                _raise_if_the_disk_failed(error)
                copies.append(None)
    return copies, bool(is_well_formed) and None not in copies


def _is_in_order(database: sqlite3.Connection) -> bool:
    definitions = [sql for (sql,) in database.execute("SELECT sql FROM sqlite_master")]
    return (
        all(f"{sql};" in SCHEMA + ADD_SPARE for sql in definitions)
        and database.execute("SELECT count(*) FROM term").fetchone() == (1,)
        and database.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
    )


def _raise_if_the_disk_failed(error: Exception) -> None:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_BUSY):
        raise error


def _best(path: Path, copies: list[list[Record] | None]) -> list[Record]:
    sound = []
    for copy in copies:
        with suppress(LedgerDamaged):
            if copy is not None and (copy or not any(each != copy for each in copies)):
                verify(copy)
                sound.append(copy)
    if not sound:
        raise unusable(path, "it is damaged, and holds no sound copy of its records")
    return max(sound, key=position)
