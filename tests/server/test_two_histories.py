"""A broker that has gone on, or back, without the rest of the pool is found out."""

import asyncio
import shutil
from functools import partial
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from tests.server.conftest import use_new_admin_token
from tests.server.test_damaged_and_copied_folders import controllers, roll_back_whole_disks
from tests.server.test_group_commit import leading
from tests.server.test_newest_disk import wait_for_every_job
from tidepool.broker.api.mount import api_routes
from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.echo import Echo
from tidepool.broker.recovery import recover, start_without
from tidepool.broker.signer import Signer
from tidepool.client.deployment import join_pool
from tidepool.model.errors import TidepoolError
from tidepool.model.views import Role
from tidepool.node.tokens import JoinToken


async def test_a_lone_broker_that_resumes_from_a_snapshot_hears_a_controller_before_it_takes_a_job():
    async with leading() as (leadership, _):
        await leadership.call(lambda core: core.accounts.add_token("ann", "token"))
        echo, app, asked = Echo(), web.Application(), asyncio.Event()
        echo.channels.add(Mock(send=lambda _: asked.set()))  # a link that died with the snapshot
        echo.heard()  # just before the snapshot
        app.add_routes(api_routes(leadership, None, None, echo))

        async def dial_again():
            await asked.wait()
            later = Signer(bytes(32)).stamp(leadership.stamp.sequence + 1, leadership.stamp.term)
            leadership.commit_loop().apply(lambda core: core.sites.witness(later))
            echo.heard()

        controller = asyncio.create_task(dial_again())
        async with TestServer(app) as server, aiohttp.ClientSession() as session:
            job, token = {"spec": {"command": ["true"]}}, {"Authorization": "Bearer token"}
            answer = await session.post(server.make_url("/v1/jobs"), json=job, headers=token)
            assert "lost writes" in await answer.text()
        await controller


def test_brokers_that_were_given_up_while_cut_off_share_no_id_halt_the_pool_and_lose_no_job(brokers):
    pool = brokers(3)
    pool.submit(1)
    pool.wait_until_ready()
    pool.pool.kill(*controllers(pool), "broker1")  # so that no controller or client is the witness
    pool.submit(1, "broker2", "broker3")
    pool.eventually(lambda: "Removing the member" in pool.log("broker2") + pool.log("broker3"))
    pool.pool.pause("broker2", "broker3")
    start_without(pool.folder("broker1"), ["broker2", "broker3"])
    pool.pool.start("broker1", *controllers(pool))
    pool.submit(1, "broker1")
    assert len(set(pool.acknowledged.values())) == 3
    pool.pool.resume("broker2", "broker3")
    pool.wait_until_halted("broker1")  # the old leader may halt first, when there is nothing to recover
    recover(pool.folder("broker1"))
    wait_for_every_job(pool)


def test_a_restore_asks_the_administrators_client_about_a_revocation_that_no_controller_heard(
    brokers, tidepool, tmp_path
):
    pool = brokers(1)
    ada, folder, admin = (
        tmp_path / "ada.toml",
        pool.folder("broker1").path,
        partial(tidepool, config=pool.pool.client_file),
    )
    ada.write_text(admin("token", "user", "ada").stdout)
    admin("backup", "take", folder, tmp_path / "backup")
    stamps = [pool.folder(name).data / "stamp.json" for name in controllers(pool)]
    pool.eventually(lambda: all(each.exists() for each in stamps))
    pool.pool.kill(*controllers(pool))
    admin("revoke", "--user", "ada")
    pool.pool.kill("broker1")
    shutil.rmtree(folder)
    admin("backup", "restore", tmp_path / "backup", folder)
    pool.pool.start("broker1", *controllers(pool))
    pool.eventually(
        lambda: "waits for" not in pool.status("broker1")["state"] and pool.status("broker1")["leader"]
    )
    assert not pool.status("broker1")["ready"]
    assert "repeat any lost `revoke`" in admin("brokers").stdout


def test_only_the_node_that_a_restore_took_back_can_repeat_its_join(brokers, tidepool, tmp_path):
    pool = brokers(1, hosts=1)
    folder, [host] = pool.folder("broker1").path, pool.pool.with_role(Role.HOST)
    tidepool("backup", "take", folder, tmp_path / "backup")
    taken = (backup := BackupFolder(tmp_path / "backup")).read()
    backup.commit(replace(taken, records=[each for each in taken.records if not each[0].endswith(host.name)]))
    pool.pool.kill("broker1")
    shutil.rmtree(folder)
    tidepool("backup", "restore", tmp_path / "backup", folder)
    use_new_admin_token(pool.pool)
    pool.pool.start("broker1")
    with pool.client() as client:
        pool.eventually(lambda: list(client.hosts()))
        token = JoinToken.decode(client.admin.add_join_token(host.grant))
    with pytest.raises(TidepoolError, match="Another machine"):
        join_pool(tmp_path / "stranger", token, host.name, host.settings)
    assert join_pool(pool.folder(host.name).path, token, host.name, host.settings).name == host.name


def test_a_local_pool_comes_up_again_with_the_token_that_a_recovery_gave_it(brokers):
    pool = brokers(1)
    pool.submit(1)
    old, [site] = {"broker1": pool.photograph("broker1")}, controllers(pool)
    pool.pool.kill(site)
    pool.submit(1)
    (stamp := pool.folder(site).data / "stamp.json").unlink(missing_ok=True)
    pool.pool.start(site)
    pool.eventually(stamp.exists)  # so it knows of that job
    roll_back_whole_disks(pool, old)
    pool.pool.start("broker1")
    pool.wait_until_it_says("broker1", "lost writes")
    pool.pool.kill(site)
    for _ in range(2):  # the halt, and then the wait for a controller
        recover(pool.folder("broker1"))
        pool.eventually(lambda: not (pool.folder("broker1").data / "recover").exists())
    pool.eventually(lambda: "new token" in pool.log("broker1"))
    pool.grow(1)
    with pool.client() as client:
        assert client.admin.members()
