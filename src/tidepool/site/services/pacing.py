"""Says when a job's next capture is due, and whether it must be saved or may stay a draft."""

from tidepool.model.host_messages import Due
from tidepool.policy.cadence import (
    affordable_interval,
    is_modest,
    use_of_allowance,
    wanted_interval,
    weight_of,
)
from tidepool.policy.links import path
from tidepool.policy.reliability import Reliability
from tidepool.site.fleet import Host
from tidepool.site.job import Capture, Job
from tidepool.site.state import CampusState


class Pacer:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._reliability = Reliability(state.clock.now)

    def host_arrived(self, host: Host) -> None:
        self._reliability.arrived(host.name, self._state.clock.now)

    def host_left(self, host: Host) -> None:
        state = self._state
        self._reliability.left(host.name, state.clock.now, its_own_doing=not state.detector.is_in_grace())

    def runner_changed(self, job: Job) -> None:
        job.pace.draft_interval = 0.0

    def repeat_order(self, job: Job) -> None:
        """Its runner may have missed the last."""
        job.pace.ordered = None

    def captured(self, job: Job, capture: Capture, runner: Host, *, is_draft: bool) -> None:
        pace, proposal = job.pace, capture.proposal
        pace.captured_at = capture.at
        if job.record.saved is None:
            return  # a first capture copies everything, and says nothing of those to come
        known = proposal.pause_seconds if pace.pause_seconds is None else pace.pause_seconds
        pace.pause_seconds = (known + proposal.pause_seconds) / 2
        if not is_draft:
            pace.delta_size = proposal.delta_size
            self.route(job, runner)

    def route(self, job: Job, runner: Host | None) -> None:
        """Enter the job's saves on the links that they will cross, on their way to its holders."""
        pace, holders = job.pace, job.save.holders
        for link in pace.route:
            link.weight = max(0.0, link.weight - pace.weight)
            link.savers -= 1
        route = [host.wear for host in (runner, *holders) if host and host.wear]
        if runner:
            for sender, holder in zip((runner, *holders), holders, strict=False):
                route += path(sender, holder)
        pace.route, pace.route_from = route, runner
        # A first copy that weighed nothing would make its holders' labs look idle, and draw every other.
        size = pace.delta_size if job.record.saved else job.size
        pace.weight = weight_of(size) * use_of_allowance(pace.affordable, pace.interval)
        for link in route:
            link.weight += pace.weight
            link.savers += 1

    def order_next(self, job: Job, epoch: int, runner: Host, *, at_once: bool, whole: bool) -> None:
        pace, number = job.pace, job.record.next_number
        if pace.ordered == (epoch, number, at_once, whole):
            return
        pace.ordered = (epoch, number, at_once, whole)
        self._set_interval(job, runner)
        after = 0.0 if at_once else max(0.0, self._due_at(job) - self._state.clock.now)
        self._state.order(
            runner, Due(job.id, epoch, number, after, pace.draft_interval or pace.interval, whole)
        )

    def may_stay_draft(self, job: Job, capture: Capture) -> bool:
        """A save is put off while its links are busy, so that it does not grow old in their queue."""
        pace, tuning = job.pace, self._state.tuning
        if not (pace.draft_interval and pace.route):
            return False
        deltas_owed = max(link.owed_bytes for link in pace.route) / max(1, capture.proposal.delta_size)
        due = tuning.earliest_save + min(tuning.save_delay_per_delta * deltas_owed, tuning.longest_save_delay)
        return capture.at - job.save.safe_at < due * pace.interval

    def save_due_at(self, job: Job) -> float:
        """When its latest draft is to be saved, if no newer capture has been."""
        tuning, pace = self._state.tuning, job.pace
        latest = tuning.earliest_save + tuning.longest_save_delay
        return job.save.safe_at + latest * pace.interval + 2 * pace.draft_interval

    def _set_interval(self, job: Job, runner: Host) -> None:
        pace, tuning, asked = job.pace, self._state.tuning, job.spec.checkpoint_every
        pace.slowed_by, pace.affordable, pace.draft_interval = None, 0.0, 0.0
        if pace.pause_seconds is None:
            pace.interval = min(asked or tuning.first_save_seconds, tuning.first_save_seconds)
            return
        hazard = self._reliability.hazard(runner.name, self._state.clock.now)
        pace.interval = wanted_interval(pace.pause_seconds, hazard, asked, tuning)
        if not pace.route:
            return
        tightest = max(pace.route, key=lambda link: link.pressure)
        affordable = affordable_interval(weight_of(pace.delta_size), tightest, tuning)
        if asked and asked < affordable and is_modest(pace.delta_size / asked, pace.route):
            affordable = asked
        pace.affordable = affordable
        drafts = max(
            pace.interval, pace.delta_size / (tuning.draft_link_share * runner.links[0].outward.budget)
        )
        if affordable > tuning.draft_ratio * drafts and not runner.is_limited:
            pace.draft_interval = drafts
        if affordable > pace.interval:
            pace.interval, pace.slowed_by = affordable, tightest

    def _due_at(self, job: Job) -> float:
        pace, saved, asked = job.pace, job.record.saved, job.spec.checkpoint_every
        if pace.draft_interval:
            return pace.captured_at + pace.draft_interval
        due = job.save.safe_at + pace.interval
        if asked and saved and pace.pause_seconds is None and saved.checkpoint.epoch == job.record.epoch:
            # If another controller saw that save, `safe_at` is only when this one met the job.
            return min(due, saved.captured_at - self._state.clock.wall_offset + asked)
        return due
