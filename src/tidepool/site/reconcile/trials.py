"""Sees a job's top trial through: it is adopted, or dropped. See journal/trials.md.

A silent instance may only be paused. The trial above it is adopted once it has run for as long as the work
that it lacks, within limits. So whichever of the two is further ahead keeps the job.
"""

from math import inf

from tidepool.model.host_messages import Discard, InstanceReport, Parked, Phase
from tidepool.model.job import Cause, JobState, Outcome, Placement, Proposal, Trial
from tidepool.model.line import placements_of, seen_by, trials_of
from tidepool.model.reasons import HostReason, Reason, host_reason
from tidepool.model.site_messages import Claim, Note
from tidepool.site.copies.facts import with_receipts
from tidepool.site.copies.origins import could_be_saved_from, has_revoked_host, is_walled_in
from tidepool.site.copies.save import HOLDERS
from tidepool.site.copies.saving import Saving, find_draft
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.placement.disk import disk_that_no_host_lends
from tidepool.site.reconcile import reasons, requests
from tidepool.site.reconcile.moves import move_from_cut_off, wanted_move
from tidepool.site.reconcile.rescue import OF_HOSTS, Rescue, resumes_after
from tidepool.site.reconcile.restoring import Restoring
from tidepool.site.reconcile.returns import parked_on
from tidepool.site.state import CampusState

LEAST_LEAD_SECONDS = 0.1
BACKLOG_SECONDS = 1.0  # in which a host that is heard again catches up, since its first reports may be old


