"""The teaching week is the measure, so its files are pinned, and its trace is checked."""

from collections import Counter, defaultdict
from hashlib import sha256

import pytest

from drills.scenario import DAY, Action, read_scenario
from drills.simulator.sweep import SCENARIOS
from drills.trace import HOUR, Arrivals, outages

PINNED = {
    "teaching-week": "67369d5cac9c974cdf03a292abfea3de5cdbbfa05402f92e2d6b987f03949242",
    "teaching-week-full": "5eff51d1c5314ea3cfc437af4b36ad093aacc6e1fc7079fc433da44eb155a4f5",
}
WEEK, TWIN = (read_scenario(SCENARIOS / f"{name}.toml") for name in ("teaching-week", "small-week"))
both = pytest.mark.parametrize("week", [WEEK, TWIN], ids=["full size", "twin"])


@pytest.mark.parametrize("name", PINNED)
def test_the_week_has_not_been_changed(name):
    assert sha256((SCENARIOS / f"{name}.toml").read_bytes()).hexdigest() == PINNED[name]


def test_it_has_the_target_pools_hosts_and_jobs():
    target = read_scenario(SCENARIOS / "target-mixed.toml")
    for key in ("hosts", "jobs", "firewalls", "reclaims"):
        assert getattr(WEEK, key) == getattr(target, key)
    assert WEEK.nodes() == target.nodes() and WEEK.load.running == 17000


@both
def test_its_trace_has_the_stated_timetable_nights_and_accidents(week):
    by_cause, lab_of = defaultdict(list), {node.name: node.lab for node in week.nodes()}
    for outage in outages(week, 1):
        by_cause[outage.cause].append(outage)
    hosts = sum(lab.hosts for lab in week.labs)
    bookings = Counter((lab_of[each.nodes[0]], each.at, each.until) for each in by_cause["class-change"])
    for lab in week.labs:
        own = {(at, until): taken for (name, at, until), taken in bookings.items() if name == lab.name}
        assert sum(until - at for at, until in own) == 5 * 9 * HOUR / 5
        for (at, until), taken in own.items():
            assert at < 5 * DAY and 9 * HOUR <= at % DAY < until % DAY <= 18 * HOUR
            assert until - at in (HOUR, 2 * HOUR) and abs(taken - 0.9 * lab.hosts) < 1
    assert {each.action for each in by_cause["class-change"]} == {Action.RECLAIM}
    others = Counter(each.action for each in by_cause["churn"])
    assert others[Action.RECLAIM] / others[Action.POWER_OFF] == pytest.approx(3, rel=0.2)
    assert {(len(each.nodes), each.until % DAY) for each in by_cause["night"]} == {(hosts / 5, 8 * HOUR)}
    assert [(len(each.nodes), each.at % DAY) for each in by_cause["reboot"]] == [(hosts, 5 * HOUR)] * 7
    assert all(campus.restarts is None for campus in week.campuses)
    assert len(week.erased) == round(len(week.labs) / 3)
    assert [len(by_cause[each]) for each in ("lab-power", "campus-power", "cut-off")] == [1, 1, 1]


def test_the_twin_has_as_many_jobs_and_links_for_each_host():
    def per_host(week):
        totals = [sum(getattr(lab, key) * lab.hosts for lab in week.labs) for key in ("slots", "memory")]
        totals += [sum(lab.link for lab in week.labs), sum(campus.uplink for campus in week.campuses)]
        return [each / sum(lab.hosts for lab in week.labs) for each in (*totals, week.load.running)]

    assert per_host(TWIN) == pytest.approx(per_host(WEEK), rel=0.06)


def test_each_arrays_pages_pack_to_a_share_of_its_own():
    shares = sorted(batch.packing for batch in Arrivals(WEEK, 1).due(0.0, 0))
    quartiles = [shares[len(shares) * n // 4] for n in (1, 2, 3)]
    assert shares[0] >= 0.2 and shares[-1] <= 0.8 and quartiles == pytest.approx([0.35, 0.5, 0.65], abs=0.04)
