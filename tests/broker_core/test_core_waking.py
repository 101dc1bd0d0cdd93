"""Which sleeping hosts are called, by whom and how often; and the energy that busy ones draw."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool
from tidepool.broker.core.placement.waking import ARRIVAL_SECONDS, REVIEW_SECONDS
from tidepool.model import site_messages as site
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, LabPlan, Room
from tidepool.model.host_messages import WakeHosts
from tidepool.model.job import JobState
from tidepool.model.reasons import Reason
from tidepool.model.spec import Resources

WAKES = replace(OFFER, can_wake=True)
NORTH = [f"north-{lab}{n}" for lab in "abc" for n in "12"]
CARD = "02:00:00:00:00:01"


@pytest.fixture
def pool():
    pool = Pool()
    labs = (LabPlan("north-a", watts=100), *(LabPlan(f"north-{lab}", wake_command="wake") for lab in "bc"))
    pool.core.members.apply_plans([CampusPlan("north", labs=labs)])
    pool.report("north", *NORTH, offer=WAKES)
    return pool


def sleep(pool, *hosts):
    pool.report("north", *hosts, state=HostState.AWAY, offer=WAKES)


def fill(pool, *hosts):
    pool.report("north", *hosts, offer=WAKES, slots=0)
    pool.report("south", *(each.replace("north", "south") for each in NORTH), slots=0)


def orders(pool, reviews=3):
    pool.mail.clear()
    for _ in range(reviews):
        pool.wait(REVIEW_SECONDS)
    return [(tell.host, tell.order) for _, tell in pool.take_mail(site.Tell)]


def calls(pool):
    return sorted((each.name, caller) for caller, order in orders(pool) for each in order.hosts)


def test_with_nothing_to_do_one_host_of_each_lab_stays_awake_and_none_is_woken(pool):
    sleep(pool, "north-b1")
    assert [(host, order.hosts) for host, order in orders(pool)] == [("north-b2", ()), ("north-c1", ())]


def test_a_stranded_job_has_its_holders_woken_from_their_labs_or_else_from_another(pool):
    job = pool.running()
    pool.save(job)
    room = Room(1, OFFER.total)
    pool.say(
        "north",
        site.Directory((HostInfo("north-b1", "north", "north-b", offer=WAKES, room=room, cards=(CARD,)),)),
    )
    sleep(pool, "north-a1", "north-b1", "north-c1", "north-c2")
    assert not calls(pool)
    pool.change(job, site.Note(JobState.STRANDED, "no copy", code=Reason.NO_COPY_IN_REACH))
    assert calls(pool) == [("north-b1", "north-b2"), ("north-c1", "north-a2")]

    pool.restart()
    pool.connect("north", "south")
    pool.report("north", "north-b2", offer=WAKES)
    assert [each.cards for _, order in orders(pool) for each in order.hosts] == [(CARD,), ()]


@pytest.mark.parametrize(("jobs", "woken"), [({}, 1), ({"array": 2}, 2), ({"array": 9, "max_running": 1}, 1)])
def test_no_more_are_woken_than_the_queue_needs(pool, jobs, woken):
    fill(pool, *NORTH)
    sleep(pool, "north-b1", "north-c1", "north-c2")
    pool.submit(**jobs)
    assert len(calls(pool)) == woken
    assert not calls(pool)


def test_none_is_woken_for_a_job_that_has_room_or_that_it_could_not_run(pool):
    sleep(pool, "north-b1")
    pool.submit()
    pool.report("south", "south-a1", offer=replace(OFFER, labels=("big",)), slots=0)
    pool.submit(labels=("big",))
    assert not calls(pool)


def test_a_host_that_does_not_come_is_passed_over_and_called_ever_more_seldom(pool):
    fill(pool, *NORTH)
    sleep(pool, "north-b1", "north-c1")
    pool.submit()
    called = []
    for _ in range(16):
        called += [host for host, _ in calls(pool)]
        pool.wait(ARRIVAL_SECONDS - 3 * REVIEW_SECONDS - 1)
        called += [each.name for _, tell in pool.take_mail(site.Tell) for each in tell.order.hosts]
    assert called[:2] == ["north-b1", "north-c1"]
    assert 6 <= len(called) <= 10


def test_a_controller_cannot_have_a_command_run_on_another_campus(pool):
    pool.mail.clear()
    pool.say("south", site.Tell("north-b1", WakeHosts("north-b", "anything", ())))
    assert not pool.take_mail(site.Tell)


def test_a_host_s_watts_count_once_and_are_divided_by_cores(pool):
    pool.report("north", "north-a1", offer=replace(WAKES, slots=2, total=Resources(64 << 30, 64 << 30, 4)))
    pool.running("north-a1", cores=3)
    pool.running("north-a1", user="bob")
    pool.running("north-b1")
    for _ in range(36):
        pool.wait(1)
    usage = pool.core.meter.report(replace(pool.core.accounts.get("ada"), admin=True), None, None)
    assert {lab.lab: lab.kwh for lab in usage.labs if lab.kwh} == {"north-a": pytest.approx(0.001)}
    assert [each.kwh for each in usage.users] == pytest.approx([0.00075, 0.00025])
    assert [each.kwh for each in (*usage.groups, usage.campuses[0])] == pytest.approx([0.001, 0.001])
