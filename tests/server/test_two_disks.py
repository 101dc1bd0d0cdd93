"""What was acknowledged outlives any one broker's disk, in a pool of two and while a third is refilled."""

import os
import shutil
import signal
import sqlite3
from contextlib import closing

import pytest

from tests.server.test_broker_faults import assert_refuses
from tests.server.test_changing_brokers import files_of
from tests.server.test_damaged_and_copied_folders import controllers, roll_back_whole_disks, warnings_of
from tidepool import process_tree
from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.ledger.sqlite import create, unlink
from tidepool.broker.ledger.sqlite import files_of as files_of_ledger
from tidepool.broker.peers import read_roster
from tidepool.broker.recovery import Notes, recover, start_without
from tidepool.broker.replication.storage import SQLITE
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec


def upload(pool, tmp_path):
    (tmp_path / "data").write_text("precious")
    with pool.client("broker1") as client:
        client.upload([tmp_path / "data"])
    return files_of(pool, "broker1")


def test_a_wiped_broker_neither_votes_nor_is_ready_while_it_lacks_files(brokers, tmp_path):
    pool = brokers(3)
    upload(pool, tmp_path)
    pool.pool.kill("broker3")
    pool.pool.wipe("broker3")
    (users := pool.folder("broker3").data / "vault/users").mkdir(parents=True)
    (users / "admin").symlink_to("/proc")  # it opens, but none of that user's files can arrive
    votes, waits = map(pool.log("broker3").count, ("Voting in", "files of"))
    pool.pool.start("broker3")
    pool.eventually(lambda: pool.status("broker3")["ready"] or pool.log("broker3").count("files of") > waits)
    pool.submit(20)
    assert not pool.status("broker3")["ready"] and pool.log("broker3").count("Voting in") == votes
    (users / "admin").unlink()
    pool.wait_until_ready()
    assert files_of(pool, "broker3") == files_of(pool, "broker1")


@pytest.mark.parametrize("fate", ["wiped", "old", "gone"])
def test_two_brokers_outlive_the_first_ones_disk(brokers, tmp_path, fate):
    pool = brokers(2)
    pool.wait_until_ready()
    old = {"broker1": pool.photograph("broker1")}
    pool.wait_until_ready()
    pool.submit(3)
    files = upload(pool, tmp_path)
    pool.pool.kill(*pool.names, *controllers(pool))
    assert files and files_of(pool, "broker2") == files
    if fate == "gone":
        start_without(pool.folder("broker2"), ["broker1"])
        pool.names.remove("broker1")
    else:
        roll_back_whole_disks(pool, old) if fate == "old" else pool.pool.wipe("broker1")
        pool.pool.start("broker1")
        pool.wait_until_it_says("broker1", "until other nodes" if fate == "old" else "waits for the ledger")
    pool.pool.start("broker2")
    pool.wait_until_ready()
    pool.pool.start(*controllers(pool))
    pool.submit(2)
    pool.check_nothing_is_lost()


def test_the_second_broker_takes_uploads_once_the_first_is_given_up(brokers, tmp_path):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.submit(1)
    pool.pool.kill("broker1")
    start_without(pool.folder("broker2"), ["broker1"])
    pool.wait_until_ready("broker2")
    (tmp_path / "data").write_text("precious")
    with pool.client("broker2", patience=10) as client:
        client.upload([tmp_path / "data"])
    pool.eventually(lambda: "on broker2 alone" in warnings_of(pool, "broker2"))
    pool.pool.start("broker1")
    pool.eventually(lambda: not read_roster(pool.folder("broker2")).newcomers)  # so it counts again


@pytest.mark.parametrize("fault", ["paused", "wiped"])
def test_the_first_of_two_brokers_goes_on_alone_and_says_so(brokers, tmp_path, fault):
    pool = brokers(2)
    pool.wait_until_ready()
    (pool.pool.pause if fault == "paused" else pool.pool.kill)("broker2")
    pool.submit(3, "broker1")
    upload(pool, tmp_path)
    assert "on broker1 alone" in warnings_of(pool, "broker1")
    if fault == "wiped":
        pool.pool.wipe("broker2")
    (pool.pool.resume if fault == "paused" else pool.pool.start)("broker2")
    pool.eventually(lambda: pool.status("broker2")["ready"] and not pool.status("broker1")["lagging_vaults"])
    pool.submit(1)
    pool.pool.kill("broker1")
    pool.pool.wipe("broker1")
    pool.pool.start("broker1")
    pool.check_nothing_is_lost()


