"""Folders that turn up late bring back their data, and no access that was taken away since."""

import asyncio
import shutil

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_datasets import colleagues, listed, put
from tests.broker_core.test_core_sign_ins import ADA, EVE, sign_in
from tests.server import test_restore
from tests.server.test_repeated_restores import FILES, change, dataset, keep_ledger, restore
from tests.server.test_restore import back_up
from tidepool.broker.backup.restore import restore_backup
from tidepool.broker.core.schema import LedgerRows, Subject, Table
from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.replication.storage import Storage
from tidepool.broker.vault.disk import Disk
from tidepool.model.job import Output
from tidepool.model.revocations import Revocation
from tidepool.model.sign_in import Provider
from tidepool.model.site_messages import KnownSave, SiteHello
from tidepool.model.spec import Bundle
from tidepool.model.views import UserRequest

broker = test_restore.broker
SECOND, THIRD = Bundle("2" * 64, 0), Bundle("3" * 64, 0)


def backup_with_dataset(pool, broker, tmp_path, **settings):
    dataset(pool, vault := Disk(tmp_path / "vault"), "d")
    put(pool, "ada", "d", FILES, **settings)
    shutil.copytree(vault.directory, (backup := back_up(pool, broker, tmp_path / "backup")).vault)
    return backup


@pytest.mark.parametrize("is_word_first", [True, False])
def test_a_version_that_is_kept_beside_a_dataset_is_private_and_bound_with_it(
    broker, tmp_path, is_word_first
):
    pool = colleagues()
    backup = backup_with_dataset(pool, broker, tmp_path, group="Lab")
    restore(pool, backup, tmp_path / "late")
    put(pool, "ada", "d", SECOND, group="Lab")
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", is_served=True)
    if is_word_first:
        put(pool, "ada", "d", THIRD, campuses=("north",))
    restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    assert [each.name for each in listed(pool, "bob")] == ["d"] * (not is_word_first)
    if not is_word_first:  # as a controller would bring it
        put(pool, "ada", "d", THIRD, campuses=("north",))
        for _, each in LedgerRows(pool.ledger.items()).rows(Table.REVOCATION, Revocation):
            pool.core.datasets.tighten_again(each.name)
    assert [each.campuses for each in listed(pool, "ada")] == [("north",)] * 2


