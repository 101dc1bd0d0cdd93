"""A backup names what it lacks and has all the rest, and a restore takes all that an old folder has."""

import asyncio
import errno
import os
import random
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import Pool
from tests.server import test_restore
from tests.server.test_restore import back_up
from tidepool import durable
from tidepool.broker.backup import restore, take
from tidepool.broker.backup.files import Reader
from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.backup.restore import restore_backup, verify_backup
from tidepool.broker.backup.take import take_backup
from tidepool.broker.core.recovery.labels import Label
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.ledger.sqlite import create
from tidepool.broker.replication.storage import SQLITE, Storage
from tidepool.broker.signer import Signer
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.pack import Pack
from tidepool.cli import backup as commands
from tidepool.files import blobs, segments
from tidepool.files.bundle import BundleManifest
from tidepool.model.errors import TidepoolError
from tidepool.model.formats import Format
from tidepool.model.job import Cause, Gap, Head, Output, Stream
from tidepool.model.spec import Bundle, JobSpec
from tidepool.model.views import Member, Role

broker = test_restore.broker


@pytest.mark.parametrize("lacking", [frozenset(), None], ids=["with a list", "of an earlier release"])
def test_verify_refuses_salvaged_output_that_has_rotted(broker, tmp_path, lacking):
    pool, (head, blob) = Pool(), segments.extend(Head(), b"salvaged")
    job = pool.running()
    record = replace(pool.record(job), output=Output(head), gaps=(Gap(Stream.STDOUT, Head(), head),))
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(record)
    backup = back_up(pool, broker, tmp_path / "backup")
    backup.commit(replace(backup.read(), lacking=lacking))
    Disk(backup.vault).put(Namespace.of_job("ada", job), head.digest, blob)
    assert asyncio.run(verify_backup(backup)).vault_bytes == len(blob)
    [pack] = backup.vault.glob("users/*/*/*/pack")
    pack.write_bytes(bytes(pack.stat().st_size))
    with pytest.raises(TidepoolError, match="missing or damaged"):
        asyncio.run(verify_backup(backup))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
@pytest.mark.parametrize("command", ["verify", "restore"])
def test_root_leaves_nothing_of_its_own_in_another_users_backup(broker, tmp_path, command):
    pool, (head, blob) = Pool(), segments.extend(Head(), b"rescued")
    job = pool.running()
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(replace(pool.record(job), output=Output(head)))
    backup, old = back_up(pool, broker, tmp_path / "theirs/backup"), tmp_path / "theirs/old"
    Disk(backup.vault).put(Namespace.of_job("ada", job), head.digest, blob)
    [pack] = backup.vault.glob("users/*/*/*/pack")
    pack.write_bytes(pack.read_bytes().replace(blob, blob[:8] + bytes([blob[8] ^ 1]) + blob[9:]))
    Disk(old / "data/vault").put_many([Write(Namespace.of_job("ada", n), {head.digest: blob}) for n in "12"])
    for pack in old.glob("data/vault/users/*/*/*/pack"):
        pack.unlink()  # so its log is replayed
    for path in old.parent.rglob("*"):
        os.chown(path, 4321, 4321)
    asyncio.run(
        verify_backup(backup) if command == "verify" else restore_backup(backup, tmp_path / "new", [old])
    )
    assert [path for path in old.parent.rglob("*") if path.stat().st_uid != 4321] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
@pytest.mark.parametrize("make", [Path.mkdir, Path.touch])
def test_a_refused_backup_gives_nothing_away(broker, tmp_path, make):
    (place := tmp_path / "srv").mkdir()
    make(place / "pool")
    os.chown(place / "pool", 4321, 4321)
    (place / "vault").touch()
    with pytest.raises(TidepoolError, match="not a backup"):
        commands.take.callback(broker.path, place)
    assert (place / "vault").stat().st_uid == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_root_keeps_what_is_in_a_backups_folder_and_no_part_of_it(broker, tmp_path):
    backup = back_up(Pool(), broker, tmp_path / "backup")
    backup.vault.mkdir(exist_ok=True)
    os.chown(backup.path / "pool", 4321, 4321)
    for path in (notes := backup.path / "notes", key := tmp_path / "key"):
        path.touch()
    (backup.vault / "link").hardlink_to(key)
    (shared := backup.vault / "shared").touch()
    (backup.vault / "twin").hardlink_to(shared)
    asyncio.run(verify_backup(backup))
    assert [path.stat().st_uid for path in (notes, key, backup.vault, shared)] == [0, 0, 4321, 4321]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_root_writes_nothing_through_a_link_in_another_users_backup(broker, tmp_path):
    backup = back_up(Pool(), broker, tmp_path / "backup")
    (elsewhere := tmp_path / "elsewhere").mkdir()
    backup.vault.symlink_to(elsewhere)
    os.chown(backup.path / "pool", 4321, 4321)
    with pytest.raises(TidepoolError, match="as the backup's owner"):
        commands.take.callback(broker.path, backup.path)
    assert not list(elsewhere.iterdir())


