"""What other campuses are told of a host, and when."""

import random

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool
from tidepool.broker.core.placement.bulletin import ROUND_SECONDS
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import LedgerRows
from tidepool.model import site_messages as site
from tidepool.model.fleet import HostInfo, HostState, Room
from tidepool.model.host_messages import Holding
from tidepool.model.spec import GIB, Resources
from tidepool.model.views import Role

LARGE = replace(OFFER, slots=8, total=Resources(16 * GIB, 80 * GIB, 8))
LINE = HostInfo("north-a1", "north", "north-a", HostState.READY, run="run", room=Room(8, LARGE.total))


def with_slots(slots, **changes):
    return replace(LINE, room=Room(slots, Resources(2 * slots * GIB, 10 * slots * GIB, slots)), **changes)


def told(pool, *items):
    pool.mail.clear()
    pool.say("north", *items)
    return lines_in_mail(pool)


def lines_in_mail(pool):
    mail = pool.take_mail(site.Directory)
    assert all(campus == "south" for campus, _ in mail)
    return [line for _, each in mail for line in each.hosts]


def say(pool, line):
    return told(pool, site.Directory((line,)))


@pytest.fixture
def pool():
    pool = Pool()
    pool.disconnect("south")
    pool.links["south"] = pool.core.sites.connect(
        "south-site", site.SiteHello("south:1", None, keeps_offers=True)
    )
    pool.wait(60)
    assert say(pool, replace(LINE, offer=LARGE)) == [replace(LINE, offer=LARGE)]
    return pool


def test_a_room_that_shrinks_a_little_goes_once_in_a_round(pool):
    assert say(pool, with_slots(7)) == say(pool, with_slots(6)) == say(pool, with_slots(5)) == []
    pool.wait(0.2)
    assert lines_in_mail(pool) == [with_slots(5)]
    assert say(pool, with_slots(4)) == []
    pool.wait(0.2)
    assert lines_in_mail(pool) == []
    pool.wait(ROUND_SECONDS)
    assert lines_in_mail(pool) == [with_slots(4)]


def test_half_of_a_room_and_a_first_free_slot_go_at_once(pool):
    assert say(pool, with_slots(5)) == []
    for slots in (4, 2, 1, 0, 1):
        assert say(pool, with_slots(slots)) == [with_slots(slots)]
    assert say(pool, with_slots(2)) == []


def test_every_freed_slot_goes_at_once_while_a_restore_waits(pool):
    say(pool, with_slots(2))
    pool.open("south", 0, restores=1)
    assert say(pool, with_slots(3)) == [with_slots(3)]


@pytest.mark.parametrize(
    "change",
    [
        {"state": HostState.SILENT},
        {"run": "next"},
        {"address": "host:1"},
        {"back_in": 60.0},
        {"ready_for": ("1",)},
        {"cleared_for": "1"},
    ],
)
def test_what_others_act_on_goes_at_once_and_without_the_offer(pool, change):
    assert say(pool, replace(LINE, **change)) == [replace(LINE, **change)]


def test_what_only_the_leader_reads_stays_with_it(pool):
    assert say(pool, replace(LINE, written=GIB, errors=1, core_share=0.5)) == []
    pool.wait(60)
    assert lines_in_mail(pool) == []
    assert pool.core.reports.hosts(lab="north-a").hosts[0].written == GIB


def test_a_line_goes_before_its_hosts_report(pool):
    job = pool.submit()
    assert pool.open("south", 1) == [job]
    say(pool, with_slots(7))
    pool.say("north", site.Heard(LINE.name, Holding(job, "run", 1)))
    assert [type(item) for _, item in pool.mail] == [site.Directory, site.Heard]


def test_an_older_controller_gets_the_offer_in_every_line():
    pool = Pool()
    say(pool, replace(LINE, offer=LARGE))
    assert say(pool, with_slots(0)) == [with_slots(0, offer=LARGE)]


def test_lines_that_leave_out_a_refused_offer_are_refused_too(pool):
    assert say(pool, replace(LINE, offer=replace(LARGE, labels=("x" * 40_000,)))) == []
    assert say(pool, with_slots(0)) == []
    assert say(pool, with_slots(0, offer=LARGE)) == [with_slots(0)]
    assert say(pool, with_slots(1)) == [with_slots(1)]


def test_the_counts_equal_those_of_a_directory_that_saw_only_the_last_lines(pool):
    chance, directory = random.Random(1), pool.core.sites._directory
    pool.checking = False
    for _ in range(300):
        name = f"north-{chance.choice('ab')}{chance.choice('12')}"
        state = chance.choice([HostState.READY] * 4 + [HostState.RECLAIMED])
        offer, is_promised = chance.choice([None, None, OFFER, LARGE]), chance.random() < 0.2
        say(
            pool,
            with_slots(chance.randint(0, 2), name=name, state=state, offer=offer, is_promised=is_promised),
        )
        plain = Directory(LedgerRows(()), directory._outbox, pool.core.members.of_role(Role.HOST))
        for line in directory.lines.values():
            plain._set(line)
        assert (plain.campuses, plain.offers) == (directory.campuses, directory.offers)
