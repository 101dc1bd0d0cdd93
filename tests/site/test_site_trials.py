"""A lost job goes on from its draft at once, on trial, and commits only once its line is adopted."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drafts import HEAVY, THIN, drafts_ahead, record
from tidepool.model.fleet import CampusPlan, LabPlan

CRAWLING = (CampusPlan("north", labs=tuple(LabPlan(f"north-{lab}", MIB // 256) for lab in "abc")),)


def drafted_job(pool, program=HEAVY):
    job = pool.saved_job(program, 2000)
    pool.until(lambda: drafts_ahead(pool, job) == 6, 2000)
    return job


def history(pool, job):
    return pool.leader.reports.history("ada", job).instances


@pytest.fixture
def pool():
    return Pool(grid("north", 3, 3), THIN, link_fill=0.02)


def test_a_job_runs_from_its_draft_before_that_is_saved_and_shows_nothing_of_it(pool):
    job = drafted_job(pool)
    before, shown = record(pool, job), pool.status(job)
    peer = next(
        each
        for each in pool.machines.values()
        if (job, before.draft) in each.agent.in_memory and each is not pool.runner(job)
    )
    (lost := pool.runner(job)).kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 10)
    trial, view = pool.starts(job)[1], pool.status(job)
    assert (trial.origin, trial.machine) == (before.draft, peer)
    assert (view.epoch, view.saved_checkpoint, view.output) == (1, shown.saved_checkpoint, shown.output)
    assert [(each.on_trial, each.from_draft) for each in history(pool, job)] == [(False, False), (True, True)]
    pool.until(lambda: record(pool, job).epoch == 2)
    assert record(pool, job).checkpoint == before.draft
    first, second = history(pool, job)
    assert first.saved_checkpoint == second.resumed_from == before.draft.number
    assert first.unsaved_seconds < 10 and not second.on_trial
    pool.finish(job)
    assert len(pool.starts(job)) == 2
    lost.start()
    pool.until_clean()


@pytest.mark.parametrize("act", ["cancel", "hold"])
def test_a_cancel_or_a_hold_discards_a_trial(pool, act):
    job = drafted_job(pool)
    saved = record(pool, job).checkpoint
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 10)
    pool.call(lambda core: getattr(core.control, act)("ada", job))
    pool.run(30)
    assert not pool.starts(job)[1].is_executing
    assert (record(pool, job).checkpoint, record(pool, job).epoch) == (saved, 1)


def queued_trial():
    """Its line waits for the links between labs, which a far larger job's first save has taken."""
    pool = Pool(grid("north", 3, 6), THIN, link_fill=0.02)
    job = drafted_job(pool)
    pool.call(lambda core: core.members.apply_plans(CRAWLING))
    hogs = [pool.submit(replace(LONG, size=MIB * 8)) for _ in range(3)]
    pool.run(20)
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 10)
    assert not any(record(pool, hog).saved for hog in hogs)
    return pool, job, record(pool, job).checkpoint


def trial_draft(pool, job):
    trial = record(pool, job).trials[-1]
    return trial.draft.number if trial.drafted_at else 0


def test_a_trial_that_waits_for_a_link_makes_drafts_and_is_resumed_from_them():
    pool, job, saved = queued_trial()
    for trials in (1, 2):
        origin = pool.starts(job)[-1].origin.number
        pool.until(lambda origin=origin: trial_draft(pool, job) > origin + 1, 600)
        draft = record(pool, job).trials[-1].draft
        pool.starts(job)[-1].machine.kill()
        pool.until(lambda trials=trials: len(pool.starts(job)) == 2 + trials, 10)
        assert pool.starts(job)[-1].origin == draft
    assert (record(pool, job).checkpoint, record(pool, job).epoch) == (saved, 1)
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.finish(job)
    assert len(pool.starts(job)) == 4
    assert [(each.epoch, each.on_trial) for each in history(pool, job)] == [(n, False) for n in (1, 2, 3, 4)]


def test_a_trial_that_has_ended_is_protected_by_a_draft_and_succeeds_once_it_is_adopted():
    pool, job, saved = queued_trial()
    pool.jobs_linger = False
    pool.until(lambda: (kept := record(pool, job).trials[-1].draft_proposal) and kept.end, 600)
    pool.starts(job)[-1].machine.kill()
    pool.run(60)
    assert (pool.status(job).state, record(pool, job).checkpoint) == ("restoring", saved)
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.finish(job)
    assert pool.starts(job)[-1].lines == pool.starts(job)[1].lines


def test_a_trial_is_not_dropped_on_an_old_report_of_a_runner_that_has_ended_meanwhile():
    pool = Pool(imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=600.0)
    pool.run(500)
    runner = pool.runner(job)
    pool.cut([runner.node])
    pool.until(lambda: len(pool.starts(job)) == 2)
    runner.lend(False, may_save=False)
    pool.run(20)
    campus = pool.controllers["north-site"].core._campuses["north"]
    campus.host_heard_again(campus.host(runner.node), campus.state.clock.now)  # by a beat that was held up
    pool.run(0.3)
    pool.heal()
    pool.until(lambda: record(pool, job).epoch > 1)
    assert record(pool, job).epoch == 2