def test_salvage_takes_from_each_old_folder_and_from_a_log_that_cannot_be_replayed(
    broker, tmp_path, monkeypatch
):
    pool = Pool()
    jobs = [Namespace.of_job("ada", pool.running()) for _ in range(2)]
    backup, olds = back_up(pool, broker, tmp_path / "backup"), [tmp_path / name for name in ("b1", "b2")]
    written = dict(blobs.encode(old.name.encode()) for old in olds)
    for old, (digest, blob) in zip(olds, written.items(), strict=True):
        Disk(old / "data/vault").put_many([Write(job, {digest: blob}) for job in jobs])
        for pack in old.glob("data/vault/users/*/*/*/pack"):
            pack.unlink()  # a power cut
    append = Pack.append

    def unless_read_only(pack, *arguments, **options):
        if not pack._path.is_relative_to(tmp_path / "new"):
            raise OSError(errno.EROFS, "Read-only file system")
        append(pack, *arguments, **options)

    monkeypatch.setattr(Pack, "append", unless_read_only)
    asyncio.run(restore_backup(backup, tmp_path / "new", olds))
    for job in jobs:
        assert Disk(tmp_path / "new/data/vault").get_small(job, written) == written


def test_an_upload_that_was_under_way_keeps_its_parts(broker, tmp_path):
    pool, old, (digest, blob) = Pool(), tmp_path / "old", blobs.encode(b"a part")
    backup = back_up(pool, broker, tmp_path / "backup")
    upload = Namespace.of_inputs("ada", digest, pool.core.storage.open_inputs("ada", Bundle(digest, 6)))
    pool.flush()
    create(Storage(old / "data").sqlite, with_checksum(pool.ledger.items()))
    Disk(old / "data/vault").put(upload, digest, blob)
    assert asyncio.run(restore_backup(backup, tmp_path / "new", [old])).rolled_from == [old]
    assert Disk(tmp_path / "new/data/vault").get(upload, digest) == blob


@pytest.mark.parametrize("is_new", [True, False], ids=["of this release", "of an earlier one"])
def test_the_files_of_a_silent_job_that_was_cut_short_are_wanted(broker, tmp_path, is_new):
    pool, manifest = Pool(), BundleManifest(Format.BUNDLE.version, (), ())
    digest, blob = blobs.encode(msgspec.msgpack.encode(manifest))
    job = pool.running(time_limit=5)
    assert not pool.end(job, Cause.TIME_LIMIT, output=Output(), receipts=())
    record = replace(pool.record(job), results=Bundle(digest, 0))
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(record)
    backup, namespace = back_up(pool, broker, tmp_path / "backup"), Namespace.of_job("ada", job)
    if is_new:
        backup.commit(replace(backup.read(), has_only_partial=True))
        with pytest.raises(TidepoolError, match="missing or damaged"):
            asyncio.run(verify_backup(backup))
    else:
        assert asyncio.run(verify_backup(backup)).lost == [str(namespace)]
        Disk(tmp_path / "old/data/vault").put(namespace, digest, blob)
        assert asyncio.run(restore_backup(backup, tmp_path / "new", [tmp_path / "old"])).lost == []


