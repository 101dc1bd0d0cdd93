"""Finds a job a new runner: when it has none, when its runner is lost or silent, or when it should move.

A silent runner may only be paused. Its replacement starts on trial, and takes over once it has run for as
long as the runner's unsaved work, within limits. So whichever of the two is further ahead keeps the job.
"""

from math import inf

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import (
    BUSY_BEAT_SECONDS,
    IDLE_BEAT_SECONDS,
    SILENCE_SECONDS,
    InstanceReport,
    Phase,
)
from tidepool.model.job import Cause, Checkpoint, JobState, Placement
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Claim, HandBack, Hold, Note
from tidepool.model.units import counted
from tidepool.policy.liveness import CHECK_SECONDS
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.candidates import Candidates
from tidepool.site.tending.copies import Copies
from tidepool.site.tending.moves import Move

HAND_BACK_SECONDS = 1.0
QUICK_MOVE_SECONDS = 5.0
RECHECK_SECONDS = 10.0  # hosts that a job shuns or cannot use may become fit without freeing a slot
# From a runner's last beat until every idle host that was cut off with it has been missed too
ROLL_CALL_SECONDS = BUSY_BEAT_SECONDS + IDLE_BEAT_SECONDS + SILENCE_SECONDS + 2 * CHECK_SECONDS


