"""What a campus does for the jobs of another, played by hand against its core."""

from random import Random

from drills.chaos.layout import MIB, SLOT, grid
from drills.chaos.program import Program
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, Peer, Room
from tidepool.model.host_messages import Abort, Hello, Holding, Transfer, Vitals
from tidepool.model.job import Checkpoint, JobRecord, JobState, Saved, Stamp
from tidepool.model.site_messages import Assign, Book, JobNews, Tell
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
        orders = self.core.drain(self.now, self.now).to_hosts
        return {each.id: each for host, each in orders if host == SOURCE and isinstance(each, Transfer)}

    def adopt_held_job(self):
        saved = Saved(CHECKPOINT, 64 * MIB, 0.0)
        record = JobRecord("1", "ada", 1, JobState.HELD, SLOT, campus="north", saved=saved, holders=(SOURCE,))
        return self.hear(JobNews(record, Program().spec()))


def guest(job, transfer_id):
    ends = Peer(SOURCE, SOURCE), Peer(ABROAD, ABROAD)
    return Tell(SOURCE, Transfer(job, transfer_id, CHECKPOINT, *ends, 64 * MIB, 8 * MIB))


def test_a_queued_transfer_goes_before_a_guest_that_follows_on_from_another():
    campus = Campus()
    assert list(campus.hear(guest("2", "first"))) == ["first"]
    assert not campus.adopt_held_job()
    ordered = campus.hear(Tell(SOURCE, Abort("2", "first")), guest("2", "second"))
    assert "1" in [each.job for each in ordered.values()]


def test_a_guest_that_is_refused_again_and_again_gets_its_turn():
    campus = Campus()
    campus.hear(guest("2", "hog0"))
    for turn in range(1, 30):
        campus.hear(Tell(SOURCE, Abort("2", f"hog{turn - 1}")), guest("2", f"hog{turn}"), seconds=0.5)
        if campus.hear(guest("3", f"try{turn}"), seconds=0.5):
            return
    raise AssertionError("it was never let in")


def test_a_guest_s_booking_lapses_even_if_its_job_has_since_come_to_this_campus():
    campus = Campus()
    campus.hear(Tell(TARGET, Book("1", SLOT)))
    assert campus.core.host(TARGET).bookings
    campus.adopt_held_job()
    campus.hear(seconds=30)
    assert not campus.core.host(TARGET).bookings