def test_a_file_that_the_pool_has_lost_stops_no_backup_of_the_rest(brokers, tmp_path):
    pool, data = brokers(1), tmp_path / "data"
    with pool.client() as client:
        for number in range(2):
            data.write_bytes(random.Random(number).randbytes(50_000 + number * 1000))
            client.submit(JobSpec(("true",), inputs=client.upload([data])))
    *_, kept, lost = sorted(
        pool.folder("broker1").data.glob("vault/users/*/inputs/*/*"), key=lambda file: file.stat().st_size
    )
    lost.write_bytes(b"rotten")
    (backup := BackupFolder(tmp_path / "backup")).prepare()
    named = [f"admin/inputs/{lost.parent.name}"]
    assert asyncio.run(take_backup(pool.folder("broker1"), backup)).lost == named
    assert asyncio.run(verify_backup(backup)).lost == named
    pool.pool.kill("broker1")
    assert asyncio.run(restore_backup(backup, tmp_path / "new")).lost == named
    assert [file.read_bytes() for file in (tmp_path / "new").rglob(kept.name)] == [kept.read_bytes()]


@pytest.fixture
def small_disk(tmp_path):
    (path := tmp_path / "small").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "none", path], check=False).returncode:
        pytest.skip("needs the right to mount a disk")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def test_a_backup_that_filled_its_disk_can_be_taken_once_the_pool_is_smaller(brokers, small_disk, tmp_path):
    pool, data, backup = brokers(1), tmp_path / "data", BackupFolder(small_disk / "backup")
    backup.prepare()
    with pool.client() as client:

        def submit(size):
            data.write_bytes(random.Random(size).randbytes(size))
            return client.submit(JobSpec(("true",)), inputs=[data])

        submit(100_000)
        first = asyncio.run(take_backup(pool.folder("broker1"), backup))
        large = [submit(300_000 + number) for number in range(16)]
        with pytest.raises((TidepoolError, OSError)):
            asyncio.run(take_backup(pool.folder("broker1"), backup))
        assert asyncio.run(verify_backup(backup)).vault_bytes == first.vault_bytes
        for job in large:
            client.cancel(job)
            client.remove(job)
        submit(1_000_000)
    assert asyncio.run(take_backup(pool.folder("broker1"), backup)).vault_bytes > 1_100_000


