"""A job's failures cost neither it nor others more time than they must."""

import pytest

from drills.chaos.layout import MIB, PLATFORM, Desktop, grid
from drills.chaos.program import Program
from tests.chaos.scripted import Pool
from tests.site.test_site_platforms import OTHER, drain, labs, saved_in
from tests.site.test_site_replicas import plans
from tests.site.test_site_turns import STORES
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Cause, Outcome


@pytest.mark.parametrize("campus", ["north", "south"])
def test_a_job_does_not_keep_moving_to_hosts_that_fail_its_restores(campus):
    broken = [Desktop(f"broken{n}", campus, f"{campus}-z{n}") for n in range(2)]
    pool = Pool((*labs(PLATFORM, OTHER, OTHER), *broken))
    job = saved_in(pool, "north-a")
    for each in broken:
        pool.machines[each.name].fails_restores = True
    home, closing = pool.runner(job), LabPlan("north-a", closes_at=int(pool.wall("") % 86_400) + 500)
    pool.call(lambda core: core.members.apply_plans((CampusPlan("north", labs=(closing,)),)))
    pool.until(lambda: len(pool.starts(job)) > 1)
    pool.run(50)
    assert len(pool.starts(job)) <= 5 and pool.status(job).host == home.node
    pool.machines["broken1"].fails_restores = False
    pool.until(lambda: (last := pool.starts(job)[-1]).machine.node == "broken1" and last.is_executing)
    pool.until_saved(job)


def test_a_job_that_saves_between_its_failures_is_not_put_off_for_ever_longer():
    pool = Pool((*grid("north", 1, 1), *STORES))
    job = pool.saved_job(retries=20)
    for _ in range(10):
        [worker] = pool.runner(job).agent.workers.values()
        worker._exit(Outcome(Cause.EXITED, 1))
        pool.until(lambda old=worker.run: pool.starts(job)[-1] is not old, 70)
        pool.until_saved(job)


def test_a_job_whose_failures_are_its_own_waits_no_more_than_a_minute_for_a_retry():
    pool = Pool(grid("north", 1, 1))
    job = pool.submit(Program(fail_chance=1.0), retries=20)
    for count in range(12):
        pool.until(lambda count=count: len(pool.starts(job)) > count, 80)


def test_jobs_that_wait_after_failed_starts_do_not_close_a_small_campus_to_others():
    pool = Pool((Desktop("north-a1", "north", "north-a", 2), *grid("south", 1, 1)), plans(MIB))
    drain(pool, "north-a")
    pool.until_state(pool.submit(), "running")  # on the only host that could give a second opinion
    drain(pool, "north-a", False)
    broken = pool.submit(Program(starts=False))
    pool.until(lambda: pool.starts(broken))
    pool.until_state(pool.submit(), "running", 15)
    assert pool.status(broken).state == "queued"
