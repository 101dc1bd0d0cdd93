"""Room is made for a job that fits no free slot, on whichever campus, and whatever is in its way."""

from statistics import median

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.program import SLOT, Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_replicas import start_on_north
from tests.site.test_site_turns import STORES, large_hosts
from tidepool.host.core import events
from tidepool.model.job import Cause
from tidepool.model.views import SubmitRequest, UserRequest

SMALL = Program(steps=100, safe_every=0)
FAR_STORES = [Desktop(f"far{n}", "south", f"far{n}-lab", architecture="none") for n in (1, 2)]


def keep_full(pool):
    """Four slots, with jobs that end far apart."""
    for steps in (25, 50, 75, 100):
        pool.submit(replace(SMALL, steps=steps))
    pool.run(5)


def test_a_queued_job_of_several_cores_is_not_overtaken_for_ever_by_smaller_ones():
    pool = Pool((*large_hosts(1), *STORES))
    keep_full(pool)
    job = pool.submit(cores=4)
    pool.submit(SMALL, array=500)
    pool.until_state(job, "running", 300)


def test_a_restore_of_several_cores_gets_them_on_another_campus_before_small_new_jobs():
    pool = Pool((*large_hosts(1), *STORES, *large_hosts(1, "south"), *FAR_STORES))
    [job] = start_on_north(pool, LONG, cores=4)
    keep_full(pool)
    pool.submit(SMALL, array=500)
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2, 300)


def test_a_copy_makes_way_for_a_job_that_suits_only_its_host():
    pool = Pool((*grid("north", 3, 1), Desktop("gpu", "north", "gpus", spare_disk=80 * MIB, labels=("gpu",))))
    pool.machines["north-c1"].kill()
    pool.machines["gpu"].lend(False)
    pool.run(1)
    held = pool.submit(replace(LONG, size=100 * MIB))
    pool.until_state(held, "running")
    pool.machines["gpu"].lend(True)
    pool.until_saved(held)
    pool.call(lambda core: core.control.hold("ada", held))
    pool.machines["north-c1"].start()
    pool.until_state(pool.submit(labels=("gpu",)), "running", 300)


def test_cores_that_are_gathered_for_a_new_job_go_to_another_campuss_restore():
    pool = Pool((*grid("north", 1, 1), *STORES, *large_hosts(1, "south"), *FAR_STORES))
    [job] = start_on_north(pool, LONG)
    pool.until_state(pool.submit(), "running")
    wide = pool.submit(cores=4)
    pool.submit()  # which would overtake it
    pool.run(20)
    assert "gathering" in pool.status(wide).reason
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2, 30)


def test_a_host_that_empties_at_once_goes_to_another_campuss_restore_before_the_new_job_that_waits_there():
    pool = Pool((*large_hosts(1), *STORES, *large_hosts(2, "south"), *FAR_STORES))
    [job] = start_on_north(pool, LONG, cores=4)
    busy = [pool.submit(cores=3) for _ in range(2)]
    pool.until(lambda: all(pool.status(each).state == "running" for each in busy))
    pool.runner(job).kill()
    pool.run(10)
    pool.submit(cores=4)
    pool.run(10)
    [asked] = pool.controllers["north-site"].core._campuses["north"].state.jobs[job].run.kept_afar
    [other] = [each for each in busy if pool.status(each).host != asked.name]
    pool.call(lambda core: core.control.cancel("ada", other))
    pool.until(lambda: pool.status(job).epoch == 2, 20)


def contest(shares, also=None, **size):
    """Nine hosts of four slots, which bob has filled. Returns how many jobs ada and bob come to run."""
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n % 3}", 4) for n in range(9)))
    pool.call(lambda core: core.accounts.set_user(UserRequest("ada", shares=shares)))
    program = Program(steps=20, safe_every=0, size=MIB)
    small = pool.call(lambda core: core.admission.submit("bob", SubmitRequest(program.spec(array=2000))).id)
    if also:
        pool.call(lambda core: core.admission.submit("bob", SubmitRequest(program.spec(**also))))
    pool.run(10)
    large = pool.submit(program, array=500, **size)
    pool.run(200)
    seen = []
    for _ in range(15):  # jobs end in waves, so one look may fall between two
        pool.run(3)
        views = (pool.status(large), pool.leader.reports.status("bob", small))
        seen.append([view.counts.get("running", 0) for view in views])
    return map(median, zip(*seen, strict=True))


