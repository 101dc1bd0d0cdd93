"""Keeps the furthest work of a lost runner or trial: it is resumed from, saved, or else awaited (rule 17).

`copies/origins.py` says what there is, and what is worth reaching.
"""

from enum import Enum, auto

from tidepool.model.job import Cause, Ending, JobState, Outcome
from tidepool.model.reasons import ON_ORDER
from tidepool.model.site_messages import Skip
from tidepool.site.copies.facts import can_be_committed, lacks_base
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.origins import Origin, may_be_unheard, origins_of, paused_holders
from tidepool.site.copies.save import Capture
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.reconcile import reasons
from tidepool.site.reconcile.candidates import Candidates
from tidepool.site.reconcile.restoring import Restoring
from tidepool.site.reconcile.returns import Returns
from tidepool.site.services.detector import Verdict
from tidepool.site.state import CampusState

OF_HOSTS = (Cause.LOST, Cause.HOST_FAULT)  # the ends that say nothing of the job


class Resumes(Enum):
    """Whether a trial may go on from the lost instance's work."""

    AT_ONCE = auto()
    IF_UNSAVABLE = auto()  # with no broker, or with output that only a trial would upload
    NEVER = auto()


def resumes_after(job: Job, ending: Ending | None) -> Resumes:
    """The ledger must learn of any end but the plain loss of a host, and a hold need not start anything."""
    outcome = ending.outcome if ending else Outcome(Cause.LOST)
    if outcome.cause not in OF_HOSTS and not job.trial:
        return Resumes.NEVER
    is_plain = outcome.cause is Cause.LOST and outcome.detail_code in ("", ON_ORDER) and not outcome.footprint
    return Resumes.AT_ONCE if is_plain and not job.record.pending_hold else Resumes.IF_UNSAVABLE