@pytest.mark.parametrize("size", [100_000, 1000], ids=["in a file", "in the pack"])
def test_a_run_that_fills_the_disk_keeps_only_the_output_that_the_earlier_backup_has(
    broker, tmp_path, monkeypatch, size
):
    pool, (head, blob) = Pool(), segments.extend(Head(), b"early")
    later, later_blob = segments.extend(head, random.Random(0).randbytes(size))
    job = pool.running()
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(replace(pool.record(job), output=Output(head)))
    backup, namespace = back_up(pool, broker, tmp_path / "backup"), Namespace.of_job("ada", job)
    Disk(backup.vault).put(namespace, head.digest, blob)

    def no_room(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def fill(*_):
        Disk(backup.vault).put(namespace, later.digest, later_blob)
        monkeypatch.setattr(durable, "write_file", no_room)
        no_room()

    monkeypatch.setattr(take, "read_ledger", fill)
    with pytest.raises(OSError, match="No space"):
        asyncio.run(take_backup(broker, backup))
    assert Disk(backup.vault).digests(namespace) == [head.digest]
    assert asyncio.run(verify_backup(backup)).vault_bytes == len(blob)


def test_a_backup_is_not_replaced_by_one_that_hides_output_which_it_has(broker, tmp_path, monkeypatch):
    pool, (head, blob) = Pool(), segments.extend(Head(), b"early")
    later, _ = segments.extend(segments.extend(head, b"lost")[0], b"lost too")
    job = pool.running()
    pool.core.members.add(Member(broker.name, Role.BROKER, "north"))
    pool.flush()

    async def read_ledger(_):
        return list(pool.ledger.items())

    def commit_output(head):
        pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(
            replace(pool.record(job), output=Output(head))
        )

    monkeypatch.setattr(take, "read_ledger", read_ledger)
    (backup := BackupFolder(tmp_path / "backup")).prepare()
    Disk(backup.vault).put(Namespace.of_job("ada", job), head.digest, blob)
    commit_output(head)
    asyncio.run(take_backup(broker, backup))
    commit_output(later)
    with pytest.raises(TidepoolError, match="left as it was"):
        asyncio.run(take_backup(broker, backup))
    assert asyncio.run(verify_backup(backup)).vault_bytes == len(blob)


@pytest.mark.parametrize("command", ["verify", "restore"])
def test_a_backup_that_is_taken_again_meanwhile_is_not_called_damaged(broker, tmp_path, monkeypatch, command):
    pool, (head, blob) = Pool(), segments.extend(Head(), b"of a job that is then removed")
    job = pool.running()
    pool.core.members.add(Member(broker.name, Role.BROKER, "north"))
    pool.flush()
    without = list(pool.ledger.items())
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(replace(pool.record(job), output=Output(head)))
    backup, real = back_up(pool, broker, tmp_path / "backup"), Reader.read
    Disk(backup.vault).put(Namespace.of_job("ada", job), head.digest, blob)

    async def read_ledger(_):
        return without

    async def take_first(*arguments):
        monkeypatch.setattr(Reader, "read", real)
        await take_backup(broker, backup)
        return await real(*arguments)

    async def is_stopped(_):
        pass

    monkeypatch.setattr(take, "read_ledger", read_ledger)
    monkeypatch.setattr(restore, "_require_stopped", is_stopped)
    monkeypatch.setattr(Reader, "read", take_first)
    if command == "verify":
        assert asyncio.run(verify_backup(backup)).taken_at == backup.read().taken_at
    else:
        with pytest.raises(TidepoolError, match="taken again"):
            asyncio.run(restore_backup(backup, tmp_path / "new"))


def test_what_a_killed_run_has_left_does_not_fail_the_next(brokers, small_disk, tmp_path):
    pool, data, backup = brokers(1), tmp_path / "data", BackupFolder(small_disk / "backup")
    backup.prepare()
    disk = Disk(backup.vault, reserve=0)
    with suppress(TidepoolError, OSError):
        for _ in range(1000):
            disk.put(Namespace.of_job("ada", "99"), *blobs.encode(os.urandom(200_000)))
    data.write_bytes(os.urandom(1_000_000))
    with pool.client() as client:
        client.submit(JobSpec(("true",)), inputs=[data])
    assert asyncio.run(take_backup(pool.folder("broker1"), backup)).vault_bytes > 1_000_000


DIES_AT_WORK = """
import os, sys
from tidepool.broker.backup import restore
from tidepool.cli.backup import backup
async def work(source, *_):
    (source.vault / "mended").mkdir(parents=True)
    os.kill(os.getpid(), int(sys.argv[1]))
restore._read_files = work
backup(["verify", sys.argv[2]])
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_root_leaves_nothing_of_its_own_even_if_it_is_killed(broker, tmp_path, end):
    backup = back_up(Pool(), broker, tmp_path / "backup")
    for path in backup.path.rglob("*"):
        os.chown(path, 4321, 4321)
    command = ["env", "--default-signal", sys.executable, "-c", DIES_AT_WORK, str(int(end)), backup.path]
    subprocess.run(command, check=False)
    assert (backup.vault / "mended").stat().st_uid == 4321


@pytest.mark.parametrize("witness", ["ledger", "label"])
def test_a_restore_from_a_copy_follows_the_restore_that_it_salvages(broker, tmp_path, witness):
    pool, old, new = Pool(), tmp_path / "old", tmp_path / "new"
    job = pool.running()
    first, copy = (back_up(pool, broker, tmp_path / name) for name in ("backup", "copy"))
    assert not pool.save(job)
    save = pool.record(job).committed(pool.record(job).saved)
    asyncio.run(restore_backup(first, old))
    floors = LedgerRows(sound_records(old / "data" / SQLITE)).floors()
    if witness == "label":
        shutil.rmtree(old / "data/ledger")
        saved = replace(save.saved, checkpoint=replace(save.saved.checkpoint, epoch=floors.epoch + 1))
        mac = Signer(broker.pool_keys().secret).save(job, saved.checkpoint, None, save.output, saved.platform)
        label = Label(job, "north", replace(save, saved=replace(saved, mac=mac)), Bundle("a" * 64, 1))
        upload = Namespace.of_inputs("ada", label.bundle.digest, 7)
        Disk(old / "data/vault").put(upload, *blobs.encode(msgspec.msgpack.encode(label)))
    asyncio.run(restore_backup(copy, new, [old]))
    assert LedgerRows(sound_records(new / "data" / SQLITE)).floors().epoch > floors.epoch


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_root_makes_its_own_files_again_once_it_has_read_another_users_backup(broker, tmp_path):
    backup = back_up(Pool(), broker, tmp_path / "backup")
    os.chown(backup.path / "pool", 4321, 4321)

    async def read_and_write():
        await verify_backup(backup)
        await asyncio.to_thread((tmp_path / "later").touch)

    asyncio.run(read_and_write())
    assert (tmp_path / "later").stat().st_uid == 0
