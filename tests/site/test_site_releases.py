"""A released job with a checkpoint waits for its turn, while its campus keeps its copies."""

from msgspec.structs import replace

from drills.chaos.layout import grid
from drills.chaos.program import Program
from drills.chaos.servers import USERS
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_replicas import SOUTH, start_on_north
from tests.site.test_site_turns import STORES
from tidepool.model.views import SubmitRequest, UserRequest


def held_jobs(pool, count):
    jobs = []
    for _ in range(count):
        jobs.append(pool.saved_job())
        pool.call(lambda core: core.control.hold("ada", jobs[-1]))
    return jobs


def test_released_jobs_get_no_more_than_their_owners_share():
    pool, other = Pool(grid("north", 6, 1)), next(user for user in USERS if user != "ada")
    jobs = held_jobs(pool, 8)
    pool.call(lambda core: core.accounts.set_user(UserRequest(other, shares=100)))
    request = SubmitRequest(Program(steps=10, safe_every=0).spec(array=200))
    pool.call(lambda core: core.admission.submit(other, request))
    pool.run(3)
    for job in jobs:
        pool.call(lambda core, job=job: core.control.release("ada", job))
    pool.run(60)
    assert sorted(pool.status(job).state for job in jobs) == ["queued"] * 7 + ["running"]
    reasons = [(pool.run(0.1), pool.status(jobs[-1]).reason)[1] for _ in range(20)]
    # The other's brief jobs keep ending, and each slot is free for a moment.
    assert all("fair shares" in each or "1 free" in each for each in reasons)
    assert sum("fair shares" in each for each in reasons) >= 18
    assert pool.starts(jobs[0])[-1].origin is not None


def test_its_copies_are_repaired_while_it_waits():
    pool = Pool(grid("north", 4, 1))
    [job] = held_jobs(pool, 1)
    busy = pool.submit(replace(LONG, safe_every=0), array=4)
    pool.until(lambda: pool.status(busy).counts == {"running": 4})
    pool.call(lambda core: core.control.release("ada", job))
    lost = pool.holders(job)[0]
    lost.kill()
    pool.until(lambda: lost not in pool.holders(job) and len(pool.holders(job)) > 1, 30)
    assert pool.status(job).state == "queued"
    pool.finish(job)


def test_its_turn_comes_with_a_slot_on_another_campus():
    pool = Pool((*grid("north", 1, 1), *STORES, *SOUTH))
    [job] = start_on_north(pool, LONG)
    runner = pool.runner(job)
    pool.call(lambda core: core.control.hold("ada", job))
    runner.kill()
    pool.run(5)
    pool.call(lambda core: core.control.release("ada", job))
    pool.until_state(job, "running", 30)
    assert pool.status(job).campus == "south"
