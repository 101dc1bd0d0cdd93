"""A round of dispatch looks at each waiting size once, however many jobs pass it (rule 21)."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool
from tidepool.broker.core.placement.directory import Demand
from tidepool.model import site_messages as site
from tidepool.model.fleet import HostInfo, HostState, Room
from tidepool.model.spec import GIB, Resources
from tidepool.model.views import Member, Role
from tidepool.policy.fair_share import FairQueue, _Line

SIZES, JOBS = 200, 50


@pytest.mark.parametrize("has_a_free_slot", [False, True])
@pytest.mark.parametrize("user", ["ada", "bob"])
def test_jobs_that_pass_many_sizes_do_not_each_weigh_them(monkeypatch, user, has_a_free_slot):
    pool, calls = Pool(), Counter()
    pool.checking = False
    large = replace(OFFER, slots=2, total=Resources(64 * GIB, 500 * GIB, 8))
    room = Room(int(has_a_free_slot), Resources(3 * GIB, 400 * GIB, 4))
    line = HostInfo("north-a1", "north", "north-a", HostState.READY, offer=large, room=room)
    pool.say("north", site.Directory((line,)))
    pool.report(
        "north", "north-b1", offer=replace(OFFER, slots=JOBS, total=Resources(8 * GIB, 1 << 40, JOBS))
    )
    for size in range(SIZES):
        pool.submit(memory=9 * GIB + (size << 20))
    pool.submit(user, array=JOBS, memory=64 << 20)

    def count(owner, name):
        real = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *args: calls.update([name]) or real(*args))

    for owner, name in ((Demand, "met_by"), (FairQueue, "rank"), (_Line, "first")):
        count(owner, name)
    assert len(pool.open("north", JOBS)) == JOBS
    assert calls.total() < 15 * (SIZES + JOBS)
    assert bool(pool.core.sites._directory.reserved) == has_a_free_slot


@pytest.mark.parametrize("labels", [(), ("gpu",)])
@pytest.mark.parametrize("is_owed", [False, True])
def test_nor_is_each_size_compared_with_each_offer(monkeypatch, labels, is_owed):
    monkeypatch.setattr("tidepool.broker.core.placement.overtaking.MOST_OFFERS_A_USER", 500, raising=False)
    pool, calls, hosts = Pool(), [], [f"north-a{number}" for number in range(10, 110)]
    pool.checking = False
    pool.report("north", "north-b1", offer=replace(OFFER, labels=("gpu",)), slots=0)
    for number, host in enumerate(hosts):
        pool.core.members.add(Member(host, Role.HOST, "north", "north-a"))
        offer = replace(OFFER, total=Resources(64 * GIB, (500 + number) * GIB, 8))
        room = Room(1, Resources(3 * GIB, 400 * GIB, 4))
        line = HostInfo(host, "north", "north-a", HostState.READY, offer=offer, room=room)
        pool.say("north", site.Directory((line,)))
    for size in range(4 * SIZES):
        pool.submit(memory=(GIB if labels else 9 * GIB) + (size << 20), labels=labels)
    pool.submit("bob", memory=64 << 20)
    pool.submit(memory=64 << 20)
    pool.core._dispatcher._queue.count_slots("bob" if is_owed else "ada", 100)
    real = Demand.suited_by
    monkeypatch.setattr(Demand, "suited_by", lambda *args: calls.append(1) or real(*args))
    assert len(pool.open("north", 2)) == 2
    assert len(calls) < 4 * SIZES * len(hosts) / 8
    assert bool(pool.core.sites._directory.reserved) == (not labels)
