"""Work that the pool itself throws away is seen (rules 17 to 19), and no other is blamed on it."""

from dataclasses import replace as changed
from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from drills.chaos.trial import run_seed
from drills.chaos.verdict import Broken
from tests.chaos.scripted import Pool
from tests.site.test_site_drafts import THIN
from tests.site.test_site_reboots import new_pool, with_an_old_save
from tests.site.test_site_trials import drafted_job
from tidepool.broker.core.reports import Reports
from tidepool.host.core import HostCore
from tidepool.host.core.events import Going
from tidepool.host.core.instance import Instance
from tidepool.model.job import Cause, Outcome
from tidepool.site.fleet import Host
from tidepool.site.reconcile.rescue import Rescue


def strict_pool(**tuning):
    desktops = tuple(changed(each, sees_signals=True) for each in grid("north", 3, 3))
    pool = Pool(desktops, THIN, imitates_snapshots=True, **tuning)
    pool.oracle.work.is_binding = True
    return pool


def its_host_loses_power(take_out):
    pool = strict_pool(link_fill=0.02)
    job = drafted_job(pool)
    take_out()
    pool.runner(job).power_off()
    pool.until(lambda: len(pool.starts(job)) > 1, 600)
    pool.finish(job)


def its_host_reboots(take_out):
    pool = strict_pool()
    job = pool.saved_job(checkpoint_every=500.0)
    pool.run(100)
    take_out()
    runner = pool.runner(job)
    runner.stop_agent(Going.REBOOT, lambda: pool.clock.after(5.0, runner.start))
    pool.until(lambda: len(pool.starts(job)) > 1, 600)
    pool.finish(job)


def its_agent_is_restarted(take_out):
    pool = strict_pool(least_draft_gain=inf)
    job = pool.saved_job(checkpoint_every=3600.0)
    pool.run(300)
    take_out()
    (runner := pool.runner(job)).stop_agent()
    pool.run(21)
    runner.start()
    pool.until(lambda: len(pool.starts(job)) > 1, 400)


def it_fails_and_is_tried_elsewhere(take_out):
    pool = new_pool()
    pool.oracle.work.is_binding = True
    job = with_an_old_save(pool)
    take_out()
    (runner := pool.runner(job)).has_been_broken = True
    runner.agent.process.run(runner.agent.workers[pool.starts(job)[0].ticket]._exit, Outcome(Cause.EXITED, 1))
    pool.until(lambda: len(pool.starts(job)) > 1, 400)


def a_stop_hangs(patch):
    keep_saving = Instance._keep_saving
    patch(Instance, "_keep_saving", lambda self, now: self.last_save or keep_saving(self, now))
    patch(Instance, "_follow_stop", lambda *_: None)
    patch(HostCore, "may_leave", lambda *_, **__: False)


def nothing_is_rescued(patch):
    patch(Rescue, "keeps_work", lambda *_, **__: False)
    patch(Rescue, "saves_first", lambda *_: False)


def drafts_are_passed_over(patch):
    patch(Host, "can_send", Host.has_copy)


def a_host_leaves_at_once(patch):
    patch(HostCore, "may_leave", lambda *_, **__: True)


@pytest.mark.parametrize(
    ("story", "mutant"),
    [
        (its_host_loses_power, drafts_are_passed_over),
        (its_host_reboots, a_host_leaves_at_once),
        (its_agent_is_restarted, a_stop_hangs),
        (it_fails_and_is_tried_elsewhere, nothing_is_rescued),
    ],
)
def test_the_account_objects_when_a_rule_is_taken_out(monkeypatch, story, mutant):
    story(lambda: None)
    with pytest.raises(Broken, match="rule 17"):
        story(lambda: mutant(monkeypatch.setattr))


@pytest.mark.parametrize(("controller", "when"), [("north-site", "is still there$"), ("another", "gave way")])
def test_a_runner_under_another_controller_is_accounted_for_when_it_is_ended(monkeypatch, controller, when):
    pool = strict_pool()
    job = pool.saved_job(checkpoint_every=500.0)
    pool.run(300)
    runner = pool.runner(job)
    runner.controller = controller
    campus = pool.controllers["north-site"].core._campuses["north"]
    with pytest.raises(Broken, match=when):
        with monkeypatch.context() as patch:
            patch.setattr(campus, "host_heard_again", lambda *_: None)
            campus.host_silent(campus.host(runner.node), campus.state.clock.now, campus.state.clock.now)
            pool.until(lambda: pool.status(job).epoch > 1, 200)
        pool.run(10)


def test_a_status_that_leaves_a_trials_work_out_is_caught(monkeypatch):
    status = Reports.status

    def without_trials(reports, user, job):
        view = status(reports, user, job)
        return replace(view, at_risk_seconds=0.0) if view.reason_code == "on_trial" else view

    monkeypatch.setattr(Reports, "status", without_trials)
    assert any(run_seed(seed, snapshots=True, long_jobs=True).promise == "work at risk" for seed in range(20))


@pytest.mark.parametrize("seed", [4, 38, 45, 57, 80, 86, 114, 148])
def test_long_jobs_repeat_nothing_without_a_reason(seed):
    """Each of these failed on 0.6.0."""
    result = run_seed(seed, snapshots=True, long_jobs=True)
    assert not result.promise, result.how