def test_a_mirror_that_fell_behind_is_not_taken_for_the_latest(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.pool.kill("broker2", *controllers(pool))
    pool.submit(1, "broker1")
    pool.pool.kill("broker1")
    pool.pool.wipe("broker1")
    pool.pool.start(*pool.names)
    pool.wait_until_it_says("broker1", "until other nodes confirm")
    assert_refuses(pool, "broker1", "until other nodes confirm")


@pytest.mark.parametrize("has_third", [False, True], ids=["two", "a third that never ran"])
def test_the_second_is_not_revoked_while_the_first_lacks_its_files(brokers, tmp_path, has_third):
    pool = brokers(2)
    pool.wait_until_ready()
    files = upload(pool, tmp_path)
    if has_third:
        pool.enrol(3)
        pool.eventually(lambda: "broker3" in warnings_of(pool, "broker1"))
    pool.pool.kill("broker1")
    pool.pool.wipe("broker1")
    (users := pool.folder("broker1").data / "vault/users").mkdir(parents=True)
    (users / "admin").touch()  # so that none of that user's files can arrive
    pool.pool.start("broker1")
    pool.submit(1, "broker1")
    with pool.client("broker1", patience=0) as client, pytest.raises(TidepoolError, match="broker2's files"):
        client.admin.revoke_member("broker2")
    (users / "admin").unlink()
    with pool.client("broker1") as client:
        client.admin.revoke_member("broker2")
    assert files_of(pool, "broker1") == files


@pytest.mark.parametrize("second", ["returns", "is gone"])
def test_a_ledger_that_may_give_way_to_its_mirror_acknowledges_no_change(brokers, second):
    pool = brokers(2)
    pool.wait_until_ready()
    old = {"broker1": pool.photograph("broker1")}
    pool.wait_until_ready()
    pool.submit(3)
    pool.pool.kill(*pool.names, *controllers(pool))
    if second == "returns":
        roll_back_whole_disks(pool, old)
    pool.pool.start("broker1")
    pool.wait_until_it_says("broker1", "until other nodes")
    with pool.client("broker1", patience=0) as client, pytest.raises(TidepoolError, match="later ledger"):
        client.admin.revoke_member(*controllers(pool))
    with pool.client("broker1") as client:
        pool.pool.start("broker2") if second == "returns" else client.admin.revoke_member("broker2")
        client.admin.revoke_member(*controllers(pool))
    pool.check_nothing_is_lost("broker1")


def test_no_broker_is_revoked_while_a_second_mirror_may_replace_the_ledger(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.enrol(3)
    pool.eventually(lambda: "broker3" in warnings_of(pool, "broker1"))
    old = {"broker1": pool.photograph("broker1")}
    pool.submit(3, "broker1")
    mirror = pool.folder("broker2").data / SQLITE
    pool.eventually(lambda: "submission/3" in dict(sound_records(mirror)))
    pool.pool.kill(*pool.names, *controllers(pool))
    roll_back_whole_disks(pool, old)
    pool.pool.start("broker1")
    pool.wait_until_it_says("broker1", "until other nodes")
    with pool.client("broker1", patience=10) as client, pytest.raises(TidepoolError, match="broker2 may"):
        client.admin.revoke_member("broker3")
    pool.pool.start("broker2")
    with pool.client("broker1") as client:
        client.admin.revoke_member("broker3")
    pool.check_nothing_is_lost("broker1")


@pytest.mark.parametrize(("count", "file"), [(1, 0), (2, 1)], ids=["in the ledger", "in a mirror's spare"])
def test_a_flipped_version_in_one_file_is_mended(brokers, count, file):
    pool = brokers(count)
    pool.wait_until_ready()
    pool.submit(1)
    victim = pool.names[-1]
    with closing(sqlite3.connect(files_of_ledger(pool.folder(victim).data / SQLITE)[file])) as database:
        database.execute("PRAGMA user_version = 65")
    pool.eventually(lambda: not pool.status(victim)["state"] or "Check its disk" in warnings_of(pool, victim))
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


@pytest.mark.parametrize("which", ["users/*/inputs/*", "users/*"])
def test_a_broker_votes_although_it_cannot_open_a_folder_and_is_not_level(brokers, tmp_path, which):
    pool = brokers(3)
    files = upload(pool, tmp_path)
    pool.eventually(lambda: files_of(pool, "broker3") == files)
    pool.wait_until_ready()
    pool.pool.kill("broker3")
    [folder] = (pool.folder("broker3").data / "vault").glob(which)
    shutil.rmtree(folder)
    folder.touch()
    pool.pool.start("broker3")
    pool.wait_until_ready()
    assert "broker3" in pool.status("broker1")["lagging_vaults"]
    pool.pool.kill("broker1")
    pool.submit(1, "broker2")


def spoil(pool, name, how):
    """Both files of its ledger, while it runs."""
    for file in files_of_ledger(pool.folder(name).data / SQLITE):
        if how == "deleted":
            unlink(file)
        else:
            with closing(sqlite3.connect(file)) as database, database:
                database.execute("UPDATE records SET value = x'00' WHERE key = 'submission/2'")


@pytest.mark.parametrize("how", ["deleted", "rotten"])
@pytest.mark.parametrize("victim", ["broker1", "broker2"])
def test_either_of_two_brokers_finds_its_ledger_spoilt_and_copies_the_others(brokers, victim, how):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.submit(3)
    spoil(pool, victim, how)
    pool.eventually(lambda: "Check its disk" in warnings_of(pool, victim))
    pool.wait_until_ready()
    pool.submit(1)
    [other] = set(pool.names) - {victim}
    pool.pool.kill(other)
    pool.pool.wipe(other)
    pool.pool.start(other)
    pool.check_nothing_is_lost()


def test_an_empty_mirror_is_sent_all_of_a_ledger_that_has_no_checksum_yet(brokers):
    pool = brokers(2)
    pool.submit(2)
    pool.pool.kill(*pool.names, *controllers(pool))
    ledger, mirror = (pool.folder(name).data / SQLITE for name in pool.names)
    as_of_030 = [(key.removesuffix("-checked"), value) for key, value in sound_records(ledger)]
    create(ledger, [record for record in as_of_030 if record[0] != "checksum"])
    ledger.with_name("last-stamp").unlink()
    for file in files_of_ledger(mirror):
        unlink(file)
    pool.pool.start("broker2", "broker1")
    pool.eventually(lambda: pool.status("broker1")["leader"])
    pool.wait_until_ready()
    assert "Check its disk" not in warnings_of(pool, "broker2")
    pool.pool.kill(*pool.names)
    assert "submission/2" in dict(sound_records(mirror))


@pytest.mark.parametrize("returns", [True, False])
def test_a_silent_second_is_not_revoked_while_it_has_the_only_copy_of_files(brokers, tmp_path, returns):
    pool = brokers(2)
    pool.wait_until_ready()
    files = upload(pool, tmp_path)
    pool.pool.kill("broker1")
    pool.pool.wipe("broker1")
    for vault in process_tree.tree(pool.pool.process(*pool.pool.select(["broker2"])).pid)[1:]:
        os.kill(vault, signal.SIGSTOP)  # so only the ledger comes back
    pool.pool.start("broker1")
    pool.submit(1, "broker1")
    pool.pool.kill(*pool.names)
    pool.pool.start("broker1")
    pool.submit(1, "broker1")
    with pool.client("broker1") as client:
        with pytest.raises(TidepoolError, match="the only copy of files"):
            client.admin.revoke_member("broker2")
        if returns:
            pool.pool.start("broker2")
            pool.eventually(lambda: not Notes(pool.folder("broker1")).awaits_files_of())
            pool.pool.kill("broker2")
            assert files_of(pool, "broker1") == files
        else:
            recover(pool.folder("broker1"))
        assert client.admin.revoke_member("broker2").revoked


def test_the_ledgers_budget_follows_the_smallest_disk(brokers, mount):
    pool = brokers(2)
    pool.pool.kill("broker2")
    pool.pool.wipe("broker2")
    mount(pool.folder("broker2").data, "-t", "tmpfs", "-o", "size=100m", "small")
    pool.pool.start("broker2")
    with pool.client("broker1") as client:

        def is_refused():
            try:
                job = client.submit(JobSpec(("true",), array=90_000))
            except TidepoolError as error:
                return "left for all users' jobs" in error.message
            client.cancel(job)
            client.remove(job)
            return False

        pool.eventually(is_refused)
    pool.pool.kill("broker2")
