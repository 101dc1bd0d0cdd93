"""Sees a job's top trial through: it is adopted, or dropped. See journal/trials.md.

A silent instance may only be paused. The trial above it is adopted once it has run for as long as the work
that it lacks, within limits. So whichever of the two is further ahead keeps the job.
"""

from math import inf

from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.model.job import Cause, JobState, Placement, Trial
from tidepool.model.line import placements_of, seen_by, trials_of
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Claim, Note
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.origins import awaits_trial, newest_draft
from tidepool.site.copies.rescue import rescue
from tidepool.site.copies.save import Capture
from tidepool.site.copies.saving import Saving
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.reconcile import reasons, requests
from tidepool.site.reconcile.restoring import Restoring
from tidepool.site.reconcile.returns import Returns, parked_on
from tidepool.site.state import CampusState

# Times the unsaved work, so a takeover costs at most 5% of a cut. Waiting only delays the trial's output.
CUT_PATIENCE = 20
PAUSE_SHARE = 0.1  # of the work that only a silent trial has


class Trials:
    def __init__(self, state: CampusState, saving: Saving, restoring: Restoring, keeper: Keeper) -> None:
        self._state = state
        self._saving = saving
        self._restoring = restoring
        self._keeper = keeper
        self._returns = Returns(state, keeper)

    def step(self, job: Job, trial: Trial, host: Host) -> None:
        state, run = self._state, job.run
        instance = job.instance_of(trial.placement, host)
        run.note_runner(host, instance is not None, state.clock.now)
        run.platform = run.move_after = run.leaves_for = None
        below = placements_of(job.recorded)[:-1]
        is_unheard = not host.has_told_of(job.id) if host.in_touch else state.detector.is_in_grace()
        if run.heard_at == -inf and not (host.in_touch or host.is_known_gone):  # it may be yet to find us
            is_unheard |= state.detector.is_excused(host, None, host)
        if any(self._is_back(job, each) for each in below) or self._is_unsound(job, trial, instance, below):
            self._drop(job, host)
        elif ahead := next((each for each in below if self._is_parked_ahead(job, each)), None):
            self._drop(job, host, f"{ahead.host} is back with later work.")
        elif self._returns.holds_up(job, host, instance):
            self._restoring.enter(job, RunPhase.GRACE)
        elif is_unheard:
            self._restoring.enter(job, RunPhase.SPECULATIVE)
            state.clock.again_in(state.tuning.retry_seconds)
        else:
            rivals = [
                each for each in self._silent(job, below) if not self._outruns(job, each, host, instance)
            ]
            run.may_be_adopted = not rivals
            if host.in_touch and instance and not instance.ending:
                self._run(job, trial, host, instance, rivals[0] if rivals else None)
            else:
                self._replace(job, trial, host, instance)

    def _is_back(self, job: Job, placement: Placement) -> bool:
        """An instance below the trial is at work, or has an end of its own to hand in."""
        host = self._state.fleet.hosts[placement.host]
        instance = job.instance_of(placement, host) if host.in_touch else None
        if instance is None or instance.ending is None:
            return instance is not None
        return placement == job.recorded.runner and instance.ending.outcome.cause is not Cause.LOST

    def _is_parked_ahead(self, job: Job, placement: Placement) -> bool:
        """An instance below the trial left more work on its host's disk than the line has done since."""
        state, host = self._state, self._state.fleet.hosts[placement.host]
        parked = parked_on(job, host, placement.epoch) if host.in_touch and not host.is_leaving else None
        if parked is None or parked.checkpoint in job.recorded.drafts:
            return False
        done = job.record.ran_seconds + state.clock.now - (job.run.started_at or state.clock.now)
        return seen_by(job.recorded, placement.epoch).ran_seconds + parked.ran_seconds > done

    def _is_unsound(
        self, job: Job, trial: Trial, instance: InstanceReport | None, below: list[Placement]
    ) -> bool:
        """No ledger would adopt it: an old leader forgot its origin, or it has a revoked host's work."""
        if instance and instance.origin != trial.origin:
            return True
        hosts = self._state.named(each.host for each in below)
        return trial.origin != job.record.checkpoint and any(host.is_revoked for host in hosts)

    def _silent(self, job: Job, below: list[Placement]) -> list[Host]:
        """The hosts that may yet turn up with later work."""

        def may_return(host: Host, epoch: int) -> bool:
            parked = parked_on(job, host, epoch) if host.is_leaving or not host.in_touch else None
            is_parked = parked is not None and parked.checkpoint not in job.recorded.drafts
            return is_parked or not (host.is_known_gone or host.has_told_of(job.id))

        hosts = self._state.fleet.hosts
        return [hosts[each.host] for each in below if may_return(hosts[each.host], each.epoch)]

    def _outruns(self, job: Job, lost: Host, host: Host, instance: InstanceReport | None) -> bool:
        since = job.below[0].started_at if job.below else None
        if instance and instance.phase is Phase.FINISHING:
            return not self._state.detector.is_excused(lost, since, host)
        if self._outwaits_cut(job, host):
            return False
        trials = trials_of(job.recorded)
        # Waiting costs a running trial nothing, so the time that its origin takes to save does not count.
        is_from_saved = trials[-1].origin == job.record.checkpoint
        counted_from = max(job.run.on_trial_since, job.save.saved_at) if is_from_saved else inf
        return self._restoring.may_take_over(lost, since, host, counted_from, trials[0].behind)

    def _outwaits_cut(self, job: Job, host: Host) -> bool:
        """A wholly silent campus may be at work. Then an adoption elsewhere undoes all that is not saved."""
        state, saved = self._state, job.recorded.saved
        if host.local or saved is None or any(lab.in_touch for lab in state.fleet.home_labs):
            return False
        since = job.run.on_trial_since
        unsaved = since + (state.leader_offset or state.clock.wall_offset) - saved.captured_at
        patience = min(CUT_PATIENCE * unsaved, state.tuning.oldest_save_seconds)
        return unsaved > state.tuning.usual_trial_seconds and not state.clock.reached(since + patience)

    def _run(self, job: Job, trial: Trial, host: Host, instance: InstanceReport, rival: Host | None) -> None:
        state = self._state
        self._restoring.enter(job, RunPhase.SPECULATIVE)
        is_from_saved = trial.origin == job.record.checkpoint
        only_drafts = rival is not None and host.knows_lines and self._outwaits_cut(job, host)
        if only_drafts != job.run.only_drafts:
            job.run.only_drafts = only_drafts
            self._saving.begin_again(job)
        if state.is_alone or job.run.only_drafts:
            self._saving.keep_drafts(job, trial.placement.epoch, host, instance)
        elif is_from_saved and not rival:
            lost = job.recorded.runner and state.fleet.hosts[job.recorded.runner.host]
            why = reasons.fate_of(lost) if lost else ""
            state.change(
                job, Claim(host.name, instance.ticket, trial.origin, False, trial.replaced_seconds, why)
            )
        elif not is_from_saved and not self._save(job, trial, host, instance):
            job.run.failed_trials += 1
            self._drop(job, host)
        state.note(job, JobState.RESTORING, *reasons.on_trial(rival, host, is_from_saved))

    def _save(self, job: Job, trial: Trial, host: Host, instance: InstanceReport) -> bool:
        """Saves the line as soon as it can, with drafts meanwhile. False if that is not worth waiting for."""
        state, save, saving = self._state, job.save, self._saving
        is_at_work = bool(instance.epoch) and instance.phase is not Phase.FINISHING
        save.want(state.clock.now)
        saving.take(job, host, instance)
        if capture := save.capture:
            is_savable = saving.advance(job, capture, host)
            is_savable &= state.clock.reached(job.run.unreached_at + state.tuning.stay_seconds)
            wants_capture = not job.changing and saving.wants_newer(job, capture)
        else:
            wants_capture = not saving.waits_for_repair(job, host)
            is_savable = wants_capture and is_at_work and not instance.trouble
        if wants_capture and is_at_work:
            saving.order_next(job, trial.placement.epoch, host, 0, at_once=bool(capture or not trial.draft))
        asked = requests.follow_request(job, state.clock.now)
        if job.changing or state.detector.is_in_grace():
            return True
        return self._is_worth_keeping(job, trial, is_savable) and not (
            asked and requests.is_overdue(job, asked, instance, state)
        )

    def _is_worth_keeping(self, job: Job, trial: Trial, is_savable: bool) -> bool:
        """A line that cannot be saved can never end. It is awaited as long as its work would take again."""
        state, run = self._state, job.run
        work = trial.ran_before - job.saved_seconds + state.clock.now - (run.started_at or state.clock.now)
        patience = max(work, state.tuning.stay_seconds)
        run.unsavable_at = inf if is_savable else min(run.unsavable_at, state.clock.now + patience)
        return not state.clock.reached(run.unsavable_at)

    def _replace(self, job: Job, trial: Trial, host: Host, instance: InstanceReport | None) -> None:
        """What it captured is resumed from or saved, as a lost runner's would be."""
        state, ending = self._state, instance.ending if instance else None
        has_failed = bool(ending and host.state.is_lent)
        if has_failed:
            state.health.back_off(job, host, state.tuning.recheck_seconds)
        draft = None if has_failed else newest_draft(state, job, host)
        is_own = draft is not None and draft.proposal.checkpoint.epoch == trial.placement.epoch
        is_dead = host.in_touch or host.is_known_gone
        if is_own and self._restoring.resume(job, host, draft, is_dead=is_dead):
            return
        if (is_own or (has_failed and (trial.draft or job.save.capture))) and rescue(
            state, self._keeper, job, host
        ):
            self._restoring.enter(job, RunPhase.RESCUING)
        elif is_own and (
            job.run.may_try(is_alone=True) if state.is_alone else awaits_trial(state, job, host)
        ):
            self._restoring.wait(job, is_dead=False)
        elif not is_dead and self._may_be_paused(job, trial, host, draft):
            self._restoring.enter(job, RunPhase.GRACE)
        else:
            job.run.failed_trials += has_failed
            self._drop(job, host)

    def _may_be_paused(self, job: Job, trial: Trial, host: Host, draft: Capture | None) -> bool:
        """Nothing can run beside a silent trial without closing it, so it is worth a part of its work."""
        state = self._state
        work = trial.ran_before - job.saved_seconds + host.since - (job.run.started_at or host.since)
        at_stake = work - (job.work_in(draft) if draft else 0.0)
        return not state.clock.reached(host.since + min(PAUSE_SHARE * at_stake, state.tuning.pause_seconds))

    def _drop(self, job: Job, host: Host, why: str = "") -> None:
        self._restoring.enter(job, RunPhase.SPECULATIVE)
        runner = job.recorded.runner
        if runner and self._is_back(job, runner):
            note = Note(JobState.RUNNING, "", void_trial=True)
        else:
            reason = why or f"Its trial start on {host.name} was lost."
            note = Note(JobState.RESTORING, reason, void_trial=True, code=Reason.TRIAL_LOST)
        if not job.changing:
            self._state.change(job, note)
