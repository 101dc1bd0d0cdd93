"""The leader divides among the vaults what checkpoints leave of each uplink."""

import pytest

from tests.broker_core.harness import Pool
from tidepool.broker.core.placement.uplinks import ASK_SECONDS, CATCH_UP_LEASE_SECONDS, CLAIM_SECONDS, Way
from tidepool.model.fleet import CampusPlan
from tidepool.model.site_messages import Load
from tidepool.model.views import Member, Role

OUT, IN = Way("north", inward=False), Way("north", inward=True)


@pytest.fixture
def pool():
    pool = Pool()
    pool.core.members.apply_plans([CampusPlan("north", uplink=2500)])  # half is lent, less 250 for messages
    for name, campus in (("one", "north"), ("two", "south")):
        pool.core.members.add(Member(name, Role.BROKER, campus, address=f"{name}:1"))
    pool.flush()
    return pool


def rates(pool, broker, *using):
    shares = dict(pool.core.uplinks.share(broker, using).rates)
    return shares[OUT], shares[IN]


def test_vaults_halve_a_way_only_while_both_use_it(pool):
    assert rates(pool, "one", OUT) == (800, 800)
    assert rates(pool, "two") == (400, 800)
    assert rates(pool, "one", OUT) == (800, 800)
    assert rates(pool, "two", OUT) == rates(pool, "one", OUT) == (400, 800)
    pool.wait(CLAIM_SECONDS)  # the second has died
    assert rates(pool, "one", OUT) == (800, 800)


def test_vaults_make_way_for_checkpoints_but_never_stop(pool):
    pool.say("north", Load(0, 0, 0, {}, uplink_granted=(900, 300)))
    assert rates(pool, "one", OUT, IN) == (50, 500)


def held_back(pool, asks):
    """Returns the vault's rate out of north, and what north's controller keeps free, after so many asks."""
    for _ in range(asks):
        pool.wait(ASK_SECONDS)
        rate = dict(pool.core.uplinks.share("one", (OUT,), (OUT,)).rates)[OUT]
        pool.flush()
    return rate, kept_free(pool)


def kept_free(pool):
    return next(each.reserved for each in pool.roster.postings if each.campus == "north")


def test_a_vault_that_checkpoints_hold_back_gets_a_booking_and_uses_it_only_once_that_is_known(pool):
    pool.say("north", Load(0, 0, 0, {}, uplink_granted=(900, 900)))
    assert held_back(pool, 2) == (50, (0, 0))
    assert held_back(pool, 1) == (50, (250, 0))
    assert held_back(pool, 2) == held_back(pool, 20) == (300, (250, 0))
    pool.wait(CLAIM_SECONDS)
    assert (rates(pool, "one", OUT), kept_free(pool)) == ((50, 50), (0, 0))


def test_a_vault_that_fills_an_uplink_by_itself_keeps_no_booking(pool):
    assert held_back(pool, 8) == (800, (0, 0))
    pool.say("north", Load(0, 0, 0, {}, uplink_granted=(900, 0)))
    assert held_back(pool, 8) == (300, (250, 0))
    pool.say("north", Load(0, 0, 0, {}, uplink_granted=(300, 0)))  # which is only the booking
    assert held_back(pool, 8)[1] == (250, 0)  # since a lull is mostly brief
    assert held_back(pool, 8)[1] == (0, 0)


def test_a_vault_books_nothing_beside_a_ledgers_catch_up(pool):
    pool.say("north", Load(0, 0, 0, {}, uplink_granted=(900, 0)))
    pool.core.uplinks.book_catch_up("two")
    assert held_back(pool, 8) == (50, (500, 0))


def test_a_ledger_s_catch_up_is_booked_at_both_ends_until_it_is_no_longer_renewed(pool):
    assignments = pool.core.uplinks._assignments

    def reserved():
        (controller, *_) = assignments.connected.values()
        return {each.campus: each.reserved for each in assignments._roster(controller).postings}

    assert pool.core.uplinks.book_catch_up("two") == 500
    assert reserved()["north"] == (500, 0)
    pool.core.uplinks.book_catch_up("one")
    assert reserved()["north"] == (0, 500)
    pool.wait(CATCH_UP_LEASE_SECONDS + 1)
    rates(pool, "one")
    assert reserved()["north"] == (0, 0)


def forward(pool, seconds, counts, leader="one"):
    """Counts so many bytes a second. Returns what north's controller is then told to keep free."""
    for _ in range(10 * seconds):
        pool.wait(0.1)
        pool.core.uplinks.book_forwarded(
            leader, {name: (a // 10, b // 10) for name, (a, b) in counts.items()}
        )
    assignments = pool.core.uplinks._assignments
    (controller, *_) = assignments.connected.values()
    return next(each.reserved for each in assignments._roster(controller).postings if each.campus == "north")


def test_forwarded_requests_and_their_answers_are_booked_at_both_ends_while_they_last(pool):
    assert forward(pool, 6, {"two": (150, 280)}) == (250, 125)
    assert forward(pool, 2, {}) == (250, 125)
    assert forward(pool, 10, {}) == (0, 0)
    assert forward(pool, 6, {"one": (150, 280)}, leader="two") == (125, 250)


def test_nothing_is_booked_for_a_few_requests_or_for_those_that_cross_no_uplink(pool):
    pool.core.members.add(Member("near", Role.BROKER, "north", address="near:1"))
    assert forward(pool, 6, {"two": (30, 30), "near": (900, 900), "nobody": (900, 900)}) == (0, 0)


def test_a_flood_of_requests_and_a_catch_up_together_leave_room_for_saves(pool):
    assert forward(pool, 1, {"two": (9000, 9000)}) == (375, 375)
    pool.core.uplinks.book_catch_up("two")
    assert forward(pool, 1, {"two": (9000, 9000)}) == (875, 375)


@pytest.mark.parametrize(("uplink", "booked"), [(2500, (250, 125)), (10**7, (10**6, 500_000))])
def test_controllers_messages_are_booked_on_an_uplink_that_sets_nothing_aside(uplink, booked):
    pool = Pool()
    pool.core.members.apply_plans([CampusPlan("north", uplink=uplink)])
    pool.core.members.add(Member("two", Role.BROKER, "south", address="two:1"))
    pool.core.members.add(Member("talker", Role.SITE, "north"))
    pool.flush()
    assert forward(pool, 6, {"talker": (uplink * 280 // 2500, uplink * 150 // 2500)}, leader="two") == booked


def test_a_hello_on_a_wide_uplink_books_nothing():
    pool = Pool()
    pool.core.members.apply_plans([CampusPlan("north", uplink=10**7)])
    pool.core.members.add(Member("two", Role.BROKER, "south", address="two:1"))
    pool.core.members.add(Member("talker", Role.SITE, "north"))
    forward(pool, 1, {}, leader="two")
    pool.wait(0.1)
    pool.core.uplinks.book_forwarded("two", {"talker": (5 * 10**6, 5 * 10**6)})
    assert forward(pool, 1, {}, leader="two") == (0, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7406: reads are neither paced nor all booked")
def test_all_that_forwarded_reads_take_is_kept_from_saves(pool):
    assert forward(pool, 10, {"two": (0, 900)})[0] >= 800
