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


def make_room(state: CampusState, queue: SlotQueue, replicated: Iterable[Job]) -> None:
    waiting = [job for job in queue.claims() if job.is_restore]
    room = {name: each.free_slots for name, each in state.fleet.other_campuses.items()} if waiting else {}
    if not any(room.values()) or state.detector.is_in_grace():
        return
    for job in waiting:
        if replica := _current_replica(job):
            room[replica.lab.campus] -= 1  # it takes that slot itself
    wanted = len(waiting) - sum(job.run.leaves_for is not None for job in state.jobs.values())
    # A move loses the work since the job's last save, so the one that has just saved goes.
    for job in sorted(replicated, key=lambda job: -job.save.safe_at):
        replica, runner = _current_replica(job), state.runner_of(job)
        if not (replica and runner and room[replica.lab.campus] > 0 and _is_ready(job, state)):
            continue
        loss = state.clock.now - job.save.safe_at + 2 * job.size / replica.links[0].inward.budget
        if wanted <= 0 or loss >= min(queue.wait_of_last(wanted) / 2, state.tuning.exchange_loss_seconds):
            continue
        is_of_use = runner.takes_more and any(
            each.record.needs.within(job.record.needs) and runner.could_run(each.spec, each.record.needs)
            for each in waiting
        )
        if is_of_use:
            job.run.leaves_for = replica.lab.campus
            room[replica.lab.campus] -= 1
            wanted -= 1
            state.mark(job)


def _current_replica(job: Job) -> Host | None:
    replica = job.save.replica
    return (
        replica if replica and replica.in_touch and replica.has_copy(job.id, job.record.checkpoint) else None
    )


def _is_ready(job: Job, state: CampusState) -> bool:
    run = job.run
    is_idle = job.save.capture is None and not job.changing and run.leaves_for is None
    return is_idle and run.phase is RunPhase.RUNNING and state.clock.now >= run.stay_until
