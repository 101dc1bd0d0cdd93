"""The ledger's checksum, and the lone broker's spare copy, against every kind of small damage."""

import random
import sqlite3
from contextlib import closing

import msgspec
import pytest

from tidepool.broker.ledger import spare
from tidepool.broker.ledger.checksum import KEY, CheckedTerm, position, verify, with_checksum
from tidepool.broker.ledger.interface import LedgerDamaged, read_all
from tidepool.broker.ledger.sqlite import SqliteLedger, create, fill
from tidepool.model.errors import TidepoolError
from tidepool.node.checked_file import read_checked, write_checked

OLDER_TERM, TERM = "term/" + "a" * 16, "term/" + "b" * 16 + "-checked"
RECORDS = sorted(
    with_checksum([(OLDER_TERM, b"\x03"), (TERM, b"\x09"), ("job/1", b"pay-1000"), ("job/2", b"")])
)


def flips(content):
    for bit in range(8 * len(content)):
        yield content[: bit // 8] + bytes([content[bit // 8] ^ 1 << bit % 8]) + content[bit // 8 + 1 :]


def test_any_flipped_missing_or_extra_record_shows():
    verify(RECORDS)
    for at, (key, value) in enumerate(RECORDS):
        changes = [[], [(key, value)] * 2 if key != KEY else [], [(key, value), ("job/0", b"removed")]]
        changes += [[(key, each)] for each in flips(value)]
        changes += [[(each.decode("latin-1"), value)] for each in flips(key.encode())]
        for change in changes:
            with pytest.raises(LedgerDamaged):
                verify(RECORDS[:at] + change + RECORDS[at + 1 :])


async def test_a_ledger_that_an_older_release_wrote_last_is_taken_up_again(tmp_path):
    with closing(SqliteLedger(path := tmp_path / "ledger")) as ledger:
        for sequence in (1, 3):
            older = await ledger.take()
            await older.write({f"term/{older.id}": bytes([sequence]), "job/1": b"%d" % sequence})
            term = CheckedTerm(await ledger.take())
            assert ("job/1", b"%d" % sequence) in await read_all(term)
            await term.write({f"term/{term.id}": bytes([sequence + 1]), "job/1": None, "job/2": b"x"})
            verify(spare.sound_records(path))
        await (await ledger.take()).write({"job/2": b"y"})
        with pytest.raises(LedgerDamaged):
            await read_all(CheckedTerm(await ledger.take()))


async def test_no_flipped_bit_in_a_lone_ledger_changes_a_record(tmp_path):
    create(path := tmp_path / "ledger", RECORDS)
    sound, chance, mended, stopped = path.read_bytes(), random.Random(1), 0, 0
    for at in chance.sample([at for at, byte in enumerate(sound) if byte], 200):
        for file in tmp_path.iterdir():
            file.unlink()
        create(path, RECORDS)
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << chance.randrange(8)]) + sound[at + 1 :])
        try:
            mended += spare.mend(path)
        except TidepoolError as refusal:
            assert "backup restore" in refusal.message or "version" in refusal.message
            stopped += 1
            continue
        with closing(SqliteLedger(path)) as ledger:
            term = await ledger.take()
            assert await read_all(term) == RECORDS
            await term.write({"job/2": b"more"})
    assert mended > 10 * stopped


def test_no_flipped_bit_in_a_checked_file_changes_it(tmp_path):
    value = {"brokers": {"north": "10.0.0.1:7700"}, "replicated": True}
    kind = msgspec.defstruct("Kind", [("brokers", dict[str, str], {}), ("replicated", bool, False)])
    write_checked(path := tmp_path / "file", value)
    for damaged in flips(path.read_bytes()):
        path.write_bytes(damaged)
        try:
            assert read_checked(path, kind) == kind(**value)
        except ValueError:
            continue


def test_a_file_with_a_table_too_many_is_rebuilt_from_its_records(tmp_path):
    fill(path := tmp_path / "ledger", RECORDS)
    with closing(sqlite3.connect(path)) as database, database:
        database.execute("CREATE TABLE spare (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID")
        database.execute("INSERT INTO spare SELECT * FROM records")
    assert spare.mend(path, position(RECORDS))
    assert spare.sound_records(path) == RECORDS
    fill(path, later := sorted(with_checksum([*RECORDS, ("job/9", b"later")])))
    fill(tmp_path / "ledger.spare", later)
    assert not spare.is_damaged(path, position(RECORDS))
