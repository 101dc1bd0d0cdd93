"""A job's interval goes with the root of the hazard."""

from math import sqrt

import pytest

from tidepool.model.fleet import HostState
from tidepool.policy.reliability import Reliability
from tidepool.policy.tuning import Tuning

HOUR = 3600.0


def pool_of(count):
    reliability, hosts = Reliability(0.0, Tuning()), [f"host{number}" for number in range(count)]
    for host in hosts:
        reliability.arrived(host, 0.0)
    return reliability, hosts


def times_as_often(count, at, gap, away, **how):
    (restarted, hosts), (calm, _) = pool_of(count), pool_of(count)
    events = [(at + gap * index, False, host) for index, host in enumerate(hosts)]
    for moment, is_back, host in sorted(events + [(moment + away, True, host) for moment, _, host in events]):
        if is_back:
            restarted.arrived(host, moment)
        else:
            restarted.left(host, moment, its_own_doing=True, **how)
    return sqrt(restarted.hazard("host0", moment) / calm.hazard("host0", moment))


@pytest.mark.parametrize("count", [4, 400])
def test_a_rolling_restart_is_no_hazard(count):
    assert times_as_often(count, 300, gap=2, away=60, was_stopped=True) < 1.1


def test_one_power_cut_of_a_young_pool_does_not_double_the_saves():
    assert times_as_often(4, 300, gap=0, away=60) < 2


def test_hosts_that_are_stopped_for_long_count():
    assert times_as_often(40, 300, gap=120, away=HOUR, was_stopped=True) > 2


@pytest.mark.parametrize("hourly", [0.07, 1.0])
def test_steady_losses_are_learnt(hourly):
    reliability, hosts = pool_of(200)
    for loss in range(1000):
        now, host = loss * HOUR / hourly / len(hosts), hosts[loss % len(hosts)]
        reliability.left(host, now, its_own_doing=True)
        reliability.arrived(host, now)
    assert reliability.hazard("host0", now) * HOUR == pytest.approx(hourly, rel=0.15)


def share_that_sets_back(state, away, *, kept_its_work=True, takes_snapshots=True):
    reliability, hosts = pool_of(200)
    for loss in range(1000):
        now, host = loss * 300.0, hosts[loss % len(hosts)]
        reliability.left(host, now, its_own_doing=True, state=state)
        if state is HostState.RECLAIMED:
            reliability.reclaim_ended(kept_its_work=kept_its_work)
        reliability.arrived(host, now + away)
    now += away
    return reliability.setbacks(host, now, takes_snapshots=takes_snapshots) / reliability.hazard(host, now)


def test_a_pause_sets_no_job_back_and_a_long_silence_does():
    assert share_that_sets_back(HostState.SILENT, 40) < 0.5
    assert share_that_sets_back(HostState.SILENT, 200) == share_that_sets_back(HostState.AWAY, 40) == 1


def test_a_reclaim_sets_back_only_the_jobs_that_it_does_not_save():
    assert share_that_sets_back(HostState.RECLAIMED, 200) < 0.5
    assert share_that_sets_back(HostState.RECLAIMED, 200, kept_its_work=False) == 1
    assert share_that_sets_back(HostState.RECLAIMED, 200, takes_snapshots=False) == 1