class Restoration:
    def __init__(self, desk: Desk, candidates: Candidates, copies: Copies) -> None:
        self._desk = desk
        self._candidates = candidates
        self._copies = copies
        self.waiting: dict[Job, bool] = {}  # for a slot, oldest first; true if some host could run it

    def restore(self, job: Job, lost: Host | None, *, certain: bool) -> None:
        """`lost` is the runner's host, and `certain` says that the runner is known to be no more."""
        desk, record = self._desk, job.record
        if record.trial:
            self._judge_trial(job, record.trial, lost, certain)
            return
        sources = desk.sources(job, record.saved.checkpoint) if record.saved else []
        if record.saved and not sources:
            self.stand_down(job)
            self._strand(job, record.saved.checkpoint, lost)
            return
        attempt = job.attempt or self._candidates.begin(job, sources, self._patience(job))
        if attempt is None:
            self._wait_for_slot(job)
            return
        self._stop_waiting(job)
        host = attempt.host
        if candidate := self._candidates.advance(job, attempt, sources):
            if lost is None or certain:
                self._claim(job, host, candidate, lost, on_trial=False)
            elif not job.trial_failed:
                self._claim(job, host, candidate, lost, on_trial=True)
            elif self._may_take_over(job, lost, host, lost.since):
                self._claim(job, host, candidate, lost, on_trial=False)
        elif job.is_restore and job.attempt:
            origin = f"checkpoint {record.saved.checkpoint.number}" if record.saved else "its inputs"
            desk.note(
                job,
                self._restoring(job),
                Reason.BEING_RESTORED,
                f"Being restored on {host.name} from {origin}.",
            )

    def move(self, job: Job, checkpoint: Checkpoint, runner: Host, move: Move) -> bool:
        """Take the job from a healthy runner that has just saved it. False if there is no better place."""
        sources = self._desk.sources(job, checkpoint)
        attempt = job.attempt or self._candidates.begin(job, sources, move.patience, move.no_better)
        if attempt is None:
            return False
        if candidate := self._candidates.advance(job, attempt, sources):
            self._claim(job, attempt.host, candidate, runner, on_trial=False, why=move.why)
        return True

    def stand_down(self, job: Job) -> None:
        self._candidates.abandon(job)
        self._stop_waiting(job)

    def _restoring(self, job: Job) -> JobState:
        record = job.record
        if record.saved and record.saved.end:
            return JobState.FINISHING
        return JobState.RESTORING if record.saved or record.runner else JobState.QUEUED

    def _patience(self, job: Job) -> float:
        """How long the last in line would wait for a slot here, and so how long a move elsewhere may take."""
        if not (job.is_restore or self._desk.health.last_failure(job)):
            return 0.0
        freed, now = self._desk.slots_freed_at, self._desk.now
        between_slots = (now - freed[0]) / len(freed) if freed else inf
        waited = now - job.waiting_since if job.waiting_since is not None else 0.0
        return max(between_slots * (len(self.waiting) + 1), waited, QUICK_MOVE_SECONDS)

    def _wait_for_slot(self, job: Job) -> None:
        desk = self._desk
        if job.waiting_since is None:
            job.waiting_since = desk.now
        last = desk.health.last_failure(job)
        # One that hosts have no room for must not keep their slots from the jobs behind it.
        is_refused = last is not None and last.outcome.cause is Cause.NO_ROOM
        self.waiting[job] = not is_refused and desk.health.has_untried_host(job)
        hand_back_at = job.waiting_since + (RECHECK_SECONDS if last else HAND_BACK_SECONDS)
        desk.wake(job, min(desk.health.retry_at(job, desk.now), desk.now + RECHECK_SECONDS))
        if job.is_restore:
            desk.note(job, self._restoring(job), *self._lack(job))
        elif desk.now >= hand_back_at:
            desk.change(job, HandBack())
        else:
            desk.wake(job, hand_back_at)
            if last:
                desk.note(job, JobState.QUEUED, *self._lack(job))

    def _lack(self, job: Job) -> tuple[str, str]:
        health = self._desk.health
        last = health.last_failure(job)
        if last and (job.record.faults or health.retry_at(job, self._desk.now) < inf):
            tried, why = (
                counted(len(health.failed_on(job)), "host"),
                last.outcome.detail[:200] or last.outcome.cause,
            )
            return (
                Reason.FAILED_ON_HOSTS,
                f"It could not run on {tried} ({last.host.name}: {why}). Waiting to try again.",
            )
        lack = "a suitable host"
        for host in self._desk.fleet.hosts.values():
            if host.in_touch and host.could_run(job.spec, job.record.needs):
                if not host.drained:
                    why = f"Waiting for a free slot. On {self._desk.fleet.campus} it goes before any new job."
                    if self._desk.fleet.other_labs:
                        why += " It moves to another campus only if its copy would get there sooner."
                    return Reason.RESTORE_WAITS_FOR_SLOT, why
                lack = "a suitable host that is not drained"
        return Reason.RESTORE_WAITS_FOR_HOST, f"Waiting for {lack}."

    def _stop_waiting(self, job: Job) -> None:
        job.waiting_since = None
        self.waiting.pop(job, None)

    def _strand(self, job: Job, checkpoint: Checkpoint, lost: Host | None) -> None:
        desk = self._desk
        if desk.unsettled:
            desk.wake(job, desk.doubts.settled_at)
            return
        remembered = [host for host in desk.present.get(job.id, ()) if host.has_copy(job.id, checkpoint)]
        possible = dict.fromkeys(
            [*desk.named(job.record.possible_holders), *remembered, *([lost] if lost else [])]
        )
        awaited = [host for host in possible if not self._copies.is_gone(job, host, checkpoint)]
        if any(host.in_touch and not host.has_told_of(job.id) for host in awaited):
            desk.wake(job, desk.now + RETRY_SECONDS)  # on another campus, and it has not answered yet
        elif awaited:
            names = ", ".join(sorted(host.name for host in awaited))
            reason = f"No copy of checkpoint {checkpoint.number} is in reach. Waiting for any of: {names}."
            desk.note(job, JobState.STRANDED, Reason.NO_COPY_IN_REACH, reason)
        elif desk.now < (at := max((host.since for host in possible), default=-inf) + RECHECK_SECONDS):
            desk.wake(job, at)  # a host that has just arrived empty may be a clone, with its twin behind it
        else:
            reason = (
                f"Every copy of checkpoint {checkpoint.number} is gone (corrupt, wiped or revoked), so it "
                "cannot resume. Submit it again to start afresh."
            )
            desk.change(job, Hold(reason, Reason.ALL_COPIES_GONE))

    def _judge_trial(self, job: Job, trial: Placement, lost: Host | None, certain: bool) -> None:
        desk = self._desk
        host = desk.fleet.hosts[trial.host]
        instance = job.instance_of(trial, host)
        if job.trial_started_at is None:
            job.trial_started_at = desk.now
        if (host.in_touch and not host.has_told_of(job.id)) or (not host.in_touch and desk.unsettled):
            desk.wake(job, desk.now + RETRY_SECONDS)
        elif not host.in_touch or instance is None or instance.ending:
            if instance and instance.ending:
                desk.health.back_off(job, host, RECHECK_SECONDS, desk.now)
                job.trial_failed = True
            reason = f"Its trial start on {host.name} was lost."
            desk.change(job, Note(JobState.RESTORING, reason, void_trial=True, code=Reason.TRIAL_LOST))
        elif (
            lost is None
            or certain
            or (instance.phase is Phase.FINISHING and not self._is_excused(job, lost, host))
            or self._may_take_over(job, lost, host, job.trial_started_at)
        ):
            self._claim(job, host, instance, lost, on_trial=False)
        else:
            reason = (
                f"{lost.name} is silent. Running on trial on {host.name}; the one further ahead keeps it."
            )
            desk.note(job, JobState.RESTORING, Reason.ON_TRIAL, reason)

    def _may_take_over(self, job: Job, lost: Host, successor: Host, counted_from: float) -> bool:
        desk = self._desk
        unsaved = lost.since - job.safe_at
        # A trial saves and shows nothing, and a host that has been silent for a minute seldom wakes soon.
        trial = min(
            unsaved, max(desk.tuning.usual_trial_seconds, unsaved / 10), desk.tuning.longest_trial_seconds
        )
        at = max(counted_from + trial, desk.doubts.settled_at)
        if desk.now < at:
            desk.wake(job, at)
        return desk.now >= at and not self._is_excused(job, lost, successor)

    def _is_excused(self, job: Job, lost: Host, successor: Host) -> bool:
        """Whether the silence is likely to be ours, with the runner still at work behind it."""
        desk = self._desk
        until = desk.doubts.excused_until(lost.since, job.started_at)
        if not successor.local:  # one at home has shown that the campus is not cut off
            until = max(until, lost.since + ROLL_CALL_SECONDS)
        if desk.now < until:
            desk.wake(job, until)
        return desk.now < until

    def _claim(
        self,
        job: Job,
        host: Host,
        candidate: InstanceReport,
        old: Host | None,
        *,
        on_trial: bool,
        why: str = "",
    ) -> None:
        ran = 0.0
        if old and job.started_at is not None:
            ran = max(0.0, (self._desk.now if why else old.since) - job.started_at)
        if old and not why:
            why = {HostState.SILENT: "went silent", HostState.REVOKED: "was revoked"}.get(
                old.state, "was lost"
            )
            why = f"its host {why}"
        self._desk.change(job, Claim(host.name, candidate.ticket, candidate.origin, on_trial, ran, why))
