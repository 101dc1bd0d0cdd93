"""Usage is what was used, however briefly."""

import pytest

from tests.broker_core.harness import Pool


@pytest.mark.parametrize(("before", "ran"), [(0, 0.2), (0.5, 0.25), (0.875, 0.25), (0.25, 2.5)])
def test_a_job_is_charged_what_it_ran_wherever_the_ticks_fall(before, ran):
    pool = Pool()
    pool.wait(1)
    pool.wait(before)
    job = pool.running()
    pool.wait(ran)
    assert not pool.end(job)
    pool.wait(2)
    users = pool.core.meter.report(pool.core.accounts.get("ada"), None, None).users
    assert sum(each.slot_seconds for each in users) == pytest.approx(ran)
