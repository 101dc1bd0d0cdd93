"""Shares go to groups first, and then to their users."""

from collections import Counter
from itertools import islice

import pytest

from tests.broker_core.harness import Pool
from tidepool.model.views import UserRequest
from tidepool.policy.fair_share import FairQueue

USERS = {"a1": (1, "a"), "a2": (2, "a"), "a3": (1, "a"), "b1": (50, "b"), "alone": (1, "")}


@pytest.fixture
def queue():
    queue = FairQueue()
    queue.set_group_shares("a", 4)
    for user, (shares, group) in USERS.items():
        queue.set_shares(user, shares, group)
        queue.add(user, user, 0)
    return queue


def deal(queue, slots, fits=lambda _: True):
    dealt = Counter()
    for user, _ in islice(queue.turns(fits), slots):
        queue.count_slots(user, 1)
        dealt[user] += 1
    return dealt


def test_a_users_shares_count_only_within_the_group(queue):
    assert deal(queue, 60) == {"a1": 10, "a2": 20, "a3": 10, "b1": 10, "alone": 10}
    assert queue.fair_parts(USERS) == pytest.approx({user: queue.slots(user) / 60 for user in USERS})


def test_what_one_user_cannot_use_stays_in_the_group(queue):
    assert deal(queue, 60, lambda user: user != "a2") == {"a1": 20, "a3": 20, "b1": 10, "alone": 10}


def test_a_user_who_changes_groups_takes_their_slots_along(queue):
    deal(queue, 60)
    queue.set_shares("a2", 2, "b")
    assert deal(queue, 20) == {"a1": 10, "a3": 10}


def test_a_host_changes_hands_within_a_group_by_its_users_shares(queue):
    queue.count_slots("a1", 9)
    assert queue.stays_ahead("a1", 1, "a3", 1) and not queue.stays_ahead("a3", 1, "a1", 1)
    assert queue.stays_ahead("a3", 1, "alone", 1)


def test_a_new_leader_deals_by_the_groups_in_the_ledger():
    pool = Pool()
    for user, group in (("ada", "big"), ("eve", "big"), ("bob", "small")):
        pool.core.accounts.set_user(UserRequest(user, group=group))
        pool.submit(user, array=9)
    pool.core.groups.set_shares("small", 2)
    pool.flush()
    pool.restart()
    pool.connect("north")
    pool.report("north", *(f"north-{lab}{n}" for lab in "abc" for n in "12"))
    assert Counter(pool.record(job).user for job in pool.open("north", 6)) == {"ada": 1, "eve": 1, "bob": 4}
