"""A third copy on another campus."""

from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.model.fleet import CampusPlan, LabPlan

NORTH = grid("north", 3, 2)
SOUTH = grid("south", 3, 2)


def plans(uplink, *labs):
    return CampusPlan("north", uplink=uplink, labs=labs), CampusPlan("south", uplink=uplink)


def start_on_north(pool, *programs, **options):
    south = [machine for machine in pool.machines.values() if machine.desktop.campus == "south"]
    for machine in south:
        machine.lend(False)
    pool.run(1)
    jobs = [pool.saved_job(program, **options) for program in programs]
    for machine in south:
        machine.lend(True)
    pool.run(1)
    return jobs


def has_replica(pool, job):
    return any(key[0] == job for each in SOUTH for key in pool.machines[each.name].disk.written)


def switch_off(pool, prefix):
    for name, machine in pool.machines.items():
        if name.startswith(prefix):
            machine.power_off()


def test_jobs_that_are_cheap_to_save_outlive_their_campus_and_its_controller():
    pool = Pool((*NORTH, *SOUTH), plans(4 * MIB))
    light, heavy = (
        replace(LONG, size=4 * MIB, delta_size=1000),
        replace(LONG, size=64 * MIB, delta_size=64 * MIB),
    )
    *cheap, dear = start_on_north(pool, light, light, heavy, checkpoint_every=20.0)
    pool.until(lambda: all(has_replica(pool, job) for job in cheap))
    pool.until_saved(cheap[-1])
    pool.run(5)
    assert not has_replica(pool, dear)
    switch_off(pool, "north")
    pool.controllers["north-site"].process.kill(silently=True)
    pool.until(lambda: all(pool.starts(job)[-1].machine.desktop.campus == "south" for job in cheap), 30)
    pool.until(lambda: all(pool.status(job).campus == "south" for job in cheap), 330)


def test_no_save_waits_for_a_replica_and_none_costs_a_second_write():
    pool = Pool((*NORTH, *SOUTH))
    [job] = start_on_north(pool, LONG)
    pool.until(lambda: has_replica(pool, job))
    pool.until_saved(job)
    before = pool.oracle.records[job].version
    for _ in range(3):
        pool.until_saved(job, 7)
    assert pool.oracle.records[job].version == before + 3
    pool.cut([each.name for each in SOUTH])
    for _ in range(3):
        pool.until_saved(job, 7)
    pool.heal()
    pool.finish(job)
    pool.until_clean(400)


def test_displaced_jobs_get_another_campus_s_slots_before_new_jobs():
    pool = Pool((*NORTH, *SOUTH), plans(4 * MIB), replica_share=0.0)
    big = replace(LONG, size=48 * MIB)
    on_north = start_on_north(pool, *[big] * 6, checkpoint_every=60.0)
    on_south = [pool.saved_job(checkpoint_every=60.0) for _ in SOUTH]
    backlog = pool.submit(array=6)
    displaced = [job for job in on_north if pool.status(job).lab == "north-a"]
    switch_off(pool, "north-a")
    pool.run(120)
    for job in on_south[:2]:
        pool.call(lambda core, job=job: core.control.cancel("ada", job))
    pool.until(lambda: all(pool.status(job).state == "running" for job in displaced), 15)
    assert pool.status(backlog).counts == {"queued": 6}


def test_copies_are_sent_ahead_of_a_closing_only_if_the_jobs_will_not_fit_at_home():
    for jobs, is_sent in ((6, True), (3, False)):
        closing = LabPlan("north-a", closes_at=2 * 3600)
        pool = Pool(
            (*NORTH, *SOUTH), plans(8 * MIB, closing), replica_share=0.0, send_ahead_seconds=3 * 3600.0
        )
        started = start_on_north(pool, *[LONG] * jobs, checkpoint_every=30.0)
        pool.run(120)
        for job in started:
            assert has_replica(pool, job) == (is_sent and pool.status(job).lab == "north-a")
