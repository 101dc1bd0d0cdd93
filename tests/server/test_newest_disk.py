"""A disk that was given up, and has the only copy of a write, is never erased, and ends the halt."""

import asyncio
import os
import signal
from contextlib import suppress

import pytest

from tests.broker_core.harness import Pool
from tests.server.conftest import accepted
from tests.server.test_damaged_and_copied_folders import controllers, roll_back_whole_disks
from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.backup.restore import verify_backup
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.recovery.trust import past_lost_numbers
from tidepool.broker.core.schema import Table
from tidepool.broker.ledger.gateway import open_gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.recovery import recover, start_without
from tidepool.broker.replication import lineage
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.process import client_endpoint
from tidepool.broker.replication.storage import Storage
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import AskVerdicts
from tidepool.cli import backup as commands
from tidepool.client import Client
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Holding
from tidepool.model.site_messages import Heard, Tell, ToCampus
from tidepool.model.spec import JobSpec
from tidepool.model.views import UserRequest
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


def wait_for_every_job(pool, *names):
    with pool.client(*names) as client:
        pool.eventually(lambda: len(list(client.jobs())) >= len(pool.acknowledged))
    pool.check_nothing_is_lost(*names)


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


def test_a_disk_that_returns_after_its_loss_was_accepted_brings_its_jobs_and_undoes_nothing(brokers):
    pool = brokers(2)
    lose_the_newest_disk(pool, ["broker2"])
    pool.pool.start("broker2")
    pool.wait_until_halted("broker2")
    recover(pool.folder("broker2"))
    pool.eventually(lambda: not (pool.folder("broker2").data / "recover").exists())
    pool.submit(1, "broker2")
    pool.pool.start("broker1")
    pool.eventually(lambda: set_aside(pool))
    pool.pool.kill(*pool.names)
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    wait_for_every_job(pool)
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


def lose_a_job_that_only_its_client_knows_of(pool, client, inputs):
    """Returns it once the controller has confirmed the second broker's ledger, which lacks it."""
    pool.wait_until_ready()
    pool.pool.kill(*controllers(pool))
    old = {"broker2": pool.photograph("broker2")}
    inputs.write_text("irreplaceable")
    job = client.submit(JobSpec(("true",), name="job-0"), inputs=[inputs])
    pool.pool.kill(*pool.names)
    roll_back_whole_disks(pool, old)
    start_without(pool.folder("broker2"), {"broker1"})
    pool.pool.start("broker2", *controllers(pool))
    pool.wait_until_it_says("broker2", "leading")
    return job


def test_the_newest_disk_is_put_back_after_only_a_client_knew_of_its_jobs(brokers, tmp_path):
    pool = brokers(2)
    with pool.client(patience=20) as client:
        pool.acknowledged["job-0"] = lose_a_job_that_only_its_client_knows_of(pool, client, tmp_path / "in")
        [site] = controllers(pool)
        pool.pool.kill(site, "broker2")  # a second cold start must not hide that it took nothing
        pool.pool.start(site, "broker2")
        pool.wait_until_it_says("broker2", "leading")
        assert not accepted(lambda: client.status(pool.acknowledged["job-0"]))
    pool.wait_until_it_says("broker2", "lost writes")
    pool.pool.start("broker1")
    pool.submit(1)  # so the controller's stamp of the ledger that gave way has not halted it
    pool.check_nothing_is_lost()


@pytest.mark.parametrize("is_revoked", [False, True], ids=["given up", "revoked too"])
def test_a_ledger_that_took_a_job_stays_and_takes_in_the_others(brokers, tmp_path, is_revoked):
    pool = brokers(2)
    with pool.client() as client:
        lost = pool.acknowledged["job-0"] = lose_a_job_that_only_its_client_knows_of(
            pool, client, tmp_path / "in"
        )
    pool.submit(1, "broker2")
    if is_revoked:
        with pool.client("broker2") as client:
            client.admin.revoke_member("broker1")
    pool.pool.start("broker1")
    [file] = pool.eventually(lambda: set_aside(pool))
    if not is_revoked:
        wait_for_every_job(pool)
    backup = BackupFolder(tmp_path / "backup")
    with pytest.raises(TidepoolError, match="Stop it first"):
        commands.take.callback(pool.folder("broker1").path, backup.path, file)
    pool.pool.kill("broker1")
    commands.take.callback(pool.folder("broker1").path, backup.path, file)
    summary = asyncio.run(verify_backup(backup))
    assert (summary.jobs, summary.lost, summary.vault_bytes > 0) == (1, [], True)
    assert Table.SUBMISSION.key(lost) in dict(backup.read().records)
    if is_revoked:
        pool.pool.kill("broker2")
        commands.merge.callback(backup.path, pool.folder("broker2").path)
        pool.pool.start("broker2")
        wait_for_every_job(pool, "broker2")
        commands.take.callback(pool.folder("broker2").path, tmp_path / "whole")  # so it has the inputs too