@pytest.mark.parametrize("how", ["placed", "named", "she has left", "no merge"])
def test_an_outsiders_datasets_leave_the_group_with_her(broker, tmp_path, how):
    pool, north = Pool(), Provider("north.edu", "https://north", "pool", groups=("Physics",))
    for campus in ("north", "south"):
        pool.core.sign_ins.add(Provider(f"{campus}.edu", f"https://{campus}", "pool"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")

    def fill():
        if how != "placed":
            pool.core.sign_ins.add(north)
        pool.core.accounts.set_user(UserRequest(ADA, group="Physics"))
        put(pool, ADA, "hers", SECOND, group="Physics")

    if how != "no merge":
        fill()
        late = keep_ledger(pool, tmp_path / "late")
        restore(pool, backup, tmp_path / "first", is_served=True)
    sign_in(pool, EVE, groups=["Physics"])
    put(pool, EVE, "secret", FILES, group="Physics")
    if how == "she has left":
        sign_in(pool, EVE, groups=["Optics"])
    if how == "no merge":
        fill()
    else:
        restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    seen = [(each.name, each.group) for user in (ADA, EVE) for each in listed(pool, user)]
    assert seen == [("hers", "Physics"), ("secret", "")]


@pytest.mark.parametrize("restores", [1, 2])
def test_a_controller_that_was_off_lifts_no_limit_with_a_save_from_after_the_backup(
    broker, tmp_path, restores
):
    pool = Pool()
    job = pool.running()
    assert not pool.save(job, output=Output(), receipts=())
    backup = back_up(pool, broker, tmp_path / "backup")
    assert not pool.save(job, output=Output(), receipts=())
    stamp, record = pool.core.stamp(), pool.record(job)
    restore(pool, backup, tmp_path / "first", is_served=True)
    change(pool, job, 500)
    if restores == 2:
        asyncio.run(restore_backup(back_up(pool, broker, tmp_path / "later"), tmp_path / "second"))
        pool.ledger = dict(sound_records(Storage(tmp_path / "second/data").sqlite))
    pool.restart()
    saves = (KnownSave(job, record.committed(record.saved), record.holders),)
    pool.core.sites.connect("north-site", SiteHello("north:1", stamp, saves=saves))
    pool.flush()
    assert (pool.record(job).checkpoint, pool.record(job).time_limit) == (record.checkpoint, 500)


@pytest.mark.parametrize("array", [None, 2])
def test_a_change_from_between_the_backup_and_the_parting_is_neither_sides(broker, tmp_path, array):
    pool = Pool()
    job = pool.submit(array=array)
    backup = back_up(pool, broker, tmp_path / "backup")
    change(pool, job, 500, "hold")
    behind = keep_ledger(pool, tmp_path / "behind")
    change(pool, job, 900, "release")
    late = keep_ledger(pool, tmp_path / "late")
    restore(pool, backup, tmp_path / "first", behind, is_served=True)
    summary = restore(pool, backup, tmp_path / "second", keep_ledger(pool, tmp_path / "first"), late)
    record = pool.record(f"{job}.1" if array else job)
    assert (record.state, record.time_limit, summary.warnings) == ("queued", 900, [])


@pytest.mark.parametrize(
    "turn_up", [[("older", "newer")], [("older",), ("newer",)], [("newer",), ("older",)]]
)
def test_of_two_late_folders_the_later_word_stands(broker, tmp_path, turn_up):
    pool = colleagues()
    job = pool.submit()
    backup = backup_with_dataset(pool, broker, tmp_path)
    pool.wait(5)
    pool.core.accounts.set_user(UserRequest("ada", shares=2))
    pool.core.accounts.set_user(UserRequest("eve", shares=2, group=""))
    pool.core.groups.set_shares("Lab", 2)
    put(pool, "ada", "d", SECOND, group="Lab")
    change(pool, job, 500, "hold")
    keep_ledger(pool, tmp_path / "older")
    restore(pool, backup, tmp_path / "newer", is_served=True)
    for user in ("ada", "eve"):
        pool.core.accounts.set_user(UserRequest(user, shares=3))
    pool.core.groups.set_shares("Lab", 3)
    put(pool, "ada", "d", THIRD)
    pool.core.datasets.remove("ada", "d")
    change(pool, job, 900, "hold", "release")
    keep_ledger(pool, tmp_path / "newer")
    restore(pool, backup, path := tmp_path / "pool", is_served=True)
    pool.submit()
    for step, names in enumerate(turn_up):
        olds = [keep_ledger(pool, path), *(tmp_path / each for each in names)]
        restore(pool, backup, path := tmp_path / f"pool{step}", *olds, is_served=True)
    ada, eve = map(pool.core.accounts.get, ("ada", "eve"))
    assert (ada.shares, eve.shares, eve.group, pool.core.groups.shares("Lab")) == (3, 3, "", 3)
    assert (pool.record(job).state, pool.record(job).time_limit) == ("queued", 900)
    assert not listed(pool, "bob")


@pytest.mark.parametrize("turn_up", [["AB"], ["BA"], ["A", "B"], ["B", "A"]])
def test_a_removal_unshares_the_versions_of_every_late_folder(broker, tmp_path, turn_up):
    pool = colleagues()
    backup = backup_with_dataset(pool, broker, tmp_path, group="Lab")
    for name, files, following in (("A", SECOND, "B"), ("B", THIRD, "pool")):
        pool.wait(5)
        put(pool, "ada", "d", files, group="Lab")
        keep_ledger(pool, tmp_path / name)
        restore(pool, backup, path := tmp_path / following, is_served=True)
    pool.wait(5)
    pool.core.datasets.remove("ada", "d")
    pool.flush()
    for step, names in enumerate(turn_up):
        olds = [keep_ledger(pool, path), *(tmp_path / each for each in names)]
        restore(pool, backup, path := tmp_path / f"pool{step}", *olds, is_served=True)
    assert {each.bundle.digest for each in listed(pool, "ada")} == {SECOND.digest, THIRD.digest}
    assert not listed(pool, "bob")


@pytest.mark.parametrize("signs_in_first", [True, False])
def test_a_providers_removal_on_one_side_forgets_no_sign_in_on_the_other(broker, tmp_path, signs_in_first):
    pool = Pool()
    pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool"))
    pool.core.accounts.set_user(UserRequest(EVE, group="Physics"))
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    for name, signs_in in (("late", signs_in_first), ("first", not signs_in_first)):
        if signs_in:
            sign_in(pool, EVE, groups=["Physics"])
        else:
            pool.core.accounts.set_user(UserRequest(EVE, group="Optics"))
            pool.core.sign_ins.remove("south.edu")
        pool.wait(5)
        keep_ledger(pool, tmp_path / name)
        if name == "late":
            restore(pool, backup, tmp_path / "first", is_served=True)
    restore(pool, backup, tmp_path / "second", tmp_path / "first", tmp_path / "late")
    assert LedgerRows(pool.ledger.items()).row(Table.SUBJECT, EVE, Subject).subject