class Rescue:
    def __init__(
        self,
        state: CampusState,
        keeper: Keeper,
        candidates: Candidates,
        restoring: Restoring,
        returns: Returns,
    ) -> None:
        self._state = state
        self._keeper = keeper
        self._candidates = candidates
        self._restoring = restoring
        self._returns = returns

    def keeps_work(self, job: Job, lost: Host, resumes: Resumes, *, is_dead: bool) -> bool:
        """False once there is nothing to keep but the saved checkpoint."""
        state, restoring = self._state, self._restoring
        for origin in origins_of(state, self._keeper, job, lost):
            if may_be_unheard(state, job, origin):
                restoring.enter(job, RunPhase.GRACE)
                return True
            if not origin.is_in_reach:
                if lacks_base(state, job) and self._awaits_holders(job, lost, origin):
                    restoring.enter(job, RunPhase.STRANDED)
                    return True
                continue
            is_savable = can_be_committed(state, job, origin.capture.proposal)
            may_resume = self._may_resume(job, resumes, needs_trial=state.is_alone or not is_savable)
            if may_resume and restoring.resume(job, lost, origin, is_dead=is_dead):
                self._hold_back(job, is_so=True)
                self._returns.see_off_keepers(job, origin.capture)
                return True
            if not (may_resume or is_savable or state.is_alone):
                continue
            could_go_back = restoring.could_go_back(job, lost) if may_resume else self._could_end(job)
            if origin.is_worth_reaching or not could_go_back:
                self._hold_back(job, is_so=could_go_back)
                self._await(job, lost, origin, may_resume)
                self._returns.see_off_keepers(job, origin.capture)
                return True
            job.save.forgo(origin.capture)
        self._give_up(job)
        return False

    def saves_first(self, job: Job, lost: Host) -> bool:
        """For a job that is not to be resumed, and awaits only paused holders. False if nothing is saved."""
        state = self._state
        for origin in () if job.run.candidate else origins_of(state, self._keeper, job, lost):
            if may_be_unheard(state, job, origin):
                return True
            if origin.is_in_reach and origin.is_worth_reaching:
                self._hold_back(job, is_so=self._could_end(job))
                if self._saves(job, lost, origin):
                    return True
            if origin.is_worth_reaching and self._awaits_holders(job, lost, origin):
                return True
        self._give_up(job)
        return False

    def _could_end(self, job: Job) -> bool:
        """As far as anything but its capture goes. Only then does that hold it back."""
        return not (self._state.is_alone or paused_holders(self._state, job))

    def _awaits_holders(self, job: Job, lost: Host, origin: Origin) -> bool:
        """They have what the capture builds on, or the only room for it."""
        state, saved = self._state, job.record.checkpoint
        paused = paused_holders(state, job) if state.sources(job, origin.capture.proposal.checkpoint) else []
        if not (saved and paused):
            return False
        self._hold_back(job, is_so=False)
        if lacks_base(state, job):
            state.note(job, JobState.STRANDED, *reasons.stranded(saved, paused))
        elif not state.detector.is_in_grace():
            state.note(job, JobState.RESTORING, *reasons.rescuing(job, lost))
        return True

    def _may_resume(self, job: Job, resumes: Resumes, *, needs_trial: bool) -> bool:
        is_wanted = resumes is Resumes.AT_ONCE or (resumes is Resumes.IF_UNSAVABLE and needs_trial)
        return is_wanted and job.run.may_try(needs_trial) and self._restoring.may_start_trial(job)

    def _await(self, job: Job, lost: Host, origin: Origin, may_resume: bool) -> None:
        state, restoring = self._state, self._restoring
        self._candidates.abandon(job)
        is_being_saved = origin.capture.proposal.checkpoint not in job.save.forgone and self._saves(
            job, lost, origin
        )
        if may_resume:
            restoring.wait(job, is_dead=False, is_rescued=is_being_saved)
        else:
            restoring.enter(job, RunPhase.RESCUING)
            state.note(job, JobState.RESTORING, *reasons.rescuing(job, lost))
            state.clock.again_in(state.tuning.recheck_seconds)
        if not (is_being_saved or job.changing):
            self._name_if_out(job, lost, origin.capture)

    def _name_if_out(self, job: Job, lost: Host, capture: Capture) -> None:
        """As the draft. Only then may its host leave, and would a later controller know of it."""
        state, checkpoint = self._state, capture.proposal.checkpoint
        is_unnamed = checkpoint.number == job.record.next_number or checkpoint == job.record.skipped
        if is_unnamed and any(
            not (each is lost or each.is_leaving) for each in state.sources(job, checkpoint)
        ):
            state.change(job, Skip(checkpoint, max(0.0, state.clock.now - capture.at), capture.proposal))

    def _hold_back(self, job: Job, *, is_so: bool) -> None:
        state, watch = self._state, job.save.held_back
        is_so = is_so and not state.detector.is_in_grace()
        if is_so and not watch.is_running:
            state.mark(job)  # to set its timer
        watch.run(state.clock.now, is_so)

    def _saves(self, job: Job, lost: Host, origin: Origin) -> bool:
        """False if that cannot be done now."""
        state, save, keeper, capture = self._state, job.save, self._keeper, origin.capture
        if state.is_alone or not can_be_committed(state, job, capture.proposal):
            return False
        if not save.capture and any(each.target is lost for each in keeper.to_holders(job)):
            return False  # an earlier try found no holders, and another would only undo that repair
        if save.capture is not capture:
            save.begin_save(capture)
        save.runner_went()
        if not keeper.save(job, capture, lost):
            save.give_up()
            return state.detector.is_in_grace()
        if any(origin.is_outlasted_by(each) for each in keeper.to_holders(job)):
            self._give_up(job)  # no quicker holder was found
            save.forgo(capture)
            state.mark(job)
            return False
        if job.is_halted_on(lost) or save.is_of_draft or state.detector.verdict(lost) is not Verdict.UNKNOWN:
            state.note(job, JobState.RESTORING, *reasons.rescuing(job, lost))
        return True

    def _give_up(self, job: Job) -> None:
        """A runner that returns lists its capture again."""
        if job.save.capture:
            self._keeper.withdraw(job)
            job.save.give_up()