def founded_from(pool):
    records = list(pool.ledger.items())
    pool.ledger |= lineage.before_doubt(records, is_from_sqlite=False) | past_lost_numbers(records, 0)
    pool.ledger |= lineage.note_substance(records, pool.ledger.items())
    pool.restart()


@pytest.mark.parametrize("takes", ["nothing", "a job", "a user"])
def test_only_a_ledger_that_took_nothing_gives_way_and_only_once(takes):
    pool = Pool()
    old = pool.ledger.copy()
    pool.submit()
    newer, stamp, pool.ledger = list(pool.ledger.items()), pool.core.stamp(), old
    founded_from(pool)
    pool.connect("north")
    pool.wait(60)
    if takes == "a job":
        pool.submit()
    elif takes == "a user":
        pool.core.accounts.set_user(UserRequest("zoe"))
    pool.flush()
    given = pool.core.stamp()
    pool.core.sites.witness(stamp)
    pool.flush()
    halted = list(pool.ledger.items())
    assert lineage.supersedes(newer, halted) == (takes == "nothing")
    pool.ledger = dict(lineage.give_way(halted, newer))
    founded_from(pool)
    pool.core.sites.witness(given)
    assert bool(pool.core.halted) == (takes != "nothing")
    pool.core.trust.witness_mirror("another", 10**6)
    pool.flush()
    assert not lineage.supersedes(halted, list(pool.ledger.items()))


def test_a_believed_ledger_has_no_file_deleted_that_a_given_up_broker_numbered():
    pool = Pool()
    removed = pool.submit()
    pool.core.control.cancel("ada", removed)
    pool.core.control.remove("ada", removed)
    pool.flush()
    founded_from(pool)
    namespaces = (
        *(Namespace.of_job("ada", job) for job in (removed, "2")),
        Namespace.of_inputs("ada", "0" * 64, 1),
    )
    verdicts = AskVerdicts(namespaces).put_to(pool.core).verdicts
    assert [each.gone for each in verdicts] == [True, False, False]


def test_hosts_keep_the_copies_of_such_a_job_however_long_the_pool_goes_on():
    pool = Pool()
    founded_from(pool)

    def is_kept_after(hours):
        pool.restart()
        pool.wait(1)
        pool.wait(hours * 3600)
        pool.connect("north", "south")
        batches = pool.say("north", Heard("north-b1", Holding("2", "run", 1)))
        parcels = (each for batch in batches for _, each in batch.messages if isinstance(each, ToCampus))
        [news] = [item.order for parcel in parcels for item in parcel.items if isinstance(item, Tell)]
        return news.may_return

    assert is_kept_after(200)
    pool.submit()
    assert is_kept_after(167) and is_kept_after(2000)


def test_a_saved_job_is_stopped_while_its_broker_is_given_up_and_then_resumes(brokers):
    pool = brokers(2, 3)
    pool.wait_until_ready()
    pool.submit(1)
    pool.pool.kill("broker2")
    with pool.client("broker1") as client:
        job = client.submit(JobSpec(("sleep", "600"), checkpoint_every=1.0))
        pool.eventually(lambda: client.status(job).saved_checkpoint > 1)
        before = client.status(job)
    pool.pool.kill("broker1")
    start_without(pool.folder("broker2"), ["broker1"])
    pool.pool.start("broker2")
    pool.wait_until_halted("broker2")
    recover(pool.folder("broker2"))
    pool.submit(1, "broker2")
    with pool.client("broker2") as client:
        pool.eventually(lambda: all(h.room and h.room.slots == h.offer.slots for h in client.hosts()))
        pool.pool.start("broker1")
        pool.eventually(lambda: job in [each.id for each in client.jobs()])
        pool.eventually(lambda: client.status(job).state in ("running", "held"))
        assert client.history(job).instances[-1].resumed_from >= before.saved_checkpoint
