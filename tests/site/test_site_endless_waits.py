"""Waits that once had nothing to end them."""

from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_replicas import SOUTH, plans, start_on_north
from tests.site.test_site_turns import STORES


def test_a_large_job_leaves_a_drained_host_across_a_thin_uplink():
    pool = Pool((*grid("north", 1, 1), *STORES, *SOUTH), plans(MIB), replica_share=0.0)
    [job] = start_on_north(pool, replace(LONG, size=100 * MIB, step_seconds=10), checkpoint_every=600.0)
    runner = pool.runner(job)
    drain(pool, runner.node)
    pool.until(lambda: pool.runner(job) is not runner, 900)


def test_a_campus_goes_to_a_controller_that_its_hosts_can_reach_and_stays_there():
    pool = Pool((*grid("north", 3, 1), *SOUTH), replica_share=0.0)
    [job] = start_on_north(pool, LONG)
    pool.cut(["north-site"], [name for name in pool.machines if name.startswith("north")])
    pool.run(50)
    for _ in range(60):
        pool.until_saved(job, 15)
    assert pool.status(job).epoch == 1


def test_a_campus_that_is_switched_off_keeps_its_controller():
    pool = Pool((*grid("north", 3, 1), *SOUTH))
    before = pool.leader._assignments.appointments["north"]
    for name in [name for name in pool.machines if name.startswith("north")]:
        pool.machines[name].power_off()
    pool.run(300)
    assert pool.leader._assignments.appointments["north"] == before


def test_a_controllers_pauses_do_not_prolong_the_wait_for_a_dead_campus():
    pool = Pool((*grid("north", 3, 2), *SOUTH), replica_share=0.0)
    job = pool.submit(replace(LONG, safe_every=0))
    pool.until_state(job, "running")
    campus = pool.status(job).campus
    for name in [name for name in pool.machines if name.startswith(campus)]:
        pool.machines[name].power_off()
    for _ in range(4):
        pool.run(95)
        pool.controllers[f"{campus}-site"].process.pause()
        pool.run(1.4)
        pool.controllers[f"{campus}-site"].process.resume()
    pool.until(lambda: pool.status(job).epoch > 1, 60)


def test_a_restore_does_not_wait_for_a_revoked_runners_draft():
    pool = Pool(grid("north", 3, 2), least_draft_gain=-1.0, earliest_save=3.0)
    job = pool.saved_job(replace(LONG, size=64 * MIB, delta_size=32 * MIB), checkpoint_every=None)
    pool.until(
        lambda: pool.status(job).draft_age_seconds is not None and pool.status(job).at_risk_seconds > 100,
        3000,
    )
    runner = pool.runner(job)
    runner.is_revoked = True
    pool.call(lambda core: core.members.revoke(runner.node))
    pool.until(lambda: pool.status(job).epoch > 1, 15)
