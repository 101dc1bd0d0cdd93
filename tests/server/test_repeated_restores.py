"""A restore takes back whatever it can now read, and stops for what it could read with the right tools."""

import asyncio
import errno
import os
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import Pool, commit
from tests.broker_core.test_core_datasets import listed, put
from tests.server import test_old_folders, test_restore
from tests.server.test_old_folders import restored
from tests.server.test_restore import back_up
from tidepool.broker import rekey
from tidepool.broker.backup.restore import restore_backup
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.ledger.sqlite import create
from tidepool.broker.replication.storage import Storage
from tidepool.broker.signer import Signer
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs, segments
from tidepool.files.bundle import BundleManifest
from tidepool.model.formats import Format
from tidepool.model.job import Gap, Head, Output, Stream
from tidepool.model.spec import Bundle
from tidepool.model.views import Member, RerunRequest, Role

broker, old = test_restore.broker, test_old_folders.old
DIGEST, BLOB = blobs.encode(msgspec.msgpack.encode(BundleManifest(Format.BUNDLE.version, (), ())))
FILES = Bundle(DIGEST, 0)


def keep_ledger(pool, folder):
    pool.flush()
    shutil.rmtree(folder / "data/ledger", ignore_errors=True)
    create(Storage(folder / "data").sqlite, with_checksum(pool.ledger.items()))
    return folder


def restore(pool, backup, path, *olds):
    summary = asyncio.run(restore_backup(backup, path, olds))
    pool.ledger = dict(sound_records(Storage(path / "data").sqlite))
    del pool.ledger["doubt/pool"]
    pool.restart()
    return summary


def succeeded(pool, vault):
    job = pool.running()
    assert not pool.end(job, output=Output(), receipts=())
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(replace(pool.record(job), results=FILES))
    pool.restart()
    pool.connect("north", "south")
    pool.report("north", "north-a1")
    vault.put(Namespace.of_job("ada", job), DIGEST, BLOB)
    return job


def dataset(pool, vault, name):
    put(pool, "ada", name, FILES)
    vault.put(
        Namespace.of_inputs("ada", DIGEST, pool.core.storage.inputs_number("ada", DIGEST)), DIGEST, BLOB
    )


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_a_vault_that_turns_up_ends_the_losses_of_an_earlier_restore(broker, tmp_path, is_backed_up_again):
    pool, vault = Pool(), Disk(tmp_path / "far/data/vault")
    backup = back_up(pool, broker, tmp_path / "backup")
    job, rerun = succeeded(pool, vault), succeeded(pool, vault)
    dataset(pool, vault, "genome")
    reader, kept_back = pool.submit(inputs=FILES), pool.submit(inputs=FILES)
    pool.core.control.hold("ada", kept_back)
    restore(pool, backup, tmp_path / "first", keep_ledger(pool, tmp_path / "near"))
    assert [pool.record(each).state for each in (job, reader)] == ["failed", "held"]
    pool.core.admission.rerun("ada", rerun, RerunRequest())
    olds = [keep_ledger(pool, tmp_path / "first")]
    if is_backed_up_again:
        backup = back_up(pool, broker, tmp_path / "later")
    assert len(restore(pool, backup, tmp_path / "second", *olds).warnings) == 2
    assert restore(pool, backup, tmp_path / "third", tmp_path / "second", tmp_path / "far").warnings == []
    records = [pool.record(each) for each in (job, rerun, reader, kept_back)]
    assert [each.state for each in records] == ["succeeded", "failed", "queued", "held"]
    assert (records[0].exit_code, records[0].results, records[1].results) == (0, FILES, FILES)
    assert not listed(pool, "ada")[0].is_lost


