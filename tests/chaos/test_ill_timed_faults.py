"""The faults of `--ill-timed` do no harm, and are caught doing it once their safeguard is taken out."""

from random import Random

import pytest
from msgspec.structs import replace

from drills.chaos import ill_timed
from drills.chaos.faults import Faults
from drills.chaos.layout import Desktop
from drills.chaos.trial import run_seed
from drills.chaos.verdict import Broken
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_room import desktops


def a_late_order(random):
    """The far host's copy is surplus only until another holder is lost, as no fourth lab could take one."""
    pool = Pool((*desktops(2048, 2048), Desktop("far", "south", "south-a", architecture="none")))
    job = pool.saved_job()
    pool.call(lambda core: core.control.hold("ada", job))
    pool.until_state(pool.submit(replace(LONG, safe_every=0), checkpoint="exit"), "running")
    ill_timed.hold_up_surplus_orders(pool, Faults(pool, random), random)
    pool.oracle._may_want = lambda *_: True  # the job that it makes way for is only pretended
    far = pool.controllers["north-site"].core._campuses["north"].state.fleet.hosts["far"]
    far.cleared_for = "99"
    pool.until(lambda: pool.network.held_until, 600)
    far.cleared_for = None
    pool.run(60)


def a_limit(random):
    ill_timed.reach_a_limit_without_controllers(Pool(), random)


def a_move(random):
    ill_timed.stop_an_agent_during_a_move(Pool(), random)


@pytest.mark.parametrize(
    ("story", "safeguard", "promise"),
    [
        (a_late_order, "copies.surplus.Surplus.may_yet_shed", "rule 5"),
        (a_limit, "copies.origins.left_behind", ill_timed.PROMISE),
        (a_move, "reconcile.running.stops_soon", ill_timed.PROMISE),
    ],
)
def test_a_missing_safeguard_is_caught(monkeypatch, story, safeguard, promise):
    def tell_it_often():
        for seed in range(4):
            story(Random(seed))

    tell_it_often()
    monkeypatch.setattr(f"tidepool.site.{safeguard}", lambda *_: None)
    with pytest.raises(Broken) as caught:
        tell_it_often()
    assert caught.value.promise == promise, caught.value


@pytest.mark.parametrize("seed", range(1, 5))
def test_the_promises_hold(seed):
    result = run_seed(seed, ill_timed=True)
    assert not result.promise, result.how


@pytest.mark.parametrize(
    "seed",
    [
        98000036,
        98000124,
        98001428,
        98001979,
        98002603,
        98002825,
        99000225,
        99006427,
        99009467,
        99009961,
        146021559,
    ],
)
def test_a_crowded_seed_that_once_failed(seed):
    result = run_seed(seed, networks=True, snapshots=True, crowd=True, ill_timed=True)
    assert not result.promise, result.how
