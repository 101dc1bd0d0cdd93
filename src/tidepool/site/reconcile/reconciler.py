"""The one function that decides about a job. It is called whenever anything about the job changes."""

from math import inf

from tidepool.model.host_messages import Ask, TransferFailed
from tidepool.model.job import FINAL_STATES, JobState
from tidepool.model.site_messages import CatchUp
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.saving import Saving
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.exports import Exports
from tidepool.site.links.inputs import Inputs
from tidepool.site.links.prefetch import Prefetch
from tidepool.site.links.results import Results
from tidepool.site.links.transfers import Transfers
from tidepool.site.placement.disk import lacks_disk_to_capture
from tidepool.site.placement.runners import RunnerPlacement
from tidepool.site.reconcile.candidates import Candidates
from tidepool.site.reconcile.queue import SlotQueue
from tidepool.site.reconcile.restoring import Restoring
from tidepool.site.reconcile.running import Running
from tidepool.site.services.pacing import Pacer
from tidepool.site.state import CampusState


class Reconciler:
    def __init__(self, state: CampusState, transfers: Transfers, pacer: Pacer) -> None:
        self._state = state
        self._transfers = transfers
        self._pacer = pacer
        self._inputs = inputs = Inputs(state)
        self.queue = SlotQueue(state)
        self.exports = Exports(state)
        self.prefetch = Prefetch(state, inputs)
        self._results = Results(state)
        self._keeper = keeper = Keeper(state, transfers, pacer)
        self.replicas = keeper.replicas
        self._candidates = Candidates(
            state, RunnerPlacement(state, inputs.has), transfers, inputs, keeper.gap
        )
        self._restoring = Restoring(state, self._candidates, self.queue)
        self._saving = saving = Saving(state, pacer, keeper)
        self._running = Running(state, saving, self._candidates, self._restoring, keeper, self._results)

    def reconcile(self, job: Job) -> float:
        """Take the next steps. Returns when to be called again, should nothing happen before."""
        clock = self._state.clock
        job.deadline, clock.deadline = inf, clock.now + self._state.tuning.revisit_seconds
        self._transfers.tidy(job)
        if not job.changing and clock.reached(job.rest_until):  # one change to the record at a time
            if _is_ahead(job) and not self._state.is_alone:
                job.offered = job.recorded
                self._state.change(job, CatchUp(job.recorded))
            elif job.to_be_held and not self._state.is_alone:
                if not (self._running.saves_before_hold(job, job.to_be_held.since) or job.changing):
                    self._state.change(job, job.to_be_held.hold)
                self._follow_gates(job)
                return clock.deadline
            elif not self._state.is_alone:
                self.exports.step(job)
            if not job.changing:
                self._step(job)
        self._follow_gates(job)
        return clock.deadline

    def transfer_failed(self, job: Job, reporter: Host, failure: TransferFailed) -> None:
        """Of a checkpoint, or of inputs, whose id is their rendezvous's token."""
        self._transfers.failed(job, reporter, failure)
        if self._inputs.is_too_slow(job, failure):
            self._inputs.give_up_sharer(job)
            self._candidates.abandon(job)
        elif not failure.is_measured:
            self._inputs.found_no_way(job, failure.id)
            self.prefetch.found_no_way(job, failure.id)

    def keep_slot(self, job: Job, host: Host) -> None:
        """That host has the job parked."""
        parked = host.holdings[job.id].parked
        is_new = parked and parked.checkpoint not in job.run.weighed and parked.checkpoint != job.origin
        if parked and is_new and not (host.is_leaving or job.recorded.has_outlived(parked.checkpoint)):
            self._candidates.keep_slot(job, host)

    def queued_restores(self) -> list[Job]:
        return self._candidates.queued()

    def reconsider_move(self, job: Job) -> None:
        """After an outage, through which a job that was about to leave has gone on working."""
        if job.run.phase is RunPhase.MOVING:
            self._candidates.abandon(job)
            if job.run.leaves_for:
                job.run.leaves_for = job.run.move_after = None

    def begin_again(self, job: Job) -> None:
        """When the campus begins or ceases to do without a broker."""
        self._candidates.abandon(job)
        self._restoring.find_slot(job, None)
        job.run.move_after = None
        self._saving.begin_again(job)

    def forget(self, job: Job) -> None:
        self._restoring.enter(job, RunPhase.IDLE)
        self._candidates.give_up_kept_slot(job)
        self.queue.reservations.clear_for_snapshot(job.id, None)
        self._running.departures.forget(job)
        for part in (self._results, self.exports, self._keeper, self.prefetch, self._transfers):
            part.forget(job)

    def _follow_gates(self, job: Job) -> None:
        self._keeper.follow_gate(job)
        self._running.departures.follow(job)

    def _step(self, job: Job) -> None:
        record, runner = job.record, self._state.runner_of(job)
        self._candidates.discard_strays(job)
        self._results.step(job, runner)
        is_cramped = runner is not None and lacks_disk_to_capture(job, runner)
        self.queue.reservations.clear_for_snapshot(job.id, runner if is_cramped else None)
        job.run.from_draft = None
        if record.runner and runner:
            self._running.step(job, record.runner, runner)
        elif record.state is JobState.HELD or record.state in FINAL_STATES or record.awaits_turn:
            self._restoring.enter(job, RunPhase.IDLE)
            self._pacer.route(job, None)
        else:
            self._restoring.step(job, None, is_dead=True)
        if not (job.changing or job.run.phase is RunPhase.GRACE):
            self._candidates.give_up_kept_slot(job)
        # A capture that is to be saved has had its pass. A draft whose fate is on its way needs none.
        if not (job.save.to_be_saved or (job.save.capture and job.changing)):
            self._keeper.keep(job, self._next_runner(job, runner))
        self.prefetch.step(job, runner)
        self._ask_remote_hosts(job)

    def _next_runner(self, job: Job, runner: Host | None) -> Host | None:
        if job.run.candidate:
            return job.run.candidate.host
        is_waiting = job.run.phase is RunPhase.WAITING
        has_lost_it = is_waiting and runner and runner.has_told_of(job.id) and not job.instance_on(runner)
        return None if has_lost_it else runner

    def _ask_remote_hosts(self, job: Job) -> None:
        """Whatever crosses the broker, to or from another campus, may be lost."""
        state = self._state
        awaited = [h for h in job.watched if not h.local and h.in_touch and self._awaits(job, h)]
        if awaited and state.clock.reached(job.asked_remote_at + state.tuning.retry_seconds):
            job.asked_remote_at = state.clock.now
            state.clock.again_in(state.tuning.retry_seconds)
            for host in awaited:
                if not self._only_awaits_copy(job, host):
                    state.order(host, Ask(job.id))
                if job.id in host.bookings:
                    state.book(host, job.id, host.bookings[job.id])

    def _only_awaits_copy(self, job: Job, host: Host) -> bool:
        is_asked = job.run.candidate is not None and job.run.candidate.asked_at is not None
        return host in self._transfers.of(job) and host.has_told_of(job.id) and not (is_asked or job.trial)

    def _awaits(self, job: Job, host: Host) -> bool:
        """A transfer needs no question, since its own order is repeated."""
        return (
            (job.id not in host.holdings and host.name in job.record.possible_holders)
            or job.is_prepared_on(host)
            or host is job.run.move_target
            or (job.trial is not None and host is self._state.runner_of(job))
        )


def _is_ahead(job: Job) -> bool:
    """Of a ledger that would take its line in."""
    is_stopped = job.ledger.state is JobState.HELD or job.ledger.state in FINAL_STATES
    return job.recorded is not job.ledger and not is_stopped
