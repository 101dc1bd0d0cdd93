"""With any one safeguard removed, the oracle objects to a story that it otherwise accepts."""

import dataclasses
from math import inf

import pytest

from drills.chaos.disk import Disk
from drills.chaos.duties import Duties
from drills.chaos.layout import Engine, grid
from drills.chaos.machine import Machine
from drills.chaos.program import Program, digest_of
from drills.chaos.users import Users
from drills.chaos.verdict import Broken
from tests.chaos import mutants
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import (
    a_cut_off_campus_loses_its_job,
    a_runner_saves_behind_its_old_controllers_back,
)
from tests.site.test_site_drafts import THIN
from tests.site.test_site_trials import drafted_job
from tidepool.broker.vault.questions import ReadInputs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import News
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import Bundle
from tidepool.site.services.health import Health


def a_stale_runner_wakes_and_then_every_copy_rots():
    pool = Pool(grid("north", 3, 3))
    job = pool.saved_job(checkpoint_every=10.0)
    pool.run(3)
    stale = pool.runner(job)
    stale.pause()
    pool.until(lambda: pool.runner(job) is not stale)
    stale.resume()
    pool.until_saved(job)
    pool.until_saved(job)

    runner = pool.runner(job)
    runner.pause()
    for machine in pool.machines.values():
        for key in list(machine.disk.written) if machine is not runner else []:
            machine.corrupt(key)
    pool.until_state(job, "stranded")
    runner.resume()
    pool.finish(job)


def a_stale_runner_finishes_first():
    pool = Pool(grid("north", 3, 3))
    job = pool.saved_job(Program(steps=40, safe_every=20), checkpoint_every=10.0)
    stale = pool.runner(job)
    stale.pause(jobs_too=False)
    pool.until(lambda: pool.runner(job) is not stale)
    stale.resume()
    pool.finish(job)


def a_job_runs_in_the_only_lab():
    pool = Pool(grid("north", 1, 3))
    job = pool.submit()
    pool.run(30)
    pool.finish(job)


def holders_rot_and_later_the_runner_dies():
    pool = Pool()
    pool.copies_share_rot = True
    job = pool.saved_job()
    pool.until_saved(job)
    for machine in pool.holders(job):
        for key in list(machine.disk.written):
            machine.corrupt(key)
    pool.run(75)
    pool.runner(job).power_off()
    pool.finish(job)


def a_runner_with_much_unsaved_work_is_paused():
    pool = Pool()
    job = pool.saved_job(checkpoint_every=1000.0)
    pool.run(300)
    pool.until(lambda: pool.status(job).at_risk_seconds > 20)  # wherever in its interval that was
    runner = pool.runner(job)
    runner.pause()
    pool.until(lambda: len(pool.starts(job)) > 1)
    pool.run(10)
    runner.resume()
    pool.finish(job)


def a_job_ends_on_trial_beside_a_paused_runner():
    pool = Pool()
    job = pool.saved_job(checkpoint_every=1000.0)
    pool.run(300)
    pool.until(lambda: pool.status(job).at_risk_seconds > 20)
    pool.runner(job).pause()
    pool.until(lambda: len(pool.starts(job)) > 1)
    pool.finish(job)


def a_job_is_killed_and_its_next_host_reclaimed():
    pool = Pool()
    job = pool.saved_job()
    (worker,) = pool.runner(job).agent.workers.values()
    worker.run.fate = Outcome(Cause.KILLED)
    worker.signal(worker.run.fate)
    pool.until(lambda: pool.status(job).epoch > 1)
    pool.until_saved(job)
    pool.runner(job).lend(False)
    pool.until(lambda: pool.status(job).epoch > 2)
    pool.run(1)
    pool.runner(job).lend(False)  # since one failure by itself only earns a second opinion
    pool.run(10)
    for machine in pool.machines.values():
        machine.lend(True)
    pool.finish(job)


def a_job_is_cancelled():
    pool = Pool()
    job = pool.saved_job()
    pool.call(lambda core: core.control.cancel("ada", job))
    pool.until_clean(120)


def a_runner_and_its_holders_are_away():
    pool = Pool()
    job = pool.saved_job()
    away = [pool.runner(job), *pool.holders(job)]
    for machine in away:
        machine.power_off()
    pool.run(60)
    for machine in away:
        machine.start()
    pool.finish(job)


def the_servers_are_silent():
    pool = Pool()
    job = pool.saved_job()
    pool.run(2)
    (controller,) = pool.controllers.values()
    controller.process.pause()
    pool.run(60)
    controller.process.resume()
    pool.finish(job)


