"""Unlike hosts and unlike jobs, saved by snapshots."""

from collections import Counter
from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from drills.scenario import Action, Churn, Fault, Load
from drills.simulator.baselines.plans import PLANS
from drills.simulator.costs import Costs
from drills.simulator.lending import cpu_class, offers
from drills.simulator.slices import new_pool
from drills.simulator.sweep import scenario_of
from drills.trace import Outage
from tidepool.policy.save_plans import Plan, Planner
from tidepool.policy.tuning import Tuning

TWIN = replace(scenario_of("small-target", 24), churn=Churn(), faults=())


def test_the_target_pool_has_its_stated_shares():
    pool = scenario_of("target", 1)
    by_lab, classes = offers(pool), Counter()
    for lab in pool.labs:
        classes[cpu_class(by_lab[lab.name])] += lab.hosts / 4000
    assert [classes[name] for name in sorted(classes)] == pytest.approx(pool.hosts.cpu_classes, abs=0.01)
    assert sum(lab.hosts * by_lab[lab.name].machine_cores for lab in pool.labs) == pytest.approx(4e4, 0.01)
    assert sum(kind.share * kind.state[0] for kind in pool.jobs) == pytest.approx(1.175e9, 0.01)
    assert sum(kind.share * kind.cores for kind in pool.jobs) == pytest.approx(1.29)


@pytest.mark.parametrize("policy", [Tuning(), PLANS["server_deltas"]], ids=["tidepool", "server"])
def test_a_snapshot_resumes_only_on_its_own_cpu_class(policy):
    faults = tuple(Fault(500.0, Action.POWER_OFF, lab.name, count=4) for lab in TWIN.labs)
    small = tuple(kind for kind in TWIN.jobs if kind.state[0] < 2e8)
    pool = new_pool(replace(TWIN, load=Load(running=40), jobs=small, faults=faults), 1, policy, Costs())
    pool.run(490.0)
    before = [job.cpu_class for job in pool.accounts.jobs]
    pool.run(600.0)
    assert len(pool.accounts.restores) >= 5 and len(set(before)) == 2
    assert [job.cpu_class for job in pool.accounts.jobs] == before


def heavy_jobs(daily_writes, link=600 << 20):
    """Eight that each rewrite 1.5 GB, on eight hosts."""
    [campus] = TWIN.campuses
    labs = tuple(replace(lab, hosts=2, closes=None, link=link) for lab in campus.labs[2:])
    heavy = next(
        replace(kind, length=(9e4,), array=(1,)) for kind in TWIN.jobs if kind.name == "heavy-1431-1"
    )
    campus = replace(campus, labs=labs, daily_writes=daily_writes)
    return new_pool(
        replace(TWIN, campuses=(campus,), load=Load(running=8), jobs=(heavy,)), 1, Tuning(), Costs()
    )


def test_with_no_budget_for_writes_drafts_stay_young_and_saves_come_within_six_hours():
    pool = heavy_jobs(1 << 30)
    pool.run(6.5 * 3600)
    saved, drafted = np.concatenate(pool.accounts.ages).T
    assert 4 * 3600 < saved.max() < 6 * 3600 and drafted.mean() < 300
    assert sum(pool.accounts.writes.values()) < 8 * 2 * 2.5 * 1.5e9  # saves at 20 s, 40 s and 5 h


def test_saves_use_a_budget_for_writes_and_do_not_pass_it():
    pool = heavy_jobs(80 << 30)
    pool.run(1800)
    before = sum(pool.accounts.writes.values())
    pool.run(1800 + 6 * 3600)
    assert 40e9 < (sum(pool.accounts.writes.values()) - before) * 4 / 8 < 80e9


def test_a_draft_that_was_saved_after_a_loss_leaves_its_peers_memory(monkeypatch):
    pool = heavy_jobs(1 << 30)
    monkeypatch.setattr(Planner, "drafts_to_holder", lambda *_: Plan(inf, 0.0))
    pool.run(1500)
    jobs = pool._servers.campuses["anchor"].state.jobs
    job = next(each for each in jobs.values() if each.pace.is_neighbour_far)
    pool._begin(Outage(1500, 9e4, Action.KILL, (job.record.runner.host,), "test"))
    pool.run(3000)
    assert job.record.epoch == 2 and float(job.record.checkpoint.root) > 900
    shelves = [each.store.shelves.get(job.id) for each in pool.desktops.values()]
    assert not any(job.record.checkpoint in shelf.memory for shelf in shelves if shelf)
