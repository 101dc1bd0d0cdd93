"""Usage is what was used, however briefly."""

import pytest

from tests.broker_core.harness import Pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 817: usage is sampled")
def test_a_job_that_runs_between_two_ticks_is_charged():
    pool = Pool()
    pool.wait(1)
    job = pool.running()
    pool.wait(0.2)
    assert not pool.end(job)
    pool.wait(2)
    users = pool.core.meter.report(pool.core.accounts.get("ada"), None, None).users
    assert sum(each.slot_seconds for each in users) == pytest.approx(0.2)
