"""Real brokers are killed, paused, wiped and put back from old copies. Nothing acknowledged may be lost."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tidepool.broker.forwarding import FORWARDS_AT_ONCE
from tidepool.broker.recovery import recover, start_without
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role


def assert_refuses(pool, name, words):
    with pool.client(name, patience=0) as client, pytest.raises(TidepoolError, match=words) as refusal:
        client.submit(JobSpec(("true",)))
    assert refusal.value.code is Code.UNAVAILABLE


def submit_during(pool, fault):
    stop = threading.Event()

    def keep_submitting():
        while not stop.is_set():
            pool.submit(5)

    load = threading.Thread(target=keep_submitting)
    load.start()
    try:
        fault()
    finally:
        stop.set()
        load.join()


def test_a_lone_broker_keeps_what_it_acknowledged_through_kills(brokers):
    pool = brokers(1)

    def kill_twice():
        for _ in range(2):
            pool.wait_for_more_jobs()
            pool.pool.kill("broker1")
            pool.pool.start("broker1")

    submit_during(pool, kill_twice)
    pool.check_nothing_is_lost()


@pytest.mark.parametrize("hosts", [0, 1])
def test_a_lone_broker_on_an_old_disk_halts_until_it_is_recovered(brokers, hosts):
    pool = brokers(1, hosts)
    pool.submit(3)
    old = pool.photograph("broker1")
    pool.pool.kill("broker1")
    earlier = pool.log("broker1").count("has connected")  # none, if the controller was slow to start
    pool.pool.start("broker1")  # a new term, which the controller hears of and the old copy lacks
    pool.eventually(lambda: pool.log("broker1").count("has connected") > earlier)
    with pool.client() as client:
        lost = client.submit(JobSpec(("true",)))
    pool.pool.kill("broker1")
    pool.restore("broker1", old)
    pool.pool.start("broker1")

    pool.wait_until_it_says("broker1", "lost writes")
    assert_refuses(pool, "broker1", "broker recover")
    pool.eventually(lambda: "lost writes" in pool.log("broker1"))
    recover(pool.folder("broker1"))
    pool.submit(3)
    pool.check_nothing_is_lost()
    assert lost not in pool.acknowledged.values()


def test_a_controller_that_restarts_still_shows_a_broker_what_it_has_lost(brokers):
    pool = brokers(1)
    (site,) = (node.name for node in pool.pool.with_role(Role.SITE))
    stamp = pool.folder(site).data / "stamp.json"
    old = pool.photograph("broker1")
    for _ in range(2):  # the first that it stores may be from before the photograph
        stamp.unlink(missing_ok=True)
        pool.submit(1)
        pool.eventually(stamp.exists)
    pool.pool.kill("broker1", site)
    pool.restore("broker1", old)
    pool.pool.start("broker1", site)
    pool.wait_until_it_says("broker1", "lost writes")


def test_a_pool_grows_under_load_and_its_first_broker_is_then_not_special(brokers):
    pool = brokers(1)
    pool.submit(20)
    before_growing = pool.photograph("broker1")
    pool.grow(2)
    pool.submit(5, "broker2")
    submit_during(pool, lambda: pool.grow(3))
    pool.pool.kill("broker1")
    pool.submit(5)

    pool.restore("broker1", before_growing)
    pool.pool.start("broker1")
    pool.eventually(lambda: (pool.folder("broker1").data / "ledger" / "etcd").exists())
    pool.wait_until_ready()
    pool.check_nothing_is_lost("broker1")


def test_power_cuts_at_each_step_of_growing_lose_nothing(brokers):
    pool = brokers(1)
    pool.enrol(3)
    pool.submit(20)  # it carries on alone until the others are running
    for step in ("Moving the ledger", "Founding generation", "Voting in generation"):
        seen = pool.log("broker1").count(step)
        pool.pool.launch(pool.pool.nodes)
        pool.eventually(
            lambda step=step, seen=seen: (
                pool.log("broker1").count(step) > seen or pool.status("broker3")["ready"]
            )
        )
        pool.pool.kill(*pool.names)
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


def test_a_joined_broker_without_etcd_names_the_package(brokers, tidepool):
    pool = brokers(1)
    pool.enrol(2)
    done = tidepool("broker", "run", pool.folder("broker2").path, check=False, env={"PATH": "/nonexistent"})
    assert done.returncode != 0
    assert "apt install etcd-server" in done.stderr


def test_the_leader_is_killed_and_paused_under_load(brokers):
    pool = brokers(3)

    def faults():
        for fault, repair in ((pool.pool.kill, pool.pool.start), (pool.pool.pause, pool.pool.resume)):
            leader = pool.leader()
            fault(leader)
            pool.wait_for_more_jobs()
            repair(leader)
            pool.wait_until_ready()
            pool.wait_for_more_jobs()

    submit_during(pool, faults)
    for name in pool.names:
        pool.check_nothing_is_lost(name)


@pytest.mark.parametrize("disk", ["old", "wiped"])
def test_a_bad_disk_and_a_lagging_one_never_make_a_quorum(brokers, disk):
    """Left to itself, etcd forms a quorum of these two and loses all 100 writes."""
    pool = brokers(3)
    old = pool.photograph("broker2")
    pool.pool.pause("broker3")
    pool.submit(100, "broker1", "broker2")
    pool.pool.kill(*pool.names)
    if disk == "old":
        pool.restore("broker2", old)
    else:
        pool.pool.wipe("broker2")

    pool.pool.start("broker2", "broker3")
    pool.wait_until_it_says("broker3", "waits for broker1, ")
    assert_refuses(pool, "broker3", "--without broker1")
    pool.pool.start("broker1")
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


def test_the_pool_returns_by_itself_after_losing_power_under_load_with_one_disk_wiped(brokers):
    pool = brokers(3)

    def power_cut():
        pool.eventually(lambda: len(pool.acknowledged) > 50)
        leader = pool.leader()
        pool.pool.kill(*pool.names)
        pool.pool.wipe(leader)
        pool.pool.start(*pool.names)

    submit_during(pool, power_cut)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


def test_two_empty_disks_need_an_administrators_word(brokers):
    pool = brokers(3)
    pool.submit(10)
    pool.pool.kill(*pool.names)
    pool.pool.wipe("broker1", "broker2")
    pool.pool.start(*pool.names)
    pool.wait_until_it_says("broker3", "The disks of broker1 and broker2 are empty")
    start_without(pool.folder("broker3"), ["broker1", "broker2"])
    pool.wait_until_ready()


NEVER_PROMOTED = """import asyncio, sys
from tidepool.broker.replication.cluster import Cluster
async def promote(*_):
    print("It waits to be promoted", file=sys.stderr, flush=True)
    await asyncio.Event().wait()
