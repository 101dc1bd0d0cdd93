"""What a restore and the revocations after it promise, beyond the walk through them in acceptance/."""

import asyncio
import errno
import os
import shutil
from contextlib import closing

import pytest

from tests.broker_core.harness import Pool, refused
from tidepool.broker.backup import folder
from tidepool.broker.backup.folder import Backup, BackupFolder
from tidepool.broker.backup.restore import restore_backup
from tidepool.broker.enrolment import next_certificate
from tidepool.broker.ledger.interface import read_all
from tidepool.broker.ledger.sqlite import SqliteLedger
from tidepool.broker.recovery import Notes
from tidepool.broker.replication.storage import Storage
from tidepool.config.node_file import NodeFile
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.views import Member, Role
from tidepool.net.identity import Identity
from tidepool.node.authority import holder_of, new_key, public_key_of
from tidepool.node.create import certify, fingerprint, found_pool
from tidepool.node.folder import Layout


@pytest.fixture
def broker(tmp_path):
    return found_pool(tmp_path / "broker", "first", "north", NodeFile("127.0.0.1:7700"))


def back_up(pool, broker, path):
    target, files = BackupFolder(path), broker.credentials
    target.prepare()
    texts = (each.read_text() for each in (Layout(broker.path).settings, files.key, files.certificate))
    target.commit(Backup(0.0, list(pool.ledger.items()), broker.identity, *texts, broker.pool_keys()))
    return target


def restore(pool, backup, path):
    async def restored():
        await restore_backup(backup, path)
        with closing(SqliteLedger(Storage(Layout(path).data).sqlite)) as ledger:
            return dict(await read_all(await ledger.take()))

    pool.ledger = asyncio.run(restored())
    del pool.ledger["doubt/pool"]  # as controllers do. An administrator's word skips ids by itself.
    pool.restart()


def test_restores_that_know_nothing_of_each_other_share_no_id_and_no_era(broker, tmp_path):
    pool, ids, eras = Pool(), set(), set()
    for backup in [back_up(pool, broker, tmp_path / day) for day in ("monday", "tuesday")]:
        restore(pool, backup, tmp_path / f"from-{backup.path.name}")
        ids.add(pool.submit())
        eras.add(pool.core.era)
    assert (len(ids), len(eras)) == (2, 2)


def test_a_backup_that_cannot_be_written_to_is_restored(broker, tmp_path, monkeypatch):
    def read_only(path, *_):
        raise OSError(errno.EROFS, "Read-only file system", path)

    pool = Pool()
    job = pool.submit()
    backup = back_up(pool, broker, tmp_path / "backup")
    monkeypatch.setattr(folder, "write_file", read_only)
    restore(pool, backup, tmp_path / "new")
    assert int(pool.submit()) > int(job) + 10**9


def test_nodes_that_a_restore_forgot_can_be_revoked_before_they_return(broker, tmp_path):
    pool = Pool()
    refused(Code.NOT_FOUND, pool.core.members.revoke, "stolen")
    restore(pool, back_up(pool, broker, tmp_path / "backup"), tmp_path / "new")
    refused(Code.NOT_FOUND, pool.core.members.revoke, "north")
    assert pool.core.members.revoke("stolen").revoked
    pool.flush()
    pool.restart()
    pool.connect("north")
    pool.say("north", site.Stranger("stolen", "annex", None), site.Stranger("honest", "annex", None))
    assert pool.core.members.require("honest").lab == "annex"
    refused(Code.FORBIDDEN, pool.core.members.require, "stolen")
    refused(Code.CONFLICT, pool.core.sites.recognise, "stolen", "north")


def test_a_renewal_changes_no_key_role_or_lab(broker):
    keys, key = broker.pool_keys(), public_key_of(new_key())
    holder = holder_of(
        certify(keys, Identity(Role.HOST, "desk", "north", "annex"), key, None), keys.authority
    )
    for known_key in ("", fingerprint(key)):  # a member that a recovery took back has none
        member = Member("desk", Role.HOST, "north", "annex", known_key)
        assert holder_of(next_certificate(keys, member, *holder), keys.authority) == holder
    for namesake in (
        Member("desk", Role.HOST, "north", "annex", "another key"),
        Member("desk", Role.HOST, "north", "library"),
        Member("desk", Role.SITE, "north"),
    ):
        refused(Code.FORBIDDEN, next_certificate, keys, namesake, *holder)
    refused(Code.FORBIDDEN, holder_of, keys.authority, keys.authority)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_recover_by_root_gives_a_wiped_folder_to_the_brokers_user(broker):
    shutil.rmtree(broker.data, ignore_errors=True)
    os.chown(broker.path, 4321, 4321)
    Notes(broker).ask_for_recovery()
    assert broker.data.stat().st_uid == 4321
