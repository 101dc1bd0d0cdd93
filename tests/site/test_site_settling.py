"""One event never keeps a controller busy for ever."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from drills.chaos.watchdog import watchdog
from tests.chaos.scripted import Pool
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Proposal
from tidepool.model.views import ReleaseRequest
from tidepool.site.copies.save import Capture
from tidepool.site.reconcile.reconciler import Reconciler


def campus_of(pool):
    [campus] = pool.controllers["north-site"].core._campuses.values()
    return campus


@pytest.mark.parametrize("gap", [0.0, 0.05, 1.0])
def test_a_job_that_is_held_and_released_at_once_runs_again(gap):
    """Its old runner has its checkpoint in memory, and is chosen to hold it on disk."""
    pool = Pool(grid("north", 3, 1))
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    pool.run(10)
    job = pool.saved_job()
    with watchdog(10):
        for _ in range(5):
            pool.call(lambda core: core.control.hold("ada", job))
            pool.run(gap)
            pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
            pool.until_saved(job)


@pytest.mark.parametrize("is_in_grace", [False, True])
def test_a_delta_whose_base_is_gone_is_not_rescued(is_in_grace):
    """Its holders were sent the saved checkpoint, which they had, again and again."""
    pool = Pool()
    name, campus = pool.saved_job(checkpoint_every=1000.0), campus_of(pool)
    pool.run(1)
    state, job = campus.state, campus.state.jobs[name]
    runner, saved = state.runner_of(job), job.record.checkpoint
    outlived, delta = (replace(saved, number=saved.number + step) for step in (1, 2))
    runner.holdings[name] = replace(runner.holdings[name], in_memory=(delta,))
    proposal = Proposal(delta, job.record.output, (), job.size, 1000, 0.1, 100.0, base=outlived)
    job.save.begin_save(Capture(proposal, job.save.safe_at + 100))
    if is_in_grace:
        state.detector.begin_grace()
    assert campus._reconciler._running._rescue.saves_first(job, runner) is is_in_grace
    assert not campus._transfers.of(job)


def test_a_job_that_never_settles_does_not_stop_the_others(monkeypatch):
    pool = Pool(grid("north", 3, 1))
    restless, other = pool.saved_job(), pool.saved_job()
    reconcile, pool.may_overrun = Reconciler.reconcile, True

    def ask_for_more(self, job):
        if job.id == restless:
            self._state.mark(job)
        return reconcile(self, job)

    monkeypatch.setattr(Reconciler, "reconcile", ask_for_more)
    with watchdog(20):
        pool.until_saved(other, 10)
    assert campus_of(pool).overruns


def test_deadlines_do_not_pile_up_until_a_lab_closes(monkeypatch):
    monkeypatch.setattr("tidepool.site.state.STALE_DEADLINES", 20, raising=False)
    labs = tuple(LabPlan(f"north-{lab}", closes_at=20 * 3600) for lab in "abc")
    pool = Pool(grid("north", 3, 1), (CampusPlan("north", labs=labs),))
    job = pool.saved_job(checkpoint_every=45.0)
    for _ in range(50):
        pool.until_saved(job)
    assert len(campus_of(pool).state._deadlines) < 25