def a_lab_is_broken():
    pool = Pool(grid("north", 3, 2))
    for machine in pool.machines.values():
        if machine.desktop.lab == "north-a":
            machine.trouble, machine.has_been_broken = Cause.HOST_FAULT, True
    jobs = [pool.submit() for _ in range(4)]
    pool.run(30)
    pool.finish(*jobs)


def more_jobs_come_than_there_are_slots():
    pool = Pool()
    pool.oracle.hosts_are_sound = True
    jobs = [pool.saved_job(), *(pool.submit() for _ in range(5))]
    pool.run(30)
    pool.finish(*jobs)


def a_slot_comes_free_for_a_restore_or_a_queued_job():
    pool = Pool()
    pool.oracle.faults_stopped_at = -inf
    brief = pool.saved_job(Program(steps=150))
    jobs = [pool.saved_job() for _ in range(3)]
    jobs.append(pool.submit())
    pool.runner(jobs[0]).power_off()
    pool.until_state(brief, "succeeded", 300)
    pool.run(60)
    pool.finish(*jobs)


def a_runner_with_a_draft_dies():
    pool = Pool(grid("north", 3, 3), THIN, link_fill=0.02)
    pool.runner(job := drafted_job(pool)).kill()
    pool.finish(job)


CAUGHT = {
    mutants.a_trial_is_adopted_with_its_draft_unsaved: (a_runner_with_a_draft_dies, "P3"),
    mutants.a_controller_alone_takes_the_next_epoch: (a_cut_off_campus_loses_its_job, "rule 7"),
    mutants.a_line_outlasts_a_save: (a_runner_saves_behind_its_old_controllers_back, "P2"),
    mutants.a_line_outlasts_a_save_unknown_to_hosts: (
        a_runner_saves_behind_its_old_controllers_back,
        "rule 6",
    ),
    mutants.no_epoch_check: (a_stale_runner_finishes_first, "P3"),
    mutants.every_host_is_its_own_lab: (a_job_runs_in_the_only_lab, "P1"),
    mutants.no_sync: (a_stale_runner_wakes_and_then_every_copy_rots, "P1"),
    mutants.no_verification: (a_stale_runner_wakes_and_then_every_copy_rots, "P2"),
    mutants.output_apart_from_checkpoint: (a_stale_runner_wakes_and_then_every_copy_rots, "rule 2"),
    mutants.output_past_safe_point: (a_stale_runner_wakes_and_then_every_copy_rots, "rule 2"),
    mutants.shared_blocks_are_never_read_again: (holders_rot_and_later_the_runner_dies, "rule 4"),
    mutants.copies_go_with_their_runner: (a_runner_with_much_unsaved_work_is_paused, "rule 5"),
    mutants.copies_go_when_their_job_is_cancelled: (a_job_is_cancelled, "rule 5"),
    mutants.a_trial_takes_itself_for_the_runner: (a_job_ends_on_trial_beside_a_paused_runner, "rule 6"),
    mutants.a_killed_command_is_started_again: (a_job_is_killed_and_its_next_host_reclaimed, "rule 7"),
    mutants.copies_out_of_reach_are_given_up: (a_runner_and_its_holders_are_away, "rule 8"),
    mutants.the_broker_speaks_before_it_stores: (the_servers_are_silent, "rule 9"),
    mutants.an_unanswered_save_is_followed_by_another: (the_servers_are_silent, "rule 10"),
    mutants.hosts_stop_when_servers_are_silent: (the_servers_are_silent, "rule 11"),
    mutants.a_lost_host_is_the_jobs_failure: (a_job_is_killed_and_its_next_host_reclaimed, "rule 12"),
    mutants.one_broken_lab_holds_a_job: (a_lab_is_broken, "rule 12"),
    mutants.a_full_campus_evicts: (more_jobs_come_than_there_are_slots, "rule 13"),
    mutants.a_waiting_restore_is_passed_over: (a_slot_comes_free_for_a_restore_or_a_queued_job, "rule 13"),
}


@pytest.mark.parametrize("story", dict.fromkeys(story for story, _ in CAUGHT.values()))
def test_a_story_passes_with_every_safeguard_in_place(story):
    story()


