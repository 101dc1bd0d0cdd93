"""A transfer between campuses goes no faster than both have booked. Both controllers are played by hand."""

from random import Random

from drills.chaos.layout import MIB, SLOT, grid
from drills.chaos.program import Program
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, Room
from tidepool.model.host_messages import Hello, Holding, Transfer, Vitals
from tidepool.model.job import Checkpoint, JobRecord, JobState, Saved, Stamp
from tidepool.model.site_messages import Assign, Directory, Heard, JobNews, Tell
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.policy.tuning import Tuning
from tidepool.site.campus import CampusCore

STAMP = Stamp(1, "term", "")
CHECKPOINT = Checkpoint(1, 1, "root")
SOURCE = "south-a1"
PLANS = (CampusPlan("north", uplink=8 * MIB), CampusPlan("south", uplink=8 * MIB))


class Campuses:
    """North's job has its only copy on one campus, and north has another sent to the other."""

    def __init__(self, source=SOURCE, is_full=False):
        self.source, self.passed = source, []
        self.now, self.rate = 0.0, 0  # as the source was last told
        desktops = (*grid("north", 1, 1), *grid("south", 1, 1))
        lines = tuple(HostInfo(each.name, each.campus, each.lab, HostState.AWAY) for each in desktops)
        self.cores = {each.campus: CampusCore(each.campus, Tuning(), Random(0), 0.0) for each in desktops}
        holding = Holding("1", "run", 1, copies=(CHECKPOINT,))
        for each in desktops:
            core, holdings = self.cores[each.campus], (holding,) if each.name == source else ()
            core.from_broker((Assign(PLANS, lines, ()),), STAMP, 0.0)
            hello = Hello("run", 1, each.offer, Vitals(0, Room(1, each.offer.total)), holdings, 0, None)
            core.host_joined(core.host(each.name), hello, each.name, 0.0)
        self.run(10)
        south = self.cores["south"].state
        self.hog = Flow([south.fleet.uplink.outward], 1 << 30, Priority.RESTORE, 0.0)
        self.hog.is_small = False
        if is_full:  # and stays so, since a fixed flow gives up nothing
            south.links.request(self.hog)
            south.links.grant()
            self.hog.is_fixed = True
        saved = Saved(CHECKPOINT, 640 * MIB, 0.0)
        record = JobRecord("1", "ada", 1, JobState.HELD, SLOT, campus="north", saved=saved, holders=(source,))
        news = (JobNews(record, Program().spec()), Heard(source, holding))
        self.cores["north"].from_broker(news, STAMP, self.now)
        self.run(1)
        self.way_in = self.cores["north"].state.fleet.uplink.inward
        self.way_out = self.cores["south"].state.fleet.uplink.outward

    def run(self, seconds=0.01):
        self.now += seconds
        for _ in range(10):
            for name, other in (("north", "south"), ("south", "north")):
                orders, said = self.cores[name].drain(self.now, self.now)
                for host, order in orders:
                    if host == self.source and isinstance(order, Transfer):
                        self.rate = order.rate
                passed = [each for each in said if isinstance(each, Tell | Heard | Directory)]
                self.passed += [
                    each for each in passed if isinstance(each, Tell) and isinstance(each.order, Transfer)
                ]
                self.cores[other].from_broker(passed, STAMP, self.now)

    def take(self, campus, link):
        """For something that goes first."""
        flow = Flow([link], 1, Priority.RESTORE, 0.0)
        flow.is_small = False
        self.cores[campus].state.links.request(flow)
        self.run()
        return flow

    def give_back(self, campus, flow):
        self.cores[campus].state.links.close(flow)
        self.run()


def test_a_far_source_speeds_up_only_into_room_that_both_campuses_have():
    both = Campuses()
    full = both.rate
    assert full == int(both.way_in.budget)
    in_the_south = both.take("south", both.way_out)
    assert both.rate < full / 5
    in_the_north = both.take("north", both.way_in)
    both.give_back("south", in_the_south)
    assert both.rate + in_the_north.rate <= both.way_in.budget
    both.give_back("north", in_the_north)
    assert both.rate == full


def test_a_far_source_speeds_up_at_once_if_its_own_campus_was_all_that_slowed_it():
    both = Campuses()
    full = both.rate
    in_the_south = both.take("south", both.way_out)
    assert both.rate < full / 5
    both.give_back("south", in_the_south)
    assert both.rate == full


def test_a_far_target_hears_that_a_source_is_back_at_the_rate_that_it_had_allowed():
    both = Campuses(source="north-a1")
    north, south = (both.cores[name].state for name in ("north", "south"))
    half = Flow([south.fleet.uplink.inward], 1, Priority.RESTORE, 0.0)
    half.is_small, half.ceiling = False, south.fleet.uplink.inward.budget / 2
    south.links.request(half)
    both.run()
    allowed = both.rate
    brief = Flow([north.fleet.uplink.outward], 1, Priority.RESTORE, 0.0)
    brief.is_small = False
    said = []
    for step in (north.links.request, north.links.close):  # before the south has answered the first
        step(brief)
        said += both.cores["north"].drain(both.now, both.now).to_broker
    both.cores["south"].from_broker([each for each in said if isinstance(each, Tell)], STAMP, both.now)
    both.cores["south"].drain(both.now, both.now)
    assert allowed > 0
    assert south.fleet.uplink.inward.granted == half.rate + allowed


def test_a_transfer_that_queues_on_another_campus_holds_no_link_and_asks_no_more():
    both = Campuses(is_full=True)
    for _ in range(24):
        both.run(0.5)
    assert (len(both.passed), both.rate, both.way_in.granted) == (1, 0, 0)
    both.give_back("south", both.hog)
    assert both.rate == both.way_in.granted == int(both.way_in.budget)


def test_it_asks_again_at_once_if_that_campus_has_lost_its_queue():
    both = Campuses(is_full=True)
    both.cores["south"].controller_replaced("north", both.now)
    both.give_back("south", both.hog)
    assert both.rate == 0
    both.cores["north"].roster_changed()
    both.run()
    assert both.rate == int(both.way_in.budget)


def test_an_order_that_another_campus_has_confirmed_is_repeated_only_for_its_lease():
    both = Campuses()
    for _ in range(10):
        both.run(0.5)
    assert len(both.passed) <= 3
