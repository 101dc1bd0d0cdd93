"""A disk that was given up, and has the only copy of a write, is never erased, and ends the halt."""

import asyncio
import os
import signal
import time
from contextlib import suppress

import pytest

from tests.broker_core.harness import Pool
from tests.server.test_damaged_and_copied_folders import controllers, roll_back_whole_disks
from tests.server.test_ledger_open_bugs import accepted, open_bug
from tidepool.broker.core.jobs import SUBMISSION_COUNTER
from tidepool.broker.ledger.gateway import open_gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.recovery import recover, start_without
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.process import client_endpoint
from tidepool.broker.replication.storage import Storage
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import AskVerdicts
from tidepool.client import Client
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.net.tls import Credentials, client_context


def lose_the_newest_disk(pool, survivors):
    """Those that are left found a generation that lacks some jobs."""
    pool.submit(1)
    pool.wait_until_ready()
    old = {name: pool.photograph(name) for name in survivors}
    pool.wait_until_ready()
    pool.submit(2)
    [site] = controllers(pool)
    pool.pool.kill(site)
    (stamp := pool.folder(site).data / "stamp.json").unlink(missing_ok=True)
    pool.pool.start(site)
    pool.eventually(stamp.exists)  # so it is a witness of those jobs
    pool.pool.kill(*pool.names)
    roll_back_whole_disks(pool, old)
    start_without(pool.folder(survivors[0]), set(pool.names) - set(survivors))


def set_aside(pool):
    return list((pool.folder("broker1").data / "ledger").glob("set-aside-*"))


@pytest.mark.parametrize("returns", ["after the halt", "before the halt", "to a cold start"])
@pytest.mark.parametrize("count", [2, 3])
def test_the_newest_disk_is_put_back(brokers, count, returns):
    pool = brokers(count)
    lose_the_newest_disk(pool, survivors := pool.names[1:])
    pool.pool.pause(*controllers(pool))
    pool.pool.start(*survivors)
    pool.leader()
    if returns == "before the halt":
        pool.pool.start("broker1")
        pool.eventually(lambda: set_aside(pool))
    pool.pool.resume(*controllers(pool))
    if returns != "before the halt":
        pool.eventually(lambda: any("lost writes" in pool.status(name)["state"] for name in survivors))
        if returns == "to a cold start":
            pool.pool.kill(*survivors)
        pool.pool.start("broker1", *(survivors if returns == "to a cold start" else ()))
    pool.submit(1)
    pool.check_nothing_is_lost()


def test_a_disk_that_returns_after_its_loss_was_accepted_is_kept_and_undoes_nothing(brokers):
    pool = brokers(2)
    lose_the_newest_disk(pool, ["broker2"])
    pool.pool.start("broker2")
    pool.wait_until_it_says("broker2", "lost writes")
    recover(pool.folder("broker2"))
    pool.eventually(lambda: not (pool.folder("broker2").data / "recover").exists())
    pool.acknowledged = {"job-0": pool.acknowledged["job-0"]}
    pool.submit(1, "broker2")
    pool.pool.start("broker1")
    pool.eventually(lambda: set_aside(pool))
    pool.pool.kill(*pool.names)
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()
    assert set_aside(pool)


def test_a_ledger_in_doubt_has_no_file_deleted_for_a_number_that_it_skipped():
    pool, question = Pool(), AskVerdicts((Namespace.of_job("ada", "7"),))
    pool.submit()
    pool.restart()
    pool.core._outbox.skip(SUBMISSION_COUNTER, 100)
    assert question.put_to(pool.core).verdicts[0].gone
    pool.core.trust.begin(copied=False)
    assert not question.put_to(pool.core).verdicts[0].gone


async def remove_member(pool, name):
    keys, endpoint = pool.folder(name).data / "ledger/keys", client_endpoint(pool.folder("broker1").address)
    tls = client_context(Credentials(keys / "ca.pem", keys / "member.pem", keys / "member.key"))
    async with open_gateway(tls, None, lambda: [endpoint]) as gateway:
        for member in await Cluster(gateway).members():
            if member.broker == pool.folder(name).address:
                with suppress(Unanswered):
                    await Cluster(gateway).remove(member)
                return False
    return True


def test_a_member_that_heard_of_its_own_removal_is_not_called_damaged(brokers):
    pool = brokers(3)
    pool.wait_until_ready()
    [node] = pool.pool.select(["broker3"])
    os.kill(pool.pool.process(node).pid, signal.SIGSTOP)  # and not its etcd
    pool.eventually(lambda: asyncio.run(remove_member(pool, "broker3")))
    pool.submit(5, "broker1")
    pool.pool.kill(*pool.names)
    damage, storage = [], Storage(pool.folder("broker3").data)
    storage.on_damage = damage.append
    asyncio.run(storage.salvage({}))
    assert not damage


def test_a_revocation_by_the_ledger_that_gives_way_still_holds(brokers):
    pool = brokers(2)
    with pool.client() as client:
        client.admin.set_user("ann")
        anns = client.admin.add_token("ann")
    lose_the_newest_disk(pool, ["broker2"])
    pool.pool.pause(*controllers(pool))
    pool.pool.start("broker2")
    pool.leader()
    with Client(pool.config("broker2")) as client:
        client.admin.revoke_user("ann")
    pool.pool.resume(*controllers(pool))
    pool.wait_until_it_says("broker2", "lost writes")
    pool.pool.start("broker1")
    pool.submit(1)
    pool.check_nothing_is_lost()
    with Client(anns) as client, pytest.raises(TidepoolError) as refusal:
        list(client.jobs())
    assert refusal.value.code is Code.UNAUTHENTICATED


@open_bug("bug 921: a ledger that its controller has confirmed does not give way")
def test_the_newest_disk_is_put_back_after_only_a_client_knew_of_its_jobs(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.pool.kill(*controllers(pool))
    old = {"broker2": pool.photograph("broker2")}
    with pool.client(patience=20) as client:
        job = client.submit(JobSpec(("true",)))
        pool.pool.kill(*pool.names)
        roll_back_whole_disks(pool, old)
        start_without(pool.folder("broker2"), {"broker1"})
        pool.pool.start("broker2", *controllers(pool))
        pool.eventually(lambda: "has connected" in pool.log("broker2"))
        time.sleep(8)  # for the roll call, as any request would show this client's stamp
        if accepted(lambda: client.status(job)):
            pytest.fail("the job was to be lost")
        pool.wait_until_it_says("broker2", "lost writes")
        pool.pool.start("broker1")
        pool.eventually(lambda: set_aside(pool))
        time.sleep(15)
        assert accepted(lambda: client.status(job))
