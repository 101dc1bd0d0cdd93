"""No request, late answer, full queue or missing slot costs a job its furthest work (rules 17 and 18)."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_alone import cut_off, on_north
from tests.site.test_site_drafts import THIN, having, record
from tests.site.test_site_reboots import lose_draft, new_pool, reboot, reboot_all, repeated, with_an_old_save
from tests.site.test_site_trials import CRAWLING, history, queued_trial
from tidepool.host.core.events import Lending, PassedLimit
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import CampusPlan
from tidepool.model.job import Cause, Outcome
from tidepool.model.line import MOST_TRIALS
from tidepool.model.views import EditRequest


def reclaim(machine):
    machine._befall("its host was reclaimed")
    machine.is_lent = False
    machine.agent.process.run(machine.agent.tell, Lending(False, saves=True))


def test_a_save_that_cannot_be_made_in_time_fails_and_leaves_the_trial_running():
    pool, job, _ = queued_trial()
    pool.call(lambda core: core.control.save("ada", job))
    pool.until(lambda: record(pool, job).save_request.has_failed, 900)
    pool.run(60)
    assert pool.starts(job)[-1].is_executing and len(pool.starts(job)) == 2
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.finish(job)
    assert len(pool.starts(job)) == 2


def test_a_hold_saves_a_trials_work_up_to_the_request():
    pool, job, _ = queued_trial()
    pool.run(30)
    done = len(pool.starts(job)[1].lines)
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.until_state(job, "held", 300)
    assert len(pool.oracle.output(record(pool, job))) >= done


def test_a_trials_work_is_at_risk_and_counts_against_a_new_time_limit():
    pool, job, _ = queued_trial()
    before = pool.status(job).at_risk_seconds
    pool.run(100)
    assert pool.status(job).at_risk_seconds == pytest.approx(before + 100, abs=1)
    ran = len(pool.starts(job)[1].lines) * pool.starts(job)[1].program.step_seconds
    reply = pool.ask(
        pool.clients, lambda core: core.editor.edit("ada", job, EditRequest(time_limit=ran - 50))
    )
    pool.until(lambda: reply.given)
    assert isinstance(reply.given[0], TidepoolError) and "already run" in reply.given[0].message


def test_work_at_risk_grows_while_its_campus_is_cut_off():
    pool, job = on_north([*grid("north", 4, 1), *grid("south", 3, 1)])
    cut_off(pool)
    pool.run(400)
    assert pool.status(job).at_risk_seconds >= 400


def test_a_trial_whose_host_is_reclaimed_and_lent_again_has_not_failed():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(replace(LONG, size=128 * MIB))
    for _ in range(2):
        pool.saved_job()
    cut_off(pool)
    pool.run(20)
    (first := pool.runner(job)).power_off()
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(30)
    reclaim((trial := pool.starts(job)[1]).machine)
    pool.run(15)
    trial.machine.agent.core._park = lambda *_: None  # as for a delta, which cannot be
    trial.machine.lend(True)
    pool.run(10)
    first.start()
    pool.heal()
    pool.until(lambda: len(pool.starts(job)) == 3)
    assert pool.starts(job)[2].began_with == trial.lines


def test_a_parked_job_gets_its_slot_back_before_a_restore_that_has_been_waiting():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    lost, *others = [pool.saved_job() for _ in range(4)]
    pool.run(30)
    pool.runner(lost).power_off()
    job = pool.submit()
    pool.call(lambda core: core.control.cancel("ada", job))
    pool.call(lambda core: core.members.apply_plans(CRAWLING))
    reboot(pool, host := pool.runner(others[0]), 20.0)
    pool.until(lambda: len(pool.starts(others[0])) == 2)
    first, second = pool.starts(others[0])
    assert (second.machine, second.began_with) == (host, first.lines)


def test_a_draft_outlasts_a_reboot_of_all_that_takes_no_last_capture():
    job = with_an_old_save(pool := new_pool())
    draft = record(pool, job).draft
    pool.runner(job).declines = True
    reboot_all(pool, job)
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    assert pool.starts(job)[1].origin == draft


def test_a_job_repeats_nothing_however_often_it_is_rebooted_before_a_save():
    pool = Pool(grid("north", 3, 1), CRAWLING, imitates_snapshots=True)
    job = pool.submit(replace(LONG, size=32 * MIB))
    pool.until_state(job, "running")
    for starts in range(2, MOST_TRIALS + 6):
        pool.run(10)
        reboot(pool, (before := pool.starts(job)[-1]).machine, 5.0)
        pool.until(lambda starts=starts: len(pool.starts(job)) == starts)
        assert pool.starts(job)[-1].began_with == before.lines
    assert len(record(pool, job).trials) == MOST_TRIALS
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.finish(job)
    instances = history(pool, job)
    assert [each.resumed_from for each in instances[1:]] == [each.saved_checkpoint for each in instances[:-1]]
    assert [each for each in instances[:-1] if each.on_trial or each.unsaved_seconds > 2] == []
    assert [each.ended for each in instances if "lost" in each.ended] == []


def test_status_names_the_draft_that_a_job_is_restored_from():
    job = with_an_old_save(pool := new_pool())
    pool.extra_prepare_seconds = 5.0
    reboot_all(pool, job)
    pool.until(lambda: pool.status(job).reason.startswith("Being restored"), 400)
    reason = pool.status(job).reason
    assert repeated(pool, job) == 0
    assert f"from checkpoint {history(pool, job)[1].resumed_from}, a draft" in reason
    assert "lost" not in history(pool, job)[0].ended


def test_history_says_when_a_trial_was_thrown_away():
    pool, job, _ = queued_trial()
    pool.starts(job)[1].machine.kill()
    pool.until(lambda: history(pool, job)[1].ended_at)
    assert "discarded" in history(pool, job)[1].ended


def test_a_growing_trials_size_is_recorded():
    roomy = [dataclasses.replace(each, slot_memory=1024 * MIB) for each in grid("north", 3, 1)]
    pool = Pool(roomy, CRAWLING, imitates_snapshots=True)
    job = pool.submit(replace(LONG, size=32 * MIB), max_memory=1024 * MIB)
    pool.until_state(job, "running")
    pool.run(10)
    reboot(pool, pool.runner(job), 5.0)
    pool.until(lambda: len(pool.starts(job)) == 2)
    trial, before = pool.starts(job)[1], record(pool, job).needs.memory
    outcome = Outcome(Cause.MEMORY_LIMIT, used=before + MIB)
    trial.machine.agent.tell(PassedLimit(job, trial.ticket, outcome))
    pool.until(lambda: record(pool, job).needs.memory > before, 10)
    assert record(pool, job).trial and trial.is_executing


def test_a_reclaimed_holder_is_not_told_to_write_the_only_draft():
    pool = new_pool()
    job = with_an_old_save(pool)
    others = [pool.submit(checkpoint_every=None) for _ in range(len(pool.machines) - 1)]
    pool.until(lambda: all(pool.status(each).state == "running" for each in others))
    pool.until(lambda: pool.status(job).draft_age_seconds < 5, 2000)
    draft, runner = record(pool, job).draft, pool.runner(job)
    (peer,) = (each for each in having(pool, (job, draft)) if each is not runner)
    peer.agent._give_up_drafts = lambda: None  # it is small enough to stay
    reclaim(peer)
    runner.kill()
    pool.until(lambda: record(pool, job).checkpoint.number >= draft.number, 300)


@pytest.mark.parametrize("is_back", [True, False])
def test_a_silent_trial_is_awaited_as_a_runner_is_with_another_beside_it(is_back):
    job = with_an_old_save(pool := new_pool())
    pool.until(lambda: pool.status(job).at_risk_seconds > 2000, 3000)
    lose_draft(pool, job)
    runner = reboot_all(pool, job)
    pool.until(lambda: len(pool.starts(job)) == 2, 400)
    runner.pause()
    pool.until(lambda: len(pool.starts(job)) == 3, 15)
    pool.run(150)
    assert pool.status(job).at_risk_seconds > 2000
    if is_back:
        runner.resume()
        assert repeated(pool, job) == 0
    else:
        assert repeated(pool, job) > 0
    pool.finish(job)
    assert [each.on_trial for each in history(pool, job)] == [False, not is_back, is_back]


def test_a_silent_trial_whose_origin_is_in_reach_is_awaited_by_its_own_work():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(replace(LONG, size=32 * MIB, delta_size=32 * MIB))
    pool.run(2)
    pool.extra_prepare_seconds = 2.0
    reclaim(pool.runner(job))
    pool.until(lambda: record(pool, job).trial)
    pool.call(lambda core: core.members.apply_plans((CampusPlan("north", host_link=1000),)))
    pool.run(100)
    (trial := pool.starts(job)[1]).machine.pause()
    assert record(pool, job).trial.ticket == trial.ticket
    pool.run(30)
    trial.machine.resume()
    pool.run(5)
    assert trial.is_executing and len(pool.starts(job)) == 2


def test_a_draft_outlasts_a_failure_to_write_it():
    job = with_an_old_save(pool := new_pool())
    draft, runner = record(pool, job).draft, pool.runner(job)
    (peer,) = (each for each in having(pool, (job, draft)) if each is not runner)
    peer.agent.has_room_for = lambda job, size: False
    runner.kill()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin == draft
