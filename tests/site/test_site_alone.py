"""A campus that cannot reach the brokers goes on protecting its jobs, and commits when it can."""

import dataclasses
from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_drafts import record
from tidepool.host.core.events import Lending, Probed
from tidepool.model.host_messages import SealedCapture
from tidepool.model.job import Checkpoint, JobRecord, JobState, Output, Placement, Proposal, Trial
from tidepool.model.line import with_trials
from tidepool.model.spec import Resources
from tidepool.site.seals import opened_capture, sealed, sealed_capture


def cut_off(pool, campus="north"):
    pool.cut([node for node in (*pool.machines, *pool.controllers) if node.startswith(campus)])


def lose_lab(pool, lab):
    for machine in pool.machines.values():
        if machine.desktop.lab == lab:
            machine.power_off()


def on_north(desktops, **options):
    pool = Pool(desktops, **options)
    return pool, pool.saved_job(campuses=("north",))


@pytest.mark.parametrize("others", [[], grid("south", 3, 1)], ids=["only controller", "with a deputy"])
def test_it_restores_a_lost_labs_job_from_a_recent_draft_and_the_output_appears_once(others):
    pool, job = on_north([*grid("north", 5, 2), *others])
    cut_off(pool)
    pool.run(400)
    before = record(pool, job)
    for starts in (2, 3):
        lost = pool.starts(job)[-1]
        lose_lab(pool, lost.machine.desktop.lab)
        pool.until(lambda starts=starts: len(pool.starts(job)) == starts, 15)
        assert len(lost.lines) - len(pool.starts(job)[-1].began_with) <= 6
        pool.run(60)
    assert (record(pool, job).checkpoint, record(pool, job).output) == (before.checkpoint, before.output)
    pool.heal()
    pool.until(lambda: record(pool, job).epoch == pool.starts(job)[-1].epoch, 300)
    pool.finish(job)
    assert len(pool.starts(job)) == 3
    instances = pool.leader.reports.history("ada", job).instances
    assert [(each.on_trial, each.from_draft) for each in instances] == [(False, False), *[(False, True)] * 2]


def test_it_restores_a_job_that_an_owner_has_killed_before_its_first_draft():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint_every=None)
    cut_off(pool)
    pool.run(2)
    pool.runner(job).lend(False, may_save=False)
    pool.until(lambda: len(pool.starts(job)) == 2, 30)


@pytest.mark.parametrize("losses", [1, 2], ids=["of a runner", "of a trial"])
def test_a_draft_outlasts_the_cut_while_its_job_waits_for_a_host(losses):
    hosts = [
        dataclasses.replace(each, labels=("gpu",) * (n < 3)) for n, each in enumerate(grid("north", 6, 1))
    ]
    pool = Pool(hosts)
    pool.machines[hosts[2].name].lend(False)
    job = pool.saved_job(labels=("gpu",))
    if losses == 1:
        next(
            m for m in map(pool.machines.get, (hosts[0].name, hosts[1].name)) if m is not pool.runner(job)
        ).lend(False)
    cut_off(pool)
    for _ in range(losses):
        pool.run(300)
        (lost := pool.starts(job)[-1]).machine.lend(False, may_save=False)
    pool.run(30)
    pool.heal()
    pool.run(120)
    pool.machines[hosts[2].name].lend(True)
    pool.until(lambda: len(pool.starts(job)) > losses, 30)
    assert len(lost.lines) - len(pool.starts(job)[-1].began_with) <= 6


def test_a_job_whose_draft_is_too_slow_to_fetch_goes_on_from_its_save():
    pool, job = on_north(grid("north", 5, 1))
    cut_off(pool)
    pool.run(40)
    draft = pool.oracle.ahead[job].draft
    (peer,) = (
        m for m in pool.machines.values() if (job, draft) in m.agent.in_memory and m is not pool.runner(job)
    )
    pool.runner(job).power_off()
    peer.agent.tell(Probed("It takes no jobs, and keeps its draft."))
    pool.barriers.rates[peer.node] = 1e3
    pool.until(lambda: len(pool.starts(job)) == 2, 120)
    assert pool.starts(job)[1].origin == record(pool, job).checkpoint


