"""A round of dispatch looks at each waiting size once, however many jobs pass it (rule 21)."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool
from tidepool.broker.core.placement.directory import Demand
from tidepool.model import site_messages as site
from tidepool.model.fleet import HostInfo, HostState, Room
from tidepool.model.spec import GIB, Resources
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
