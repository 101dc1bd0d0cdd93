"""Compares one job's record with what its hosts report, and takes the next step that closes the gap."""

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.model.job import FINAL_STATES, Cause, Ending, JobState, Outcome, Placement
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import End, Note
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.abroad import ask_abroad
from tidepool.site.tending.candidates import Candidates
from tidepool.site.tending.choosing import Chooser
from tidepool.site.tending.copies import Copies
from tidepool.site.tending.exports import Exports
from tidepool.site.tending.moves import leave_at, wanted_move
from tidepool.site.tending.neighbours import Neighbours
from tidepool.site.tending.pacing import order_next_save
from tidepool.site.tending.restoration import Restoration
from tidepool.site.tending.results import Results
from tidepool.site.tending.saving import NO_SECOND_LAB, Saving, why_unreachable, why_unsaved
from tidepool.site.tending.stocking import Stocking
from tidepool.site.tending.targets import Targets
from tidepool.site.transfers import Transfers


class Tending:
    def __init__(self, desk: Desk, transfers: Transfers) -> None:
        self._desk = desk
        self._transfers = transfers
        chooser = Chooser(desk)
        self._targets = Targets(desk, chooser, transfers)
        self._copies = Copies(desk, self._targets, transfers)
        self._candidates = Candidates(desk, chooser, transfers)
        self._neighbours = Neighbours(desk, chooser, transfers)
        self._saving = Saving(desk, self._targets, self._copies, self._neighbours)
        self._results = Results(desk, transfers)
        self.exports = Exports(desk, transfers)
        self.stocking = Stocking(desk, transfers, self._candidates.inputs)
        self.restoration = Restoration(desk, self._candidates, self._copies)

    def tend(self, job: Job) -> None:
        desk, record = self._desk, job.record
        self._transfers.tidy(job)
        if job.changing:
            return
        if desk.now < job.rest_until:
            desk.wake(job, job.rest_until)
            return
        self.exports.tend(job)
        if job.changing:
            return
        self._candidates.discard_strays(job)
        runner = desk.fleet.hosts[record.runner.host] if record.runner else None
        self._results.tend(job, runner)
        if record.runner and runner:
            self._tend_runner(job, record.runner, runner)
        elif record.state is JobState.HELD or record.state in FINAL_STATES:
            self.restoration.stand_down(job)
        else:
            self.restoration.restore(job, None, certain=True)
        if record.saved and not job.proposal:
            self._copies.repair(job, record.saved.checkpoint, self._next_runner(job, runner))
        self.stocking.tend(job, runner)
        ask_abroad(job, desk, self._transfers)

    def forget(self, job: Job) -> None:
        self.restoration.stand_down(job)
        self._results.forget(job)
        self._targets.forget(job)
        self.stocking.forget(job)
        self.exports.forget(job)
        self._transfers.forget(job)

    def _next_runner(self, job: Job, runner: Host | None) -> Host | None:
        if job.attempt:
            return job.attempt.host
        return self._desk.fleet.hosts[job.record.trial.host] if job.record.trial else runner

    def _tend_runner(self, job: Job, placement: Placement, host: Host) -> None:
        instance = job.instance_of(placement, host)
        ending = instance.ending if instance else None
        if host.in_touch and instance and not ending:
            self._tend_healthy(job, placement, host, instance)
            return
        job.moving_since = None
        if (ending is None or _may_resume(ending.outcome)) and self._saving.finish(job, host):
            return
        if instance and ending:
            self._end(job, placement, host, instance, ending)
        else:
            self._tend_lost(job, host)

    def _tend_healthy(self, job: Job, placement: Placement, host: Host, instance: InstanceReport) -> None:
        desk, saved = self._desk, job.record.saved
        ended = instance.phase is Phase.FINISHING or (saved is not None and saved.end is not None)
        state = JobState.FINISHING if ended else JobState.RUNNING
        if instance.epoch and not ended:
            self._prove(job, host, instance.epoch)
        if job.moving_since is None or ended:
            self.restoration.stand_down(job)
        if job.record.trial:
            desk.change(job, Note(state, "", void_trial=True))
            return
        if job.attempt is None:  # or a save would undo the move, and wait for the links that it has booked
            self._saving.take(job, placement, host, instance)
        if job.proposal:
            if not self._saving.advance(job, job.proposal, host):
                desk.note(
                    job, state, *(why_unreachable(job, desk, 1) or (Reason.NO_SECOND_LAB, NO_SECOND_LAB))
                )
                return
        elif not ended and instance.epoch:
            self._pace(job, placement, host)
            if saved:
                self._neighbours.prepare_for_rush(job, saved.checkpoint, host)
        desk.note(job, state, *why_unsaved(job, host, "" if ended else instance.trouble, desk))

    def _pace(self, job: Job, placement: Placement, host: Host) -> None:
        """Order the next save. A move is a save at once, and then a restore from it."""
        desk, saved = self._desk, job.record.saved
        move = wanted_move(job, host, desk) if saved else None
        job.moving_since = move.saved_after if move else None
        if move and saved and job.safe_at >= move.saved_after:
            if self.restoration.move(job, saved.checkpoint, host, move):
                return
            job.moving_since = None
            job.stay_until = desk.now + max(job.interval, 60.0)
        if (at := leave_at(job, host, desk)) > desk.now:
            desk.wake(job, at)
        order_next_save(job, placement, host, desk, at_once=job.moving_since is not None)

    def _tend_lost(self, job: Job, host: Host) -> None:
        desk = self._desk
        if host.in_touch or host.is_known_gone:
            self.restoration.restore(job, host, certain=True)
        elif desk.unsettled and not self._fell_silent_alone(host):
            desk.wake(job, desk.doubts.settled_at)
        elif desk.now < desk.doubts.cut_off_until and not self._has_copy_in_reach(job):
            desk.wake(job, desk.doubts.cut_off_until)
            reason = "Its whole campus is out of touch, and keeps its jobs for now."
            desk.note(job, job.record.state, Reason.CAMPUS_CUT_OFF, reason)
        else:
            self.restoration.restore(job, host, certain=False)

    def _fell_silent_alone(self, host: Host) -> bool:
        """It had found us, and the rest are still heard. A trial is worth the risk; a takeover must wait."""
        desk = self._desk
        in_touch = sum(lab.in_touch for lab in desk.fleet.home_labs)
        has_found_us = host.local and host.state is HostState.SILENT
        return has_found_us and desk.doubts.are_silences_few(in_touch, desk.now)

    def _has_copy_in_reach(self, job: Job) -> bool:
        return job.record.saved is not None and bool(self._desk.sources(job, job.record.saved.checkpoint))

    def _end(
        self, job: Job, placement: Placement, host: Host, instance: InstanceReport, ending: Ending
    ) -> None:
        desk, outcome, health = self._desk, ending.outcome, self._desk.health
        if outcome == Outcome(Cause.EXITED, 0):
            health.ran_well(job, host, desk.now)
        else:
            self._candidates.failed(job, host, instance, outcome)
        if not job.changing:
            last = outcome.cause is Cause.CANNOT_START and health.has_failed_everywhere(job, desk.now)
            doubted = health.doubts_end(job, host, instance, outcome, desk.now)
            desk.change(job, End(placement.epoch, ending, instance.ran_seconds, last, doubted))

    def _prove(self, job: Job, host: Host, epoch: int) -> None:
        desk = self._desk
        if job.proved_epoch == epoch or job.started_at is None:
            return
        if desk.now < (at := job.started_at + desk.health.proof_seconds(job, host)):
            desk.wake(job, at)
        else:
            job.proved_epoch = epoch
            desk.health.ran_well(job, host, desk.now)


def _may_resume(outcome: Outcome) -> bool:
    """Whether a checkpoint that is still on its way is worth saving before that end is recorded."""
    return outcome.cause in (Cause.LOST, Cause.TIME_LIMIT, Cause.EXITED) and not outcome.is_success
