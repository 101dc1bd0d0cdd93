"""A healthy job is stopped for a move only from a recent safe point."""

from dataclasses import replace as replace_desktop

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_futile_work import north
from tests.site.test_site_moves_into_memory import ask_to_move
from tidepool.host.core.pace import Pace
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.site_messages import Claim, Save
from tidepool.policy.freshness import Freshness
from tidepool.site.job import Run
from tidepool.site.state import CampusState


def steps_lost(pool, job):
    pool.until(lambda: len(pool.starts(job)) == 2, 200)
    first, second = pool.starts(job)
    return len(first.lines) - len(second.began_with)


def test_a_move_into_memory_does_not_set_out_from_before_an_outage():
    pool = Pool()
    job = pool.saved_job()
    pool.run(30)
    instance = pool.runner(job).agent.core._capacity.instances[job]
    (broker,) = pool.brokers.values()
    broker.process.kill()
    pool.run(20)
    instance.move.into_memory(MIB)
    pool.run(80)
    pool.starts(job)[0].mishap = "it may now be moved"
    broker.start()
    assert steps_lost(pool, job) < 15


def test_a_move_into_memory_does_not_set_out_from_a_save_that_waited_for_its_controller():
    pool = Pool()
    job = pool.saved_job()
    pool.run(30)
    ask_to_move(pool, job)
    pool.controllers["north-site"].process.kill()
    pool.run(100)
    pool.starts(job)[0].mishap = "it may now be moved"
    pool.controllers["north-site"].start()
    assert steps_lost(pool, job) < 15


@pytest.mark.parametrize("outage", ["kill", "pause"])
@pytest.mark.parametrize("moment", ["move_target", "candidate"])
def test_a_drain_that_meets_an_outage_keeps_the_work_of_the_outage(moment, outage):
    pool = Pool(grid("north", 5, 1))
    job = pool.saved_job(replace(LONG, safe_every=10))
    run = pool.controllers["north-site"].core._campuses["north"].state.jobs[job].run
    drain(pool, pool.runner(job).node)
    assert pool.run_until(lambda: getattr(run, moment), 30, step=0.001)
    (broker,) = pool.brokers.values()
    getattr(broker.process, outage)()
    pool.run(100)
    broker.start() if outage == "kill" else broker.process.resume()
    assert steps_lost(pool, job) < 15


def test_a_job_whose_every_save_is_slow_still_moves():
    freshness = Freshness()
    assert [freshness.accepts(100) for _ in range(4)] == [False, False, False, True]
    assert Freshness().accepts(100, sending_seconds=90)


def far_from_any_copy():
    """Links are thin, and the job's holders have no slots."""
    thin = tuple(LabPlan(f"north-{lab}", link=MIB) for lab in "abcd")
    pool = Pool(grid("north", 4, 1), (CampusPlan("north", labs=thin),), imitates_snapshots=True)
    job = pool.saved_job(replace(LONG, size=16 * MIB, delta_size=MIB // 16), 600, checkpoint_every=None)
    pool.run(60)
    holders = pool.holders(job)
    for machine in holders:
        machine.become(replace_desktop(machine.desktop, slots=0))
        machine.kill()
        machine.start()
    pool.run(60)
    return pool, job, holders


def test_a_move_sends_its_whole_copy_ahead_and_leaves_from_a_later_save():
    pool, job, holders = far_from_any_copy()
    drain(pool, pool.runner(job).node)
    assert steps_lost(pool, job) < 10
    assert pool.runner(job) not in holders
    pool.finish(job)


@pytest.mark.parametrize("stall", ["pause", "queue"])
def test_a_move_that_the_leader_reads_late_is_made_again(stall, monkeypatch):
    def delay_first_claim(state, job, action):
        change(state, job, action)
        if isinstance(action, Claim) and not claims:
            claims.append(state.to_broker.pop() if stall == "queue" else broker.process.pause())

    pool, claims, change = Pool(grid("north", 5, 1)), [], CampusState.change
    job, (broker,) = pool.saved_job(replace(LONG, safe_every=10)), pool.brokers.values()
    monkeypatch.setattr(CampusState, "change", delay_first_claim)
    drain(pool, pool.runner(job).node)
    pool.until(lambda: claims)
    pool.run(100)
    north(pool).state.to_broker.extend(claims) if stall == "queue" else broker.process.resume()
    assert steps_lost(pool, job) < 15


def test_a_capture_that_seems_to_precede_its_order_is_not_taken_again(monkeypatch):
    def date_early(run, proposal):
        capture = capture_of(run, proposal)
        if proposal.checkpoint.number == number + 1:
            capture.took_place_by(run.set_out_at - 0.02)
        return capture

    pool, capture_of = Pool(grid("north", 4, 1), imitates_snapshots=True), Run.capture_of
    job = pool.saved_job(checkpoint_every=600.0)
    pool.run(100)
    number = pool.status(job).saved_checkpoint
    monkeypatch.setattr(Run, "capture_of", date_early)
    drain(pool, pool.runner(job).node)
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin.number == number + 1


@pytest.mark.parametrize("runs_on", [False, True], ids=["stopped", "on a host of 0.6.0"])
def test_a_moves_last_changes_reach_its_next_host_by_the_commit(monkeypatch, runs_on):
    def note(state, job, action):
        if isinstance(action, Save) and (target := job.run.move_target) and target.has_base(job.id):
            has_left = target in north(pool)._transfers.of(job)
            last.append((has_left or target.has_copy(job.id, action.proposal.checkpoint), target.name))
            assert target.name not in action.holders
        change(state, job, action)

    last, change = [], CampusState.change
    pool, job, _ = far_from_any_copy()
    monkeypatch.setattr(CampusState, "change", note)
    if runs_on:
        monkeypatch.setattr(Pace, "stops_for", lambda *_: "")
    drain(pool, pool.runner(job).node)
    assert steps_lost(pool, job) < 10
    assert last == [(True, pool.starts(job)[1].machine.node)]
