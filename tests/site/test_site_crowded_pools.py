"""What the fault simulation found once its pools were crowded."""

from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_misfits import FAR_STORES, SMALL
from tests.site.test_site_replicas import SOUTH, plans, start_on_north
from tests.site.test_site_room import grown
from tests.site.test_site_turns import STORES, large_hosts


def test_a_save_that_would_long_be_crossing_an_uplink_takes_a_holder_that_has_come_back():
    pool = Pool((*grid("north", 3, 1), *SOUTH), plans(MIB), replica_share=0.0)
    [job] = start_on_north(pool, replace(LONG, size=MIB))
    away = pool.holders(job)[0]
    away.kill()
    pool.until(lambda: any(each.desktop.campus == "south" for each in pool.holders(job)))
    grown(pool, job, 100)
    pool.run(30)
    away.start()
    pool.until_saved(job, 45)


def test_a_drained_job_that_cannot_be_saved_keeps_no_slot_for_its_move():
    pool = Pool((*grid("north", 2, 1), *STORES))
    job = pool.saved_job()
    runner = pool.runner(job)
    runner.disk.is_full = True
    drain(pool, runner.node)
    pool.run(20)
    pool.until_state(pool.submit(replace(LONG, steps=2, lingers=False)), "succeeded", 60)
    runner.disk.is_full = False
    pool.until(lambda: pool.runner(job) is not runner, 60)


def test_cores_are_gathered_on_a_host_that_once_took_the_job_back():
    pool = Pool((*large_hosts(1), *STORES))
    job = pool.saved_job(cores=4)
    runner = pool.runner(job)
    runner.lend(False)
    pool.run(5)
    pool.call(lambda core: core.control.hold("ada", job))
    runner.lend(True)
    for steps in (25, 50, 75, 100):
        pool.submit(replace(SMALL, steps=steps))
    pool.run(5)
    pool.call(lambda core: core.control.release("ada", job))
    pool.submit(SMALL, array=500)
    pool.until_state(job, "running", 300)


def test_idle_hosts_that_suit_no_job_do_not_hurry_a_far_slot_past_a_restore():
    pool = Pool((*grid("north", 1, 1), *STORES, *grid("south", 1, 1), *FAR_STORES))
    [job] = start_on_north(pool, LONG)
    pool.until_state(pool.submit(replace(SMALL, steps=30)), "running")
    backlog = pool.submit(SMALL, array=50)
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2, 45)
    assert pool.status(backlog).counts == {"queued": 50}


def test_a_new_job_that_a_host_refused_is_not_said_to_go_before_new_jobs():
    pool = Pool((*grid("north", 1, 1), *STORES))
    pool.machines["north-a1"].disk.is_full = True
    job = pool.submit()
    pool.until(lambda: pool.status(job).reason_code == "failed_on_hosts")
    pool.machines["north-a1"].lend(False)
    pool.run(5)
    assert pool.status(job).reason_code == "no_free_slot"
