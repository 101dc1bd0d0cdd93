"""A restore takes back whatever it can now read, and stops for what it could read with the right tools."""

import asyncio
import errno
import os
import shutil
import time

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import Pool, commit, refused
from tests.broker_core.test_core_datasets import listed, put
from tests.broker_core.test_core_sign_ins import ADA, EVE, sign_in
from tests.server import test_old_folders, test_restore
from tests.server.test_old_folders import restored
from tests.server.test_restore import back_up
from tidepool.broker import rekey
from tidepool.broker.backup import rotation
from tidepool.broker.backup.folder import BackupFolder, HasMore
from tidepool.broker.backup.restore import restore_backup
from tidepool.broker.backup.take import key_for
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.recovery.labels import Label
from tidepool.broker.core.schema import ONLY, Doubt, LedgerRows, Table
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.ledger.sqlite import create
from tidepool.broker.replication.storage import Storage
from tidepool.broker.signer import Signer
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.cli import backup as commands
from tidepool.files import blobs, segments
from tidepool.files.bundle import BundleManifest
from tidepool.model.access import Act, BackupKeyRequest
from tidepool.model.data import AllowedOrigin
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.job import Gap, Head, Output, Stream
from tidepool.model.platforms import ANYWHERE
from tidepool.model.sign_in import Provider
from tidepool.model.site_messages import KnownSave, SiteHello
from tidepool.model.spec import Bundle
from tidepool.model.views import EditRequest, JoinGrant, Member, RerunRequest, Role, UserRequest
from tidepool.node.folder import Folder

broker, old = test_restore.broker, test_old_folders.old
DIGEST, BLOB = blobs.encode(msgspec.msgpack.encode(BundleManifest(Format.BUNDLE.version, (), ())))
FILES = Bundle(DIGEST, 0)


def keep_ledger(pool, folder):
    pool.flush()
    shutil.rmtree(folder / "data/ledger", ignore_errors=True)
    create(Storage(folder / "data").sqlite, with_checksum(pool.ledger.items()))
    return folder


def restore(pool, backup, path, *olds, is_served=False):
    summary = asyncio.run(restore_backup(backup, path, olds))
    pool.ledger = dict(sound_records(Storage(path / "data").sqlite))
    del pool.ledger["doubt/pool"]
    pool.restart()
    if is_served:
        pool.connect("north", "south")
        pool.wait(15)
    return summary


def review_with_controllers(pool, path, stamp, listed_until=0.0):
    pool.ledger = dict(sound_records(Storage(path / "data").sqlite))
    pool.restart()
    for campus in ("north", "south"):
        hello = SiteHello(f"{campus}:1", stamp, (), own_sequence=stamp.sequence, lacks_list=False)
        pool.core.sites.connect(f"{campus}-site", replace(hello, listed_until=listed_until))
    pool.flush()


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
    dataset(pool, vault, "removed")
    backup = back_up(pool, broker, tmp_path / "backup")
    shutil.copytree(vault.directory, backup.vault)
    job = succeeded(pool, vault)
    dataset(pool, vault, "genome")
    reader = pool.submit(inputs=FILES)
    far = keep_ledger(pool, tmp_path / "far")
    restore(pool, backup, tmp_path / "first")
    for key in [
        each for each in pool.ledger if each.startswith(("skipped/lost-u", "skipped/lost-r"))
    ] * by_0_6:
        del pool.ledger[key]
    pool.core.datasets.remove("ada", "removed")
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


