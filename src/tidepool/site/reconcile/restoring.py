"""Finds a job a new runner: when it has none, when its runner is lost or silent, or when it should move.

It starts on trial if it goes on from a draft, or if the silent runner may only be paused. See `trials.py`.
"""

from functools import partial
from math import inf

from msgspec.structs import replace

from tidepool.model.host_messages import InstanceReport
from tidepool.model.job import Checkpoint, JobState
from tidepool.model.reasons import LEFT_SHARED_HOST, ON_ORDER, Reason
from tidepool.model.site_messages import Claim, HandBack, Hold
from tidepool.policy.freshness import RECENT_SECONDS
from tidepool.site.copies.facts import has_draft_beyond
from tidepool.site.copies.origins import Origin
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.reconcile import reasons
from tidepool.site.reconcile.candidates import Candidates
from tidepool.site.reconcile.moves import Move
from tidepool.site.reconcile.queue import SlotQueue
from tidepool.site.state import CampusState

# Times the unsaved work, so a takeover costs at most 5% of a cut. Waiting only delays the trial's output.
CUT_PATIENCE = 20
RIVAL_GONE_SECONDS = 100.0  # a clone that is turned away calls again within 30 s, for as long as it runs
_KEEP_CANDIDATE = (RunPhase.PREPARING, RunPhase.MOVING, RunPhase.GRACE)
_MAY_MOVE = (RunPhase.RUNNING, RunPhase.MOVING, RunPhase.SPECULATIVE)
_KEEP_PLACE_IN_QUEUE = (RunPhase.WAITING, RunPhase.GRACE, RunPhase.RESCUING)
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
        run.is_moving, run.seeks_cores = move is not None, move is not None and move.why == LEFT_SHARED_HOST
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
        holders = self._state.holders(job, record.saved.checkpoint) if record.saved else []
        if not self._may_start(job):
            self.enter(job, RunPhase.GRACE)
        elif record.saved and not holders:
            self.enter(job, RunPhase.STRANDED)
            self._strand(job, record.saved.checkpoint, lost)
        elif job.run.candidate or self._candidates.begin(
            job, holders, self._queue.patience(job), partial(self._queue.is_unripe, job)
        ):
            self.enter(job, RunPhase.PREPARING)
            self._prepare(job, holders, lost, is_dead)
        else:
            self.wait(job, is_dead=is_dead)

    def resume(self, job: Job, lost: Host, origin: Origin, *, is_dead: bool) -> bool:
        """As `step`, on trial from that origin. False if there is no host for that now."""
        state, run, draft = self._state, job.run, origin.capture
        run.from_draft, run.platform = draft, draft.proposal.platform
        patience, is_unripe = self._queue.patience(job), partial(self._queue.is_unripe, job)
        is_begun = run.candidate is not None and run.candidate.origin == draft.proposal.checkpoint
        if not (is_begun or self._candidates.begin_from(job, origin, patience, is_unripe)):
            run.from_draft, run.platform = None, None
            return False
        self.enter(job, RunPhase.PREPARING)
        self._prepare(job, state.holders(job, draft.proposal.checkpoint), lost, is_dead, origin)
        return True

    def could_go_back(self, job: Job, lost: Host) -> bool:
        """Whether the job could start from its save now, if only on the host of its ended instance."""
        saved = job.record.checkpoint
        holders = self._state.holders(job, saved) if saved else []
        if (saved and not holders) or not self._may_start(job):
            return False
        stays_for_it = lost.in_touch and lost.is_leaving and job.could_run_on(lost)  # and would soon be back
        is_in_the_way = stays_for_it or (job.instance_on(lost) is not None and job.has_slot_on(lost))
        return is_in_the_way or self._candidates.has_host(job, holders, self._queue.patience(job))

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

    def awaits_hosts(self, job: Job) -> bool:
        """Its campus is back from a cut-off, in which any host may have got a draft that no ledger knows."""
        has_line = job.recorded.runner is not None and job.run.may_try(needs_trial=False)
        return has_line and self._state.detector.is_back_from_cut()

    def may_start_trial(self, job: Job) -> bool:
        """From a draft."""
        return bool(self._state.line_key) and self._may_start(job)

    def _may_start(self, job: Job) -> bool:
        """Without a broker only a restore can, and only on trial."""
        if not self._state.is_alone:
            return True
        return job.is_restore and job.has_lent_epoch and job.run.may_try(needs_trial=True)

    def _prepare(
        self, job: Job, holders: list[Host], lost: Host | None, is_dead: bool, origin: Origin | None = None
    ) -> None:
        ready = self._candidates.advance(job, holders, origin)
        if ready is None:
            if job.is_restore and job.run.candidate:
                self._state.note(job, _shown(job), *reasons.being_restored(job, job.run.candidate.host))
            elif job.record.reason_code == Reason.NO_ROOM_ON_HOSTS:
                self._state.note(job, JobState.QUEUED)
        elif (
            not (origin or self._state.is_alone) and (lost is None or is_dead) and not self.awaits_hosts(job)
        ):
            self._claim(job, *ready, lost)
        elif origin or job.run.may_try(self._state.is_alone):
            self._claim(job, *ready, lost, on_trial=True)
        elif lost and self.may_take_over(
            lost, job.run.started_at, ready[0], lost.since, job.unsaved_seconds(lost.since)
        ):
            self._claim(job, *ready, lost)

    def wait(self, job: Job, *, is_dead: bool, is_rescued: bool = False) -> None:
        state, tuning = self._state, self._state.tuning
        self.enter(job, RunPhase.RESCUING if is_rescued else RunPhase.WAITING)
        if job.is_restore and not self._queue.has(job):
            self._candidates.free_a_move_target_for(job)
            job.run.reserved = ()  # a restore that must wait goes before the queue
        since, has_failed = self._queue.join(job), state.health.last_failure(job) is not None
        state.clock.again_in(self._queue.recheck_seconds(job))
        state.clock.reached(state.health.retry_at(job))
        stay = tuning.recheck_seconds if has_failed else tuning.hand_back_seconds
        if is_rescued:
            pass
        elif not job.is_restore and state.health.retry_at(job) == inf and self._queue.makes_room_for(job):
            if state.clock.reached(since + tuning.stay_seconds):
                job.run.reserved = ()  # the broker never says when it lets those hosts go
            state.note(job, JobState.QUEUED, *reasons.making_room(state))
        elif not job.is_restore and state.clock.reached(since + stay):
            state.change(job, HandBack())
        elif self._is_in_the_way(job) and state.clock.reached(since + self._patience(job, is_dead=is_dead)):
            state.change(job, HandBack())  # which closes its epoch, and so lets that copy go (rule 5)
        elif job.is_restore or has_failed:
            state.note(job, _shown(job), *reasons.why_no_slot(job, state))

    def _is_in_the_way(self, job: Job) -> bool:
        """A first save that its lost runner never completed takes disk for which some job waits."""
        if job.record.saved or job.record.lost_at is None:
            return False
        hosts = self._state.present.get(job.id, ())
        return any(host.cleared_for and host.holdings[job.id].copies for host in hosts)

    def _patience(self, job: Job, *, is_dead: bool) -> float:
        """A silent runner may still have the work, and is awaited as long as that would take again."""
        lost = self._state.runner_of(job)
        work = job.unsaved_seconds(lost.since) if lost and not is_dead else 0.0
        return self._state.tuning.stay_seconds + max(work, 0.0)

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

    def outwaits_cut(self, job: Job, since: float) -> bool:
        """A wholly silent campus may be at work. Then a takeover elsewhere undoes all that is not saved."""
        state, record = self._state, job.recorded
        if any(lab.in_touch for lab in state.fleet.home_labs):
            return False
        safe_at = record.saved.captured_at if record.saved else record.started_at  # 0.6.0 did not note that
        unsaved = inf if safe_at is None else since + state.wall_offset - safe_at
        patience = min(CUT_PATIENCE * unsaved, state.tuning.oldest_save_seconds)
        return unsaved > state.tuning.usual_trial_seconds and not state.clock.reached(since + patience)

    def may_take_over(
        self, lost: Host, started_at: float | None, successor: Host, counted_from: float, unsaved: float
    ) -> bool:
        """From an instance that started then, and fell silent with so much work that the successor lacks."""
        state = self._state
        patience = state.tuning.trial_seconds(unsaved)
        return (
            state.clock.reached(min(counted_from + min(unsaved, patience), lost.since + 2 * patience))
            and not state.detector.is_in_grace()
            and not state.detector.is_excused(lost, started_at, successor)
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
        ran, offset = 0.0, self._state.leader_offset
        expires_at = self._state.clock.now + offset + RECENT_SECONDS if why and offset is not None else None
        if old and job.run.started_at is not None:
            clock = self._state.clock
            ran = max(0.0, (clock.now if why else clock.earliest_for(job.run.heard_at)) - job.run.started_at)
            ran = min(ran, job.run.ran_at_most)
        last = job.instance_of(job.record.runner, old) if old and job.record.runner else None
        outcome = last.ending.outcome if last and last.ending else None
        if old and not why:
            why = job.run.left_for or (outcome and outcome.detail) or reasons.fate_of(old, job)
        if outcome and outcome.detail_code == ON_ORDER:
            outcome = None  # no host was lost
        claim = Claim(
            host.name, ready.ticket, ready.origin, on_trial, ran, why, outcome, expires_at=expires_at
        )
        if draft := job.run.from_draft:
            age, behind = self._state.clock.now - draft.at, ran - draft.proposal.ran_seconds
            if old and job.run.started_at is None:  # this controller has never heard it
                behind = old.since - draft.at
            claim = replace(claim, behind=max(0.0, behind), draft=draft.proposal, draft_age=max(0.0, age))
            claim = replace(claim, keeps_draft=host.knows_skips and has_draft_beyond(self._state, job, host))
        elif old and on_trial:
            claim = replace(claim, behind=max(0.0, job.unsaved_seconds(old.since)))
        holdings = (each.holdings[job.id] for each in self._state.present.get(job.id, ()) if each.in_touch)
        job.run.weighed = {each for holding in holdings for each in (*holding.copies, *holding.in_memory)}
        self._state.change(job, claim)


def _shown(job: Job) -> JobState:
    """Of a job that should be running and is not."""
    record = job.record
    if record.saved and record.saved.end:
        return JobState.FINISHING
    return JobState.RESTORING if record.saved or record.runner else JobState.QUEUED
