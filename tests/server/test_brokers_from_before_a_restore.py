import asyncio

from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.backup.restore import restore_backup
from tidepool.broker.backup.take import take_backup
from tidepool.broker.peers import RETIRED, read_roster


def test_a_restored_broker_adopts_no_roster_from_brokers_that_joined_after_its_backup(brokers, tmp_path):
    pool = brokers(1)
    (backup := BackupFolder(tmp_path / "backup")).prepare()
    asyncio.run(take_backup(pool.folder("broker1"), backup))
    pool.grow(3)
    pool.wait_until_ready()
    pool.pool.kill("broker1")
    (path := pool.folder("broker1").path).rename(tmp_path / "old")
    asyncio.run(restore_backup(backup, path))
    pool.pool.start("broker1")

    def has_adopted():
        return read_roster(pool.folder("broker1")).replicated

    pool.eventually(lambda: has_adopted() or all(RETIRED in pool.log(name) for name in pool.names[1:]))
    assert not has_adopted()
