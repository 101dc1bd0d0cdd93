"""Brokers join and leave with no wait between the manual's steps."""

import os
import random
import shutil
import signal
import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.server.conftest import accepted
from tidepool.broker.peers import read_roster
from tidepool.broker.recovery import start_without
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.node.checked_file import write_checked


def files_of(pool, name):
    vault = pool.folder(name).data / "vault"
    return {file.relative_to(vault) for file in vault.glob("users/*/inputs/*/[0-9a-f]*")}


def test_the_only_broker_can_be_erased_as_soon_as_it_is_revoked(brokers, tmp_path):
    pool = brokers(2)
    pool.submit(3)
    (tmp_path / "data").write_bytes(random.Random(1).randbytes(9 << 20))
    pool.pool.kill("broker2")
    with pool.client("broker1") as client:
        inputs = client.upload([tmp_path / "data"])
        pool.acknowledged["large"] = client.submit(JobSpec(("true",), name="large", inputs=inputs))
        pool.pool.start("broker2")
        pool.wait_until_ready()
        client.admin.revoke_member("broker1")
    pool.pool.kill("broker1")
    assert files_of(pool, "broker2") == files_of(pool, "broker1")
    shutil.rmtree(pool.folder("broker1").data)
    pool.check_nothing_is_lost("broker2")
    pool.pool.kill("broker2")
    pool.pool.start("broker2")
    pool.check_nothing_is_lost("broker2")


def test_a_running_broker_is_not_revoked_while_its_heir_is_away(brokers):
    pool = brokers(1)
    pool.enrol(2)
    with pool.client("broker1") as client, pytest.raises(TidepoolError, match="Start broker2") as refusal:
        client.admin.revoke_member("broker1")
    assert refusal.value.code is Code.CONFLICT
    pool.submit(1, "broker1")


def test_brokers_that_have_joined_and_do_not_run_stop_nothing(brokers, tmp_path):
    pool = brokers(1)
    pool.enrol(3)
    pool.eventually(lambda: "broker2 and broker3" in str(pool.status("broker1").get("warnings")))
    pool.pool.kill("broker1")
    pool.pool.start("broker1")
    (tmp_path / "data").write_text("needs a majority")
    with pool.client("broker1", patience=30) as client:
        client.upload([tmp_path / "data"])
    pool.submit(1, "broker1")
    pool.grow(3)
    pool.wait_until_ready()
    pool.pool.kill("broker1")
    pool.check_nothing_is_lost("broker2")


def test_a_broker_that_has_joined_etcd_and_does_not_run_is_no_part_of_a_majority(brokers, tmp_path):
    pool = brokers(3)
    pool.wait_until_ready()
    pool.enrol(4)
    pool.eventually(lambda: all("broker4" in read_roster(pool.folder(n)).brokers for n in pool.names[:2]))
    pool.pool.kill("broker3")
    (tmp_path / "data").write_text("needs a majority")
    with pool.client("broker1", "broker2", patience=30) as client:
        client.upload([tmp_path / "data"])
    assert files_of(pool, "broker1") == files_of(pool, "broker2") != set()
    pool.pool.start("broker4")
    pool.eventually(lambda: not read_roster(pool.folder("broker1")).newcomers)


@pytest.mark.parametrize("stopped", [["broker1", "broker2"], ["broker2"]], ids=["both", "one"])
def test_a_broker_that_was_revoked_and_still_has_its_seat_can_be_given_up(brokers, stopped):
    pool = brokers(3)
    pool.submit(1)
    pool.wait_until_ready()
    pool.pool.kill("broker3", *stopped)
    roster = read_roster(pool.folder("broker2"))
    left = {name: address for name, address in roster.brokers.items() if name != "broker3"}
    # As if the revocation had been announced just before the others stopped.
    announced = replace(roster, version=roster.version + 1, brokers=left)
    write_checked(pool.folder("broker2").path / "brokers.json", announced, 0o644)
    pool.pool.start(*stopped)
    pool.wait_until_it_says("broker1", "--without broker3")
    pool.eventually(lambda: accepted(lambda: start_without(pool.folder("broker2"), ["broker3"])))
    pool.check_nothing_is_lost("broker1", "broker2")


def test_the_heir_goes_on_if_the_old_broker_dies_just_after_its_revocation(brokers):
    pool = brokers(2)
    pool.submit(2)
    pool.wait_until_ready()
    pool.pool.kill("broker1")
    never_leaves = (
        "import runpy; from tidepool.broker.replication.upkeep import Upkeep; "
        "Upkeep._is_revoked = lambda *_: False; runpy.run_module('tidepool.cli', run_name='__main__')"
    )
    command = [sys.executable, "-c", never_leaves, "broker", "run", pool.folder("broker1").path]
    with subprocess.Popen(command, start_new_session=True) as old, pool.client(patience=0) as client:

        def is_revoked():
            accepted(lambda: client.admin.revoke_member("broker1"))
            return "broker1" not in read_roster(pool.folder("broker2")).brokers

        try:
            pool.eventually(is_revoked)
        finally:
            os.killpg(old.pid, signal.SIGKILL)
    pool.check_nothing_is_lost("broker2")
    pool.submit(1, "broker2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="309: it cannot tell that no move began")
def test_brokers_that_joined_under_0_4_and_never_ran_stop_nothing(brokers):
    pool = brokers(1)
    pool.enrol(3)
    first = pool.folder("broker1")
    pool.eventually(lambda: len(read_roster(first).brokers) == 3)
    pool.pool.kill("broker1")
    write_checked(first.path / "brokers.json", replace(read_roster(first), replicated=True), 0o644)
    pool.pool.start("broker1")
    pool.eventually(lambda: (now := pool.status("broker1"))["leader"] or "--without" in now["state"])
    assert pool.status("broker1")["leader"]
