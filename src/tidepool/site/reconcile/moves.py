"""Whether a healthy job should leave its host, and where it would be no better off."""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from tidepool.model.reasons import GAVE_ITS_SLOT
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.services.health import doubled
from tidepool.site.state import CampusState


class Move(NamedTuple):
    why: str
    no_better: Callable[[Host], bool]
    saved_after: float  # it sets out from a checkpoint that was captured no earlier
    patience: float = 0.0  # how long its copy may take to reach another campus


def leave_at(job: Job, host: Host, state: CampusState) -> float:
    """When the job should quit the host's lab. Each job has its own time, so that the link keeps up."""
    return host.lab.closes - state.tuning.evacuate_seconds * (0.3 + 0.7 * job.turn)


def wanted_move(job: Job, runner: Host, state: CampusState) -> Move | None:
    clock, run, lab = state.clock, job.run, runner.lab
    since = clock.now if run.move_after is None else run.move_after
    may_try, is_closing = clock.now >= run.stay_until, clock.reached(leave_at(job, runner, state))

    def closes_too(host: Host) -> bool:
        return host.lab.closes <= lab.closes < inf

    def is_elsewhere(host: Host) -> bool:
        return host.lab.campus != run.leaves_for or host.lab.closes < clock.now + state.tuning.closing_seconds

    if run.leaves_for:
        return Move(GAVE_ITS_SLOT, is_elsewhere, job.save.safe_at, state.tuning.quick_move_seconds)
    if may_try and runner.drained:
        return Move(
            "moved off a drained host", lambda host: False, since, state.tuning.drain_patience_seconds
        )
    if is_closing:
        why = f"moved before {lab.name} closed"
        has_slot = any(each.free and each.closes > lab.closes for each in state.fleet.home_labs)
        if may_try and (has_slot or run.candidate):
            return Move(why, closes_too, since)
        at = _last_save_at(job, runner, state)  # it has nowhere to go, and so loses only the work after this
        return Move(why, closes_too, at) if job.save.safe_at < at and clock.reached(at) else None
    return None


def give_up_at(job: Job, runner: Host, move: Move, state: CampusState) -> float:
    """A job is not saved while it moves. Each try gets longer, so that a slow move still arrives."""
    tuning, ends = state.tuning, [runner, *([job.run.candidate.host] if job.run.candidate else [])]
    copy_seconds = 2 * job.size / min(host.links[0].inward.budget for host in ends)
    allowed = doubled(tuning.move_seconds, job.run.late_moves + 1, tuning.longest_move_seconds)
    began, last_save_at = max(job.save.saved_at, move.saved_after), _last_save_at(job, runner, state)
    is_doubtful = job.run.late_moves > 0 and began < last_save_at  # so it must not cost the last save
    return min(began + copy_seconds + allowed, last_save_at if is_doubtful else inf)


def _last_save_at(job: Job, runner: Host, state: CampusState) -> float:
    """Early enough for all the lab's jobs to get a delta like its own out. So large ones go first."""
    lab, delta = runner.lab, job.pace.delta_size or job.size
    crowd = min((lab.slots - lab.free_slots) * delta / lab.link.outward.budget, state.tuning.evacuate_seconds)
    alone = 3 * delta / runner.links[0].outward.budget + state.tuning.stay_seconds / 2
    return lab.closes - alone - crowd * (0.3 + 0.7 * job.turn)