Cluster.promote = promote
"""


def test_one_disk_that_is_lost_as_another_broker_takes_its_seat_stops_nothing(brokers, tmp_path, monkeypatch):
    pool = brokers(3)
    pool.wait_until_ready()
    pool.submit(5)
    pool.pool.kill("broker1")
    (tmp_path / "sitecustomize.py").write_text(NEVER_PROMOTED)
    with monkeypatch.context() as patched:
        patched.setenv("PYTHONPATH", str(tmp_path))
        pool.pool.start("broker1")
    pool.eventually(lambda: "It waits to be promoted" in pool.log("broker1"))
    pool.submit(5, "broker2")
    pool.pool.kill("broker1", "broker3")
    pool.pool.wipe("broker3")
    pool.pool.start("broker1", "broker3")
    pool.wait_until_ready()
    assert "had no vote" in pool.log("broker1")
    pool.submit(1)
    pool.check_nothing_is_lost()


def test_a_broker_that_is_gone_for_good_is_given_up_and_replaced(brokers):
    pool = brokers(3)
    pool.submit(10)
    pool.pool.kill(*pool.names)
    pool.pool.start("broker2", "broker3")
    pool.wait_until_it_says("broker2", "waits for broker1, ")
    with pytest.raises(TidepoolError, match="not one of this pool's brokers"):
        start_without(pool.folder("broker2"), ["broker9"])
    start_without(pool.folder("broker2"), ["broker1"])
    with pool.client() as client:
        client.admin.revoke_member("broker1")

    pool.grow(4)
    pool.names.remove("broker1")
    pool.wait_until_ready()
    pool.pool.kill("broker2")
    pool.submit(10)
    pool.check_nothing_is_lost("broker4")


def test_a_revoked_leader_stands_down(brokers):
    pool = brokers(3)
    revoked = pool.leader()
    with pool.client() as client:
        client.admin.revoke_member(revoked)
    pool.wait_until_it_says(revoked, "revoked")
    pool.names.remove(revoked)
    pool.submit(5)
    pool.check_nothing_is_lost()


def test_a_revoked_first_broker_hands_the_ledger_to_the_second(brokers):
    pool = brokers(2)
    pool.submit(10)
    with pool.client() as client:
        client.admin.revoke_member("broker1")
    pool.wait_until_it_says("broker1", "revoked")
    pool.pool.kill("broker1")
    pool.submit(5, "broker2")
    pool.check_nothing_is_lost("broker2")


def test_a_dead_broker_is_not_waited_for_when_a_second_restarts(brokers):
    pool = brokers(3)
    pool.pool.kill("broker1")
    pool.eventually(lambda: any("gave up its seat" in pool.log(name) for name in pool.names))
    pool.submit(10)
    pool.pool.kill("broker2")
    pool.pool.start("broker2")
    pool.check_nothing_is_lost()


def test_a_crowd_that_waits_through_a_follower_sees_each_end(brokers):
    pool = brokers(3)
    pool.submit(1)
    job, follower = pool.acknowledged["job-0"], min(set(pool.names) - {pool.leader()})
    answers = []
    with pool.client(follower) as client, ThreadPoolExecutor(crowd := 2 * FORWARDS_AT_ONCE) as threads:

        def wait():
            for view in client.watch(job, refresh=30):
                answers.append(view.state)

        waits = [threads.submit(wait) for _ in range(crowd)]
        pool.eventually(lambda: len(answers) >= 2 * crowd)
        client.cancel(job)
    assert not any(each.exception() for each in waits)
    assert answers.count("cancelled") == crowd
