"""A pool that is down to one or two brokers keeps its ledger in etcd, and must fare as any of its size."""

import os
import shutil
import signal
import socket
import time

import pytest

from tests.server.conftest import accepted
from tests.server.test_damaged_and_copied_folders import (
    controllers,
    database_of,
    flip,
    roll_back_whole_disks,
    warnings_of,
)
from tests.server.test_newest_disk import wait_for_every_job
from tidepool.broker.peers import read_roster
from tidepool.broker.recovery import recover, start_without
from tidepool.broker.replication.process import client_endpoint
from tidepool.client import Client, ClientConfig
from tidepool.model.spec import JobSpec
from tidepool.net.addresses import split_address


def moved(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.submit(2)
    with pool.client() as client:
        client.admin.revoke_member("broker1")
    pool.pool.kill("broker1")
    pool.names.remove("broker1")
    pool.eventually(lambda: spares(pool))
    return pool


def spares(pool):
    return list((pool.folder("broker2").data / "ledger/etcd/spare").glob("*.sqlite"))


@pytest.mark.parametrize("when", ["running", "stopped", "without its files"])
def test_the_only_member_is_rebuilt_from_its_spare(brokers, when):
    pool = moved(brokers)
    pool.submit(2)
    database = database_of(pool, "broker2")
    pool.eventually(lambda: b"job-3" in database.read_bytes())
    if when == "running":
        pool.eventually(lambda: flip(database, b"job-3", 4))
    else:
        pool.pool.kill("broker2")
        flip(database, b"job-3", 4) if when == "stopped" else shutil.rmtree(database.parents[1])
        pool.pool.start("broker2")
    pool.eventually(lambda: "rebuilt from its spare" in warnings_of(pool, "broker2"))
    pool.submit(1)
    pool.check_nothing_is_lost()


def test_the_only_broker_recovers_from_a_wipe(brokers):
    pool = moved(brokers)
    pool.pool.kill("broker2")
    pool.pool.wipe("broker2")
    pool.pool.start("broker2")
    pool.wait_until_it_says("broker2", "disk is empty")
    recover(pool.folder("broker2"))
    pool.wait_until_halted("broker2")
    recover(pool.folder("broker2"))
    pool.wait_until_ready()
    with Client(ClientConfig.load(pool.folder("broker2").path / "admin.toml")) as client:
        assert not list(client.jobs())


def with_a_second(brokers):
    pool = moved(brokers)
    pool.names.insert(0, "broker1")
    pool.enrol(3)
    pool.names.remove("broker1")
    pool.pool.start("broker3")
    pool.wait_until_ready()
    return pool


def test_a_spare_does_not_outlive_its_use(brokers):
    pool = with_a_second(brokers)
    pool.eventually(lambda: not spares(pool))
    pool.submit(1)
    pool.check_nothing_is_lost()


def test_a_broker_that_has_never_voted_does_not_take_the_lead_from_the_only_voter(brokers):
    pool = moved(brokers)
    pool.names.insert(0, "broker1")
    pool.enrol(3)
    pool.names.remove("broker1")
    [first] = pool.pool.select(["broker2"])
    with socket.create_server(split_address(client_endpoint(pool.folder("broker3").address))):
        pool.pool.start("broker3")  # whose member cannot start, as its port is taken
        pool.eventually(lambda: "broker3" in read_roster(pool.folder("broker3")).newcomers)
        os.kill(pid := pool.pool.process(first).pid, signal.SIGSTOP)  # and not its etcd
        time.sleep(10)
        os.kill(pid, signal.SIGCONT)
        pool.submit(1, "broker2")
        assert "Leading in term" not in pool.log("broker3")
        assert spares(pool)


def test_the_first_of_two_goes_on_alone_after_a_move(brokers):
    pool = with_a_second(brokers)
    pool.pool.kill("broker3")
    with pool.client("broker2", patience=15) as client:
        pool.acknowledged["alone"] = client.submit(JobSpec(("true",), name="alone"), inputs=[__file__])
    pool.pool.start("broker3")
    pool.wait_until_ready()
    pool.check_nothing_is_lost()

    pool.pool.kill("broker2")  # which may only be cut off, and going on alone
    time.sleep(5)
    with pool.client("broker3", patience=3) as client:
        assert not accepted(lambda: client.submit(JobSpec(("true",))))
    assert "waits for broker2" in pool.status("broker3")["state"]


def test_what_the_first_took_alone_comes_back_though_the_second_gave_it_up_in_turn(brokers):
    pool = with_a_second(brokers)
    pool.pool.kill("broker3")
    old = {name: pool.photograph(name) for name in controllers(pool)}  # so that none knows of the next job
    pool.submit(1, "broker2")
    pool.pool.kill("broker2", *old)
    roll_back_whole_disks(pool, old)
    start_without(pool.folder("broker3"), ["broker2"])
    pool.pool.start("broker3", *old)
    pool.submit(1, "broker3")
    assert len(set(pool.acknowledged.values())) == len(pool.acknowledged)
    pool.pool.start("broker2")
    wait_for_every_job(pool)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="922: the first may only be cut off")
def test_the_second_of_two_goes_on_alone(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    pool.pool.kill("broker1")
    with pool.client("broker2", patience=8) as client:
        assert accepted(lambda: client.submit(JobSpec(("true",))))