@pytest.mark.parametrize("word", ["its client", "recover", "an old ledger"])
def test_older_tokens_wait_for_word_that_none_was_revoked(broker, tmp_path, word):
    pool = Pool()
    accounts = pool.core.accounts
    accounts.set_user(UserRequest("boss", admin=True))
    for user in ("boss", "ada"):
        accounts.add_token(user, f"old {user}")
    pool.core.members.add_join_token(JoinGrant(Role.HOST, "north", "north-a"), "old join")
    pool.flush()
    stamp, olds = pool.core.stamp(), [keep_ledger(pool, tmp_path / "old")] * (word == "an old ledger")
    restore(pool, back_up(pool, broker, tmp_path / "backup"), tmp_path / "new", *olds)
    core = pool.core
    if not olds:
        core.trust.hear_client("old ada", stamp, 0)
        core.trust.hear_client("old boss", None, 0)
        assert "suspended" in refused(Code.UNAVAILABLE, core.accounts.authenticate, "old ada")
        refused(Code.UNAVAILABLE, core.members.grant_of, "old join")
        assert core.accounts.authenticate(Folder.load(tmp_path / "new").pool_keys().restored_token).admin
        core.trust.accept() if word == "recover" else core.trust.hear_client("old boss", stamp, 0)
    pool.flush()
    pool.restart()
    assert pool.core.accounts.authenticate("old ada") and pool.core.members.grant_of("old join")


@pytest.mark.parametrize("is_served", [False, True])
def test_a_second_restore_takes_back_nothing_of_a_pool_that_was_in_use(broker, tmp_path, is_served):
    pool = Pool()
    backup = back_up(pool, broker, tmp_path / "backup")
    pool.core.accounts.set_user(UserRequest("ada", group="Old"))
    far = keep_ledger(pool, tmp_path / "far")
    restore(pool, backup, tmp_path / "first", is_served=is_served)
    pool.core.accounts.set_user(UserRequest("ada", group="New"))
    restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), far)
    assert pool.core.accounts.get("ada").group == ("New" if is_served else "Old")


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_a_second_restore_takes_the_settings_that_only_the_old_ledger_changed(
    broker, tmp_path, is_backed_up_again
):
    pool = Pool()
    core = pool.core
    dataset(pool, vault := Disk(tmp_path / "far/data/vault"), "withdrawn")
    core.origins.allow(AllowedOrigin("https://intranet/"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    shutil.copytree(vault.directory, backup.vault)
    core.datasets.remove("ada", "withdrawn")
    core.origins.remove("https://intranet/")
    core.backup_key.set(BackupKeyRequest(bytes(32)))
    for user in ("ada", "bob", "carol"):
        core.accounts.set_user(UserRequest(user, group="Old"))
        core.accounts.add_token(user, f"later {user}")
    far = keep_ledger(pool, tmp_path / "far")
    restore(pool, backup, tmp_path / "first", is_served=True)
    pool.core.accounts.set_user(UserRequest("bob", group="New"))
    pool.core.accounts.revoke("bob")
    first = keep_ledger(pool, tmp_path / "first")
    if is_backed_up_again:
        shutil.copytree(backup.vault, (backup := back_up(pool, broker, tmp_path / "later")).vault)
    [warning] = restore(pool, backup, tmp_path / "second", first, far).warnings
    accounts = pool.core.accounts
    assert warning.endswith("stands: user/bob.") and accounts.get("bob").group == "New"
    assert [accounts.authenticate(f"later {user}").group for user in ("ada", "carol")] == ["Old", "Old"]
    refused(Code.UNAUTHENTICATED, accounts.authenticate, "later bob")
    assert not (listed(pool, "ada") or pool.core.origins.view.origins) and "backup-key/pool" in pool.ledger


def test_a_restore_that_no_controller_has_met_is_no_old_ledger(broker, tmp_path):
    backup = back_up(Pool(), broker, tmp_path / "backup")
    asyncio.run(restore_backup(backup, tmp_path / "first"))
    asyncio.run(restore_backup(backup, tmp_path / "second", [tmp_path / "first"]))
    rows = LedgerRows(sound_records(Storage(tmp_path / "second/data").sqlite))
    assert not rows.row(Table.DOUBT, ONLY, Doubt).review.has_old_ledger


def test_a_child_that_has_ended_in_an_old_folder_does_not_run_again(broker, tmp_path):
    pool = Pool()
    jobs = [pool.submit()]
    jobs += (pool.submit(after=(jobs[-1],)) for _ in range(2))
    backup = back_up(pool, broker, tmp_path / "backup")
    for job in jobs:
        assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
        assert not pool.end(job, output=Output(), receipts=())
    far = keep_ledger(pool, tmp_path / "far")
    restore(pool, backup, tmp_path / "first", is_served=True)
    restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), far)
    assert [pool.record(job).state for job in jobs] == ["succeeded"] * 3


