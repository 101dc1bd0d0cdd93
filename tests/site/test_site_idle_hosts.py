"""No job waits beside a host that could serve it."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, PLATFORM, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_platforms import OTHER, drain, labs, saved_in
from tidepool.model.fleet import CampusPlan, LabPlan


def test_a_drained_job_moves_to_a_host_that_just_fits_it():
    pool = Pool((*grid("north", 3, 1), Desktop("tight", "north", "north-d", spare_disk=80 * MIB)))
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    pool.run(30)
    pool.machines["tight"].lend(False)
    program = replace(LONG, size=96 * MIB, delta_size=MIB // 2, step_seconds=1.5)
    job = pool.saved_job(program, disk=128 * MIB, checkpoint_every=3.0)
    for _ in range(2):  # so that its holders have no slot
        pool.submit(replace(LONG, safe_every=0))
    pool.run(10)
    pool.machines["tight"].lend(True)
    pool.call(lambda core: core.drainer.set(pool.status(job).host, True))
    pool.until(lambda: pool.status(job).host == "tight", 130)


def test_a_released_job_keeps_no_far_slot_that_cannot_resume_it():
    pool = Pool((*labs(PLATFORM, OTHER, OTHER), *labs(OTHER, campus="south")))
    job = saved_in(pool, "north-a")
    pool.call(lambda core: core.control.hold("ada", job))
    pool.until_state(job, "held")
    for lab in "abc":
        drain(pool, f"north-{lab}")
    pool.run(5)
    pool.call(lambda core: core.control.release("ada", job))
    pool.until_state(job, "restoring")
    pool.until_state(pool.submit(), "running", 30)


def test_a_first_copy_that_stays_on_its_campus_keeps_no_job_from_starting():
    slow_labs = tuple(LabPlan(f"north-{lab}", link=4 * MIB) for lab in "ab")
    far = Desktop("south-a1", "south", "south-a", slots=0)
    pool = Pool((*grid("north", 2, 2), far), (CampusPlan("north", uplink=2 * MIB, labs=slow_labs),))
    first = pool.submit(replace(LONG, size=200 * MIB))
    pool.until(lambda: any(each.agent.peers.sessions for each in pool.machines.values()))
    pool.until_state(pool.submit(), "running", 30)
    assert not pool.status(first).saved_checkpoint


@pytest.mark.parametrize("lab", ["north-a", "north-b"])
def test_a_snapshot_that_only_reclaimed_hosts_hold_is_exported_by_a_neighbour_of_either(lab):
    stores = [dataclasses.replace(each, slots=0) for each in grid("north", 2, 1)]
    pool = Pool((*stores, Desktop("new", "north", lab)), imitates_snapshots=True)
    job = pool.saved_job(checkpoint="snapshot")
    pool.until_saved(job)
    for each in stores:
        pool.machines[each.name].lend(False)
    pool.run(1)
    pool.call(lambda core: core.control.cancel("ada", job))
    pool.until_clean(120)