def test_such_a_draft_is_still_resumed_once_its_own_host_has_a_slot():
    pool, job = on_north(grid("north", 6, 1))
    cut_off(pool)
    pool.run(40)
    draft, runner = pool.oracle.ahead[job].draft, pool.runner(job)
    (peer,) = (m for m in pool.machines.values() if (job, draft) in m.agent.in_memory and m is not runner)
    save = pool.controllers["north-site"].core._campuses["north"].state.jobs[job].save
    runner.power_off()
    peer.agent.tell(Probed("It takes no jobs, and keeps its draft."))
    pool.barriers.rates[peer.node] = 1e3
    pool.extra_prepare_seconds = 30.0
    pool.until(lambda: save.forgone)
    for machine in set(pool.machines.values()) - {runner, peer}:
        machine.agent.tell(Lending(False))
    pool.extra_prepare_seconds = 0.0
    pool.run(5)
    peer.agent.tell(Probed(""))
    pool.until(lambda: len(pool.starts(job)) == 2, 60)
    assert (pool.starts(job)[1].machine, pool.starts(job)[1].origin) == (peer, draft)


def test_a_job_that_ends_meanwhile_survives_the_loss_of_its_host():
    pool, job = on_north(grid("north", 4, 2))
    cut_off(pool)
    pool.run(60)
    pool.jobs_linger = False
    pool.run(60)
    pool.starts(job)[0].machine.power_off()
    pool.run(60)
    pool.heal()
    pool.finish(job)
    assert pool.oracle.output(record(pool, job)) == pool.starts(job)[0].lines


def test_a_trial_is_discarded_if_another_campus_has_taken_the_job_over():
    a_cut_off_campus_loses_its_job()


def with_a_holder_on_south(**options):
    pool = Pool([*grid("north", 2, 3), *grid("south", 3, 2)])
    south = [each for each in pool.machines.values() if each.desktop.campus == "south"]
    for machine in south:
        machine.lend(False)
    pool.run(5)
    job = pool.submit(**options)
    pool.until(lambda: pool.starts(job))
    for machine in south:
        machine.lend(True)
    pool.until(lambda: any(each in south for each in pool.holders(job)), 600)
    return pool, job, south


def a_cut_off_campus_loses_its_job():
    pool, job, south = with_a_holder_on_south()
    cut_off(pool)
    pool.run(30)
    pool.starts(job)[0].machine.power_off()
    pool.until(lambda: record(pool, job).campus == "south" and len(pool.starts(job)) == 3, 600)
    trial, successor = sorted(pool.starts(job)[1:], key=lambda run: run.machine in south)
    assert trial.is_executing and trial.machine not in south
    pool.heal()
    pool.until(lambda: not trial.is_executing, 60)
    pool.finish(job)
    assert pool.oracle.output(record(pool, job)) == successor.lines


def test_a_trial_is_discarded_if_its_runner_has_been_saved_by_another_controller():
    a_runner_saves_behind_its_old_controllers_back()


def a_runner_saves_behind_its_old_controllers_back():
    pool, job = on_north([*grid("north", 6, 1), *grid("south", 1, 1)])
    runner, holders = pool.runner(job), pool.holders(job)
    north = [each for each in pool.machines.values() if each.desktop.campus == "north"]
    spare = next(each for each in north if each not in (runner, *holders))
    pool.run(0.5)  # so that its controller has heard of the save, and the trial is from that
    pool.cut(["north-site", spare.node, holders[0].node])
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(150)  # until the old controller's connection to the runner is gone for good
    pool.heal()
    pool.until(lambda: not pool.starts(job)[1].is_executing, 60)
    pool.finish(job)
    assert pool.oracle.output(record(pool, job)) == pool.starts(job)[0].lines


@pytest.mark.parametrize("is_back", [True, False])
def test_another_campus_takes_much_unsaved_work_over_only_after_a_long_trial(is_back):
    pool, job, south = with_a_holder_on_south(checkpoint_every=None)
    pool.controllers["north-site"].core._campuses["north"].state.jobs[job].rest_until = inf  # no more saves
    pool.run(60)
    cut_off(pool)
    pool.run(1000)
    runner, trial = pool.starts(job)
    assert trial.machine in south and record(pool, job).epoch == 1
    assert record(pool, job).trials[0].drafted_at
    if is_back:
        pool.heal()
    pool.until(lambda: not record(pool, job).trial, 900)
    pool.finish(job)
    assert pool.oracle.output(record(pool, job)) == (runner if is_back else trial).lines


