"""The product's cores keep every link within its budget, as metered apart from their own accounts."""

from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from drills.scenario import read_scenario
from drills.simulator.costs import Costs
from drills.simulator.figures import play
from drills.simulator.pool import Pool
from drills.simulator.wires import Wire, Wires
from tidepool.policy.tuning import Tuning

TINY = read_scenario(Path(__file__).with_name("tiny.toml"))
UPLINKS = read_scenario(Path(__file__).parents[2] / "drills/scenarios/uplinks.toml")
ARRAYS = replace(
    TINY,
    duration=1200.0,
    load=replace(TINY.load, running=None, backlog=40),
    jobs=(replace(TINY.jobs[0], length=(60.0, 120.0), array=(60, 60), input_size=100_000_000),),
)


@pytest.mark.parametrize("loss", ["restart", "trim"])
def test_a_host_that_has_lost_a_jobs_inputs_fetches_them_within_the_budget(loss):
    scenario = (
        replace(ARRAYS, churn=replace(TINY.churn, stay=600.0, away=20.0)) if loss == "restart" else ARRAYS
    )
    pool = Pool(scenario, 1, Tuning(), Costs())
    if loss == "trim":
        for desktop in pool.desktops.values():
            pool.clock.at(400.0, desktop.inputs.clear)
    figures = play(pool, scenario, drain=True, each_hour=lambda now: None)
    assert figures["unfinished"] == 0 and figures["jobs"] > 100
    assert max(figures["worst_link_use"].values()) <= 1


@pytest.mark.parametrize("seed", range(5))
def test_the_meter_finds_the_fullest_ten_seconds(seed):
    chance, wire, each_second = Random(seed), Wire("lab", 200.0, 0.5), []
    for _ in range(50):
        rate = chance.choice((0, 50, 100, 170))
        wire.change(rate - wire.rate, float(len(each_second)))
        each_second += [rate] * chance.choice((1, 2, 3, 6))
    wire.change(0, float(len(each_second)))
    assert wire.worst == pytest.approx(
        max(sum(each_second[at : at + 10]) for at in range(len(each_second))) / 1000
    )


@pytest.mark.parametrize(
    ("host", "uplinks"),
    [("north-1-host1", []), ("south-1-host1", ["south in", "north out"])],
)
def test_inputs_cross_the_uplinks_between_a_host_and_its_broker(host, uplinks):
    assert [wire.name for wire in Wires(TINY).between(None, host)[2:]] == uplinks


def test_three_brokers_keep_their_copies_and_their_guests_within_the_budget():
    figures = play(Pool(UPLINKS, 1, Tuning(), Costs()), UPLINKS, drain=True, each_hour=lambda now: None)
    assert figures["unfinished"] == 0
    assert 0.7 < figures["worst_link_use"]["uplinks"] <= 1


def test_a_large_arrays_small_inputs_cross_an_uplink_once():
    sweep = replace(UPLINKS.jobs[1], result_size=0)
    scenario = replace(UPLINKS, jobs=(sweep,))
    pool = Pool(scenario, 1, Tuning(replica_share=0.0), Costs())
    assert play(pool, scenario, drain=True, each_hour=lambda now: None)["unfinished"] == 0
    carried = {wire.name: wire.carried for wire in pool.wires.uplinks}
    assert [carried[f"{campus} in"] for campus in ("beacon", "dune")] == pytest.approx([sweep.input_size] * 2)


def test_results_that_wait_for_a_full_uplink_keep_within_its_budget():
    """The one lab must save across its uplink, at rates that cannot make way."""
    north, south = TINY.campuses
    alone = replace(south, uplink=2_500_000, labs=south.labs[:1])
    kind = replace(ARRAYS.jobs[0], input_size=0, result_size=20_000_000)
    scenario = replace(ARRAYS, duration=300.0, campuses=(north, alone), jobs=(kind,), faults=())
    figures = play(Pool(scenario, 1, Tuning(), Costs()), scenario, drain=True, each_hour=lambda now: None)
    assert figures["unfinished"] == 0
    assert 0.89 < figures["worst_link_use"]["uplinks"] <= 1
