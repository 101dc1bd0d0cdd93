"""After a restore, a job's latest save may be only on holders that are away."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_trust import give_back, lose_saves


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 314: a job goes on from an older state")
def test_a_job_does_not_start_afresh_before_the_holders_of_a_lost_save_are_heard():
    pool = Pool()
    job = f"{pool.submit(array=1)}.0"
    *_, save = lose_saves(pool, job, 3)
    pool.report("north", "north-a1")
    if pool.open("north", 1) == [job] and not pool.claim(job, "north-a1"):
        pool.save(job)
    assert give_back(pool, job, save, "south-b1").saved == save.saved
