"""Jobs and copies leave drained hosts and closing labs, whatever else the pool is doing."""

import pytest
from msgspec.structs import replace

from drills.chaos import worker
from drills.chaos.layout import MIB, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain, until_empty
from tests.site.test_site_replicas import start_on_north
from tidepool.model.fleet import CampusPlan, LabPlan

CLOSES_AT = 3600  # on the pool's clock, which begins at midnight
BRIEF = Program(steps=8, safe_every=0)
SLOW_TO_SAVE = replace(LONG, safe_every=20)


def closing(campus, *labs, **options):
    return CampusPlan(campus, labs=tuple(LabPlan(lab, closes_at=CLOSES_AT) for lab in labs), **options)


def hold(pool, job):
    pool.call(lambda core: core.control.hold("ada", job))


def until_closing_time(pool):
    pool.run(CLOSES_AT - 60 - pool.clock.now)


def saved_on_first_labs(pool, labs):
    """A job whose runner and holders are all in those labs."""
    others = [machine for machine in pool.machines.values() if machine.desktop.lab not in labs]
    for machine in others:
        machine.lend(False)
    pool.run(1)
    job = pool.saved_job(replace(LONG, size=64 * MIB))
    hold(pool, job)
    for machine in others:
        machine.lend(True)
    return job


def test_the_copies_of_a_held_job_leave_labs_that_close():
    labs = ("north-a", "north-b", "north-c")
    pool = Pool(grid("north", 5, 1), (closing("north", *labs),))
    job = saved_on_first_labs(pool, labs)
    until_closing_time(pool)
    assert {holder.desktop.lab for holder in pool.holders(job)} >= {"north-d", "north-e"}


def test_the_copies_of_a_held_job_cross_a_thin_uplink_when_the_whole_campus_closes():
    labs = ("north-a", "north-b", "north-c")
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)), (closing("north", *labs, uplink=2 * MIB),))
    job = saved_on_first_labs(pool, labs)
    until_closing_time(pool)
    assert len({each.desktop.lab for each in pool.holders(job)} - set(labs)) == 2


def test_a_drained_copy_moves_once_another_lab_is_on():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job()
    runner, holders = pool.runner(job), pool.holders(job)
    hold(pool, job)
    spare = next(each for each in pool.machines.values() if each not in (runner, *holders))
    runner.kill()
    spare.kill()
    pool.run(15)
    drain(pool, holders[0].node)
    pool.run(15)
    spare.start()
    until_empty(pool)


def test_a_job_leaves_a_closing_campus_for_an_open_one():
    north = closing("north", "north-a", "north-b", "north-c")
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)), (north,))
    [job] = start_on_north(pool, replace(LONG, step_seconds=10), checkpoint_every=120.0)
    until_closing_time(pool)
    assert pool.status(job).campus == "south"


@pytest.mark.parametrize("place", ["host", "campus"])
def test_a_drained_job_gets_a_slot_before_the_queue(place):
    pool = Pool((*grid("north", 3, 1), *(grid("south", 3, 1) if place == "campus" else ())))
    [job] = start_on_north(pool, SLOW_TO_SAVE)
    runner = pool.runner(job)
    pool.submit(BRIEF, array=1000)
    pool.run(5)
    for name in [runner.node] if place == "host" else ["north-a", "north-b", "north-c"]:
        drain(pool, name)
    pool.until(lambda: pool.runner(job) is not runner, 60)


def test_a_job_that_has_lost_its_host_takes_the_slot_that_was_booked_for_a_move():
    pool = Pool(grid("north", 4, 1))
    quiet = pool.saved_job(replace(LONG, safe_every=300), seconds=400)
    lost, _ = pool.saved_job(), pool.saved_job()
    drain(pool, pool.runner(quiet).node)
    pool.run(5)
    pool.runner(lost).kill()
    pool.until(lambda: pool.status(lost).epoch == 2, 10)


@pytest.mark.parametrize("controller_hears", [True, False])
def test_no_job_starts_on_a_host_that_was_drained_while_it_was_prepared(controller_hears, monkeypatch):
    pool = Pool(grid("north", 3, 1))
    monkeypatch.setattr(worker, "PREPARE_SECONDS", (10.0,))
    job = pool.submit()
    pool.run(5)
    [host] = [machine for machine in pool.machines.values() if machine.agent.workers]
    with monkeypatch.context() as patch:
        if not controller_hears:  # as when its claim and the news cross
            patch.setattr("tidepool.site.campus.CampusCore._replan", lambda *_: None)
        drain(pool, host.node)
        until_empty(pool)
        pool.run(30)
    assert [run.machine for run in pool.starts(job) if run.machine is host] == []
    assert bool(pool.starts(job)) == controller_hears


def test_no_first_copy_is_kept_on_a_host_that_was_drained_while_it_was_sent():
    pool = Pool(grid("north", 5, 1), (CampusPlan("north", host_link=MIB),))
    job = pool.submit(replace(LONG, size=32 * MIB))
    pool.run(20)
    runner = pool.runner(job)
    target = next(each for each in pool.machines.values() if each is not runner and each.port.sessions)
    drain(pool, target.node)
    until_empty(pool)
    pool.until_saved(job, 200)
    assert target not in pool.holders(job)


def test_a_job_crosses_an_uplink_if_its_copy_can_arrive_before_its_last_save_is_due():
    labs = ("north-a", "north-b", "north-c")
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)), (CampusPlan("north", uplink=2 * MIB),))
    job = saved_on_first_labs(pool, labs)
    pool.call(lambda core: core.control.release("ada", job))
    pool.until_state(job, "running")
    pool.run(CLOSES_AT - 130 - pool.clock.now)
    first = pool.starts(job)[-1]
    pool.call(lambda core: core.members.apply_plans((closing("north", *labs, uplink=2 * MIB),)))
    pool.until(lambda: pool.starts(job)[-1] is not first, 125)
