"""Ask a job that its links hold back for a checkpoint only when they are clear, so that none waits."""

from math import inf

from tidepool.model.host_messages import Due
from tidepool.model.job import Placement
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending import pacing, tending

CLEAR_DELTAS = 2.0  # a link is clear while it owes no more than this many of the job's deltas
LONGEST_WAIT_SHARE = 0.4  # of the job's interval
LOOK_AGAIN_SHARE = 0.015

_ripe_at: dict[str, float] = {}


def install() -> None:
    setattr(tending, "order_next_save", order_next_save)  # noqa: B010


def order_next_save(job: Job, placement: Placement, runner: Host, desk: Desk, *, at_once: bool) -> None:
    ordered = job.due
    pacing.order_next_save(job, placement, runner, desk, at_once=at_once)
    assert job.due
    epoch, number, _ = job.due
    if job.due != ordered:
        _ripe_at[job.id] = job.safe_at + job.interval if job.slowed_by and not at_once else inf
        if _ripe_at[job.id] < inf:
            latest = _ripe_at[job.id] + job.interval * LONGEST_WAIT_SHARE
            desk.order(runner, Due(job.id, epoch, number, max(0.0, latest - desk.now), job.interval))
    if desk.now < _ripe_at[job.id]:
        desk.wake(job, _ripe_at[job.id])
    elif any(link.owed_bytes > CLEAR_DELTAS * job.delta_size for link in job.route):
        desk.wake(job, desk.now + job.interval * LOOK_AGAIN_SHARE * desk.random.uniform(0.5, 1.5))
    else:
        _ripe_at[job.id] = inf
        desk.order(runner, Due(job.id, epoch, number, 0.0, job.interval))
