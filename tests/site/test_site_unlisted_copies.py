"""A copy on another campus that the record does not name is known only by its host's reports."""

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_replicas import LIGHT


def hosts_of(pool, campus):
    return [machine for machine in pool.machines.values() if machine.desktop.campus == campus]


def lend(pool, campus, is_lent):
    for machine in hosts_of(pool, campus):
        machine.lend(is_lent, may_save=False)  # a later save would outdate the replica
    pool.run(1)


def job_on_north_with_a_replica_on_south(*more_campuses):
    pool = Pool(tuple(each for campus in ("north", "south", *more_campuses) for each in grid(campus, 3, 2)))
    for campus in ("south", *more_campuses):
        lend(pool, campus, False)
    job = pool.saved_job(LIGHT, checkpoint_every=60.0)
    lend(pool, "south", True)
    pool.until(lambda: any(key[0] == job for each in hosts_of(pool, "south") for key in each.disk.written))
    pool.until_saved(job)
    pool.run(5)
    assert {each.desktop.campus for each in pool.holders(job)} == {"north"}
    return pool, job


def assert_resumes_on_south_without(pool, job, *campuses):
    gone = [each for campus in campuses for each in hosts_of(pool, campus)]
    for machine in gone:
        machine.is_revoked = True
    pool.call(lambda core: [core.members.revoke(machine.node) for machine in gone])
    pool.until(lambda: pool.status(job).state == "held" or pool.runner(job).desktop.campus == "south", 60)
    assert pool.status(job).state != "held"
    pool.finish(job)


def test_it_is_found_by_a_controller_that_reaches_a_new_leader_last():
    pool, job = job_on_north_with_a_replica_on_south()
    north, generation = pool.controllers["north-site"].process, pool.leader.sites._outbox.routes["north"][1]
    north.pause()
    for broker in pool.brokers.values():
        broker.process.kill()
        broker.start()
    pool.until(lambda: pool.leader and "south" in pool.leader.sites._outbox.routes)
    pool.run(0.1)
    north.resume()
    pool.run(5)
    assert pool.leader.sites._outbox.routes["north"][1] == generation  # so no controller was replaced
    assert_resumes_on_south_without(pool, job, "north")


def test_it_is_found_after_the_job_has_moved_to_a_third_campus():
    pool, job = job_on_north_with_a_replica_on_south("west")
    lend(pool, "south", False)
    lend(pool, "west", True)
    lend(pool, "north", False)
    pool.until(lambda: pool.status(job).campus == "west", 40)
    lend(pool, "south", True)
    assert_resumes_on_south_without(pool, job, "north", "west")
