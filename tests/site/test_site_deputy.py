"""A controller that is deputy for the campus north, played by hand."""

import asyncio
from random import Random
from unittest.mock import MagicMock

from msgspec.structs import replace

from drills.chaos.layout import SLOT, grid
from drills.chaos.program import Program
from tidepool.model.fleet import CampusPlan, HostInfo, Peer, Room
from tidepool.model.host_messages import Abort, Hello, InHand, Summons, Transfer, TurnAway, Vitals
from tidepool.model.job import Checkpoint, JobRecord, JobState, Placement, Stamp
from tidepool.model.site_messages import Assign, ControllerAssignment, JobNews, Roster, Tell, ToCampus
from tidepool.policy.tuning import Tuning
from tidepool.site import server
from tidepool.site.controller import ControllerCore, ToConnection
from tidepool.site.waiting_room import MOST_UNANSWERED

HOSTS = tuple(HostInfo(each.name, each.campus, each.lab) for each in grid("north", 3, 100))
NAMES = [host.name for host in HOSTS]
DRAFT, NEXT = Checkpoint(1, 1, "draft"), Checkpoint(1, 2, "next")


def hosts_of(job):
    return NAMES[job::100]


def post(core, posting):
    core.from_broker(Roster((posting,), (), ()), 0.0)


def sent(core, now=0.0):
    return [each for each in core.drain(now, now) if isinstance(each, ToConnection)]


def deputising():
    core = ControllerCore("me", Tuning(), Random(0), 0.0)
    post(core, ControllerAssignment("north", 1, "home", yours=False, deputy="me"))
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
    post(core, ControllerAssignment("north", 2, "me", yours=True))
    core.from_broker(ToCampus("north", 2, Stamp(1, "term", ""), (assign,)), 0.0)
    first, rest = sent(core), [each for check in range(1, 11) for each in sent(core, 0.3 * check)]
    assert [each.connection for each in first[:3]] == needed
    assert len(first) == MOST_UNANSWERED
    assert sorted(first + rest) == sorted((name, Summons()) for name in NAMES)


def test_the_hosts_of_jobs_with_a_capture_in_hand_go_first_and_the_longest_waiting_before_the_rest():
    core, jobs = deputising(), []
    for number in range(100):
        runner, *holders = hosts_of(number)
        record = JobRecord(
            str(number), "ada", 1, JobState.RUNNING, SLOT, campus="north", epoch=1, last_epoch=1
        )
        record = replace(record, runner=Placement(runner, "ticket", 1), holders=holders, draft=DRAFT)
        jobs.append(JobNews(record, Program().spec()))
    for number, checkpoint in ((80, DRAFT), (90, NEXT), (70, NEXT), (90, NEXT)):
        core.host_has_capture(hosts_of(number)[0], InHand(str(number), checkpoint))
    post(core, ControllerAssignment("north", 2, "me", yours=True))
    assign = Assign((CampusPlan("north"),), HOSTS, tuple(jobs))
    core.from_broker(ToCampus("north", 2, Stamp(1, "term", ""), (assign,)), 0.0)
    first = [each.connection for each in sent(core)[:10]]
    assert first == hosts_of(80)[:1] + hosts_of(90) + hosts_of(70) + hosts_of(0)
    core.host_has_capture(hosts_of(60)[0], InHand("60", NEXT))
    assert [each.connection for each in sent(core, 0.3)[:3]] == hosts_of(60)


def test_waiting_hosts_are_sent_on_when_another_controller_gets_their_campus():
    core = deputising()
    post(core, ControllerAssignment("north", 2, "third", yours=False))
    core.host_awaits_summons("late", NAMES[0], "north")
    assert {each.connection: each.message.try_instead for each in sent(core)} == dict.fromkeys(
        [*NAMES, "late"], "third"
    )


def test_a_host_has_one_place():
    core = deputising()
    core.host_awaits_summons("again", NAMES[0], "north")
    [(connection, message)] = sent(core)
    assert (connection, type(message)) == (NAMES[0], TurnAway)


def test_what_another_campus_has_booked_ends_with_its_controller():
    core = ControllerCore("me", Tuning(), Random(0), 0.0)
    desktops = (*grid("north", 1, 1), *grid("south", 1, 1), *grid("west", 1, 1))
    postings = [
        ControllerAssignment(each.campus, 1, each.campus, yours=each.campus == "north") for each in desktops
    ]
    lines = tuple(HostInfo(each.name, each.campus, each.lab) for each in desktops)

    def hear(*items):
        core.from_broker(ToCampus("north", 1, Stamp(1, "term", ""), items), 0.0)
        return [type(each.message) for each in sent(core)]

    def copy_from(campus):
        ends = Peer(f"{campus}-a1", "there"), Peer("north-a1", "here")
        order = Transfer(campus, campus, Checkpoint(1, 1, ""), *ends, 1 << 40, 56_000_000)
        return Tell("north-a1", order, sender=campus)

    core.from_broker(Roster(tuple(postings), (), ()), 0.0)
    hear(Assign((), lines, ()))
    offer = desktops[0].offer
    hello = Hello("run", 1, offer, Vitals(0, Room(1, offer.total)), (), 0, None)
    core.host_connected("north-a1", "north-a1", "north", "here", hello, 0.0)
    assert Transfer in hear(copy_from("south"))
    assert not hear(copy_from("west"))
    postings[1] = ControllerAssignment("south", 2, "west", yours=False)
    core.from_broker(Roster(tuple(postings), (), ()), 0.0)
    assert hear(copy_from("west")) == [Abort, Transfer]


async def test_an_idle_line_gets_no_deadline_from_a_capture(monkeypatch):
    monkeypatch.setattr(server, "ABANDON_SECONDS", 0.0)

    async def deliver(take):
        take(InHand("7", Checkpoint(1, 1, "root")))
        await asyncio.sleep(0.01)

    controller = MagicMock()
    await server.Controller._listen_to_host(controller, MagicMock(deliver=deliver), None)
    assert controller._core.host_has_capture.called
