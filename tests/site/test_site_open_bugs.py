"""What the controller should do, and does not yet."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.machine import Machine
from tests.chaos.scripted import LONG, Pool
from tidepool.model.fleet import CampusPlan, LabPlan


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 421: with no memory for drafts, a heavy job is saved too seldom")
def test_a_heavy_job_among_busy_hosts_is_saved_within_a_quarter_of_an_hour():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n}", 2, spare_disk=40_000 * MIB) for n in range(3)))
    heavy = replace(LONG, size=2000 * MIB, delta_size=2000 * MIB, step_seconds=10)
    pool.submit(replace(LONG, step_seconds=100, safe_every=0), array=5)
    job = pool.saved_job(heavy, 300, checkpoint_every=None)
    for _ in range(3):
        pool.until_saved(job, 900)


@open_bug("bug 419: on slow machines a failover and the next save together pass 5 s")
def test_saves_resume_within_five_seconds_of_the_leaders_death_on_busy_machines():
    """Busy cores are imitated by messages that are up to 0.6 s late."""
    pool = Pool((*grid("north", 3, 2), *grid("south", 3, 2)), brokers=3)
    program = replace(LONG, step_seconds=0.2, size=MIB, delta_size=MIB // 64)
    jobs = [pool.saved_job(program, checkpoint_every=0.5) for _ in range(4)]
    pool.network.slow = dict.fromkeys([*pool.machines, *pool.brokers, *pool.controllers], 0.6)
    for _ in range(5):
        pool.run(40)
        leader = next(broker for broker in pool.brokers.values() if broker.commit_loop)
        leader.process.kill(silently=True)
        before = {(job, pool.oracle.records[job].checkpoint) for job in jobs}
        pool.until(lambda old=before: all(pool.oracle.records[job].checkpoint != was for job, was in old), 5)
        leader.start()


@open_bug("bug 422: a new controller cannot tell a clone from a host that has restarted")
def test_a_clone_that_reaches_a_new_controller_first_costs_its_twin_no_job():
    pool = Pool()
    twin = pool.runner(job := pool.saved_job())
    pool.machines["clone"] = clone = Machine(pool, twin.desktop, "clone")
    clone.disk = twin.disk.image()
    clone.start()
    [controller] = pool.controllers.values()
    pool.cut([twin.node], pool.controllers)
    controller.process.kill()
    controller.start()
    pool.run(5)
    pool.heal()
    pool.run(60)
    assert [run.machine for run in pool.starts(job)] == [twin]


@open_bug("bug 2781: saves wait for the whole copy that a nearer holder needs")
def test_saves_go_on_while_a_copy_comes_home_across_a_thin_uplink():
    north = [Desktop(f"north-{lab}1", "north", f"north-{lab}") for lab in "ab"]
    south = [Desktop(f"south-{lab}1", "south", f"south-{lab}", 0) for lab in "ab"]
    pool = Pool((*north, *south), (CampusPlan("north", uplink=2 * MIB),))
    pool.streaming_share = 1.0  # so that a runner holds only its delta
    *others, near = (pool.machines[each.name] for each in (*south, *north))
    for machine in (*others, near):
        machine.kill()
    for machine in others:
        machine.start()
    pool.run(10)
    job = pool.saved_job(replace(LONG, size=200 * MIB, delta_size=MIB), 900, checkpoint_every=10.0)
    pool.until_saved(job)
    near.start()
    for _ in range(5):
        pool.until_saved(job, 130)


@open_bug("bug 2758: a job stays on a host that has no room for its snapshot")
def test_a_job_whose_snapshot_outgrows_its_host_is_saved_all_the_same():
    small = Desktop("small", "north", "north-d", spare_disk=40 * MIB)
    pool = Pool((*grid("north", 3, 1), small), imitates_snapshots=True)
    *roomy, _ = pool.machines.values()
    for machine in roomy:
        machine.lend(False)
    pool.run(5)
    pool.until_state(job := pool.submit(replace(LONG, size=240 * MIB), memory=256 * MIB), "running")
    for machine in roomy:
        machine.lend(True)
    pool.until_saved(job, 600)


@open_bug("bug 2759: a restore keeps its place in the queue for one lab's link")
def test_a_restore_that_waits_for_a_labs_link_takes_a_slot_that_comes_free_elsewhere():
    far = [Desktop(f"far{n}", "north", "north-z") for n in range(2)]
    pool = Pool(
        (*grid("north", 4, 1), *far), (CampusPlan("north", labs=(LabPlan("north-z", link=2 * MIB),)),)
    )
    for each in far:
        pool.machines[each.name].lend(False)
    pool.run(5)
    *lost, other, last = (pool.saved_job(replace(LONG, size=200 * MIB)) for _ in range(4))
    for each in far:
        pool.machines[each.name].lend(True)
    for job in lost:
        pool.runner(job).lend(False)
    pool.until(lambda: all("on far" in pool.status(job).reason for job in lost))
    for job in (other, last):
        pool.call(lambda core, job=job: core.control.cancel("ada", job))
    pool.until(lambda: any(pool.status(job).state == "running" for job in lost))
