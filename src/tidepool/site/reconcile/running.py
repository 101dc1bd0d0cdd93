"""The run of a job that has a runner or a trial: healthy, moving, ended, or gone silent."""

from tidepool.model.growth import grown_to
from tidepool.model.host_messages import Ask, InstanceReport, Phase
from tidepool.model.job import Cause, Ending, JobState, Outcome, Placement
from tidepool.model.platforms import ANYWHERE, Platform
from tidepool.model.reasons import HostReason, Reason
from tidepool.model.site_messages import End, Grow
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.origins import left_behind
from tidepool.site.copies.save import Asked
from tidepool.site.copies.saving import Saving
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.results import Results
from tidepool.site.reconcile import reasons, requests
from tidepool.site.reconcile.candidates import DISCARD_SECONDS, Candidates
from tidepool.site.reconcile.departures import Departures
from tidepool.site.reconcile.moves import (
    DATING_SECONDS,
    Move,
    give_up_at,
    is_late_for_last_save,
    is_long_on_its_way,
    last_save_due,
    most_output,
    move_from_cut_off,
    move_from_shared_host,
    move_from_small_host,
    needs_newer_capture,
    stops_soon,
    wanted_move,
)
from tidepool.site.reconcile.rescue import Rescue, resumes_after
from tidepool.site.reconcile.restoring import Restoring
from tidepool.site.reconcile.returns import Returns, parked_on
from tidepool.site.reconcile.trials import Trials
from tidepool.site.services.detector import Verdict
from tidepool.site.state import CampusState


