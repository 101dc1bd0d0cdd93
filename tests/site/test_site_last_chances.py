"""Work is given up only once nothing else can keep it."""

import pytest
from msgspec.structs import replace

from drills.chaos.disk import Disk
from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_networks import pool_of
from tests.site.test_site_replicas import LIGHT, NORTH, SOUTH, cancel, plans, start_on_north, switch_off
from tidepool.host.core.pace import Backoff
from tidepool.model.fleet import CampusPlan, LabPlan


def on_a_small_host(size):
    """Returns the pool, its job and the larger hosts, which are not lent."""
    small = Desktop("small", "north", "north-d", spare_disk=40 * MIB)
    pool = Pool((*grid("north", 3, 1), small), imitates_snapshots=True)
    *roomy, _ = pool.machines.values()
    for machine in roomy:
        machine.lend(False)
    pool.run(5)
    return pool, pool.submit(replace(LONG, size=size, step_seconds=10), memory=256 * MIB), roomy


@pytest.mark.parametrize("shrinks", [False, True], ids=["fits in its unused disk", "has shrunk"])
def test_a_job_whose_snapshot_found_no_room_is_saved_where_it_is_if_it(monkeypatch, shrinks):
    monkeypatch.setattr(Backoff, "_next_gap", lambda *_: 200.0)  # as after a long pause
    pool, job, roomy = on_a_small_host((240 if shrinks else 70) * MIB)
    pool.run(300)
    [run] = pool.starts(job)
    if shrinks:
        run.program = replace(run.program, size=MIB)
    for machine in roomy:
        machine.lend(True)
    pool.until_saved(job, 300)
    assert pool.starts(job) == [run]


def test_a_new_controller_keeps_an_ended_jobs_checkpoint_while_its_replica_is_off():
    pool = Pool((*NORTH, *SOUTH), plans(4 * MIB))
    [job] = start_on_north(pool, LIGHT, checkpoint_every=60.0)
    records, far = pool.oracle.records, [pool.machines[each.name] for each in SOUTH]
    pool.until(lambda: any((job, records[job].checkpoint) in each.disk.synced for each in far), 300)
    pool.run(2)
    for machine in pool.machines.values():
        machine.lend(False)  # so that none exports it
    pool.run(1)
    cancel(pool, job)
    pool.run(2)
    switch_off(pool, "south")
    (controller := pool.controllers["north-site"]).process.kill()
    for each in NORTH:
        pool.machines[each.name].replace_disk(Disk())
        pool.machines[each.name].start()
    controller.start()
    pool.run(200)
    for each in far:
        each.start()
        each.lend(True)
    pool.until(lambda: pool.reached["an ended job's checkpoint was kept"])


@pytest.mark.parametrize("left", [100, 230, 300])
def test_a_drain_near_a_time_limit_ends_by_that_limit(left):
    pool = Pool()
    job = pool.saved_job(time_limit=1000.0)
    runner = pool.runner(job)
    pool.run(990 - left)
    drain(pool, runner.node)
    pool.until(lambda: not runner.agent.workers, left + 15 if left < 240 else 15)


@pytest.mark.parametrize("way", ["relay", "thin labs"])
def test_every_job_is_saved_before_a_restart_over_a_slow_way(way):
    desktops = grid("north", 3, 1)
    names = [each.lab for each in desktops]
    labs = tuple(LabPlan(name, link=2 * MIB) for name in names if way != "relay")
    plan = CampusPlan("north", restarts_at=2000, relay_link=2 * MIB, labs=labs)
    pool = pool_of(desktops, (plan,), closed=names if way == "relay" else (), save_cost_seconds=100.0)
    program = replace(LONG, size=20 * MIB, delta_size=20 * MIB)
    array = pool.submit(program, array=3, checkpoint_every=5000.0)
    pool.run(1999 - pool.clock.now)
    assert max(pool.status(f"{array}.{task}").at_risk_seconds for task in range(3)) < 600