@pytest.mark.parametrize("size", [{"cores": 4}, {"memory": 600 * MIB}], ids=["cores", "memory"])
def test_a_user_whose_jobs_are_large_gets_her_share(size):
    ada, _ = contest(20, **size)
    assert ada >= 7


def test_and_when_the_other_has_queued_a_yet_smaller_job():
    ada, _ = contest(20, {"memory": SLOT.memory - MIB, "array": 2000}, cores=4)
    assert ada >= 7


def test_room_is_gathered_for_a_large_job_though_the_one_before_it_has_just_taken_an_empty_host():
    pool = Pool((*large_hosts(2), *STORES))
    pool.call(lambda core: core.accounts.set_user(UserRequest("ada", shares=20)))
    large, small = SubmitRequest(LONG.spec(cores=4, array=2)), SubmitRequest(LONG.spec())
    pool.call(lambda core: core.admission.submit("bob", small))
    pool.run(5)
    _, later = pool.call(
        lambda core: (core.admission.submit("ada", large), core.admission.submit("bob", small))
    )
    pool.run(20)
    assert pool.leader.reports.status("bob", later.id).state == "queued"


def test_a_user_whose_jobs_are_large_gets_no_more_than_her_share():
    ada, bob = contest(1, cores=4)
    assert min(4 * ada, bob) >= 14  # of 36 cores


def kept_off_by_a_needed_copy():
    sound = Desktop("sound", "north", "small", spare_disk=80 * MIB)
    pool = Pool((*grid("north", 1, 3), sound))
    pool.machines["sound"].lend(False)
    pool.run(1)
    held = pool.submit(replace(LONG, size=100 * MIB))
    pool.until_state(held, "running")
    pool.machines["sound"].lend(True)
    pool.until_saved(held)
    pool.call(lambda core: core.control.hold("ada", held))
    for number in (1, 2, 3):
        pool.machines[f"north-a{number}"].trouble = Cause.CANNOT_START
    return pool, held, pool.submit()


def test_a_job_runs_on_the_only_sound_host_though_a_needed_copy_is_there():
    pool, _, job = kept_off_by_a_needed_copy()
    pool.until(lambda: pool.status(job).host == "sound", 300)


def test_and_is_stopped_for_good_there_if_it_comes_to_need_the_disk_that_the_copy_takes():
    pool, held, job = kept_off_by_a_needed_copy()
    pool.until(lambda: any(run.machine.node == "sound" for run in pool.starts(job)), 300)
    run = pool.starts(job)[-1]
    run.mishap = "it needs the disk that a copy takes"
    run.machine.agent.tell(events.DiskUsed(job, run.ticket, SLOT.disk))
    pool.run(400)
    assert [each for each in pool.starts(job) if each.machine is run.machine] == [run]
    assert not run.is_executing and run.machine in pool.holders(held)


def test_a_job_that_only_a_needed_copy_keeps_off_a_free_host_says_so():
    pool, held, job = kept_off_by_a_needed_copy()
    pool.until(lambda: "sound has a free slot, but copies take its disk" in pool.status(job).reason, 200)
    assert pool.machines["sound"] in pool.holders(held)


def test_a_large_job_that_cannot_start_keeps_no_third_users_job_behind_smaller_ones():
    def submit(user, program, **options):
        return pool.call(lambda core: core.admission.submit(user, SubmitRequest(program.spec(**options))).id)

    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n % 3}", 4) for n in range(24)))
    for user in ("carol", "dan"):
        pool.call(lambda core, user=user: core.accounts.set_user(UserRequest(user)))
    endless = replace(SMALL, steps=5000)
    submit("dan", endless, array=24, memory=600 * MIB)
    submit("carol", endless, array=5, memory=MIB)
    for steps in range(20, 50, 3):
        submit("dan", replace(SMALL, steps=steps), array=7, memory=MIB)
    submit("dan", replace(SMALL, steps=23), array=3000, memory=MIB)
    pool.run(30)
    submit("ada", endless, array=10, cores=4)
    pool.run(10)
    job = submit("carol", endless, cores=3, memory=MIB)
    pool.until(lambda: pool.leader.reports.status("carol", job).state == "running", 120)
