"""Ways in which the ledger still loses writes, or stops. Each has a file in journal/bugs/."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_trust import restart_a_running_pool
from tidepool.model.errors import TidepoolError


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
def test_a_pool_does_not_go_on_without_a_job_after_a_rollback_of_every_disk():
    pool = Pool()
    earlier = pool.ledger.copy()
    lost = pool.submit()
    pool.ledger = earlier
    pool.restart()
    restart_a_running_pool(pool, new=["north", "south"])
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}{number}" for lab in "abc" for number in "12"))
    pool.wait(5)
    assert pool.record(lost) or not accepted(pool.submit)