def test_nor_does_the_part_of_an_array_that_has_ended_there(broker, tmp_path):
    pool = Pool()
    array = pool.submit(after=(parent := pool.submit(),), array=2)
    backup = back_up(pool, broker, tmp_path / "backup")
    for job in (parent, f"{array}.0"):
        assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
        assert not pool.end(job, output=Output(), receipts=())
    far = keep_ledger(pool, tmp_path / "far")
    restore(pool, backup, tmp_path / "first", is_served=True)
    restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), far, is_served=True)
    pool.report("north", "north-a1")
    assert pool.status(f"{array}.0").state == "succeeded" and pool.open("north", 2) == [f"{array}.1"]


def test_a_rehearsal_is_left_if_the_pool_ran_on_after_it(broker, tmp_path):
    pool = Pool()
    job = pool.submit()
    backup, real = back_up(pool, broker, tmp_path / "backup"), pool.ledger
    restore(pool, backup, tmp_path / "spare")
    pool.core.control.cancel("ada", job)
    keep_ledger(pool, tmp_path / "spare")
    backup.commit(replace(backup.read(), taken_at=time.time(), records=list(real.items())))
    [warning] = restore(pool, backup, tmp_path / "new", tmp_path / "spare").warnings
    assert "rehearsal" in warning and pool.record(job).state == "queued"


def test_a_vault_that_turns_up_gives_back_a_checkpoint_that_was_given_up(broker, tmp_path):
    pool, vault = Pool(), Disk(tmp_path / "far/data/vault")
    job = pool.running()
    assert not pool.save(job, output=Output(), receipts=())
    pool.core.control.cancel("ada", job)
    record = pool.record(job)
    mac = Signer(*broker.pool_keys().secrets).save(job, record.checkpoint, None, record.output, ANYWHERE)
    save = record.committed(replace(record.saved, mac=mac, platform=ANYWHERE))
    for blob in ((DIGEST, BLOB), blobs.encode(msgspec.msgpack.encode(Label(job, "north", save, FILES)))):
        vault.put(Namespace.of_inputs("ada", DIGEST, 7), *blob)
    pool.flush()
    pool.ledger[Table.JOB.key(job)] = msgspec.msgpack.encode(replace(record, export=None))
    restore(pool, back_up(pool, broker, tmp_path / "backup"), tmp_path / "new", tmp_path / "far")
    [view] = pool.core.exports.page("ada", job, None, 1).checkpoints
    assert (view.files, view.folder) == (FILES, "work")


def test_an_encrypted_backup_does_not_give_way_to_a_plain_one(tmp_path):
    BackupFolder(tmp_path / "latest", key=bytes(32)).prepare()
    with pytest.raises(TidepoolError, match="has no key") as refusal:
        BackupFolder(tmp_path / "latest").prepare()
    assert not isinstance(refusal.value, HasMore)


def test_a_broker_that_has_lost_the_key_takes_no_plain_backup(broker):
    assert key_for(broker, []) is None
    assert key_for(broker, [("backup-key/pool", msgspec.msgpack.encode(b"key"))]) == b"key"
    refused(Code.CONFLICT, key_for, broker, [])


def test_the_latest_backup_stays_until_the_next_is_whole(broker, tmp_path, monkeypatch):
    def take(_broker, place, reserve):
        if place.name == rotation.LATEST:
            raise HasMore("It has more.")
        BackupFolder(place).prepare()
        raise TidepoolError(Code.UNFIT_MACHINE, "The disk is full.")

    latest = back_up(Pool(), broker, tmp_path / "backups/latest")
    broker.data.mkdir()
    monkeypatch.setattr(commands, "_take", take)
    with pytest.raises(TidepoolError, match="is full"):
        commands.rotate.callback(broker.path, latest.path.parent)
    assert latest.read() and [each.name for each in latest.path.parent.iterdir() if each.is_dir()] == [
        "latest"
    ]