def test_a_vault_that_turns_up_fills_a_later_backups_gaps(broker, tmp_path):
    pool, (head, blob) = Pool(), segments.extend(Head(), b"found")
    job = pool.running()
    assert not pool.end(job, output=Output(), receipts=())
    record = replace(pool.record(job), output=Output(head), gaps=(Gap(Stream.STDOUT, Head(), head),))
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(record)
    Disk(tmp_path / "far/data/vault").put(Namespace.of_job("ada", job), head.digest, blob)
    backup = back_up(pool, broker, tmp_path / "backup")
    assert restore(pool, backup, tmp_path / "new", tmp_path / "far").with_gaps == []


@pytest.mark.parametrize("by_0_6", [False, True])
def test_an_old_folder_is_merged_into_a_backup_of_the_restored_pool(broker, tmp_path, by_0_6):
    pool, vault = Pool(), Disk(tmp_path / "far/data/vault")
    backup = back_up(pool, broker, tmp_path / "backup")
    job = succeeded(pool, vault)
    dataset(pool, vault, "genome")
    reader = pool.submit(inputs=FILES)
    far = keep_ledger(pool, tmp_path / "far")
    restore(pool, backup, tmp_path / "first")
    for key in [
        each for each in pool.ledger if each.startswith(("skipped/lost-u", "skipped/lost-r"))
    ] * by_0_6:
        del pool.ledger[key]
    later = pool.submit()
    assert not restore(pool, back_up(pool, broker, tmp_path / "later"), tmp_path / "second", far).warnings
    assert [pool.record(each).state for each in (job, reader, later)] == ["succeeded", "queued", "queued"]
    assert [(each.name, each.is_lost) for each in listed(pool, "ada")] == [("genome", False)]
    assert not any(key.startswith("skipped/upload") for key in pool.ledger)


@pytest.mark.parametrize(
    ("script", "said", "is_moved"),
    [
        ("exit 127", "it needs etcd", False),
        ('[ "$1" ] && echo "etcd Version: 3.5.0" || exit 1', "even without a ledger", True),
        (
            '[ "$1" ] && exec echo "etcd Version: 3.4.23"\n'
            "echo 'invalid downgrade; server version is lower than determined cluster version' >&2",
            "older than the one that wrote",
            True,
        ),
    ],
    ids=["missing", "broken", "too old"],
)
def test_a_restore_stops_for_want_of_a_fit_etcd(old, tmp_path, monkeypatch, script, said, is_moved):
    (old / "data/ledger/etcd/member").mkdir(parents=True)
    (program := tmp_path / "bin/etcd").parent.mkdir()
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
        assert said in (answer := restored(old)) and "Restored" not in answer
    assert old.with_name("broker.old-1").exists() == is_moved
    assert "Restored 1 job" in restored(old)


@pytest.mark.parametrize("code", [errno.EACCES, errno.ENOSPC])
def test_a_ledger_that_cannot_be_copied_is_not_taken_for_a_damaged_one(old, monkeypatch, code):
    def fail(*_):
        raise OSError(code, os.strerror(code))

    with monkeypatch.context() as patch:
        patch.setattr(shutil, "copyfile", fail)
        assert "Nothing is restored" in restored(old)
    assert "Restored 1 job" in restored(old)


def test_a_backup_from_before_a_new_key_does_not_bring_its_brokers_key_back(broker, tmp_path):
    pool = Pool()
    pool.core.members.add(Member(broker.name, Role.BROKER, "north", key="stolen", address="127.0.0.1:1"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    rekey.install(broker, keys := rekey.new_keys(broker))
    core = BrokerCore(pool.ledger.items(), "later", Signer(*keys.secrets), now=0.0, wall=0.0)
    for batch in core.drain():
        commit(pool.ledger, batch.writes)
    create(Storage(broker.data).sqlite, with_checksum(pool.ledger.items()))
    asyncio.run(restore_backup(backup, tmp_path / "new", [broker.path]))
    rows = LedgerRows(sound_records(Storage(tmp_path / "new/data").sqlite))
    assert rows.row(Table.MEMBER, broker.name, Member).key == ""