class Running:
    def __init__(
        self,
        state: CampusState,
        saving: Saving,
        candidates: Candidates,
        restoring: Restoring,
        keeper: Keeper,
        results: Results,
    ) -> None:
        self._state = state
        self._saving = saving
        self._candidates = candidates
        self._restoring = restoring
        self._keeper = keeper
        self._results = results
        self.departures = Departures(state)
        self._returns = Returns(state, keeper)
        self._rescue = Rescue(state, keeper, candidates, restoring, self._returns)
        self._trials = Trials(state, saving, restoring, self._rescue)

    def step(self, job: Job, placement: Placement, runner: Host) -> None:
        """`runner` has the top of the job's line, be that a trial (rule 18)."""
        state, instance = self._state, job.instance_of(placement, runner)
        job.run.note_runner(runner, instance is not None, state.clock.now)
        job.run.platform = None
        requests.follow_request(state, job)
        if job.trial and self._trials.is_overtaken(job, job.trial, runner, instance):
            return
        asks_for_last = runner.in_touch and instance and self._saving.asks_for_last(job, runner, instance)
        is_kept = job.record.reason_code == Reason.CAMPUS_CUT_OFF and state.detector.may_be_searching(runner)
        if asks_for_last or self._returns.holds_up(job, runner, instance) or is_kept:
            self._restoring.enter(job, RunPhase.GRACE)
        elif job.trial and self._trials.is_unheard(job, runner):
            self._restoring.enter(job, RunPhase.SPECULATIVE)
        elif runner.in_touch and instance and not instance.ending:
            self._step_alive(job, placement, runner, instance)
        else:
            job.run.move_after = job.run.leaves_for = None
            job.run.is_moving = job.run.seeks_cores = False
            if job.trial:
                has_work = self._trials.replace(job, job.trial, runner, instance)
            else:
                has_work = self._step_lost(job, placement, runner, instance)
            requests.answer_for_lost(state, job, runner, has_work=has_work)

    def saves_before_hold(self, job: Job, since: float) -> bool:
        """The least that saves its work up to then. False once that is done, or is not worth waiting for."""
        state, placement, runner = self._state, job.record.runner, self._state.runner_of(job)
        if placement is None or runner is None:
            return False
        job.run.may_be_adopted, instance = True, job.instance_of(placement, runner)
        self._candidates.abandon(job)
        if not (runner.in_touch and instance and not instance.ending):
            return self._rescue.saves_first(job, runner)
        asked = Asked(0, since, job.unsaved_seconds(since))
        if job.save.safe_at >= since or requests.is_overdue(job, asked, instance.trouble, state):
            return False
        job.run.move_after = since  # so a draft will not do
        self._saving.take(job, runner, instance)
        if job.save.capture:
            return self._saving.advance(job, job.save.capture, runner)
        self._saving.order_next(job, placement.epoch, runner, 0, at_once=True)
        return True

    def _step_alive(self, job: Job, placement: Placement, runner: Host, instance: InstanceReport) -> None:
        state = self._state
        if job.spec.snapshots and instance.phase is not Phase.FINISHING:
            job.run.platform = _platform_of_next_save(job, placement, runner)
        needs = instance.grown and grown_to(job.record.needs, job.spec, instance.grown)
        if needs and needs != job.record.needs and not state.is_alone:
            state.change(job, Grow(placement.epoch, needs))
        elif requests.answers(state, self._saving, job, runner, instance):
            pass
        elif job.trial:
            self._trials.run(job, job.trial, runner, instance)
        elif state.is_alone:
            self._restoring.enter(job, RunPhase.SPECULATIVE)
            self._saving.keep_drafts(job, placement.epoch, runner, instance)
        else:
            self._run(job, placement, runner, instance)

    def _step_lost(
        self, job: Job, placement: Placement, runner: Host, instance: InstanceReport | None
    ) -> bool:
        """True while later work than the saved is being kept. An end that is told closes the epoch on it."""
        state, ending = self._state, instance.ending if instance else None
        verdict = state.detector.verdict(runner)
        if ending and ending.outcome.is_success:
            pass
        elif (ending and ending.output) or self._may_be_at_work(job, runner, verdict):
            if self._rescue.saves_first(job, runner):
                self._restoring.enter(job, RunPhase.RESCUING)
                return True
        elif self._rescue.keeps_work(
            job, runner, resumes_after(job, ending), is_dead=bool(ending) or verdict is not Verdict.SUSPECT
        ):
            return True
        if not ending and requests.awaits_host(state, job, runner):
            self._restoring.enter(job, RunPhase.GRACE)
        elif ending and ending.outcome.cause is Cause.LOST and requests.answer(state, job):
            pass  # first, as an end fails any request
        elif instance and ending and (ending.output or not self._goes_untold(job, runner, instance, ending)):
            self._end(job, placement, runner, instance, ending)
        elif not state.is_alone and _stays_in_vain(job, runner, instance):
            outcome = Outcome(Cause.LOST, detail=HostReason.SHUTTING_DOWN.words)
            state.change(job, End(placement.epoch, Ending(outcome), 0.0))
        elif not (verdict is not Verdict.UNKNOWN and requests.answer(state, job)):
            self._replace(job, runner)
        return False

    def _goes_untold(self, job: Job, runner: Host, instance: InstanceReport, ending: Ending) -> bool:
        """There is nobody to tell, or its host may yet turn up with a last capture."""
        is_silent = not (runner.in_touch or runner.is_known_gone)
        may_turn_up = is_silent and (left_behind(job, instance) or instance.draft)
        is_lost = ending.outcome.cause is Cause.LOST
        return bool(parked_on(job, runner) or (is_lost and (self._state.is_alone or may_turn_up)))

    def _may_be_at_work(self, job: Job, runner: Host, verdict: Verdict) -> bool:
        return verdict is Verdict.UNKNOWN or self._may_be_a_clone(job, runner, verdict)

    def _may_be_a_clone(self, job: Job, runner: Host, verdict: Verdict) -> bool:
        is_unmet = verdict is Verdict.ALIVE and job.run.started_at is None and job.record.lost_at is None
        return is_unmet and self._state.detector.may_have_twin(runner)

    def _run(self, job: Job, placement: Placement, runner: Host, instance: InstanceReport) -> None:
        state, saved = self._state, job.record.saved
        has_ended = instance.phase is Phase.FINISHING or (saved is not None and saved.end is not None)
        shown = JobState.FINISHING if has_ended else JobState.RUNNING
        is_at_work = bool(instance.epoch) and not has_ended
        if stands_still := is_at_work and instance.stays_stopped:
            shown = JobState.RESTORING
        # Its owner's save goes before a move whose copy is still on its way.
        is_asked = job.save.asked and job.run.candidate and not job.run.candidate.asked_at
        is_stopping = bool(job.record.pending_hold or is_asked) or stops_soon(job, runner, instance, state)
        if has_ended or job.save.capture or is_stopping:
            job.run.leaves_for = None
        # A move begins with a save, and would keep its slot for as long as there can be none.
        is_unsaved = instance.trouble or job.has_nowhere_to_save
        may_move = saved and is_at_work and (job.run.leaves_for or job.run.candidate or not is_unsaved)
        move = None
        if may_move and not is_stopping:
            move = wanted_move(job, runner, state) or move_from_shared_host(job, instance, state)
        if is_at_work and not is_stopping:
            move = move_from_small_host(job, runner, instance, state) or move
        move = move_from_cut_off(job, runner, has_ended, state) or move
        if move and (move.is_forced or move.least_disk):
            job.run.platform = None  # no further snapshot is awaited, so only the saved one binds it
        if has_ended and not move:
            self._restoring.enter(job, RunPhase.FINISHING)
        else:
            self._restoring.enter(job, RunPhase.RUNNING if job.run.move_after is None else RunPhase.MOVING)
        if is_at_work and not instance.is_restoring:
            self._prove(job, runner, instance)
        move = self._restoring.find_slot(job, move)
        if move and self.departures.holds_back(job):
            move = None
        elif move and job.run.move_after is None:
            job.run.set_out(state.clock.now)
        if move is None:
            self._candidates.abandon(job)
        elif move.is_forced:
            job.run.move_after = move.saved_after
            if self._rescue.saves_first(job, runner) or self._restoring.move(job, runner, move):
                return
        elif job.save.capture:  # the next may always be waiting, so the move cannot begin between two
            job.run.move_after = move.saved_after
        is_crossing = move is not None and is_at_work and is_long_on_its_way(job, state)
        if self._saving.make_only_drafts(job, is_crossing) and move:
            self._move_or_order_save(job, placement, runner, move)
            if job.run.candidate and not job.changing:
                self._saving.keep_drafts(job, placement.epoch, runner, instance)
            return
        is_ready_to_move = move and saved and not job.save.capture and job.save.safe_at >= move.saved_after
        if job.run.candidate or job.run.leaves_for or is_ready_to_move:
            pass  # a save would undo the move, and wait for the links that it booked
        elif (
            is_at_work
            and not (job.is_save_urgent or is_stopping)
            and self._keeper.replicas.puts_off_saves(job)
        ):
            state.clock.again_in(state.tuning.retry_seconds)
        else:
            self._saving.take(job, runner, instance)
        if capture := job.save.capture:
            has_holders = self._saving.advance(job, capture, runner)
            if is_at_work and not job.changing and self._saving.wants_newer(job, capture):
                self._saving.order_next(
                    job, placement.epoch, runner, most_output(job, runner, state), at_once=True
                )
            if not has_holders:
                state.note(job, shown, *reasons.with_awaited(reasons.why_no_holders(job, state), instance))
                return
        elif self._saving.waits_for_repair(job, runner):
            state.note(job, shown, *reasons.with_awaited(reasons.why_no_holders(job, state), instance))
            return
        elif is_at_work:
            self._move_or_order_save(job, placement, runner, move)
        if is_at_work and instance.is_restoring:
            state.note(job, JobState.RESTORING, *reasons.resuming(runner))
            return
        if stands_still:
            state.note(job, shown, *reasons.stopped_on(job, runner))
            return
        link = self._saving.held_up_by(job) or self._results.held_up_by(job)
        why = reasons.why_unsaved(job, runner, None if has_ended else instance, link, state)
        state.note(job, shown, *reasons.with_awaited(why, instance))

    def _prove(self, job: Job, runner: Host, instance: InstanceReport) -> None:
        """Only the host's own word will do, since the report of an early end may be on its way."""
        state, run = self._state, job.run
        state.health.started(job, runner)
        if run.proved_epoch == instance.epoch or run.started_at is None:
            return
        needed = state.health.proof_seconds(job, runner) if state.health.awaits_proof(job, runner) else None
        if needed is None:
            run.proved_epoch = instance.epoch
        elif instance.ran_seconds >= needed:
            run.proved_epoch = instance.epoch
            state.health.ran_well(job, runner)
        elif state.clock.reached(run.started_at + 1.001 * needed):  # or rounding could have it ask for ever
            state.order(runner, Ask(job.id))

    def _move_or_order_save(self, job: Job, placement: Placement, runner: Host, move: Move | None) -> None:
        """A move is a save at once, and then a restore from it, or from a last capture if it has got old."""
        state, run, saved = self._state, job.run, job.record.saved
        if move and job.save.safe_at >= move.saved_after and needs_newer_capture(job, runner, state):
            self._candidates.await_newer_save(job)
            move = move._replace(saved_after=state.clock.now - DATING_SECONDS)
            if run.stops_for is run.move_target and run.stops_after is None:
                run.stops_after = move.saved_after
            state.mark(job)
        run.move_after = move.saved_after if move else last_save_due(job, runner, state)
        if not move and is_late_for_last_save(job, runner, state) and self._saving.save_draft(job, runner):
            state.mark(job)
            return
        if move and saved and job.save.safe_at >= move.saved_after:
            if state.clock.reached(give_up_at(job, runner, move, state)):
                run.late_moves += 1
            elif self._restoring.move(job, runner, move):
                return
            run.move_after = run.leaves_for = None
            run.stay_until = state.clock.now + max(job.pace.interval, state.tuning.stay_seconds)
            state.mark(job)
        self._restoring.enter(job, RunPhase.RUNNING if run.move_after is None else RunPhase.MOVING)
        target = run.move_target
        stops = target is not None and target is run.stops_for and run.move_after == run.stops_after
        if move and target and stops and (job.instance_on(target) or state.health.avoids(job, target)):
            if not state.clock.reached(move.saved_after + state.tuning.recheck_seconds):
                state.clock.again_in(DISCARD_SECONDS)  # it is clearing that candidate away
                return
            stops = False
        self._saving.order_next(
            job,
            placement.epoch,
            runner,
            most_output(job, runner, state),
            at_once=job.is_save_urgent,
            stops_for=move.why if move and stops else "",
        )

    def _end(
        self, job: Job, placement: Placement, runner: Host, instance: InstanceReport, ending: Ending
    ) -> None:
        state, health, outcome = self._state, self._state.health, ending.outcome
        self._restoring.enter(job, RunPhase.FINISHING)
        if outcome.is_success:
            health.ran_well(job, runner)
        else:
            self._candidates.failed(job, runner, instance, outcome)
        if not job.changing:
            last = outcome.cause is Cause.CANNOT_START and health.has_failed_everywhere(job, outcome)
            doubted = health.doubts_end(job, runner, outcome)
            state.change(job, End(placement.epoch, ending, instance.ran_seconds, last, doubted))

    def _replace(self, job: Job, runner: Host) -> None:
        state = self._state
        verdict = state.detector.verdict(runner)
        if self._may_be_a_clone(job, runner, verdict):
            self._restoring.enter(job, RunPhase.GRACE)
        elif verdict in (Verdict.ALIVE, Verdict.DEAD):  # if it is alive, it has reported without the instance
            may_return = (runner.is_leaving or not runner.in_touch) and parked_on(job, runner)
            self._restoring.step(job, runner, is_dead=not may_return)
            # Unless that step has had more to say.
            if job.record.state is JobState.RUNNING or job.record.reason_code == Reason.RESUMING:
                state.note(job, JobState.RESTORING, *reasons.lost_on(runner))
        elif verdict is Verdict.UNKNOWN:
            self._restoring.enter(job, RunPhase.GRACE)
        elif self._awaits_campus(job, runner):
            self._restoring.enter(job, RunPhase.GRACE)
            state.note(job, job.record.state, *reasons.CUT_OFF)
        else:
            self._restoring.step(job, runner, is_dead=False)

    def _awaits_campus(self, job: Job, runner: Host) -> bool:
        """While nothing can run on trial in its place."""
        state, saved = self._state, job.record.checkpoint
        if saved and not state.holders(job, saved):
            return state.detector.is_cut_off()
        return not job.run.may_try(state.is_alone) and self._restoring.outwaits_cut(job, runner.since)


def _stays_in_vain(job: Job, runner: Host, instance: InstanceReport | None) -> bool:
    """A leaving host stays for a capture, though that has been given up, until the epoch is closed."""
    is_in_vain = runner.is_erased_now if parked_on(job, runner) else bool(job.save.forgone)
    return is_in_vain and runner.in_touch and runner.is_leaving and instance is None and not job.changing


def _platform_of_next_save(job: Job, placement: Placement, runner: Host) -> Platform | None:
    """An instance keeps the platform that it began with, even if its host is upgraded under it."""
    saved, offered = job.record.saved, runner.offer.platform if runner.offer else None
    if saved and saved.checkpoint.epoch == placement.epoch and saved.platform != ANYWHERE:
        return saved.platform
    return offered and job.spec.platform_on(offered)
