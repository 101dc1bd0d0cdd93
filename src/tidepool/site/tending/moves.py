"""Whether a healthy job should leave its host, and where it would be no better off."""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job

DRAIN_PATIENCE_SECONDS = 120.0
FRESH_SECONDS = 1.0


class Move(NamedTuple):
    why: str
    no_better: Callable[[Host], bool]
    saved_after: float  # it sets out from a checkpoint that was captured no earlier
    patience: float = 0.0  # how long its copy may take to reach another campus


def leave_at(job: Job, host: Host, desk: Desk) -> float:
    """When the job should quit the host's lab. Each job has its own time, so that the link keeps up."""
    return host.lab.closes - desk.tuning.evacuate_seconds * (0.3 + 0.7 * job.turn)


def wanted_move(job: Job, runner: Host, desk: Desk) -> Move | None:
    if desk.now < job.stay_until:
        return None
    since, lab = desk.now if job.moving_since is None else job.moving_since, runner.lab
    if runner.drained:
        return Move("moved off a drained host", lambda host: False, since, DRAIN_PATIENCE_SECONDS)
    if desk.now >= leave_at(job, runner, desk):
        return Move(
            f"moved before {lab.name} closed", lambda host: host.lab.closes <= lab.closes < inf, since
        )
    if not _is_better_abroad(job, desk):
        return None
    # An extra save is what this uplink cannot afford, so the move follows one that was made anyway.
    if job.moving_since is None and desk.now - job.saved_at >= FRESH_SECONDS:
        return None
    why = "moved to a campus that can save it more often"
    return Move(why, lambda host: host.local, min(since, job.safe_at))


def _is_better_abroad(job: Job, desk: Desk) -> bool:
    too_thin = job.slowed_by is desk.fleet.uplink.outward and job.interval > desk.tuning.thin_interval_seconds
    is_booked = job.attempt is not None and not job.attempt.host.local  # so that slot is no longer free
    has_slot = (each.has_slot_for(job.spec, job.record.needs) for each in job.targets if not each.local)
    return too_thin and (is_booked or any(has_slot))
