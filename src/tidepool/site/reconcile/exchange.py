"""Makes the campuses' queues of restores one queue, though their uplinks are too thin to carry the jobs.

When a slot comes free on another campus while restores wait here, a running job whose replica is there moves
into it, and a restore gets the slot that it leaves. Neither copy crosses an uplink. The job's former holders
then serve as its replica, so it can come back as cheaply.
"""

from collections.abc import Iterable

from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.reconcile.queue import SlotQueue
from tidepool.site.state import CampusState


class Exchange:
    def __init__(self, state: CampusState, queue: SlotQueue) -> None:
        self._state = state
        self._queue = queue
        self._leaving: dict[Job, float] = {}  # when each was last seen on its way

    def make_room(self, replicated: Iterable[Job]) -> None:
        """Call it every few seconds. No more jobs leave than restores wait, so none moves for new work."""
        state = self._state
        waiting = [job for job in self._queue.claims() if job.is_restore]
        wanted = len(waiting) - self._count_leaving()
        for job in [job for job in reversed(self._leaving) if job.run.leaves_for][: max(0, -wanted)]:
            job.run.leaves_for = None
            state.mark(job)
        if wanted > 0 and not state.detector.is_in_grace():
            self._choose(replicated, waiting, wanted)

    def _count_leaving(self) -> int:
        """One that has gone counts a little longer, until its host has reported the slot."""
        state, now = self._state, self._state.clock.now
        for job, seen_at in list(self._leaving.items()):
            if job.id in state.jobs and job.run.leaves_for:
                self._leaving[job] = now
            elif job.id in state.jobs or now > seen_at + state.tuning.quick_move_seconds:
                del self._leaving[job]
        return len(self._leaving)

    def _choose(self, replicated: Iterable[Job], waiting: list[Job], wanted: int) -> None:
        """A move loses the work since the job's last save, so those that have just saved go."""
        state = self._state
        room = {name: each.free_slots for name, each in state.fleet.other_campuses.items()}
        for job in waiting:
            if replica := _current_replica(job):
                room[replica.lab.campus] -= 1  # it takes that slot itself
        if all(free <= 0 for free in room.values()):
            return
        for job in sorted(replicated, key=lambda job: -job.save.safe_at):
            replica = _current_replica(job)
            if wanted and replica and room[replica.lab.campus] > 0 and self._frees_a_slot(job, waiting):
                loss = state.clock.now - job.save.safe_at + 2 * job.size / replica.links[0].inward.budget
                if loss < min(self._queue.wait_of_last(wanted) / 2, state.tuning.exchange_loss_seconds):
                    job.run.leaves_for, self._leaving[job] = replica.lab.campus, state.clock.now
                    room[replica.lab.campus] -= 1
                    wanted -= 1
                    state.mark(job)

    def _frees_a_slot(self, job: Job, waiting: list[Job]) -> bool:
        """Whether it can leave now, and one of those could run in its place."""
        state, run, runner = self._state, job.run, self._state.runner_of(job)
        is_idle = job.save.capture is None and not job.changing and run.leaves_for is None
        if not (is_idle and run.phase is RunPhase.RUNNING and state.clock.now >= run.stay_until):
            return False
        return runner is not None and any(
            each.record.needs.within(job.record.needs)
            and runner.could_run(each.spec, each.record.needs)
            and runner.takes_more
            and not state.health.avoids(each, runner)
            for each in waiting
        )


def _current_replica(job: Job) -> Host | None:
    replica = job.save.replica
    is_current = replica is not None and replica.in_touch and replica.has_copy(job.id, job.record.checkpoint)
    return replica if is_current else None
