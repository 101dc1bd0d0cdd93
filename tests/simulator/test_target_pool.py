"""Unlike hosts and unlike jobs, saved by snapshots."""

from collections import Counter
from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from drills.scenario import Action, Churn, Fault, Load, Scenario
from drills.simulator.accounts import Accounts
from drills.simulator.baselines.plans import PLANS
from drills.simulator.costs import Costs
from drills.simulator.figures import figures
from drills.simulator.lending import cpu_class, offers
from drills.simulator.slices import Slice, new_pool, play_slice
from drills.simulator.sweep import scenario_of
from drills.trace import Outage
from tidepool.policy.save_plans import Plan, Planner
from tidepool.policy.tuning import Tuning
from tidepool.site.reconcile.queue import WAITERS_A_SECOND
from tidepool.site.reconcile.reservations import Reservations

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


def heavy_jobs(daily_writes, link=600 << 20, restarts=None):
    """Eight that each rewrite 1.5 GB, on eight hosts."""
    [campus] = TWIN.campuses
    labs = tuple(replace(lab, hosts=2, closes=None, link=link) for lab in campus.labs[2:])
    heavy = next(
        replace(kind, length=(9e4,), array=(1,)) for kind in TWIN.jobs if kind.name == "heavy-1431-1"
    )
    campus = replace(campus, labs=labs, daily_writes=daily_writes, restarts=restarts)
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


def test_jobs_that_crowd_a_link_are_each_saved_about_once_before_a_restart():
    pool = heavy_jobs(1 << 30, link=100 << 20, restarts=3600)
    pool.run(2400)
    before = pool.accounts.saves
    pool.run(3600)
    assert 8 <= pool.accounts.saves - before < 12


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


def two_classes(running, faults=()):
    """Three labs of four hosts have one CPU class, and two labs of eight and one another."""
    [campus] = TWIN.campuses
    sizes = zip(campus.labs[1:], (8, 4, 4, 4, 1), strict=True)
    labs = tuple(replace(lab, hosts=hosts, link=600 << 20, slots=8, memory=12 << 30) for lab, hosts in sizes)
    small = next(replace(kind, length=(9e4,), array=(1,)) for kind in TWIN.jobs if kind.name == "light-95-1")
    scenario = replace(TWIN, campuses=(replace(campus, labs=labs),), jobs=(small,), faults=faults)
    return replace(scenario, load=Load(running=running))


@pytest.fixture
def dealt_classes(monkeypatch):
    classes = {f"anchor-{number}": int(number in (2, 6)) for number in range(2, 7)}
    monkeypatch.setattr(Scenario, "deal_labs", lambda *_: classes)


def test_a_cpu_class_keeps_room_for_the_jobs_of_a_lab_that_a_class_takes(dealt_classes):
    pool = new_pool(
        two_classes(90, (Fault(300.0, Action.POWER_OFF, "anchor-2", count=5),)), 1, Tuning(), Costs()
    )
    pool.run(400.0)
    pool.close()
    assert len(pool.accounts.restores) >= 5 and all(each.is_over for each in pool.accounts.restores)


def test_many_waiting_jobs_are_not_each_offered_every_host_at_every_report(dealt_classes, monkeypatch):
    scenario = two_classes(140, (Fault(300.0, Action.POWER_OFF, "anchor-2", 200.0),))
    pool = new_pool(scenario, 1, Tuning(class_loss_seconds=0.0), Costs())
    pool.run(350.0)
    offers, keep = [], Reservations.keep
    monkeypatch.setattr(Reservations, "keep", lambda *args: (offers.append(args), keep(*args)))
    pool.run(450.0)
    assert len(offers) <= 1.1 * 100 * WAITERS_A_SECOND
    pool.run(560.0)
    pool.close()
    assert len(pool.accounts.restores) >= 40 and all(each.is_over for each in pool.accounts.restores)


def test_the_campuses_of_a_slice_add_up_to_the_pool():
    whole = scenario_of("small", 4)
    whole = replace(whole, load=replace(whole.load, running=60), jobs=(replace(whole.jobs[0], array=(1,)),))
    pieces = Slice(whole, 1, PLANS["server_deltas"], Costs(), 2, 3).by_campus()
    books = Accounts.joined([play_slice(piece) for piece in pieces])
    found = figures(books, whole, drained=False)
    assert books.seconds == pytest.approx(3600) and found["kept_hours"] == pytest.approx(60, rel=0.05)
    assert found["by_campus"]["anchor"]["percent_of_hours"] == pytest.approx(100 * 408 / 712, abs=3)
    assert set(found["by_campus"]) == {"anchor", "beacon"}


def test_a_lab_of_one_host_holds_about_as_many_copies_as_other_hosts(dealt_classes):
    scenario = two_classes(160)
    [campus], [kind] = scenario.campuses, scenario.jobs
    labs = tuple(replace(lab, link=250 << 20) for lab in campus.labs)
    jobs = (replace(kind, checkpoint="exit", state=(22 << 20,)),)
    pool = new_pool(
        replace(scenario, campuses=(replace(campus, labs=labs),), jobs=jobs), 1, Tuning(), Costs()
    )
    pool.run(60.0)
    copies = Counter(host for record in pool._observer.records.values() for host in record.holders)
    assert copies.total() == 320 and copies["anchor-6-host1"] < 2.2 * 320 / len(pool.desktops)
