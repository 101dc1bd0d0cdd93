"""Ways in which the ledger still loses writes, or stops. Each has a file in journal/bugs/."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_trust import restart_a_running_pool
from tidepool.broker.recovery import start_without
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def accepted(submit):
    try:
        return submit()
    except TidepoolError:
        return None


@open_bug("bug 311: nothing is admitted until most desktops return")
def test_a_pool_takes_jobs_after_a_power_cut_with_one_host_back_in_each_lab():
    pool = Pool()
    restart_a_running_pool(pool, new=["north", "south"])
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}1" for lab in "abc"))
    pool.wait(3600)
    assert accepted(pool.submit)


@open_bug("bug 315: a rollback that no node can prove goes unnoticed")
def test_no_id_is_given_twice_after_a_rollback_of_every_disk():
    pool = Pool()
    earlier = pool.ledger.copy()
    lost = pool.submit()
    pool.ledger = earlier
    pool.restart()
    restart_a_running_pool(pool, new=["north", "south"])
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}{number}" for lab in "abc" for number in "12"))
    pool.wait(5)
    assert accepted(pool.submit) != lost


@open_bug("bug 315: giving up brokers that are only cut off makes two pools")
def test_two_groups_of_brokers_never_both_take_jobs(brokers):
    pool = brokers(3)
    pool.submit(1)
    pool.pool.pause("broker2", "broker3")
    start_without(pool.folder("broker1"), ["broker2", "broker3"])
    with pool.client("broker1") as client:
        first = accepted(lambda: client.submit(JobSpec(("true",))))
    pool.pool.kill("broker1", *(node.name for node in pool.pool.nodes if node.name not in pool.names))
    pool.pool.resume("broker2", "broker3")
    with pool.client("broker2", "broker3") as client:
        assert not (first and accepted(lambda: client.submit(JobSpec(("true",)))))
