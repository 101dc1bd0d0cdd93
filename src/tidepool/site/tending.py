"""Compares one job's record with what its hosts report, and takes the next step that closes the gap."""

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import Ask, InstanceReport, Phase
from tidepool.model.job import Cause, Ending, JobState, Placement
from tidepool.model.site_messages import End, Note
from tidepool.policy.links import Link
from tidepool.policy.rationing import Worth
from tidepool.site.bench import Bench
from tidepool.site.candidates import Candidates
from tidepool.site.choosing import Chooser
from tidepool.site.copies import Copies
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.drafts import Drafts
from tidepool.site.draining import Draining
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.moves import leave_at, wanted_move
from tidepool.site.neighbours import Neighbours
from tidepool.site.pacing import order_next_save
from tidepool.site.restoration import Restoration
from tidepool.site.stocking import Stocking
from tidepool.site.transfers import Transfers

NO_SECOND_LAB = (
    "Its latest work is not saved and is at risk: no two hosts in different labs, other than its own host, "
    "can hold a copy."
)


class Tending:
    def __init__(self, desk: Desk, transfers: Transfers, bench: Bench) -> None:
        self._desk = desk
        self._transfers = transfers
        self._bench = bench
        chooser = Chooser(desk)
        self.copies = Copies(desk, chooser, transfers)
        self._candidates = Candidates(desk, chooser, transfers, bench)
        self._neighbours = Neighbours(desk, chooser, transfers)
        self._drafts = Drafts(desk, self._neighbours)
        self.stocking = Stocking(desk, transfers, self._candidates.inputs)
        self._draining = Draining(desk, transfers)
        self.restoration = Restoration(desk, self._candidates, self.copies)

    def tend(self, job: Job) -> None:
        desk, record = self._desk, job.record
        self._transfers.tidy(job)
        if job.changing:
            return
        if desk.now < job.rest_until:
            desk.wake(job, job.rest_until)
            return
        self._candidates.discard_strays(job)
        runner = desk.fleet.hosts[record.runner.host] if record.runner else None
        if not self._is_draining(job, runner):
            self._draining.stop(job)
        elif runner:
            self._draining.pace(job, runner)
        if record.runner and runner:
            self._tend_runner(job, record.runner, runner)
        elif record.state is JobState.HELD:
            self.restoration.stand_down(job)
        else:
            self.restoration.restore(job, None, certain=True)
        if record.saved and not job.proposal:
            self.copies.repair(job, record.saved.checkpoint, self._next_runner(job, runner))
        self.stocking.tend(job, runner)
        self._ask_abroad(job)

    def forget(self, job: Job) -> None:
        self.restoration.stand_down(job)
        self._draining.stop(job)
        self.copies.forget(job)
        self.stocking.forget(job)
        self._transfers.forget(job)

    def _is_draining(self, job: Job, runner: Host | None) -> bool:
        instance = job.instance_on(runner) if runner and runner.in_touch else None
        return instance is not None and instance.phase is Phase.FINISHING

    def _next_runner(self, job: Job, runner: Host | None) -> Host | None:
        if job.attempt:
            return job.attempt.host
        return self._desk.fleet.hosts[job.record.trial.host] if job.record.trial else runner

    def _tend_runner(self, job: Job, placement: Placement, host: Host) -> None:
        desk = self._desk
        instance = job.instance_of(placement, host)
        if host.in_touch and instance and not instance.ending:
            self._tend_healthy(job, placement, host, instance)
            return
        job.moving_since = None
        ending = instance.ending if instance else None
        certain = host.in_touch or host.dead or host.state is HostState.REVOKED
        if (ending is None or ending.outcome.cause is Cause.LOST) and self._finish_save(job, host):
            return
        if instance and ending:
            self._end(job, placement, host, instance, ending)
        elif not certain and desk.unsettled:
            desk.wake(job, desk.doubts.settled_at)
        elif not certain and desk.now < desk.doubts.cut_off_until and not self._has_copy_in_reach(job):
            desk.wake(job, desk.doubts.cut_off_until)
            desk.note(job, job.record.state, "Its whole campus is out of touch, and keeps its jobs for now.")
        else:
            self.restoration.restore(job, host, certain=certain)

    def _has_copy_in_reach(self, job: Job) -> bool:
        return job.record.saved is not None and bool(self._desk.sources(job, job.record.saved.checkpoint))

    def _finish_save(self, job: Job, runner: Host) -> bool:
        """A checkpoint that got out before its runner went is saved, if that is quicker than the work."""
        begun = job.attempt is not None or job.record.trial is not None
        if not begun:
            self._drafts.rescue(job)
        if job.proposal is None:
            return False
        if job.lost_at is None:
            job.lost_at = self._desk.now if runner.in_touch else runner.since
        in_time = self._desk.now < job.lost_at + (job.captured_at - job.safe_at)
        if not begun and in_time and self.copies.save(job, job.proposal, runner, Worth.RESTORE):
            self._desk.wake(job, self._desk.now + RETRY_SECONDS)
            if job.is_saving_draft:
                reason = f"Its work since the last save is being rescued from {runner.lab.name}."
                self._desk.note(job, JobState.RESTORING, reason)
            return True
        job.proposal = None  # a runner that returns lists it again
        return False

    def _end(
        self, job: Job, placement: Placement, host: Host, instance: InstanceReport, ending: Ending
    ) -> None:
        cause = ending.outcome.cause
        if cause is Cause.EXITED:
            self._proved_good(job, host)
        elif cause in (Cause.HOST_FAULT, Cause.CANNOT_START, Cause.LOST):
            self._candidates.failed(job, host, ending.outcome)
        if not job.changing:
            last = cause is Cause.CANNOT_START and not self._candidates.has_untried_host(job, host.name)
            self._desk.change(job, End(placement.epoch, ending, instance.ran_seconds, last))

    def _proved_good(self, job: Job, host: Host) -> None:
        """The job and the host both work, so the hosts on which it would not start are at fault."""
        self._bench.pardon(host)
        for culprit in job.failed_starts:
            if culprit is not host:
                self._bench.strike(culprit, f"job {job.id} starts elsewhere but not here", self._desk.now)
        job.failed_starts.clear()
        job.host_faults.clear()

    def _tend_healthy(self, job: Job, placement: Placement, host: Host, instance: InstanceReport) -> None:
        desk, record = self._desk, job.record
        ended = instance.phase is Phase.FINISHING or (
            record.saved is not None and record.saved.end is not None
        )
        state = JobState.FINISHING if ended else JobState.RUNNING
        if job.moving_since is None:
            self.restoration.stand_down(job)
        if record.trial:
            desk.change(job, Note(state, "", void_trial=True))
            return
        job.lost_at = None
        self._drafts.recall(job, instance)
        self._drafts.drop_if_gone(job)
        self._take_proposal(job, placement, host, instance)
        self._drafts.save_if_overdue(job)
        reason = ""
        if job.proposal:
            self._drafts.keep(job, job.proposal, host)
            if not (job.is_drafting or self.copies.save(job, job.proposal, host)):
                reason = NO_SECOND_LAB
        elif not ended and instance.epoch:
            self._pace(job, placement, host)
            if record.saved:
                self._neighbours.prepare_for_rush(job, record.saved.checkpoint, host)
        if not reason and instance.trouble and not ended:
            reason = f"Its latest work is at risk, as {host.name} cannot save it. {instance.trouble[:200]}"
        asked = job.spec.checkpoint_every
        if not reason and job.slowed_by and asked and job.interval > 1.2 * asked:
            reason = f"Saves are later than asked, because {_limit_of(job.slowed_by, desk)}."
        desk.note(job, state, reason)

    def _take_proposal(self, job: Job, placement: Placement, host: Host, instance: InstanceReport) -> None:
        proposal = instance.proposal
        if proposal is None or job.proposal is not None:
            return
        checkpoint, record = proposal.checkpoint, job.record
        if checkpoint.epoch != placement.epoch or checkpoint.number != record.next_number:
            return
        job.proposal = proposal
        job.captured_at = job.time_of(proposal)
        job.is_drafting = self._drafts.will_do(job, proposal, host)
        if record.saved:  # a first capture copies everything, and says nothing of those to come
            known = proposal.pause_seconds if job.pause_seconds is None else job.pause_seconds
            job.pause_seconds = (known + proposal.pause_seconds) / 2
        if record.saved and not job.is_drafting:
            job.delta_size = proposal.delta_size
            self.copies.weigh(job, host)
        self._proved_good(job, host)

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

    def _ask_abroad(self, job: Job) -> None:
        """Repeat what may have been lost on its way to or from another campus."""
        desk = self._desk
        awaited = [h for h in job.watched if not h.local and h.in_touch and self._awaits(job, h)]
        if not awaited:
            return
        if desk.now >= job.asked_abroad_at + RETRY_SECONDS:
            job.asked_abroad_at = desk.now
            for host in awaited:
                desk.order(host, Ask(job.id))
                if job.id in host.bookings:
                    desk.book(host, job.id, job.record.needs)
        desk.wake(job, job.asked_abroad_at + RETRY_SECONDS)

    def _awaits(self, job: Job, host: Host) -> bool:
        shipment = self._transfers.of(job).get(host)
        return (
            (job.id not in host.holdings and host.name in job.record.possible_holders)
            or (shipment is not None and shipment.ordered_at is not None)
            or (job.attempt is not None and job.attempt.host is host)
            or (job.record.trial is not None and job.record.trial.host == host.name)
        )


def _limit_of(link: Link, desk: Desk) -> str:
    host = desk.fleet.hosts.get(link.name)
    if host and link is host.wear:
        return f"the owner of {link.name} limits what is written to it"
    return f"the link of {link.name} is at its budget"
