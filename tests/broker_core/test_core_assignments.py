"""Deputies, and campuses that stay where they are."""

import msgspec
import pytest

from tests.broker_core.harness import Pool
from tidepool.broker.core.schema import Appointment
from tidepool.model import site_messages as site
from tidepool.model.fleet import GBIT, CampusPlan
from tidepool.model.host_messages import Welcome
from tidepool.model.views import Member, Role

SITES = ("north", "south", "west")


def connect(pool, *campuses):
    for campus in campuses:
        hello = site.SiteHello(f"{campus}:1", None)
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
        pool.flush()


def postings(pool):
    return {each.campus: (each.address, each.deputy) for each in pool.roster.postings}


@pytest.fixture
def pool():
    """West has a controller and no hosts."""
    pool = Pool()
    pool.core.members.add(Member("west-site", Role.SITE, "west"))
    connect(pool, *SITES)
    return pool


def test_a_campus_goes_to_its_deputy_and_then_its_own_controller_is_deputy(pool):
    assert postings(pool)["north"] == ("north:1", "west:1")
    pool.disconnect("north")
    connect(pool, "north")
    assert postings(pool)["north"] == ("west:1", "north:1")


def test_a_controller_that_waits_for_its_own_campus_is_not_taken_for_an_idle_one(pool):
    pool.disconnect("south")
    connect(pool, "south")
    assert postings(pool) == {"north": ("north:1", "west:1"), "south": ("north:1", "south:1")}


def test_a_new_leader_moves_no_deputy_while_the_controllers_return(pool):
    before = postings(pool)
    pool.restart()
    for campus in ("south", "west", "north"):
        connect(pool, campus)
        assert postings(pool) == before


def test_controllers_that_left_while_the_broker_was_paused_keep_their_campuses(pool):
    before = pool.roster.postings
    pool.now += 40
    pool.core.set_time(pool.now, pool.now)
    for campus in SITES:
        pool.disconnect(campus)
    connect(pool, *SITES)
    assert pool.roster.postings == before


def appointments(pool):
    return [(each.campus, each.generation, each.address, each.deputy) for each in pool.roster.postings]


def lag(pool, seconds):
    for _ in range(seconds):
        pool.core.note_lag()
        pool.wait(1)


def test_a_controller_that_cannot_get_through_to_a_lagging_broker_keeps_its_campus(pool):
    before = appointments(pool)
    lag(pool, 1)
    pool.disconnect("north")
    lag(pool, 8)
    connect(pool, "north")
    assert appointments(pool) == before


def test_a_lagging_new_leader_waits_for_the_last_controller(pool):
    before = appointments(pool)
    pool.restart()
    connect(pool, "south", "west")
    lag(pool, 8)
    connect(pool, "north")
    assert appointments(pool) == before


def test_a_deputy_need_not_wait_for_a_controller_that_the_new_leader_heard_fall_silent(pool):
    before = postings(pool)
    pool.restart()
    pool.core.note_lost_controller("north-site")
    pool.core.note_lag()
    connect(pool, "south")
    assert postings(pool) == before
    connect(pool, "west")
    assert postings(pool)["north"][0] == "west:1"


def test_the_others_keep_their_whole_grace_when_one_is_known_to_be_lost(pool):
    pool.restart()
    pool.core.note_lost_controller("north-site")
    connect(pool, "west")
    pool.wait(1.8)
    assert [postings(pool)[each][0] for each in ("north", "south")] == ["west:1", "south:1"]


def test_a_deputy_is_not_behind_a_thin_uplink_while_another_has_a_wide_one(pool):
    pool.core.members.apply_plans((CampusPlan("west", uplink=GBIT // 10),))
    pool.wait(1)
    assert postings(pool)["north"] == ("north:1", "south:1")


def test_a_dead_controller_is_replaced_however_long_the_broker_lags(pool):
    lag(pool, 1)
    pool.disconnect("north")
    lag(pool, 10)
    assert postings(pool)["north"][0] == "west:1"


def test_a_finished_job_leaves_no_invitation(pool):
    job = pool.running()
    pool.say("north", site.Invite("north-b1", job))
    assert pool.core._jobs.invited
    pool.end(job)
    assert not pool.core._jobs.invited


@pytest.mark.parametrize(
    ("record", "name", "value"),
    [
        (Appointment("north", 1, "north:1", True, deputy="south:1"), "standby", "south:1"),
        (site.ControllerAssignment("north", 1, "north:1", True, deputy="south:1"), "standby", "south:1"),
        (Welcome(1, (), (), deputy="south:1"), "standby", "south:1"),
    ],
)
def test_a_deputy_is_sent_and_stored_by_the_name_that_older_versions_know(record, name, value):
    assert msgspec.to_builtins(record)[name] == value


def test_a_new_leader_waits_only_half_a_second_for_the_last_controller(pool):
    before = postings(pool)["north"][0]
    pool.restart()
    connect(pool, "south", "west")
    pool.wait(0.4)
    assert postings(pool)["north"][0] == before
    pool.wait(0.2)
    assert postings(pool)["north"][0] != before


@pytest.mark.parametrize("shares", [True, False])
def test_an_arrays_spec_is_assigned_once_to_a_controller_that_can_read_that(pool, shares):
    pool.submit(array=2, name="first")
    pool.submit(array=2, name="second")
    assert len(pool.open("north", 4)) == 4
    pool.restart()
    pool.mail.clear()
    pool.core.sites.connect("north-site", site.SiteHello("north:1", None, shares_specs=shares))
    pool.flush()
    [(_, assign)] = pool.take_mail(site.Assign)
    assert sum(news.spec is not None for news in assign.jobs) == (2 if shares else 4)
    assert [news.spec.name for news in assign.each_job()] == ["first", "first", "second", "second"]
