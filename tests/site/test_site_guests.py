"""What a campus does for the jobs of another, played by hand against its core."""

from random import Random

from drills.chaos.layout import MIB, SLOT, grid
from drills.chaos.program import Program
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, Peer, Room
from tidepool.model.host_messages import ANY_RATE, Abort, Hello, Holding, Transfer, TransferFailed, Vitals
from tidepool.model.job import Checkpoint, JobRecord, JobState, Saved, Stamp
from tidepool.model.site_messages import Assign, Book, Heard, JobNews, Tell
from tidepool.policy.bandwidth import Priority
from tidepool.policy.tuning import Tuning
from tidepool.site.campus import CampusCore

STAMP = Stamp(1, "term", "")
CHECKPOINT = Checkpoint(1, 1, "root")
SOURCE, TARGET, ABROAD = "north-a1", "north-b1", "south-a1"


class Campus:
    """North, whose host north-a1 has the only copy of job 1."""

    def __init__(self):
        self.now = 0.0
        self.core = CampusCore("north", Tuning(), Random(0), 0.0)
        desktops = (*grid("north", 2, 1), *grid("south", 1, 1))
        lines = tuple(HostInfo(each.name, each.campus, each.lab, HostState.AWAY) for each in desktops)
        self.hear(Assign((CampusPlan("north", host_link=8 * MIB),), lines, ()))
        for each in desktops[:2]:
            holdings = (Holding("1", "run", 1, copies=(CHECKPOINT,)),) if each.name == SOURCE else ()
            hello = Hello("run", 1, each.offer, Vitals(0, Room(1, each.offer.total)), holdings, 0, None)
            self.core.host_joined(self.core.host(each.name), hello, each.name, 0.0)
        self.hear(seconds=10)

    def hear(self, *items, seconds=1.0):
        """Returns the transfers that are then ordered of north-a1, by id."""
        self.now += seconds
        self.core.from_broker(items, STAMP, self.now)
        orders, said = self.core.drain(self.now, self.now)
        reports = (each.report for each in said if isinstance(each, Heard))
        self.allowed = {each.id: each.allowed for each in reports if isinstance(each, TransferFailed)}
        return {each.id: each for host, each in orders if host == SOURCE and isinstance(each, Transfer)}

    def adopt_held_job(self):
        saved = Saved(CHECKPOINT, 64 * MIB, 0.0)
        record = JobRecord("1", "ada", 1, JobState.HELD, SLOT, campus="north", saved=saved, holders=(SOURCE,))
        return self.hear(JobNews(record, Program().spec()))


def guest(job, transfer_id, rate=8 * MIB, **place):
    ends = Peer(SOURCE, SOURCE), Peer(ABROAD, ABROAD)
    return Tell(SOURCE, Transfer(job, transfer_id, CHECKPOINT, *ends, 64 * MIB, rate, **place), "south")


def test_a_transfer_of_our_own_starts_beside_a_guest_and_goes_before_the_next():
    campus = Campus()
    assert list(campus.hear(guest("2", "first"))) == ["first"]
    assert "1" in [each.job for each in campus.adopt_held_job().values()]
    ordered = campus.hear(Tell(SOURCE, Abort("2", "first")), guest("2", "second", priority=Priority.REPAIR))
    assert [(each.job, each.rate) for each in ordered.values()] == [("1", 8 * MIB)]


def test_a_guest_without_room_is_queued_and_told_once_when_its_turn_has_come():
    campus = Campus()
    campus.hear(guest("2", "hog0"))
    assert not campus.hear(guest("3", "next"), seconds=0.5) and campus.allowed == {"next": 0}
    for _ in range(20):
        assert "next" not in campus.hear(guest("2", "hog0")) and "next" not in campus.allowed
    assert not campus.hear(Tell(SOURCE, Abort("2", "hog0")), seconds=0.5)
    assert campus.allowed == {"next": ANY_RATE}
    assert not campus.hear(guest("2", "hog1"), seconds=0.5)
    assert campus.hear(guest("3", "next", age=22.0), seconds=0.5)["next"].rate == 8 * MIB


def test_a_turn_that_is_not_taken_goes_to_the_next():
    campus = Campus()
    campus.hear(guest("2", "hog"))
    campus.hear(guest("3", "gone"))
    campus.hear(guest("4", "next"))
    campus.hear(Tell(SOURCE, Abort("2", "hog")))
    campus.hear(seconds=5)
    assert campus.allowed == {"next": ANY_RATE}


def test_a_guest_of_an_older_controller_gets_its_turn_by_asking_again():
    campus = Campus()
    campus.hear(guest("2", "hog0"))
    assert not campus.hear(guest("3", "try0"), seconds=0.5) and campus.allowed == {"try0": 0}
    campus.hear(Tell(SOURCE, Abort("3", "try0")), seconds=0.0)
    campus.hear(Tell(SOURCE, Abort("2", "hog0")), guest("2", "hog1"), seconds=0.5)
    assert campus.hear(guest("3", "try1", age=1.0), seconds=0.5)["try1"].rate > 7 * MIB


def test_a_guest_s_rate_follows_both_campuses_and_its_controller_is_told():
    campus = Campus()
    assert campus.hear(guest("2", "save", 4 * MIB, priority=Priority.SAVE))["save"].rate == 4 * MIB
    assert campus.hear(guest("2", "save", 8 * MIB, priority=Priority.SAVE))["save"].rate == 8 * MIB
    assert not campus.allowed
    assert campus.hear(guest("3", "restore"))["save"].rate == campus.allowed["save"] == 8 * MIB // 10
    assert campus.hear(Tell(SOURCE, Abort("3", "restore")))["save"].rate == 8 * MIB
    assert campus.allowed == {"save": ANY_RATE}


def test_a_guest_s_booking_ends_with_its_controller():
    campus = Campus()
    campus.hear(guest("2", "orphan"))
    campus.core.controller_replaced("south", campus.now)
    assert campus.hear(guest("3", "next"), seconds=0.1)["next"].rate == 8 * MIB


def test_a_guest_s_booking_lapses_even_if_its_job_has_since_come_to_this_campus():
    campus = Campus()
    campus.hear(Tell(TARGET, Book("1", SLOT)))
    assert campus.core.host(TARGET).bookings
    campus.adopt_held_job()
    campus.hear(seconds=30)
    assert not campus.core.host(TARGET).bookings


def test_a_ledger_that_catches_up_takes_its_rate_of_the_uplink_first():
    campus = Campus()
    budget = int(campus.core.state.fleet.uplink.outward.budget)
    campus.hear(guest("2", "copy"))
    campus.core.reserve_for_ledger((budget - 2 * MIB, 0))
    assert campus.hear()["copy"].rate <= max(2 * MIB, budget // 10)
    assert campus.core._gauge.granted[0] >= budget - MIB
    campus.core.reserve_for_ledger((0, 0))
    assert campus.hear()["copy"].rate == 8 * MIB