class Trials:
    """Only what a trial has that a runner has not. `running.py` does the rest for both."""

    def __init__(self, state: CampusState, saving: Saving, restoring: Restoring, rescue: Rescue) -> None:
        self._state = state
        self._saving = saving
        self._restoring = restoring
        self._rescue = rescue

    def is_overtaken(self, job: Job, trial: Trial, host: Host, instance: InstanceReport | None) -> bool:
        """If so, it is dropped, or is about to be."""
        below = placements_of(job.recorded)[:-1]
        if back := next((each for each in below if self._is_back(job, each)), None):
            self._give_way(job, host, back, f"{back.host} is back.")
        elif self._is_unsound(job, trial, instance):
            self._drop(job, host)
        elif ahead := next((each for each in below if self._has_left_more(job, each)), None):
            self._give_way(job, host, ahead, f"Later work from {ahead.host} has turned up.")
        else:
            return False
        return True

    def _give_way(self, job: Job, host: Host, to: Placement, why: str) -> None:
        if self._state.clock.reached(self._state.fleet.hosts[to.host].since + BACKLOG_SECONDS):
            self._drop(job, host, why)

    def is_unheard(self, job: Job, host: Host) -> bool:
        state = self._state
        is_unheard = not host.has_told_of(job.id) if host.in_touch else state.detector.is_in_grace()
        if job.run.heard_at == -inf and not (host.in_touch or host.is_known_gone):  # it may be yet to find us
            is_unheard |= state.detector.is_excused(host, None, host)
        if is_unheard:
            state.clock.again_in(state.tuning.retry_seconds)
        return is_unheard

    def _rival(self, job: Job, host: Host, instance: InstanceReport | None) -> Host | None:
        silent = self._silent(job, placements_of(job.recorded)[:-1])
        rival = next((each for each in silent if not self._outruns(job, each, host, instance)), None)
        job.run.may_be_adopted = rival is None
        return rival

    def _is_back(self, job: Job, placement: Placement) -> bool:
        """An instance below the trial is at work, or has an end of its own to hand in."""
        host = self._state.fleet.hosts[placement.host]
        instance = job.instance_of(placement, host) if host.in_touch else None
        if instance is None or instance.ending is None:
            return instance is not None
        return placement == job.recorded.runner and instance.ending.outcome.cause not in OF_HOSTS

    def _has_left_more(self, job: Job, placement: Placement) -> bool:
        """A capture of an instance below has come into reach, with more work than the line has done."""
        state, host = self._state, self._state.fleet.hosts[placement.host]
        seen, instance = seen_by(job.recorded, placement.epoch), job.instance_of(placement, host)
        left: list[Parked | Proposal | None] = [
            None if host.is_leaving else parked_on(job, host, placement.epoch),
            seen.draft_proposal,
            *((instance.proposal, instance.draft) if instance else ()),
        ]
        done = job.record.ran_seconds + state.clock.now - (job.run.started_at or state.clock.now)
        return not host.is_revoked and any(
            each.checkpoint.epoch == placement.epoch
            and seen.ran_seconds + each.ran_seconds > done + LEAST_LEAD_SECONDS
            and not (each.checkpoint in job.run.weighed or job.recorded.has_outlived(each.checkpoint))
            and state.sources(job, each.checkpoint)
            for each in filter(None, left)
        )

    def _is_unsound(self, job: Job, trial: Trial, instance: InstanceReport | None) -> bool:
        """No ledger would adopt it: an old leader forgot its origin, or it has a revoked host's work."""
        if instance and instance.origin != trial.origin:
            return True
        return trial.origin != job.record.checkpoint and has_revoked_host(self._state, job)

    def _silent(self, job: Job, below: list[Placement]) -> list[Host]:
        """The hosts that may yet turn up with later work."""

        def may_return(host: Host, epoch: int) -> bool:
            parked = parked_on(job, host, epoch) if host.is_leaving or not host.in_touch else None
            is_parked = parked is not None and all(each.origin != parked.checkpoint for each in trials)
            return is_parked or not (host.is_known_gone or host.has_told_of(job.id))

        hosts, trials = self._state.fleet.hosts, trials_of(job.recorded)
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
        began = (len(trials) > 1 and job.run.started_at) or job.run.on_trial_since
        counted_from = max(began, job.save.saved_at) if is_from_saved else inf
        behind = max(each.behind for each in trials)
        return self._restoring.may_take_over(lost, since, host, counted_from, behind)

    def _outwaits_cut(self, job: Job, host: Host) -> bool:
        return not host.local and self._restoring.outwaits_cut(job, job.run.on_trial_since)

    def run(self, job: Job, trial: Trial, host: Host, instance: InstanceReport) -> None:
        state, run, rival = self._state, job.run, self._rival(job, host, instance)
        self._restoring.enter(job, RunPhase.SPECULATIVE)
        is_from_saved = trial.origin == job.record.checkpoint
        # Without the vault, its host can neither make a capture that could be saved nor hand in an end.
        is_stuck = host.cut_off_since < inf and not is_from_saved and not self._can_save_origin(job, host)
        only_drafts = host.knows_lines and (is_stuck or (rival is not None and self._outwaits_cut(job, host)))
        if only_drafts != run.only_drafts:
            self._saving.make_only_drafts(job, only_drafts)
            job.greeted_by += (host,)
            state.mark(job)
        self._move(job, host, instance)
        if state.is_alone or run.only_drafts:
            self._saving.keep_drafts(job, trial.placement.epoch, host, instance)
        elif is_from_saved and not (rival or self._restoring.awaits_hosts(job)):
            lost = job.recorded.runner and state.fleet.hosts[job.recorded.runner.host]
            why = reasons.fate_of(lost, job) if lost else ""
            state.change(
                job, Claim(host.name, instance.ticket, trial.origin, False, trial.replaced_seconds, why)
            )
        elif not is_from_saved and not self._save(job, trial, host, instance):
            run.failed_trials.add(instance.ticket)
            job.save.held_back.add(job.unsaved_seconds(state.clock.now))
            self._drop(job, host, f"Its trial on {host.name} could not be saved.")
        state.note(job, JobState.RESTORING, *reasons.on_trial(rival, host, is_from_saved))

    def _can_save_origin(self, job: Job, host: Host) -> bool:
        find_draft(self._state, job, job.instance_on(host))
        return any(with_receipts(job, each.proposal, host) for each in job.save.captures)

    def _move(self, job: Job, host: Host, instance: InstanceReport) -> None:
        """Most are adopted by the save that a move begins with. One that makes only drafts leaves by one."""
        state, run, has_ended = self._state, job.run, instance.phase is Phase.FINISHING
        move = None
        if run.only_drafts and not state.is_alone:
            move = move_from_cut_off(job, host, has_ended, state)
            move = move or (None if has_ended else wanted_move(job, host, state))
        move = self._restoring.find_slot(job, move)
        run.move_after = move.saved_after if move else None
        if move is None:
            return
        draft = job.save.known(job.record.draft)
        is_out = draft and any(each is not host for each in state.sources(job, draft.proposal.checkpoint))
        is_fresh = draft and is_out and (draft.proposal.end or draft.at >= move.saved_after)
        if is_fresh or (move.is_forced and state.clock.reached(move.saved_after + state.tuning.move_seconds)):
            run.left_for = move.why
            state.order(host, Discard(job.id, instance.ticket))
            state.clock.again_in(state.tuning.retry_seconds)

    def _save(self, job: Job, trial: Trial, host: Host, instance: InstanceReport) -> bool:
        """Saves the line as soon as it can, with drafts meanwhile. False if that is not worth waiting for."""
        state, save, saving = self._state, job.save, self._saving
        is_at_work = bool(instance.epoch) and instance.phase is not Phase.FINISHING
        save.want(state.clock.now)
        if self._has_better_holder_for_own(job, host):
            save.shelve()
        saving.take(job, host, instance)
        if capture := save.capture:
            is_savable = saving.advance(job, capture, host) and not is_walled_in(state, job)
            is_savable &= with_receipts(job, capture.proposal, host) is not None
            wants_capture = not job.changing and saving.wants_newer(job, capture)
        else:
            wants_capture = not saving.waits_for_repair(job, host)
            is_savable = wants_capture and is_at_work and not instance.trouble
        if wants_capture and is_at_work:
            at_once = bool(capture or job.is_save_urgent or not (trial.draft or trial.skipped))
            saving.order_next(job, trial.placement.epoch, host, 0, at_once=at_once)
        if job.changing or state.detector.is_in_grace():
            return True
        is_futile = not is_savable and bool(
            instance.phase is Phase.FINISHING
            or is_walled_in(state, job)
            or not could_be_saved_from(state, job, host)
            or (capture and disk_that_no_host_lends(job, capture.proposal, state))
        )
        return self._is_worth_keeping(job, is_futile)

    def _has_better_holder_for_own(self, job: Job, host: Host) -> bool:
        """Its origin lacks a near holder, and a host that may not hold that could hold a later capture."""
        capture, near = job.save.capture, [each.lab for each in job.save.holders if each.local]
        if capture is None or capture.proposal.checkpoint.epoch == job.record.epoch or len(near) == HOLDERS:
            return False
        labs = (lab for lab in self._state.fleet.home_labs if lab not in near)
        others = (each for lab in labs for each in lab.hosts if each is not host and each.takes_more)
        return any(map(job.cannot_vouch, others))

    def _is_worth_keeping(self, job: Job, is_futile: bool) -> bool:
        """A line that cannot be saved can never end. It is awaited as long as its work would take again.

        That time does not count while it works, and holders may only be away or full.
        """
        state, run = self._state, job.run
        patience = max(job.unsaved_seconds(state.clock.now), state.tuning.stay_seconds)
        run.unsavable_at = min(run.unsavable_at, state.clock.now + patience) if is_futile else inf
        return not state.clock.reached(run.unsavable_at)

    def replace(self, job: Job, trial: Trial, host: Host, instance: InstanceReport | None) -> bool:
        """What it captured is resumed from or saved, as a lost runner's would be. False if nothing is."""
        state, ending = self._state, instance.ending if instance else None
        self._rival(job, host, instance)
        has_failed = _has_failed(ending.outcome) if ending else self._was_refused(job, host)
        if has_failed and trial.placement.ticket not in job.run.failed_trials:
            job.run.failed_trials.add(trial.placement.ticket)
            state.health.back_off(job, host, state.tuning.recheck_seconds)
        is_dead = host.in_touch or host.is_known_gone
        if self._rescue.keeps_work(job, host, resumes_after(job, ending), is_dead=is_dead):
            return True
        if is_dead:
            detail = ending.outcome.detail[:200] if ending else ""
            self._drop(job, host, detail and f"Its trial on {host.name} ended: {detail}.")
        elif requests.awaits_host(state, job, host):
            self._restoring.enter(job, RunPhase.GRACE)
        elif self._is_all_at_stake(job, host):
            self._restoring.step(job, host, is_dead=False)  # beside it, as beside a silent runner
        elif self._may_be_paused(job, host):
            self._restoring.enter(job, RunPhase.GRACE)
        else:
            self._drop(job, host)
        return False

    def _was_refused(self, job: Job, host: Host) -> bool:
        """Its host dropped it unstarted, as one does that follows a line which was never handed in."""
        run, state = job.run, self._state
        if run.started_at is None or not run.is_start_assumed or not host.in_touch:
            return False
        return host.since < run.started_at > state.clock.now - state.tuning.recheck_seconds

    def _is_all_at_stake(self, job: Job, host: Host) -> bool:
        """No draft of its line is in reach, and it has enough work to be worth a longer line."""
        state = self._state
        has_draft = any(state.sources(job, each) for each in job.recorded.drafts)
        return not has_draft and job.unsaved_seconds(host.since) > state.tuning.recheck_seconds

    def _may_be_paused(self, job: Job, host: Host) -> bool:
        """A start from a draft below it would close it, so that waits as long as a takeover would.

        If only its host has its origin, the work that the draft lacks is awaited for as long as it took.
        """
        state, trial = self._state, trials_of(job.recorded)[-1]
        own = host.since - (job.run.started_at or host.since)
        patience = min(own, state.tuning.trial_seconds(own))
        if trial.origin and trial.origin_proposal and not state.sources(job, trial.origin):
            earlier = seen_by(job.recorded, trial.origin.epoch).draft_proposal
            patience += trial.origin_proposal.ran_seconds - (earlier.ran_seconds if earlier else 0.0)
        return not state.clock.reached(host.since + patience)

    def _drop(self, job: Job, host: Host, why: str = "") -> None:
        self._restoring.enter(job, RunPhase.SPECULATIVE)
        runner = job.recorded.runner
        if runner and self._is_back(job, runner):
            note = Note(JobState.RUNNING, "", void_trial=True)
        else:
            reason = why or f"Its trial start on {host.name} was lost."
            note = Note(
                JobState.RESTORING, reason, True, Reason.TRIAL_LOST, is_cut_off=self._state.is_cut_off(job)
            )
        if not job.changing:
            self._state.change(job, note)


def _has_failed(outcome: Outcome) -> bool:
    """By what its host said then, and not by whether that is lent now."""
    code = host_reason(outcome.detail_code, outcome.detail)
    return outcome.cause is not Cause.LOST or code == HostReason.TRIAL_FAILED
