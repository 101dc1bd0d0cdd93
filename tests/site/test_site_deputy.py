"""A controller that is deputy for the campus north, played by hand."""

from random import Random

from drills.chaos.layout import SLOT, grid
from drills.chaos.program import Program
from tidepool.model.fleet import CampusPlan, HostInfo
from tidepool.model.host_messages import Summons, TurnAway
from tidepool.model.job import JobRecord, JobState, Placement, Stamp
from tidepool.model.site_messages import Assign, JobNews, Posting, Roster, ToCampus
from tidepool.policy.tuning import Tuning
from tidepool.site.controller import ControllerCore, ToConnection
from tidepool.site.waiting_room import MOST_UNANSWERED

HOSTS = tuple(HostInfo(each.name, each.campus, each.lab) for each in grid("north", 3, 100))
NAMES = [host.name for host in HOSTS]


def post(core, posting):
    core.from_broker(Roster((posting,), (), ()), 0.0)


def sent(core, now=0.0):
    return [each for each in core.drain(now, now) if isinstance(each, ToConnection)]


def deputising():
    core = ControllerCore("me", Tuning(), Random(0), 0.0)
    post(core, Posting("north", 1, "home", yours=False, deputy="me"))
    for name in NAMES:
        core.host_awaits_summons(name, name, "north")
    assert not sent(core)
    return core


def test_runners_and_holders_are_summoned_first_and_absent_hosts_hold_nobody_up():
    core, needed = deputising(), [NAMES[299], NAMES[150], NAMES[5]]
    runner = Placement(needed[0], "ticket", 1)
    record = JobRecord(
        "1", "ada", 1, JobState.RUNNING, SLOT, campus="north", runner=runner, holders=needed[1:]
    )
    assign = Assign((CampusPlan("north"),), HOSTS, (JobNews(record, Program().spec()),))
    post(core, Posting("north", 2, "me", yours=True))
    core.from_broker(ToCampus("north", 2, Stamp(1, "term", ""), (assign,)), 0.0)
    first, rest = sent(core), sent(core, 0.3)
    assert [each.connection for each in first[:3]] == needed
    assert len(first) == MOST_UNANSWERED
    assert sorted(first + rest) == sorted((name, Summons()) for name in NAMES)


def test_waiting_hosts_are_sent_on_when_another_controller_gets_their_campus():
    core = deputising()
    post(core, Posting("north", 2, "third", yours=False))
    core.host_awaits_summons("late", NAMES[0], "north")
    assert {each.connection: each.message.try_instead for each in sent(core)} == dict.fromkeys(
        [*NAMES, "late"], "third"
    )


def test_a_host_has_one_place():
    core = deputising()
    core.host_awaits_summons("again", NAMES[0], "north")
    [(connection, message)] = sent(core)
    assert (connection, type(message)) == (NAMES[0], TurnAway)
