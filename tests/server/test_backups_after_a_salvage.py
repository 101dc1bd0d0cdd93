"""Only a broker that has yet to get the salvaged output needs the restored one for a backup."""

import asyncio

import pytest
from msgspec.structs import replace

from tidepool.broker.backup import take
from tidepool.broker.backup.folder import BackupFolder
from tidepool.node.checked_file import write_checked


def test_a_broker_needs_the_restored_one_until_that_has_filled_its_vault(brokers, tmp_path, monkeypatch):
    def awaited(name):
        def read(*arguments, **_):
            raise LookupError(arguments[-1])

        monkeypatch.setattr(take, "Reader", read)
        with pytest.raises(LookupError) as caught:
            asyncio.run(take.take_backup(pool.folder(name), BackupFolder(tmp_path / "backup")))
        return caught.value.args[0]

    pool = brokers(2)
    pool.wait_until_ready()
    pool.pool.kill("broker2")
    [file] = (folder := pool.folder("broker2")).path.glob("*/pool.json")
    write_checked(file, replace(folder.pool_keys(), salvaged_to="broker1"), 0o600)
    assert awaited("broker2") == "broker1"
    pool.pool.start("broker2")
    pool.eventually(lambda: not awaited("broker2"))
