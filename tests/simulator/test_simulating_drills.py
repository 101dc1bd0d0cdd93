"""The simulator plays a short drill by the same rules as the real runner."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from drills.scenario import Action, Churn, Fault, Load, read_scenario
from drills.simulator.accounts import Accounts, Restore
from drills.simulator.baselines.plans import PLANS
from drills.simulator.baselines.pool import BaselinePool
from drills.simulator.costs import Costs
from drills.simulator.figures import play, restores_after
from drills.simulator.pool import Pool
from tidepool.policy.tuning import Tuning

CALM = replace(read_scenario(Path(__file__).with_name("tiny.toml")), churn=Churn(), faults=())
SLOTS = sum(lab.hosts * lab.slots for lab in CALM.labs)
FULL = replace(CALM, duration=100.0, load=Load(backlog=20))


with_a_baseline_too = pytest.mark.parametrize("plan", [None, PLANS["server"]], ids=["tidepool", "server"])


def simulate(scenario, drain=True, plan=None):
    pool = BaselinePool(scenario, 1, plan, Costs()) if plan else Pool(scenario, 1, Tuning(), Costs())
    return pool.accounts, play(pool, scenario, drain=drain, each_hour=lambda now: None)


def test_a_fault_finds_a_jobs_runner():
    fault = Fault(600.0, Action.POWER_OFF, "runner", 60.0, job=2)
    accounts, _ = simulate(replace(CALM, duration=700.0, faults=(fault,)))
    assert [(restore.cause, restore.outage_at) for restore in accounts.restores] == [("runner", 600.0)]


@with_a_baseline_too
def test_a_job_is_eligible_from_when_a_slot_is_free_for_it(plan):
    accounts, _ = simulate(replace(FULL, duration=3000.0), plan=plan)
    ends = {0.0} | {job.finished_at for job in accounts.jobs}
    assert len(accounts.jobs) > SLOTS
    assert all(job.eligible_at in ends or job.eligible_at == job.started_at for job in accounts.jobs)


@with_a_baseline_too
def test_what_is_left_of_a_backlog_is_withdrawn(plan):
    _, figures = simulate(FULL, plan=plan)
    assert (figures["jobs"], figures["unfinished"]) == (SLOTS, 0)


def test_goodput_does_not_depend_on_the_drain():
    assert simulate(FULL)[1]["goodput_percent"] == simulate(FULL, drain=False)[1]["goodput_percent"]


@with_a_baseline_too
def test_a_host_under_any_fault_is_not_lent(plan):
    pause = Fault(10.0, Action.PAUSE, "hosts", 7.0)
    accounts, _ = simulate(replace(FULL, faults=(pause,)), plan=plan)
    assert accounts.lent_in_window == pytest.approx(SLOTS * 93.0)


def test_a_job_that_ends_is_replaced_at_once():
    accounts, _ = simulate(CALM)
    ends = [0.0] + [job.finished_at for job in accounts.jobs]
    assert accounts.jobs[-1].submitted_at > 0
    assert all(any(0 <= job.submitted_at - end <= 1 for end in ends) for job in accounts.jobs)


def test_labs_that_go_at_once_count_as_one_outage():
    faults = tuple(Fault(600.0, Action.POWER_OFF, lab, 60.0) for lab in ("north-1", "south-1"))
    accounts, figures = simulate(replace(CALM, duration=700.0, faults=faults))
    found = figures["restores"]["labs-at-once"]
    assert (found["outages"], found["jobs_hit_least"]) == (1, len(accounts.restores))


def test_outages_that_hit_100_jobs_are_also_reported_apart():
    accounts = Accounts()
    accounts.restores = [Restore("lab", 10.0, 5.0, 1.0, False)] * 100
    accounts.restores += [Restore("lab", 20.0, 50.0, 1.0, True)] * 99
    accounts.exposures = [("lab", 10.0, 60.0), ("lab", 20.0, 600.0)]
    found = restores_after(accounts, "lab")
    keys = ("outages", "stranded", "down_seconds_p99", "two_labs_seconds_max")
    assert [found[key] for key in keys] == [2, 99, 50.0, 600.0]
    assert [found["large_outages"][key] for key in keys] == [1, 0, 5.0, 60.0]