def test_such_a_trial_goes_on_making_drafts_after_a_rescue_was_begun_for_it():
    pool, job, _ = with_a_holder_on_south(checkpoint_every=None)
    pool.controllers["north-site"].core._campuses["north"].state.jobs[job].rest_until = inf  # no more saves
    pool.run(300)
    cut_off(pool)
    pool.until(lambda: record(pool, job).trials and record(pool, job).trials[0].drafted_at, 600)
    draft = record(pool, job).trials[0].draft
    save = pool.controllers["south-site"].core._campuses["north"].state.jobs[job].save
    pool.until(lambda: save.draft)
    save.begin_save(save.draft)  # as when its host is silent for a moment
    pool.until(lambda: record(pool, job).trials[0].draft != draft, 900)


def test_a_host_cannot_make_itself_a_trial():
    pool, job = on_north(grid("north", 4, 1))
    now, liar = record(pool, job), pool.holders(job)[0]
    forged = with_trials(now, (Trial(Placement(liar.node, "forged", now.lent.first), now.checkpoint),))
    holding = liar.agent.core.empty_holding(job)
    liar.agent.link.send(replace(holding, copies=(now.checkpoint,), ahead=sealed(forged, "a guess")))
    pool.run(5)
    assert record(pool, job).last_epoch == 1


@pytest.mark.parametrize("seconds", [3, 11, 40], ids=["early", "from that save", "from a draft"])
def test_a_line_outlasts_a_save_whose_answer_was_lost_in_the_cut(seconds):
    pool, job = on_north(grid("north", 5, 2))
    known = pool.controllers["north-site"].core._campuses["north"].state.jobs[job]
    assert pool.run_until(lambda: record(pool, job).checkpoint != known.ledger.checkpoint, 60, step=0.0005)
    cut_off(pool)
    pool.run(seconds)
    pool.runner(job).power_off()
    pool.run(300)
    _, trial = pool.starts(job)
    assert known.ledger.checkpoint != record(pool, job).checkpoint
    assert (trial.origin == record(pool, job).checkpoint) == (seconds < 40)
    pool.heal()
    pool.until(lambda: record(pool, job).epoch > 1, 300)
    pool.finish(job)
    assert pool.oracle.output(record(pool, job)) == trial.lines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 9730: a replaced controller stays out")
def test_a_campus_protects_its_jobs_though_its_controller_was_replaced_just_before_the_cut():
    pool, job = on_north([*grid("north", 5, 2), *grid("south", 3, 1)])
    pool.cut(["north-site"])
    saved = record(pool, job).checkpoint
    pool.until(lambda: record(pool, job).checkpoint != saved, 60)
    pool.heal()
    cut_off(pool)
    pool.run(60)
    pool.runner(job).power_off()
    pool.run(60)
    assert len(pool.starts(job)) == 2


def test_a_capture_that_carried_output_is_saved_though_the_end_took_that_to_the_vault():
    pool = Pool(grid("north", 4, 1))
    job = pool.submit(time_limit=60.0)
    pool.until_saved(job)
    runner = pool.runner(job)
    pool.cut([*pool.brokers, "ledger"])
    pool.run(30)
    pool.barriers.rates[runner.node] = 1e3  # so that its captures wait
    pool.run(40)
    pool.heal()
    pool.cut(["north-site"], [*pool.brokers])
    pool.run(30)
    pool.heal()
    pool.run(5)
    del pool.barriers.rates[runner.node]
    pool.until_state(job, "failed", 300)


def test_a_capture_is_recalled_only_under_its_own_job_s_seal():
    proposal = Proposal(Checkpoint(1, 2, "root"), Output(), (), 1, 1, 0.0, 5.0)
    shown = sealed_capture("7", proposal, 9.0, "key")
    line = sealed(JobRecord("7", "ada", 1, JobState.RUNNING, Resources()), "key")
    assert opened_capture(shown, "7", "key") == (proposal, 9.0)
    assert opened_capture(shown, "8", "key") is opened_capture(shown, "7", "another") is None
    assert opened_capture(SealedCapture(line.encoded, line.mac), "7", "key") is None
