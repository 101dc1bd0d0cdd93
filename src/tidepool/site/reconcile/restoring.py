"""Finds a job a new runner: when it has none, when its runner is lost or silent, or when it should move.

A silent runner may only be paused. Its replacement starts on trial, and takes over once it has run for as
long as the runner's unsaved work, within limits. So whichever of the two is further ahead keeps the job.
"""

from functools import partial
from math import inf

from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.model.job import Checkpoint, JobState, Placement
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Claim, HandBack, Hold, Note
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.reconcile import reasons
from tidepool.site.reconcile.candidates import Candidates
from tidepool.site.reconcile.moves import Move
from tidepool.site.reconcile.queue import SlotQueue
from tidepool.site.state import CampusState

RIVAL_GONE_SECONDS = 100.0  # a clone that is turned away calls again within 30 s, for as long as it runs
_KEEP_CANDIDATE = (RunPhase.PREPARING, RunPhase.MOVING, RunPhase.GRACE)
_MAY_MOVE = (RunPhase.RUNNING, RunPhase.MOVING)
_KEEP_PLACE_IN_QUEUE = (RunPhase.WAITING, RunPhase.GRACE)
_MAY_NEED_SLOT = (RunPhase.GRACE, RunPhase.RESCUING, RunPhase.STRANDED)


