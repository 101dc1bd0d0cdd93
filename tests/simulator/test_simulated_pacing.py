"""Where drafts go and how often jobs are saved, in pools whose budgets bind."""

from statistics import fmean

import pytest
from msgspec.structs import replace

from drills.scenario import MB, Churn, Hosts
from drills.simulator.costs import Costs
from drills.simulator.slices import new_pool
from tests.simulator.test_simulated_costs import CALM, with_jobs, with_writes
from tidepool.policy.tuning import Tuning

HOT = with_jobs(CALM, length=(9e4,), working_set=150 * MB, change_time=5.0)
NORTH = replace(HOT, campuses=HOT.campuses[:1], load=replace(HOT.load, running=6), duration=9e4)


def with_links(scenario, rate):
    [campus] = scenario.campuses
    labs = tuple(replace(lab, link=rate) for lab in campus.labs)
    return replace(scenario, campuses=(replace(campus, labs=labs),))


def run(scenario, seconds, seed=1):
    pool = new_pool(scenario, seed, Tuning(), Costs())
    pool.run(seconds)
    return pool, list(pool._servers.campuses["north"].state.jobs.values())


def work_at_risk_after_a_lost_neighbour(seed):
    """As a share of the time between saves. Without drafts it would be over a half."""
    pool, jobs = run(with_links(NORTH, 2 * MB), 4 * 3600, seed)
    job = next(job for job in jobs if job.save.neighbour and not job.save.neighbour.holder_of.get(job.id))
    lost, runs = job.save.neighbour, [each.record.runner.host for each in jobs]
    pool._servers.campuses["north"].host_died(lost, pool.clock.now)
    pool.desktops[lost.name].power_off("test")
    pool.run(pool.clock.now + 600)
    ages = []
    for _ in range(60):
        pool.run(pool.clock.now + 30)
        ages.append(pool.accounts_by_job[job.id].kept - float(pool.protected(job.id).root))
    assert job.record.runner.host in runs and job.save.neighbour not in (None, lost)
    return fmean(ages) / job.pace.interval


@pytest.mark.parametrize("seed", range(1, 5))
def test_on_thin_links_a_lost_neighbour_is_soon_replaced_from_the_runner(seed):
    assert work_at_risk_after_a_lost_neighbour(seed) < 1 / 4


def test_drafts_go_to_a_holder_with_no_job_when_only_disks_bind():
    pool, jobs = run(with_writes(with_links(NORTH, 600 * MB), 20e9), 3600)
    assert all(job.pace.drafts_to in job.save.holders for job in jobs)
    assert not any(pool.desktops[job.pace.drafts_to.name].runs for job in jobs)


def test_a_host_that_has_written_its_budget_for_other_reasons_is_given_less():
    def written_by_holder(before):
        pool, jobs = run(with_writes(with_links(NORTH, 600 * MB), 19e9), 1700)
        hardware = pool.desktops[jobs[0].save.holders[0].name].hardware
        hardware.written += before
        pool.run(2 * 3600)
        since = hardware.written
        pool.run(6 * 3600)
        return hardware.written - since

    assert written_by_holder(30e9) < written_by_holder(0) / 2


def test_saves_are_not_put_off_to_spare_disks_that_write_far_more_for_other_reasons():
    def interval(before):
        pool, jobs = run(with_writes(with_links(NORTH, 600 * MB), 19e9), 1700)
        for desktop in pool.desktops.values():
            desktop.hardware.written += before
        pool.run(2 * 3600)
        return fmean(job.pace.interval for job in jobs)

    assert interval(300e9) < 1.5 * interval(0)


def test_a_host_of_one_core_saves_its_job_less_often():
    intervals = [
        fmean(job.pace.draft_interval or job.pace.interval for job in run(scenario, 1800)[1])
        for cores in (1, 4)
        for scenario in [replace(with_links(NORTH, 600 * MB), hosts=Hosts(cores=cores), churn=Churn())]
    ]
    assert intervals[0] > 2 * intervals[1]


def test_a_link_is_not_kept_for_a_holder_that_is_reading_back():
    large = with_jobs(CALM, length=(9e4,), state=(3000 * MB,), working_set=30 * MB, change_time=5.0)
    large = replace(large, campuses=large.campuses[:1], load=replace(large.load, running=10), duration=9e4)
    pool, _ = run(with_writes(with_links(large, 250 * MB), 1e14), 1800)
    before = [(job.saves, job.saving_seconds) for job in pool.accounts.jobs]
    pool.run(3600)
    saves = sum(job.saves - then for job, (then, _) in zip(pool.accounts.jobs, before, strict=True))
    seconds = sum(
        job.saving_seconds - then for job, (_, then) in zip(pool.accounts.jobs, before, strict=True)
    )
    assert saves > 50 and seconds / saves < 1.2 * 3000 / 200
