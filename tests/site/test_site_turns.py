"""Who gets a slot that comes free."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_replicas import HEAVY, LIGHT, SOUTH, cancel, has_replica, plans, start_on_north
from tidepool.model.views import ReleaseRequest

STORES = tuple(Desktop(f"store{n}", "north", f"store{n}-lab", architecture="none") for n in (1, 2))


def large_hosts(count, campus="north"):
    return tuple(Desktop(f"{campus}-big{n}", campus, f"{campus}-{n}", slots=4) for n in range(count))


def keep_busy(pool):
    """With small jobs that seldom end together."""
    for steps in (7, 9, 11, 13):
        pool.submit(Program(steps=steps, safe_every=0))
    pool.submit(Program(steps=12, safe_every=0), array=500)
    pool.run(5)


def moves(pool, jobs):
    return sum(pool.status(job).campus == "south" for job in jobs)


def test_restores_that_wait_for_special_hosts_keep_no_job_off_the_others():
    special = tuple(Desktop(f"gpu{n}", "north", "gpus", labels=("gpu",)) for n in range(3))
    pool = Pool((*special, *grid("north", 3, 1)))
    jobs = [pool.saved_job(labels=("gpu",)) for _ in special]
    for each in special:
        pool.machines[each.name].lend(False)
    pool.until(lambda: all(pool.status(job).state == "restoring" for job in jobs))
    pool.run(30)
    array = pool.submit(array=3)
    pool.until(lambda: pool.status(array).counts == {"running": 3}, 15)


@pytest.mark.parametrize("why", ["lost", "drained"])
def test_a_job_of_several_cores_gets_them_before_small_new_jobs(why):
    pool = Pool((*large_hosts(2), *STORES))
    job = pool.saved_job(cores=4)
    keep_busy(pool)
    if why == "lost":
        pool.runner(job).kill()
    else:
        pool.call(lambda core: core.drainer.set(pool.runner(job).node, True))
    pool.until(lambda: pool.status(job).epoch == 2, 30)


@pytest.mark.parametrize("why", ["lost", "drained"])
@pytest.mark.parametrize("campus", ["north", "south"])
def test_the_disk_that_is_kept_for_a_job_includes_its_copys(why, campus, monkeypatch):
    if why == "drained":  # a real host holds so small a delta in memory. A simulated one wants disk for all.
        monkeypatch.setattr("drills.chaos.worker.Worker._has_room_to_capture", lambda _: True)
    first = Desktop("a", "north", "north-lab", slots=8, spare_disk=(320 - 8 * 128) * MIB)
    second = dataclasses.replace(first, name="b", campus=campus, lab=f"{campus}-lab")
    far_stores = (Desktop(f"far{n}", "south", f"far{n}-lab", architecture="none") for n in (1, 2))
    pool = Pool((first, second, *STORES, *(far_stores if campus == "south" else ())))
    program, options = replace(LONG, size=90 * MIB), {"disk": 160 * MIB, "checkpoint": "exit"}
    job = (
        start_on_north(pool, program, **options)[0]
        if campus == "south"
        else pool.saved_job(program, **options)
    )
    for steps in range(7, 37, 2):
        pool.submit(Program(steps=steps, safe_every=0), checkpoint="exit", disk=20 * MIB)
    pool.submit(Program(steps=37, safe_every=0), checkpoint="exit", disk=20 * MIB, array=2000)
    pool.run(5)
    if why == "lost":
        pool.runner(job).kill()
    else:
        pool.call(lambda core: core.drainer.set(pool.runner(job).node, True))
    pool.until(lambda: pool.status(job).epoch == 2, 40)  # by when the first small jobs have all ended


def test_a_large_restore_does_not_wait_for_ever_on_a_host_with_one_endless_job():
    pool = Pool((*large_hosts(3), *STORES))
    job = pool.saved_job(cores=4)
    pool.saved_job()
    keep_busy(pool)
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2, 120)


def test_slots_that_were_kept_for_a_restore_open_again_when_it_is_cancelled():
    pool = Pool((*large_hosts(2), *STORES))
    job = pool.saved_job(cores=4)
    pool.saved_job()
    pool.runner(job).kill()
    pool.run(5)
    array = pool.submit(array=3)
    pool.run(30)
    assert pool.status(array).counts == {"queued": 3}
    cancel(pool, job)
    pool.until(lambda: pool.status(array).counts == {"running": 3}, 10)


def campus_of_jobs_with_replicas():
    north = tuple(dataclasses.replace(each, labels=("n",)) for each in grid("north", 4, 1))
    return Pool((*north, *SOUTH), plans(4 * MIB))


def test_the_slot_that_a_running_job_gives_up_goes_to_the_job_that_lost_its_host():
    pool = campus_of_jobs_with_replicas()
    released = start_on_north(pool, LONG, LONG, labels=("n",))
    for job in released:
        pool.call(lambda core, job=job: core.control.hold("ada", job))
    [lost] = start_on_north(pool, LONG, labels=("n",))
    healthy = start_on_north(pool, LIGHT, LIGHT, LIGHT)
    for job in released:
        pool.call(lambda core, job=job: core.control.release("ada", job, ReleaseRequest()))
    pool.until(lambda: all(has_replica(pool, job) for job in healthy))
    pool.run(30)
    pool.runner(lost).kill()
    pool.until(lambda: pool.status(lost).epoch == 2)
    pool.run(30)
    assert moves(pool, healthy) == 1


def test_a_short_pause_of_one_host_moves_no_other_job():
    pool = campus_of_jobs_with_replicas()
    [paused] = start_on_north(pool, HEAVY, labels=("n",), checkpoint_every=60.0)
    healthy = start_on_north(pool, LIGHT, LIGHT, LIGHT)
    pool.until(lambda: all(has_replica(pool, job) for job in healthy))
    runner = pool.runner(paused)
    runner.pause()
    pool.run(15)
    runner.resume()
    pool.run(30)
    assert moves(pool, healthy) == 0
