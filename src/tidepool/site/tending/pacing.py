"""Tells a healthy runner when its next checkpoint is wanted."""

from math import ceil

from tidepool.model.host_messages import Due
from tidepool.model.job import Placement
from tidepool.policy.cadence import affordable_interval, is_modest, wanted_interval, weight_of
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job

RUSH_SPREAD = (0.1, 0.4)  # of the interval that a job's links could afford
RUSH_LEAD_SECONDS = 4.0  # for neighbours to get their copies
DRAFT_LINK_SHARE = 0.25  # of the runner's own link


def set_interval(job: Job, runner: Host, desk: Desk) -> None:
    tuning, asked = desk.tuning, job.spec.checkpoint_every
    job.slowed_by, job.affordable, job.draft_interval = None, 0.0, 0.0
    if job.pause_seconds is None:
        job.interval = min(asked or tuning.first_save_seconds, tuning.first_save_seconds)
        return
    hazard = desk.reliability.hazard(runner.name, desk.now)
    job.interval = wanted_interval(job.pause_seconds, hazard, asked, tuning)
    if job.route:
        tightest = max(job.route, key=lambda link: link.pressure)
        affordable = affordable_interval(weight_of(job.delta_size), tightest, tuning)
        if asked and asked < affordable and is_modest(job.delta_size / asked, job.route):
            affordable = asked
        job.affordable = affordable
        job.draft_interval = _draft_interval(job, runner, desk)
        if affordable > job.interval:
            job.interval, job.slowed_by = affordable, tightest


def _draft_interval(job: Job, runner: Host, desk: Desk) -> float:
    instance = job.instance_on(runner)
    if not (desk.broker_takes_drafts and instance and instance.can_draft) or runner.is_limited:
        return 0.0
    interval = max(job.interval, job.delta_size / (DRAFT_LINK_SHARE * runner.links[0].outward.budget))
    return interval if job.affordable > desk.tuning.draft_ratio * interval else 0.0


def _due_at(job: Job, desk: Desk) -> float:
    """The saves before a rush are shifted, so that the last of them is committed just ahead of it."""
    if job.draft_interval:
        return job.captured_at + job.draft_interval
    usual = job.safe_at + job.interval
    saved, asked = job.record.saved, job.spec.checkpoint_every
    if asked and saved and job.pause_seconds is None and saved.checkpoint.epoch == job.record.epoch:
        # If another controller saw that save, `safe_at` is only when this one met the job.
        usual = min(usual, saved.captured_at - desk.wall_offset + asked)
    rush = desk.rushes.next_after(desk.now)
    if rush > usual + 2 * job.interval or job.slowed_by:
        return usual
    # Jobs that weigh more on their links go earlier, and the small deltas fit in last.
    lead = RUSH_LEAD_SECONDS + 1.2 * job.commit_seconds
    lead += job.affordable * desk.random.uniform(*RUSH_SPREAD)
    span = rush - lead - job.safe_at
    if span < job.interval / 4 or job.saved_at < job.safe_at:
        return usual
    return job.safe_at + span / (ceil if job.spec.checkpoint_every else _nearest)(span / job.interval)


def _nearest(saves: float) -> int:
    return max(1, round(saves))


def order_next_save(job: Job, placement: Placement, runner: Host, desk: Desk, *, at_once: bool) -> None:
    number = job.record.next_number
    if job.due == (placement.epoch, number, at_once):
        return
    job.due = (placement.epoch, number, at_once)
    set_interval(job, runner, desk)
    after = 0.0 if at_once else max(0.0, _due_at(job, desk) - desk.now)
    desk.order(runner, Due(job.id, placement.epoch, number, after, job.draft_interval or job.interval))
