"""What went badly once is not taken to last for ever."""

import dataclasses
from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_replicas import cancel
from tests.site.test_site_turns import STORES
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Cause


@pytest.mark.parametrize("cut", [0, 1])
def test_a_restore_comes_from_the_holder_that_its_new_host_can_reach(cut):
    pool = Pool((*grid("north", 2, 1), *STORES), (CampusPlan("north", host_link=10 * MIB),))
    spare = pool.machines["north-b1"]
    spare.kill()
    job = pool.saved_job(replace(LONG, size=30 * MIB), checkpoint_every=600.0)
    spare.start()
    pool.run(5)
    pool.cut([spare.node], [STORES[cut].name])
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2, 30)


def test_saves_quicken_once_the_holders_that_slowed_them_are_replaced():
    runner, *others = grid("north", 5, 1)
    limited = [dataclasses.replace(each, daily_writes=200 * MIB) for each in others[:2]]
    pool = Pool((dataclasses.replace(runner, labels=("r",)), *limited, *others[2:]))
    for each in others[2:]:
        pool.machines[each.name].kill()
    job = pool.saved_job(labels=("r",))
    pool.until(lambda: pool.status(job).reason_code == "saves_slowed")
    for plain, slow in zip(others[2:], limited, strict=True):
        pool.machines[plain.name].start()
        pool.run(2)
        pool.machines[slow.name].kill()
    pool.run(20)
    pool.until_saved(job, 10)
    assert pool.status(job).reason == ""


def test_saves_quicken_once_the_jobs_that_filled_their_link_have_gone():
    runner = dataclasses.replace(grid("north", 1, 1)[0], slots=8)
    pool = Pool((runner, *STORES), (CampusPlan("north", labs=(LabPlan("north-a", link=MIB),)),))
    program = replace(LONG, size=8 * MIB, delta_size=8 * MIB)
    job, *others = [pool.submit(program, checkpoint="exit") for _ in range(8)]
    pool.run(900)
    pool.until_saved(job, 400)
    cancel(pool, *others)
    pool.until_saved(job, 80)


def two_small_campuses(uplink, labs=2):
    desktops = (*grid("north", labs, 6), *grid("south", labs, 6))
    return Pool(desktops, (CampusPlan("north", uplink=uplink), CampusPlan("south", uplink=uplink)))


@pytest.mark.parametrize("uplink", [MIB, 120 * MIB])
@pytest.mark.parametrize("steps", [10, 1000])
def test_a_campus_of_two_labs_fills_with_jobs_that_save_nothing(steps, uplink):
    pool = two_small_campuses(uplink)
    array = pool.submit(Program(steps=steps, safe_every=0), array=500)
    pool.until(lambda: pool.status(array).counts.get("running", 0) >= 22, 150)


def test_a_small_campus_still_holds_back_jobs_whose_first_copies_fill_its_uplink():
    pool = two_small_campuses(MIB, labs=1)
    array = pool.submit(replace(LONG, size=64 * MIB), array=500)
    pool.run(150)
    assert 2 <= pool.status(array).counts["running"] <= 4


def test_saves_go_on_while_the_two_holders_cannot_reach_each_other():
    pool = Pool((*grid("north", 1, 1), *STORES))
    job = pool.saved_job()
    pool.cut([STORES[0].name], [STORES[1].name])
    for _ in range(3):
        pool.until_saved(job, 30)


def test_failures_on_one_host_do_not_keep_a_job_from_the_rest_of_its_lab_for_long():
    pool = Pool(grid("north", 1, 2))
    blocker = pool.submit(replace(LONG, steps=3000))
    pool.until_state(blocker, "running")
    freed = pool.runner(blocker)
    job = pool.submit(Program(fail_chance=1.0), retries=30)
    pool.until(lambda: len(pool.starts(job)) == 8 and pool.status(job).state == "queued", 1000)
    cancel(pool, blocker)
    pool.until(lambda: len(pool.starts(job)) > 8, 30)
    assert pool.starts(job)[8].machine is freed


@pytest.mark.parametrize(("program", "runs"), [(Program(fail_chance=1.0), 2), (Program(starts=False), 7)])
def test_a_failed_job_waits_for_a_busy_lab_and_does_not_repeat_where_it_failed(program, runs):
    pool = Pool(grid("north", 3, 2))
    others = [pool.saved_job() for _ in range(6)]
    for other in others:
        if pool.runner(other).desktop.lab == "north-a":
            cancel(pool, other)
    job = pool.submit(program)
    pool.run(900)
    pool.jobs_linger = False
    pool.until_state(job, "failed", 400)
    assert len(pool.starts(job)) <= runs


@pytest.mark.parametrize("away", ["drained", "off"])
def test_retries_do_not_wait_for_a_lab_that_is_away_and_the_verdict_does(away):
    pool = Pool(grid("north", 2, 1))
    other = pool.machines["north-b1"]
    drain(pool, "north-b") if away == "drained" else other.power_off()
    pool.run(20)
    job = pool.submit(Program(fail_chance=1.0), retries=2)
    pool.run(90)
    assert (len(pool.starts(job)), pool.status(job).state) == (3, "queued")
    drain(pool, "north-b", False) if away == "drained" else other.start()
    pool.until_state(job, "failed", 60)
    assert [each.machine for each in pool.starts(job)[3:]] == [other]


def test_a_job_that_has_run_well_no_longer_keeps_long_away_from_where_it_failed():
    pool = Pool(grid("north", 3, 1))
    *others, broken = pool.machines.values()
    broken.trouble, broken.has_been_broken = Cause.HOST_FAULT, True
    for machine in others:
        machine.lend(False)
    job = pool.submit()
    state = pool.controllers["north-site"].core._campuses["north"].state
    pool.until(lambda: job in state.jobs and state.health.retry_at(state.jobs[job]) < inf, 60)
    pool.until(lambda: max(state.health._jobs[job].until.values()) > state.clock.now + 200, 9000)
    others[0].lend(True)
    pool.until_state(job, "running")
    pool.run(70)
    assert not state.health.avoids(state.jobs[job], state.fleet.hosts[broken.node])
