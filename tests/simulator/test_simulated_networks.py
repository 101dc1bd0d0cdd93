"""The product's cores behind NAT and firewalls, and beside slow hosts."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from drills.scenario import Action, Churn, Fault, Firewalls, read_scenario
from drills.simulator.costs import Costs
from drills.simulator.figures import play
from drills.simulator.pool import Pool
from tidepool.policy.tuning import Tuning
from tidepool.site.services.speeds import Speeds

TINY = read_scenario(Path(__file__).with_name("tiny.toml"))


def figures_of(**changes):
    scenario = replace(TINY, **changes)
    return play(Pool(scenario, 1, Tuning(), Costs()), scenario, drain=True, each_hour=lambda now: None)


@pytest.mark.parametrize("closed", [1 / 3, 1])
def test_jobs_are_saved_and_restored_within_the_budgets_while_relays_die(closed):
    kills = Fault(5.0, Action.KILL_RELAY, "controllers", every=120.0)
    figures = figures_of(firewalls=Firewalls(nat=True, closed=closed), faults=(*TINY.faults, kills))
    assert figures["failed_transfers"]["unreachable"] and figures["failed_transfers"]["broken"] > 50
    assert figures["restores"] and figures["unfinished"] == 0 and figures["lost_percent"] < 5
    assert max(figures["worst_link_use"].values()) <= 1


def test_fewer_transfers_crawl_once_slow_hosts_are_known(monkeypatch):
    def seconds_of_crawling():
        slow = Fault(300.0, Action.SLOW, "hosts", count=4)
        return figures_of(faults=(slow,), churn=Churn())["failed_transfers"]["busy"]

    learning = seconds_of_crawling()
    monkeypatch.setattr(Speeds, "crawled", lambda *_: None)
    assert learning < seconds_of_crawling() / 1.5
