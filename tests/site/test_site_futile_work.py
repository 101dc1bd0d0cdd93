"""Nothing that is of no use keeps a link or a slot from a job that waits."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.chaos.test_checks_are_fair import resumed
from tests.site.test_site_networks import pool_of
from tests.site.test_site_platforms import drain
from tests.site.test_site_replicas import plans
from tidepool.model.fleet import CampusPlan
from tidepool.model.views import SubmitRequest, UserRequest
from tidepool.site.job import Job

LARGE = replace(LONG, size=96 * MIB)
THIN_HOSTS = (CampusPlan("north", host_link=12 * MIB),)


def north(pool):
    return pool.controllers["north-site"].core._campuses["north"]


def test_a_booking_for_results_that_are_not_sent_holds_up_no_save():
    pool = Pool(grid("north", 3, 1), THIN_HOSTS)
    job = pool.submit(Program(2, safe_every=0, size=96 * MIB, results_seconds=500), checkpoint_every=None)
    pool.until_saved(job, 60)


def test_copies_of_a_job_that_has_no_second_lab_starve_no_other_first_save():
    names = ("a1", "a2", "b1")
    pool = pool_of(tuple(Desktop(each, "north", each[0], 3, labels=(each,)) for each in names), THIN_HOSTS)
    pool.machines["a2"].lend(False)
    changing = replace(LARGE, delta_size=96 * MIB)
    pool.submit(changing, labels=("b1",), array=3)
    pool.run(60)
    pool.machines["a2"].lend(True)
    pool.saved_job(changing, labels=("a2",))


def test_first_copies_that_queue_for_an_uplink_turn_to_a_lab_that_has_come_back():
    big = Desktop("big", "north", "north-a", 8)
    near = [Desktop(each, "north", f"north-{each}", architecture="none") for each in "bc"]
    far = Desktop("far", "south", "south-a", architecture="none")
    thin = [replace(each, host_link=8 * MIB) for each in plans(8 * MIB)]
    pool = pool_of((big, *near, far), tuple(thin))
    pool.machines["c"].lend(False)
    jobs = [pool.submit(replace(LARGE, delta_size=1000)) for _ in range(8)]
    pool.run(120)
    pool.machines["c"].lend(True)
    pool.run(10)
    unsaved = [north(pool).state.jobs[job] for job in jobs if not pool.status(job).saved_checkpoint]
    assert "c" in {host.name for job in unsaved for host in job.save.holders}


def test_a_job_that_resumes_a_snapshot_goes_before_a_new_one_that_has_waited_longer():
    pool = Pool()
    job = pool.saved_job()
    pool.call(lambda core: core.control.hold("ada", job))
    pool.until_state(job, "held")
    pool.until_state(again := resumed(pool, job), "running")
    jobs, queue = north(pool).state.jobs, north(pool)._reconciler.queue
    new, resuming = (
        Job(replace(jobs[each].record, epoch=0, saved=None, runner=None, ran_seconds=0), jobs[each].spec, 0.0)
        for each in (job, again)
    )
    queue.join(new)
    queue.join(resuming)
    offered = []
    queue.offer_slots(offered.append, ())
    assert offered == [resuming, new]


def test_a_failed_job_does_not_wait_for_good_for_a_lab_whose_disk_copies_fill():
    small = Desktop("small", "north", "north-b", spare_disk=80 * MIB)
    holder = Desktop("holder", "north", "north-c", architecture="none")
    pool = Pool((Desktop("first", "north", "north-a", 2, labels=("first",)), small, holder))
    pool.saved_job(replace(LONG, size=180 * MIB), labels=("first",), checkpoint_every=1000.0)
    job = pool.submit(Program(fail_chance=1.0), retries=0)
    pool.until_state(job, "failed", 1000)


def test_a_restore_may_start_on_a_host_that_is_being_cleared_for_a_new_job():
    pool = Pool(grid("north", 5, 1))
    state = north(pool).state
    restore = state.jobs[pool.saved_job()]
    state.jobs["9"] = Job(
        replace(restore.record, id="9", epoch=0, saved=None, runner=None), restore.spec, 0.0
    )
    *_, host = (host for lab in state.fleet.home_labs for host in lab.free)
    host.cleared_for = "9"
    north(pool)._reconciler.queue.reservations.keep(restore, 0.0, 0.0)
    assert restore.run.clearing[host] + state.tuning.stay_seconds < state.clock.now


def test_a_restore_that_a_copy_leaves_a_little_short_of_disk_starts_beside_it_at_once():
    """Or a new job, which brings no copy, would take the slot."""
    small = Desktop("small", "north", "north-b", spare_disk=80 * MIB, labels=("gpu",))
    first = Desktop("first", "north", "north-a", labels=("first",))
    holder = Desktop("holder", "north", "north-c", architecture="none")
    pool = Pool((first, small, holder, Desktop("lost", "north", "north-a", labels=("gpu",))))
    drain(pool, "north-b")
    pool.until_state(job := pool.submit(replace(LONG, size=16 * MIB), labels=("gpu",)), "running")
    drain(pool, "north-b", False)
    pool.until_saved(job)
    pool.saved_job(replace(LONG, size=72 * MIB), labels=("first",), checkpoint_every=1000.0)
    pool.runner(job).kill()
    new = pool.submit(labels=("gpu",))
    pool.until(lambda: pool.status(job).host == "small", 10)
    assert pool.status(new).state == "queued"


def test_copies_of_a_job_that_has_no_second_lab_leave_its_holder_mostly_alone():
    pool = pool_of(grid("north", 2, 1), THIN_HOSTS)
    job = pool.submit(replace(LARGE, delta_size=96 * MIB))
    pool.run(60)
    busy = 0
    for _ in range(200):
        pool.run(1)
        busy += bool(pool.runner(job).agent.peers.sessions)
    assert 0 < busy < 70


def test_shares_hold_where_disk_runs_out_first():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n % 4}", 4) for n in range(18)))
    pool.call(lambda core: core.accounts.set_user(UserRequest("bob", shares=5)))
    for user, disk in (("ada", 1400 * MIB), ("bob", 1500 * MIB)):
        request = SubmitRequest(Program(60, safe_every=0).spec(disk=disk, array=500, checkpoint="exit"))
        pool.call(lambda core, user=user, request=request: core.admission.submit(user, request))
    pool.run(600)
    running = []
    for _ in range(30):
        pool.run(20)
        running += [each.user for each in pool.oracle.records.values() if each.runner]
    assert running.count("bob") > 3 * running.count("ada")


@pytest.mark.parametrize("is_revoked", [True, False])
def test_a_first_save_that_was_never_completed_does_not_keep_its_job_from_the_last_host(is_revoked):
    small = Desktop("small", "north", "north-b", spare_disk=80 * MIB)
    store = Desktop("store", "north", "north-c", architecture="none")
    pool = Pool((*grid("north", 1, 2), small, store))
    pool.cut(["store"], ["small", "north-a1", "north-a2"])
    pool.barriers.hides_relays = True
    pool.machines["small"].lend(False)
    pool.run(5)
    jobs = [pool.submit(replace(LONG, size=60 * MIB)) for _ in range(2)]
    pool.until(lambda: all(map(pool.starts, jobs)))
    pool.machines["small"].lend(True)
    there = north(pool).state.fleet.hosts["small"]
    pool.until(lambda: sum(bool(each.copies) for each in there.holdings.values()) == 2)
    for name in ("north-a1", "north-a2"):
        pool.machines[name].power_off()
        if is_revoked:
            pool.call(lambda core, name=name: core.members.revoke(name))
    pool.machines["store"].power_off()
    pool.finish(*jobs)