class Restoring:
    def __init__(self, state: CampusState, candidates: Candidates, queue: SlotQueue) -> None:
        self._state = state
        self._candidates = candidates
        self._queue = queue

    def enter(self, job: Job, phase: RunPhase) -> None:
        """Every change of a run's phase comes through here, and gives back what the new one does not need."""
        job.run.phase = phase
        self._queue.expect(job, phase in _MAY_NEED_SLOT)
        candidate = job.run.candidate if phase is RunPhase.PREPARING and job.is_restore else None
        if candidate and not candidate.host.local:
            self._queue.crossing.add(job)
        else:
            self._queue.crossing.discard(job)
        if job.run.candidate and phase not in _KEEP_CANDIDATE:
            self._candidates.abandon(job)
        if phase not in _MAY_MOVE:
            self.find_slot(job, None)
        if phase not in _KEEP_PLACE_IN_QUEUE:
            self._queue.leave(job)

    def find_slot(self, job: Job, move: Move | None) -> Move | None:
        """Returns the move if it can go ahead. A slot is booked first, or a new job would take it."""
        state, run, saved = self._state, job.run, job.record.checkpoint
        run.least_disk = move.least_disk if move else 0
        if run.move_target and not (
            move and run.move_target.takes_more and not move.no_better(run.move_target)
        ):
            self._candidates.give_up_move_target(job)
        if move and not (run.move_target or run.candidate or run.leaves_for):
            holders = state.holders(job, saved) if saved else []
            patience = self._queue.patience_of(job, move)
            has_hope = run.kept_afar or state.fleet.last_closing > move.open_past
            if not (has_hope and self._candidates.book_move_target(job, holders, patience, move.no_better)):
                self._queue.join_movers(job, move)
                return None
        self._queue.leave_movers(job)
        return move

    def step(self, job: Job, lost: Host | None, *, is_dead: bool) -> None:
        """`lost` is the runner's host, and `is_dead` says that the runner is known to be no more."""
        record = job.record
        if record.trial:
            self.enter(job, RunPhase.SPECULATIVE)
            self._judge_trial(job, record.trial, lost, is_dead)
            return
        holders = self._state.holders(job, record.saved.checkpoint) if record.saved else []
        if record.saved and not holders:
            self.enter(job, RunPhase.STRANDED)
            self._strand(job, record.saved.checkpoint, lost)
        elif job.run.candidate or self._candidates.begin(
            job, holders, self._queue.patience(job), partial(self._queue.is_unripe, job)
        ):
            self.enter(job, RunPhase.PREPARING)
            self._prepare(job, holders, lost, is_dead)
        else:
            self.enter(job, RunPhase.WAITING)
            self._wait(job, is_dead)

    def move(self, job: Job, runner: Host, move: Move) -> bool:
        """Take the job from a healthy runner that has just saved it. False if there is no better place."""
        saved = job.record.checkpoint
        holders = self._state.holders(job, saved) if saved else []
        if saved and not holders:
            return False
        if not (job.run.candidate or self._candidates.begin(job, holders, move.patience, move.no_better)):
            return False
        self.enter(job, RunPhase.MOVING)
        if ready := self._candidates.advance(job, holders):
            self._claim(job, *ready, runner, why=move.why)
        return True

    def _prepare(self, job: Job, holders: list[Host], lost: Host | None, is_dead: bool) -> None:
        ready = self._candidates.advance(job, holders)
        if ready is None:
            if job.is_restore and job.run.candidate:
                self._state.note(job, _shown(job), *reasons.being_restored(job, job.run.candidate.host))
            elif job.record.reason_code == Reason.NO_ROOM_ON_HOSTS:
                self._state.note(job, JobState.QUEUED)
        elif lost is None or is_dead:
            self._claim(job, *ready, lost)
        elif not job.run.trial_failed:
            self._claim(job, *ready, lost, on_trial=True)
        elif self._may_take_over(job, lost, ready[0], lost.since):
            self._claim(job, *ready, lost)

    def _wait(self, job: Job, is_dead: bool) -> None:
        state, tuning = self._state, self._state.tuning
        if job.is_restore and not self._queue.has(job):
            self._candidates.free_a_move_target_for(job)
            job.run.reserved = ()  # a restore that must wait goes before the queue
        since, has_failed = self._queue.join(job), state.health.last_failure(job) is not None
        state.clock.again_in(tuning.recheck_seconds)  # a host may become fit without freeing a slot
        state.clock.reached(state.health.retry_at(job))
        stay = tuning.recheck_seconds if has_failed else tuning.hand_back_seconds
        if not job.is_restore and state.health.retry_at(job) == inf and self._queue.makes_room_for(job):
            if state.clock.reached(since + tuning.stay_seconds):
                job.run.reserved = ()  # the broker never says when it lets those hosts go
            state.note(job, JobState.QUEUED, *reasons.making_room(state))
        elif not job.is_restore and state.clock.reached(since + stay):
            state.change(job, HandBack())
        elif is_dead and self._is_in_the_way(job) and state.clock.reached(since + tuning.stay_seconds):
            state.change(job, HandBack())  # which closes its epoch, and so lets that copy go (rule 5)
        elif job.is_restore or has_failed:
            state.note(job, _shown(job), *reasons.why_no_slot(job, state))

    def _is_in_the_way(self, job: Job) -> bool:
        """A first save that its lost runner never completed takes disk for which some job waits."""
        if job.record.saved or job.record.lost_at is None:
            return False
        hosts = self._state.present.get(job.id, ())
        return any(host.cleared_for and host.holdings[job.id].copies for host in hosts)

    def _strand(self, job: Job, checkpoint: Checkpoint, lost: Host | None) -> None:
        state = self._state
        if state.detector.is_in_grace():
            return
        remembered = [host for host in state.present.get(job.id, ()) if host.has_copy(job.id, checkpoint)]
        possible = dict.fromkeys(
            [*state.named(job.record.possible_holders), *remembered, *([lost] if lost else [])]
        )
        for host in possible:
            if host.rival_copies and state.clock.reached(host.rival_heard_at + RIVAL_GONE_SECONDS):
                host.rival_copies.clear()
        awaited = [host for host in possible if not host.is_known_to_lack(job.id, checkpoint)]
        latest_arrival = max((host.since for host in possible), default=-inf)
        if any(host.in_touch and not host.has_told_of(job.id) for host in awaited):
            state.clock.again_in(state.tuning.retry_seconds)  # on another campus, and it has not answered yet
        elif awaited:
            state.note(job, JobState.STRANDED, *reasons.stranded(checkpoint, awaited))
        elif state.clock.reached(latest_arrival + state.tuning.recheck_seconds):
            # Not sooner, since a host that arrives empty may be a clone, with its twin just behind it.
            state.change(job, Hold(reasons.all_gone(checkpoint), Reason.ALL_COPIES_GONE))

    def _judge_trial(self, job: Job, trial: Placement, lost: Host | None, is_dead: bool) -> None:
        state, run = self._state, job.run
        host = state.fleet.hosts[trial.host]
        instance = job.instance_of(trial, host)
        if run.trial_started_at is None:
            run.trial_started_at = state.clock.now
        is_unheard = not host.has_told_of(job.id) if host.in_touch else state.detector.is_in_grace()
        if is_unheard:
            state.clock.again_in(state.tuning.retry_seconds)
        elif not host.in_touch or instance is None or instance.ending:
            if instance and instance.ending:
                state.health.back_off(job, host, state.tuning.recheck_seconds)
                run.trial_failed = True
            reason = f"Its trial start on {host.name} was lost."
            state.change(job, Note(JobState.RESTORING, reason, void_trial=True, code=Reason.TRIAL_LOST))
        elif (
            lost is None
            or is_dead
            or (
                instance.phase is Phase.FINISHING
                and not state.detector.is_excused(lost, run.started_at, host)
            )
            or self._may_take_over(job, lost, host, run.trial_started_at)
        ):
            self._claim(job, host, instance, lost)
        else:
            state.note(job, JobState.RESTORING, *reasons.on_trial(lost, host))

    def _may_take_over(self, job: Job, lost: Host, successor: Host, counted_from: float) -> bool:
        state, unsaved = self._state, lost.since - job.unsaved_since
        patience = state.tuning.trial_seconds(unsaved)
        return (
            state.clock.reached(min(counted_from + min(unsaved, patience), lost.since + 2 * patience))
            and not state.detector.is_in_grace()
            and not state.detector.is_excused(lost, job.run.started_at, successor)
        )

    def _claim(
        self,
        job: Job,
        host: Host,
        ready: InstanceReport,
        old: Host | None,
        *,
        on_trial: bool = False,
        why: str = "",
    ) -> None:
        """`why` is given if the old runner is healthy."""
        ran = 0.0
        if old and job.run.started_at is not None:
            clock = self._state.clock
            ran = max(0.0, (clock.now if why else clock.earliest_for(job.run.heard_at)) - job.run.started_at)
            ran = min(ran, job.run.ran_at_most)
        if old and not why:
            why = reasons.fate_of(old)
        self._state.change(job, Claim(host.name, ready.ticket, ready.origin, on_trial, ran, why))


def _shown(job: Job) -> JobState:
    """Of a job that should be running and is not."""
    record = job.record
    if record.saved and record.saved.end:
        return JobState.FINISHING
    return JobState.RESTORING if record.saved or record.runner else JobState.QUEUED
