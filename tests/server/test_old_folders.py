"""A restore finds the old broker's folder in whatever state it is, and clears its own way."""

import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from tests.broker_core.harness import Pool
from tests.server.test_restore import back_up, broker  # noqa: F401
from tidepool.broker.backup import restore as restoring
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.ledger.sqlite import create
from tidepool.broker.replication.storage import Storage
from tidepool.broker.vault.disk import Disk
from tidepool.cli.backup import restore
from tidepool.config.node_file import NodeFile
from tidepool.node.create import found_pool


@pytest.fixture
def old(broker, tmp_path, monkeypatch):  # noqa: F811
    """Its ledger has one job, and the backup beside it has none."""

    async def is_stopped(_):
        pass

    monkeypatch.setattr(restoring, "_require_stopped", is_stopped)
    back_up(pool := Pool(), broker, tmp_path / "backup")
    pool.submit()
    create(Storage(broker.data).sqlite, with_checksum(pool.ledger.items()))
    Disk(broker.data / "vault")
    return broker.path


def restored(path, backup=None):
    done = CliRunner().invoke(restore, [str(backup or path.with_name("backup")), str(path)])
    return f"{done.output}{done.exception or ''}"


@pytest.mark.parametrize("name", ["broker", "new"])
def test_a_folder_that_has_lost_its_keys_is_read(old, name):
    shutil.rmtree(old / "credentials")
    assert "Restored 1 job" in restored(old.with_name(name))


def test_a_folder_that_has_lost_its_data_is_moved_aside(old):
    shutil.rmtree(old / "data")
    assert "Restored 0 jobs" in restored(old)


def test_a_vault_that_cannot_be_opened_costs_only_its_files(old):
    (old / "data/vault/users").rmdir()
    (old / "data/vault/users").touch()
    said = restored(old)
    assert "Restored 1 job" in said and "broker.old-1 cannot be read" in said


def test_another_pools_folder_is_neither_moved_nor_read(old):
    other = found_pool(old.with_name("other"), "first", "north", NodeFile("127.0.0.1:7700"))
    (other.data / "vault").mkdir(parents=True)
    assert "is not empty" in restored(other.path)
    assert "Restored 1 job" in restored(old)
    assert not list((other.data / "vault").iterdir())


@pytest.mark.parametrize("step", ["Disk", "_salvage_all", "complete"])
def test_a_restore_that_was_killed_can_be_repeated(old, monkeypatch, step):
    def die(*_):
        raise SystemExit

    with monkeypatch.context() as patch:
        patch.setattr(restoring, step, die)
        assert "Restored" not in restored(old)
    assert "Restored 1 job" in restored(old)


def test_a_restore_that_fails_gives_its_room_back(old, monkeypatch):
    def fill(*_):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(restoring, "_salvage_all", fill)
    assert "No space left" in restored(old)
    assert not (old / "data").exists() and (old.with_name("broker.old-1") / "data/ledger").is_dir()


def test_a_link_still_leads_to_the_same_disk(old):
    (disk := old.with_name("disk")).mkdir()
    old.symlink_to(old.rename(disk / "folder"))
    assert "Restored 1 job" in restored(old)
    assert old.is_symlink() and sorted(each.name for each in disk.iterdir()) == ["folder", "folder.old-1"]


def test_a_mount_point_keeps_its_old_folders_inside(old, monkeypatch):
    monkeypatch.setattr(Path, "is_mount", lambda path: path == old)
    for number in (1, 2):
        assert "Restored 1 job" in restored(old)
        assert (old / f"old-{number}/data/ledger").is_dir()
    assert not (old / "old-2/old-1").exists()


def test_a_backup_inside_the_old_folder_is_refused_before_anything_moves(old):
    backup = old.with_name("backup").rename(old / "backup")
    assert "Move it elsewhere first" in restored(old, backup)
    assert backup.is_dir()