def is_open(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@pytest.mark.parametrize("ran_on", [True, False])
def test_a_rehearsal_of_the_very_same_backup_takes_nothing_away(broker, tmp_path, ran_on):
    pool, vault = Pool(), Disk(tmp_path / "vault")
    done, job = succeeded(pool, vault), pool.submit()
    dataset(pool, vault, "genome")
    backup, stamp = back_up(pool, broker, tmp_path / "backup"), pool.core.stamp()
    shutil.copytree(vault.directory, backup.vault)
    restore(pool, backup, tmp_path / "spare")
    pool.core.control.cancel("ada", job)
    pool.core.control.remove("ada", done)
    pool.core.datasets.remove("ada", "genome")
    new = pool.submit()
    summary = asyncio.run(restore_backup(backup, tmp_path / "new", [keep_ledger(pool, tmp_path / "spare")]))
    assert summary.warnings[0].endswith(f": {job}.")
    review_with_controllers(pool, tmp_path / "new", stamp, time.time() * ran_on)
    pool.core.trust.hear_administrator(None, 0)
    pool.flush()
    assert not pool.core.trust.is_grave and listed(pool, "ada")
    states = [pool.record(each).state for each in (done, job, new)]
    assert states == ["succeeded", "queued" if ran_on else "held", "queued"]


@pytest.mark.parametrize("was_revoked", [True, False])
def test_no_host_is_served_before_an_administrator_has_been_heard(broker, tmp_path, was_revoked):
    pool = Pool()
    pool.core.accounts.set_user(UserRequest("boss", admin=True))
    pool.core.accounts.add_token("boss", "old boss")
    pool.flush()
    backup, stamp = back_up(pool, broker, tmp_path / "backup"), pool.core.stamp()
    if was_revoked:  # while the controllers are cut off
        pool.core.members.revoke("north-a1")
    word = pool.core.stamp(), pool.core.trust.last_revocation
    asyncio.run(restore_backup(backup, tmp_path / "new"))
    review_with_controllers(pool, tmp_path / "new", stamp)
    assert pool.core.trust.is_grave
    pool.core.trust.hear_client("old boss", *word)
    pool.wait(1)
    assert pool.core.trust.is_grave == was_revoked


@is_open("706: with no old ledger and no word from the client that revoked it, nothing knows of that")
def test_a_machine_that_may_have_been_revoked_is_kept_out(broker, tmp_path):
    pool = Pool()
    backup = back_up(pool, broker, tmp_path / "backup")
    pool.core.members.revoke("north-a1")
    restore(pool, backup, tmp_path / "new")
    assert pool.core.sites._directory.usable("north-a1") is None


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_a_second_restore_takes_the_holds_and_edits_that_only_the_old_ledger_has(
    broker, tmp_path, is_backed_up_again
):
    pool = Pool()
    running = pool.running()
    held, released, both, array = *(pool.submit() for _ in range(3)), pool.submit(array=3)
    core = pool.core
    core.control.hold("ada", released)
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    for job in (running, held, array):
        core.control.hold("ada", job)
    for job in (released, f"{array}.1"):
        core.control.release("ada", job)
    for job in (both, array):
        core.editor.edit("ada", job, EditRequest(time_limit=500, priority=3))
    core.editor.edit("ada", f"{array}.2", EditRequest(time_limit=700))
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    pool.core.editor.edit("ada", both, EditRequest(time_limit=900))
    first = keep_ledger(pool, tmp_path / "first")
    if is_backed_up_again:
        backup = back_up(pool, broker, tmp_path / "later")
    [warning] = restore(pool, backup, tmp_path / "second", first, late).warnings
    assert warning.endswith(f"stands: job {both}.")
    jobs = (running, held, released, both, *(f"{array}.{task}" for task in range(3)))
    assert [(pool.record(job).state, pool.record(job).time_limit) for job in jobs] == [
        ("held", None),
        ("held", None),
        ("queued", None),
        ("queued", 900),
        ("held", 500),
        ("queued", 500),
        ("held", 700),
    ]
    assert [pool.core._jobs.numbered(int(job)).submission.priority for job in (both, array)] == [3, 3]


def test_a_second_restore_takes_the_default_image_that_only_the_old_ledger_has(broker, tmp_path):
    pool = Pool()
    backup, storage = back_up(pool, broker, tmp_path / "backup"), pool.core.storage
    storage.finish_inputs("ada", DIGEST, number := storage.open_inputs("ada", FILES))
    Disk(tmp_path / "late/data/vault").put(Namespace.of_inputs("ada", DIGEST, number), DIGEST, BLOB)
    storage.set_default_image("ada", FILES)
    pool.core.audit.record(Act.POOL_IMAGE, "")
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    summary = restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    storage = pool.core.storage
    assert storage.default_image == FILES and storage.has_inputs("ada", FILES) and not summary.warnings


@pytest.mark.parametrize(("is_same", "is_removed"), [(True, True), (False, True), (False, False)])
def test_a_second_restore_does_not_share_a_dataset_that_was_withdrawn_since(
    broker, tmp_path, is_same, is_removed
):
    pool = Pool()
    for user in ("ada", "bob"):
        pool.core.accounts.set_user(UserRequest(user, group="Lab"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    dataset(pool, Disk(tmp_path / "late/data/vault"), "patients")
    put(pool, "ada", "patients", FILES, group="Lab")
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    if is_same:
        put(pool, "ada", "patients", FILES, group="Lab")
    else:
        put(pool, "ada", "patients", Bundle("2" * 64, 0))
    if is_removed:
        pool.core.datasets.remove("ada", "patients")
    summary = restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    assert not listed(pool, "bob") and "dataset/ada/patients" in summary.warnings[0]
    assert DIGEST in [each.bundle.digest for each in listed(pool, "ada")]


@pytest.mark.parametrize("named", [("genomics",), ()])
def test_a_second_restore_leaves_no_other_campus_in_a_group(broker, tmp_path, named):
    pool = Pool()
    pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    pool.core.sign_ins.add(Provider("north.edu", "https://north", "pool", groups=named))
    sign_in(pool, groups=["genomics"])
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    assert sign_in(pool, EVE, groups=["genomics"]).group == "genomics"
    sign_in(pool, "sam@south.edu", groups=["optics"])
    pool.core.accounts.set_user(UserRequest("guest@south.edu", group="genomics"))
    restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    groups = [pool.core.accounts.get(each).group for each in (EVE, ADA, "sam@south.edu", "guest@south.edu")]
    assert groups == ["", "".join(named), "optics", "genomics"]
    pool.core.accounts.set_user(UserRequest(EVE, group="genomics"))
    pool.flush()
    pool.restart()
    assert pool.core.accounts.get(EVE).group == "genomics"


def test_a_third_restore_holds_a_job_that_was_cancelled_after_the_first(broker, tmp_path):
    pool = Pool()
    job = pool.submit()
    backup, stamp = back_up(pool, broker, tmp_path / "backup"), pool.core.stamp()
    restore(pool, backup, tmp_path / "first")
    pool.core.control.cancel("ada", job)
    restore(pool, backup, tmp_path / "second", first := keep_ledger(pool, tmp_path / "first"))
    pool.submit()
    olds = [first, keep_ledger(pool, tmp_path / "second")]
    summary = asyncio.run(restore_backup(backup, tmp_path / "third", olds))
    review_with_controllers(pool, tmp_path / "third", stamp)
    pool.core.trust.hear_administrator(None, 0)
    pool.flush()
    assert pool.record(job).state == "held" and summary.warnings[0].endswith(f": {job}.")


@pytest.mark.parametrize("array", [None, 2])
def test_a_second_restore_keeps_a_hold_that_was_made_again(broker, tmp_path, array):
    pool = Pool()
    pool.core.control.hold("ada", job := pool.submit(array=array))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    pool.core.control.release("ada", job)
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    pool.core.control.release("ada", job)
    pool.core.control.hold("ada", job)
    summary = restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    assert pool.record(f"{job}.0" if array else job).state == "held"
    assert summary.warnings[0].endswith(f"stands: job {job}.")


@pytest.mark.parametrize("ran", [True, False])
def test_a_second_restore_keeps_the_release_of_a_job_that_both_had_held(broker, tmp_path, ran):
    pool = Pool()
    job = pool.submit()
    backup = back_up(pool, broker, tmp_path / "backup")
    pool.core.control.hold("ada", job)
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    if ran:
        pool.report("north", "north-a1")
        assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
    pool.core.control.hold("ada", job)
    pool.core.control.release("ada", job)
    summary = restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    assert pool.record(job).state == "queued" and summary.warnings[0].endswith(f"stands: job {job}.")


def change(pool, job, *steps):
    for step in steps:
        if isinstance(step, int):
            pool.core.editor.edit("ada", job, EditRequest(time_limit=step))
        else:
            getattr(pool.core.control, step)("ada", job)
    pool.flush()


@pytest.mark.parametrize("is_backed_up_again", [False, True])
@pytest.mark.parametrize(("there", "here"), [("", ""), ("", ".1"), (".1", ""), (".1", ".1"), (None, None)])
def test_what_the_pool_set_by_hand_stands_though_it_set_it_back(
    broker, tmp_path, there, here, is_backed_up_again
):
    pool = Pool()
    jobs = [pool.submit(array=None if here is None else 2) for _ in range(4)]
    cases = [  # before the backup, in the old ledger, and in the restored pool
        ([500], [700], [900, 500]),
        ([], ["hold"], ["hold", "release"]),
        (["hold"], ["release"], ["release", "hold"]),
        (["hold", 500], ["release", 700], []),
    ]
    for job, (steps, _, _) in zip(jobs, cases, strict=True):
        change(pool, job, *steps)
    backup = back_up(pool, broker, tmp_path / "backup")
    for job, (_, steps, _) in zip(jobs, cases, strict=True):
        change(pool, job + (there or ""), *steps)
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    for job, (_, _, steps) in zip(jobs, cases, strict=True):
        change(pool, job + (here or ""), *steps)
    first = keep_ledger(pool, tmp_path / "first")
    if is_backed_up_again:
        backup = back_up(pool, broker, tmp_path / "later")
    [warning] = restore(pool, backup, tmp_path / "second", first, late).warnings
    records = [pool.record(job if here is None else f"{job}.1") for job in jobs]
    expected = [("queued", 500), ("queued", None), ("held", None), ("queued", 700)]
    assert [(each.state, each.time_limit) for each in records] == expected
    assert warning.endswith(f"stands: job {jobs[0]}, job {jobs[1]}, job {jobs[2]}.")


def test_the_holds_and_edits_of_0_6_are_told_by_their_values(broker, tmp_path, monkeypatch):
    pool = Pool()
    held, both = pool.submit(), pool.submit()
    backup = back_up(pool, broker, tmp_path / "backup")
    for module in ("control", "editing"):
        monkeypatch.setattr(f"tidepool.broker.core.jobs.{module}.chosen", lambda row, *_: row)
    change(pool, held, "hold", 700)
    change(pool, both, 700)
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    change(pool, both, 900)
    [warning] = restore(
        pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late
    ).warnings
    records = [(pool.record(job).state, pool.record(job).time_limit) for job in (held, both)]
    assert records == [("held", 700), ("queued", 900)] and warning.endswith(f"stands: job {both}.")


@pytest.mark.parametrize("restores", [1, 2])
@pytest.mark.parametrize("end", ["the pool ran on", "it did not", "recover"])
def test_a_dataset_that_a_rehearsal_removed_stays_shared_if_the_pool_ran_on(broker, tmp_path, end, restores):
    pool = Pool()
    for user in ("ada", "bob"):
        pool.core.accounts.set_user(UserRequest(user, group="Lab"))
    dataset(pool, vault := Disk(tmp_path / "vault"), "genome")
    put(pool, "ada", "genome", FILES, group="Lab")
    pool.flush()
    backup, stamp = back_up(pool, broker, tmp_path / "backup"), pool.core.stamp()
    shutil.copytree(vault.directory, backup.vault)
    restore(pool, backup, tmp_path / "spare")
    pool.core.datasets.remove("ada", "genome")
    new = tmp_path / "new"
    [warning] = asyncio.run(restore_backup(backup, new, [keep_ledger(pool, tmp_path / "spare")])).warnings
    assert warning.endswith(": ada/genome.")
    if restores == 2:  # without the rehearsal's folder
        asyncio.run(restore_backup(backup, new := tmp_path / "again", [tmp_path / "new"]))
    review_with_controllers(pool, new, stamp, time.time() * (end == "the pool ran on"))
    assert pool.core.trust.is_grave  # so nobody reads it yet
    pool.core.trust.accept() if end == "recover" else pool.core.trust.hear_administrator(None, 0)
    pool.flush()
    assert not pool.core.trust.is_grave and listed(pool, "ada")
    assert bool(listed(pool, "bob")) == (end == "the pool ran on")


@pytest.mark.parametrize("is_backed_up_again", [False, True])
@pytest.mark.parametrize("brings_a_job", [False, True])
def test_a_second_restore_waits_for_hosts_only_if_it_brings_back_a_job_that_may_have_saved(
    broker, tmp_path, brings_a_job, is_backed_up_again
):
    pool = Pool()
    jobs = [pool.submit()]
    backup = back_up(pool, broker, tmp_path / "backup")
    pool.core.accounts.set_user(UserRequest("carol"))
    jobs += [pool.submit() for _ in range(brings_a_job)]
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    first, stamp = keep_ledger(pool, tmp_path / "first"), pool.core.stamp()
    if is_backed_up_again:
        backup = back_up(pool, broker, tmp_path / "later")
    asyncio.run(restore_backup(backup, tmp_path / "second", [first, late]))
    review_with_controllers(pool, tmp_path / "second", stamp)
    pool.core.trust.hear_administrator(None, 0)
    pool.flush()
    assert not pool.core.trust.is_grave
    assert {pool.record(job).state for job in jobs} == {"held" if brings_a_job else "queued"}


@pytest.mark.parametrize("is_same", [False, True])
def test_a_dataset_that_a_rehearsal_put_again_stays_as_it_was(broker, tmp_path, is_same):
    pool = Pool()
    for user in ("ada", "bob"):
        pool.core.accounts.set_user(UserRequest(user, group="Lab"))
    dataset(pool, vault := Disk(tmp_path / "vault"), "genome")
    put(pool, "ada", "genome", FILES, group="Lab")
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    shutil.copytree(vault.directory, backup.vault)
    restore(pool, backup, tmp_path / "spare")
    pool.core.datasets.remove("ada", "genome")
    put(pool, "ada", "genome", FILES if is_same else Bundle("2" * 64, 0))
    summary = restore(pool, backup, tmp_path / "new", keep_ledger(pool, tmp_path / "spare"))
    real, *others = listed(pool, "ada")
    assert (real.name, real.bundle.digest, real.group, real.is_lost) == ("genome", DIGEST, "Lab", False)
    assert [each.bundle.digest for each in others] == ["2" * 64] * (not is_same)
    assert all(f"ada/genome as {each.name}." in " ".join(summary.warnings) for each in others)


def test_after_a_later_backup_an_edit_from_before_both_is_neithers_change(broker, tmp_path):
    pool = Pool()
    lifted, raised = pool.submit(), pool.submit()
    for job in (lifted, raised):
        change(pool, job, 500)
    backup = back_up(pool, broker, tmp_path / "backup")
    change(pool, raised, 900)
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    change(pool, lifted, 0)
    assert not restore(pool, back_up(pool, broker, tmp_path / "later"), tmp_path / "second", late).warnings
    assert [pool.record(job).time_limit for job in (lifted, raised)] == [None, 900]


@pytest.mark.parametrize("is_placed_first", [True, False])
def test_a_group_that_an_administrator_filled_is_closed_to_the_other_ledgers_sign_ins(
    broker, tmp_path, is_placed_first
):
    pool = Pool()
    for campus in ("north", "south"):
        pool.core.sign_ins.add(Provider(f"{campus}.edu", f"https://{campus}", "pool"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")

    def join(is_placed):
        if is_placed:
            pool.core.accounts.set_user(UserRequest(ADA, group="Physics"))
        else:
            assert sign_in(pool, EVE, groups=["Physics"]).group == "Physics"

    join(is_placed_first)
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    join(not is_placed_first)
    restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    assert [pool.core.accounts.get(each).group for each in (ADA, EVE)] == ["Physics", ""]
    assert not sign_in(pool, "sam@south.edu", groups=["Physics"]).group


@pytest.mark.parametrize("merges_again", [False, True])
def test_an_administrators_choice_outlasts_the_leaders_that_follow_a_merge(merges_again):
    pool = Pool()
    pool.core.sign_ins.add(Provider("north.edu", "https://north", "pool", groups=("Physics",)))
    pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool"))
    sign_in(pool, EVE)
    pool.flush()
    del pool.ledger[f"subject/{EVE}"]  # as 0.6.0 left her
    pool.ledger["merged/one"] = msgspec.msgpack.encode(True)
    for name in ["two", "three"] if merges_again else ["one"]:
        pool.restart()
        pool.core.accounts.set_user(UserRequest(EVE, group="Physics"))
        pool.flush()
        pool.ledger[f"merged/{name}"] = msgspec.msgpack.encode(True)
    pool.restart()
    assert pool.core.accounts.get(EVE).group == "Physics"


@pytest.mark.parametrize("was_left", [True, False])
def test_a_rehearsal_stays_one_once_the_restored_pool_has_been_backed_up(broker, tmp_path, was_left):
    pool, vault = Pool(), Disk(tmp_path / "vault")
    job = pool.submit()
    dataset(pool, vault, "genome")
    backup, real = back_up(pool, broker, tmp_path / "backup"), pool.ledger
    shutil.copytree(vault.directory, backup.vault)
    restore(pool, backup, tmp_path / "spare")
    pool.core.control.cancel("ada", job)
    pool.core.datasets.remove("ada", "genome")
    pool.core.accounts.set_user(UserRequest("ada", group="Test"))
    spare = keep_ledger(pool, tmp_path / "spare")
    backup.commit(replace(backup.read(), taken_at=time.time(), records=list(real.items())))
    restore(pool, backup, tmp_path / "new", *[spare] * was_left, is_served=True)
    shutil.copytree(vault.directory, (later := back_up(pool, broker, tmp_path / "later")).vault)
    later.commit(replace(later.read(), pool_keys=Folder.load(tmp_path / "new").pool_keys()))
    summary = restore(pool, later, tmp_path / "again", spare)
    assert "rehearsal" in summary.warnings[0] and pool.record(job).state == "queued" and listed(pool, "ada")
    assert pool.core.accounts.get("ada").group == ("" if was_left else "Test")


def test_a_controller_from_before_the_first_restore_lifts_no_limit_in_the_second(broker, tmp_path):
    pool = Pool()
    job = pool.running()
    assert not pool.save(job, output=Output(), receipts=())
    backup, record = back_up(pool, broker, tmp_path / "backup"), pool.record(job)
    pool.core.accounts.set_user(UserRequest("carol"))
    pool.flush()
    stamp, save = pool.core.stamp(), record.committed(record.saved)
    restore(pool, backup, tmp_path / "first", is_served=True)
    change(pool, job, 500)
    asyncio.run(restore_backup(back_up(pool, broker, tmp_path / "later"), tmp_path / "second"))
    pool.ledger = dict(sound_records(Storage(tmp_path / "second/data").sqlite))
    pool.restart()
    pool.core.sites.connect(
        "north-site", SiteHello("north:1", stamp, saves=(KnownSave(job, save, record.holders),))
    )
    assert pool.record(job).time_limit == 500