@pytest.mark.parametrize("mutant", CAUGHT)
def test_a_missing_safeguard_is_caught(mutant, monkeypatch):
    """One whose seam has gone fails here too: it cannot be put in, or the story passes in spite of it."""
    story, promise = CAUGHT[mutant]
    mutant(monkeypatch.setattr)
    with pytest.raises(Broken) as caught:
        story()
    assert caught.value.promise == promise, caught.value


def test_each_of_rules_4_to_13_has_a_mutant():
    assert {promise for _, promise in CAUGHT.values()} >= {f"rule {number}" for number in range(4, 14)}


@pytest.mark.parametrize("flaw", ["no copy to spare", "no job needs"])
def test_an_order_alone_does_not_make_a_copy_surplus(flaw):
    pool = Pool()
    job = pool.saved_job()
    record = pool.oracle.records[job]
    (other,) = set(pool.machines.values()) - {pool.runner(job), *pool.holders(job)}
    if flaw == "no copy to spare":
        pool.holders(job)[0].disk.written.clear()
    with pytest.raises(Broken, match=flaw):
        pool.oracle.overhear(other.node, News(job, record, pool.leader.stamp(), is_surplus=True))


def test_a_runner_whose_snapshots_fit_needs_no_copy_to_leave():
    pool = Pool(imitates_snapshots=True)
    record = pool.oracle.records[job := pool.saved_job()]
    with pytest.raises(Broken, match="no job needs"):
        pool.oracle.overhear(pool.runner(job).node, News(job, record, pool.leader.stamp(), is_surplus=True))


def test_a_hold_for_inputs_that_the_vault_refused_is_caught(monkeypatch):
    """No simulated fault loses inputs, so the pool itself has."""

    def refuse(*_):
        raise TidepoolError(Code.NOT_FOUND, "It has no such inputs.")

    monkeypatch.setattr(ReadInputs, "put_to", refuse)
    mutants.one_broken_lab_holds_a_job(monkeypatch.setattr)
    pool = Pool()
    inputs = Bundle(digest_of(0), 1000)
    pool.call(
        lambda core: core.storage.finish_inputs("ada", inputs.digest, core.storage.open_inputs("ada", inputs))
    )
    with pytest.raises(Broken, match="held for one lab's fault"):
        pool.until_state(pool.submit(inputs=inputs), "held")


def test_a_clone_excuses_giving_up_a_job_only_until_its_twin_is_back():
    pool = Pool()
    job = pool.saved_job()
    twin = pool.holders(job)[0]
    twin.power_off()
    for machine in pool.machines.values():
        if machine is not twin:
            machine.replace_disk(Disk())
            machine.start()
    pool.machines["clone"] = clone = Machine(pool, twin.desktop, "clone")
    clone.start()
    pool.until_state(job, "held")
    given_up = pool.oracle.records[job]
    clone.scrap()
    twin.start()
    pool.until_state(job, "running")
    with pytest.raises(Broken, match="rule 8"):
        pool.oracle._check_all_gone(given_up)


def test_a_host_that_has_long_suited_a_job_is_no_excuse_for_blaming_it_on_one_labs_word(monkeypatch):
    """Nor is it that the host was once unable to run the job."""
    pool = Pool(grid("north", 2, 1))
    broken, sound = pool.machines.values()
    proven = sound.desktop
    sound.become(dataclasses.replace(proven, engine=Engine.UNPROVEN))
    sound.become(proven)
    sound.lend(False)
    broken.trouble = Cause.CANNOT_START
    pool.run(30)
    monkeypatch.setattr(Health, "has_failed_everywhere", lambda *_: True)
    monkeypatch.setattr(Health, "doubts_end", lambda *_: False)
    pool.submit(checkpoint="snapshot")
    with pytest.raises(Broken, match="was blamed"):
        pool.run(60)


def test_a_fault_in_the_sum_of_the_disk_that_a_job_needs_is_caught(monkeypatch):
    monkeypatch.setattr("tidepool.model.fleet.fixed_disk", lambda spec: 2**40)
    # Or the copies would make way, and the job would start in time despite the fault.
    monkeypatch.setattr("tidepool.site.reconcile.reservations.Reservations._to_clear", lambda *_: [])
    pool = Pool()
    users = Users(pool, pool.random)
    for _ in range(4):  # the last finds a copy on every host
        users.owners[job := pool.submit()] = "ada"
        if len(users.owners) < 4:
            pool.run_until(lambda job=job: pool.status(job).saved_checkpoint, 30)
    with pytest.raises(Broken, match="could have been started"):
        pool.run_until(Duties(pool, users).check, 200, step=2.0)
