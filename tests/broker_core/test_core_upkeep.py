"""Draining, and the count of what was used and lent."""

import pytest

from tests.broker_core.harness import Pool, refused
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.fleet import CampusPlan, HostState
from tidepool.model.reasons import Reason
from tidepool.model.upkeep import CampusUsage, LabUsage, UserUsage
from tidepool.model.views import UserRequest
from tidepool.site.reconcile.reasons import all_gone

DAY = 86_400


@pytest.fixture
def pool():
    return Pool()


def drain(pool, name, drained=True):
    view = pool.core.drainer.set(name, drained)
    pool.flush()
    return view


def run_for(pool, seconds):
    for _ in range(seconds):
        pool.wait(1)


def usage(pool, user="ada", first=None, last=None):
    report = pool.core.meter.report(pool.core.accounts.get(user), first, last)
    pool.flush()
    return report


def test_a_drain_reaches_every_campus_and_outlasts_a_restart_and_a_new_fleet_file(pool):
    drain(pool, "north-a")
    told = {campus: plans.plans[0].drained for campus, plans in pool.take_mail(site.Plans)}
    assert told == {"north": ("north-a",), "south": ("north-a",)}
    pool.core.members.apply_plans([CampusPlan("north", drained=("north-b",))])
    pool.flush()
    pool.restart()
    pool.connect("north")
    assert pool.take_mail(site.Assign)[0][1].plans[0].drained == ("north-a",)
    assert not drain(pool, "north-a", False).drained
    assert pool.take_mail(site.Plans)[-1][1].plans[0].drained == ()


def test_a_drain_counts_the_jobs_and_copies_that_are_left(pool):
    job = pool.running("north-a1")
    pool.save(job, ("north-b1", "north-c1"))
    for name in ("north-a", "north-b1", "north-b2"):
        drain(pool, name)
    assert [(view.jobs, view.copies) for view in pool.core.drainer.views()] == [(1, 0), (0, 1), (0, 0)]
    pool.end(job)
    assert all(view.is_empty for view in pool.core.drainer.views())


@pytest.mark.parametrize(
    "hold",
    [site.Hold("No copy is left.", Reason.ALL_COPIES_GONE), site.Hold("Every copy of checkpoint 1 is gone.")],
    ids=["today", "0.3.0"],
)
def test_a_drain_waits_for_no_copy_that_is_known_to_be_gone(pool, hold):
    job = pool.running("north-a1")
    pool.save(job, ("north-b1", "north-c1"))
    assert not pool.change(job, hold)
    assert drain(pool, "north-b").is_empty
    assert not pool.change(job, site.SetHolders(pool.record(job).checkpoint, ("north-b1",)))  # one turns up
    assert drain(pool, "north-b").copies == 1
    pool.core.control.hold("ada", job)
    assert drain(pool, "north-b").copies == 1


@pytest.mark.parametrize("array", [None, 1])
def test_an_owners_hold_outlasts_the_return_of_a_copy(pool, array):
    subject = pool.submit(array=array)
    [job] = pool.open("north", 1)
    assert not pool.claim(job, "north-a1")
    pool.save(job, ("north-b1", "north-c1"))
    checkpoint = pool.record(job).checkpoint
    assert not pool.change(job, site.Hold(all_gone(checkpoint), Reason.ALL_COPIES_GONE))
    assert [pool.core.control.hold("ada", subject).jobs for _ in range(2)] == [1, 0]
    assert drain(pool, "north-b").is_empty
    assert not pool.change(job, site.SetHolders(checkpoint, ("north-b1",)))
    assert (pool.record(job).state, pool.record(job).reason) == ("held", "held by its owner")
    assert drain(pool, "north-b").copies == 1
    assert pool.core.control.release("ada", subject).jobs == 1


@pytest.mark.parametrize("name", ["north", "north-site", "nowhere"])
def test_only_a_lab_or_a_host_can_be_drained(pool, name):
    refused(Code.NOT_FOUND, pool.core.drainer.set, name, True)


def test_no_job_is_sent_to_a_campus_whose_labs_are_all_drained(pool):
    for lab in "abc":
        drain(pool, f"north-{lab}")
    job = pool.submit()
    assert pool.open("north", 6) == []
    drain(pool, "north-b", False)
    assert pool.dispatched() == [job]


def test_usage_adds_up_what_ran_beside_what_was_lent(pool):
    job = pool.running("north-a1", cores=2)
    run_for(pool, 10)
    pool.end(job)
    pool.report("north", "north-a2", state=HostState.RECLAIMED)
    drain(pool, "north-b")
    pool.disconnect("south")
    run_for(pool, 5)
    report = usage(pool)
    assert report.users == (UserUsage("ada", "north", 10, 20),)
    assert report.labs[:2] == (
        LabUsage("north-a", "north", 25, 25, 10),
        LabUsage("north-b", "north", 20, 20, 0),
    )
    assert report.campuses[0] == CampusUsage("north", 75, 10)


def test_a_stranded_job_and_a_paused_leader_are_not_charged_for_the_wait(pool):
    job = pool.running()
    pool.wait(3600)
    pool.change(job, site.Note("stranded", "its copies are away"))
    run_for(pool, 10)
    assert usage(pool).users[0].slot_seconds == 5


def test_usage_outlasts_a_restart_and_is_kept_by_month_and_by_user(pool):
    pool.core.accounts.set_user(UserRequest("root", admin=True))
    pool.running()
    run_for(pool, 3)
    before = usage(pool)
    pool.now += 31 * DAY
    pool.restart()
    assert usage(pool) == before
    pool.connect("north", "south")
    run_for(pool, 4)
    assert usage(pool).months == ("1970-01", "1970-02")
    ranges = [(None, None), (None, "1970-01"), ("1970-02", None)]
    assert [usage(pool, "root", *months).users[0].slot_seconds for months in ranges] == [7, 3, 4]
    assert usage(pool, "bob").users == ()


def test_the_unsaved_work_that_a_hold_throws_away_does_not_count_against_the_limit(pool):
    job = pool.running("north-a1", time_limit=100)
    pool.wait(60)
    pool.core.control.hold("ada", job)
    pool.flush()
    assert pool.record(job).ran_seconds == 0
