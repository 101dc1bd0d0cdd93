"""Makes the campuses' queues of restores one queue, though their uplinks are too thin to carry the jobs.

When a slot comes free on another campus while restores wait here, a running job whose replica is there moves
into it, and a restore gets the slot that it leaves. Neither copy crosses an uplink. The job's former holders
then serve as its replica, so it can come back as cheaply.

A job leaves only for as long as a job that has lost its host, and that no other move serves, could use
its slot (rule 13).
"""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.placement.disk import (
    can_fetch,
)
from tidepool.site.reconcile.queue import SlotQueue
from tidepool.site.state import CampusState


@dataclass(slots=True)
class _Departure:
    runner: Host
    free_slots: int  # that the runner had reported before
    seen_at: float  # when the job was last seen on its way


class Exchange:
    def __init__(self, state: CampusState, queue: SlotQueue) -> None:
        self._state = state
        self._queue = queue
        self._departures: dict[Job, _Departure] = {}

    def make_room(self, replicated: Iterable[Job]) -> None:
        """Call it every few seconds."""
        unserved = self._match()
        if unserved and not self._state.detector.is_in_grace():
            self._choose(replicated, unserved)

    def call_off_needless(self) -> None:
        """Call it whenever a restore may have stopped waiting."""
        if any(map(self._is_leaving, self._departures)):
            self._match()

    def _is_leaving(self, job: Job) -> bool:
        return job.run.leaves_for is not None and self._state.jobs.get(job.id) is job

    def _match(self) -> list[Job]:
        """Gives each departure a restore, and calls off the others. Returns the restores that have none."""
        self._expire()
        unserved = [job for job in self._queue.claims() if self._is_displaced(job)]
        # Those that can no longer be called off come first.
        for job in sorted(self._departures, key=lambda job: self._is_leaving(job) and not job.changing):
            if restore := self._successor(job, self._departures[job].runner, unserved):
                unserved.remove(restore)
                self._queue.promise_slot(restore)
            elif self._is_leaving(job) and not job.changing:
                self._call_off(job)
        return unserved

    def _is_displaced(self, job: Job) -> bool:
        """A host that has only just fallen silent may be paused, and a move cannot be taken back."""
        state, runner = self._state, self._state.runner_of(job)
        if runner and not (runner.in_touch or runner.is_known_gone):
            return state.clock.now >= runner.since + state.tuning.usual_trial_seconds
        return job.has_lost_its_host

    def _expire(self) -> None:
        """A job that has gone counts a little longer, until its host has reported the slot."""
        state, now, tuning = self._state, self._state.clock.now, self._state.tuning
        for job, departure in list(self._departures.items()):
            if self._is_leaving(job):
                departure.seen_at = now
                if now - job.unsaved_since > tuning.exchange_loss_seconds and not job.changing:
                    job.run.stay_until = now + tuning.stay_seconds  # it is not saved while it moves
                    self._call_off(job)
            elif (
                job.id in state.jobs
                or departure.runner.room.slots > departure.free_slots
                or now > departure.seen_at + tuning.quick_move_seconds
            ):
                del self._departures[job]

    def _call_off(self, job: Job) -> None:
        job.run.leaves_for = job.run.move_after = None
        del self._departures[job]
        self._state.mark(job)

    def _choose(self, replicated: Iterable[Job], unserved: list[Job]) -> None:
        """A move loses the work since the job's last save, so those that have just saved go."""
        state, now = self._state, self._state.clock.now
        room = {name: each.free_slots for name, each in state.fleet.other_campuses.items()}
        for job in unserved:
            if replica := _current_replica(job):
                room[replica.lab.campus] -= 1  # it takes that slot itself
        if all(free <= 0 for free in room.values()):
            return
        shapes = {job.shape: job for job in unserved}.values()
        for job in sorted(replicated, key=lambda job: -job.unsaved_since):
            replica, runner = _current_replica(job), state.runner_of(job)
            if not (unserved and runner and replica and room[replica.lab.campus] > 0 and self._may_go(job)):
                continue
            loss = now - job.unsaved_since + 2 * job.size / replica.links[0].inward.budget
            pays = loss < min(self._queue.wait_of_last(len(unserved)) / 2, state.tuning.exchange_loss_seconds)
            if not (pays and any(_could_follow(each, job, runner) for each in shapes)):
                continue
            if restore := self._successor(job, runner, unserved):
                unserved.remove(restore)
                self._queue.promise_slot(restore)
                room[replica.lab.campus] -= 1
                job.run.leaves_for = replica.lab.campus
                self._departures[job] = _Departure(runner, runner.room.slots, now)
                state.mark(job)

    def _may_go(self, job: Job) -> bool:
        run = job.run
        is_idle = job.save.capture is None and not job.changing and run.leaves_for is None
        return is_idle and run.phase is RunPhase.RUNNING and self._state.clock.now >= run.stay_until

    def _successor(self, job: Job, runner: Host, restores: list[Job]) -> Job | None:
        """One of those that could run in the job's place."""
        state, freed = self._state, job.room_on(runner)
        for each in restores if runner.takes_more else ():
            needs, saved = each.room_on(runner), each.record.checkpoint
            if needs.within(freed) and each.could_run_on(runner):
                holders = state.holders(each, saved) if saved else []
                if can_fetch(each, runner, holders, freed.disk) and not state.health.avoids(each, runner):
                    return each
        return None


def _could_follow(restore: Job, job: Job, runner: Host) -> bool:
    """Disk aside, which is not the same for all jobs of a shape."""
    return replace(restore.record.needs, disk=0).within(job.record.needs) and restore.could_run_on(runner)


def _current_replica(job: Job) -> Host | None:
    replica = job.save.replica
    is_current = replica is not None and replica.in_touch and replica.has_copy(job.id, job.record.checkpoint)
    return replica if is_current else None
