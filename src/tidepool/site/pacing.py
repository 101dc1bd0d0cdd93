"""Tells a healthy runner when its next checkpoint is wanted."""

from tidepool.model.host_messages import Due
from tidepool.model.job import Placement
from tidepool.policy.cadence import affordable_interval, wanted_interval
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job


def set_interval(job: Job, runner: Host, desk: Desk) -> None:
    tuning, asked = desk.tuning, job.spec.checkpoint_every
    job.slowed_by = None
    if job.pause_seconds is None:
        job.interval = min(asked or tuning.first_save_seconds, tuning.first_save_seconds)
        return
    hazard = desk.reliability.hazard(runner.name, desk.now)
    job.interval = wanted_interval(job.pause_seconds, hazard, asked, tuning)
    if job.route:
        tightest = max(job.route, key=lambda link: link.pressure)
        affordable = affordable_interval(job.weight, tightest, tuning)
        if affordable > job.interval:
            job.interval, job.slowed_by = affordable, tightest


def order_next_save(job: Job, placement: Placement, runner: Host, desk: Desk, *, at_once: bool) -> None:
    saved = job.record.saved
    number = saved.checkpoint.number + 1 if saved else 1
    if job.due == (placement.epoch, number, at_once):
        return
    job.due = (placement.epoch, number, at_once)
    set_interval(job, runner, desk)
    after = 0.0 if at_once else max(0.0, job.safe_at + job.interval - desk.now)
    desk.order(runner, Due(job.id, placement.epoch, number, after, job.interval))
