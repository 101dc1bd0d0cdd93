"""Says when a job's next capture is due, and whether it must be saved or may stay a draft.

Captures come at the interval at which the job loses least, given all that one costs it. Saves come no faster
than its links and its holders' disks can bear, and drafts in a peer's memory fill the time between them.
"""

from math import inf

from tidepool.model.host_messages import Due
from tidepool.model.job import SaveCost
from tidepool.policy.cadence import (
    affordable_interval,
    is_modest,
    share_lost,
    use_of_allowance,
    wanted_interval,
    weight_of,
)
from tidepool.policy.links import path
from tidepool.policy.reliability import Reliability
from tidepool.policy.timetable import DAY
from tidepool.site.fleet import Host
from tidepool.site.job import Capture, Job
from tidepool.site.state import CampusState


class Pacer:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._reliability = Reliability(state.clock.now, state.tuning)

    def lending_changed(self, host: Host, is_lent: bool, *, was_stopped: bool) -> None:
        now, is_its_own = self._state.clock.now, not self._state.detector.is_in_grace()
        if is_lent:
            self._reliability.arrived(host.name, now)
        else:
            self._reliability.left(host.name, now, its_own_doing=is_its_own, was_stopped=was_stopped)

    def runner_changed(self, job: Job) -> None:
        job.pace.draft_interval = 0.0

    def repeat_order(self, job: Job) -> None:
        """Its runner may have missed the last."""
        job.pace.ordered = None

    def captured(self, job: Job, capture: Capture, runner: Host, *, is_draft: bool) -> None:
        pace, proposal = job.pace, capture.proposal
        pace.captured_at = capture.at
        cost = proposal.cost or SaveCost(proposal.pause_seconds)
        if job.record.saved is None:  # a first capture copies everything, so its pause says nothing
            pace.cost_seconds = cost.own + cost.restart or None
            return
        # It falls at once and rises slowly, since an instance's second pause is several times the later ones.
        pace.cost_seconds = min(cost.seconds, ((pace.cost_seconds or cost.seconds) + cost.seconds) / 2)
        if not (is_draft and pace.delta_size):
            pace.delta_size, pace.changed_size = proposal.delta_size, proposal.changed or proposal.delta_size
            self.route(job, runner)

    def route(self, job: Job, runner: Host | None) -> None:
        """Enter the job's saves on the links that they will cross, on their way to its holders."""
        pace, holders = job.pace, job.save.holders
        for link in pace.route:
            link.weight = max(0.0, link.weight - pace.weight)
            link.savers -= 1
        route = [host.wear for host in holders if host.wear]
        if runner:
            for sender, holder in zip((runner, *holders), holders, strict=False):
                route += path(sender, holder)
        pace.route, pace.route_from = route, runner
        # A first copy that weighed nothing would make its holders' labs look idle, and draw every other.
        size = pace.delta_size if job.record.saved else job.size
        crossing = pace.draft_interval if pace.draft_interval and pace.drafts_leave_lab else pace.interval
        pace.weight = weight_of(size) * use_of_allowance(pace.affordable, crossing)
        for link in route:
            link.weight += pace.weight
            link.savers += 1
        self._enter_on_disks(job)

    def _enter_on_disks(self, job: Job) -> None:
        pace, tuning = job.pace, self._state.tuning
        for disk in pace.disks:
            disk.weight = max(0.0, disk.weight - pace.disk_weight)
        pace.disks = [host.disk for host in job.save.holders]
        pace.disk_weight = weight_of(pace.changed_size)
        for disk in pace.disks:
            disk.budget = tuning.daily_save_bytes / DAY
            disk.weight += pace.disk_weight

    def order_next(self, job: Job, epoch: int, runner: Host, *, at_once: bool, whole: bool) -> None:
        pace, number = job.pace, job.record.next_number
        order = (epoch, number, at_once, whole, self._state.clock.reached(job.save.no_drafts_until))
        if pace.ordered == order:
            return
        pace.ordered = order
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
        if (cost := self._whole_cost(job, runner)) is None:
            pace.interval = min(asked or tuning.first_save_seconds, tuning.first_save_seconds)
            return
        hazard = self._reliability.hazard(runner.name, self._state.clock.now)
        pace.interval = wanted = wanted_interval(cost, hazard, asked, tuning)
        if not pace.route:
            return
        tightest = max(pace.route, key=lambda link: link.pressure)
        affordable = affordable_interval(weight_of(pace.delta_size), tightest, tuning)
        if asked and asked < affordable and is_modest(pace.delta_size / asked, pace.route):
            affordable = asked
        pace.affordable = affordable
        if affordable > wanted:
            pace.interval, pace.slowed_by = affordable, tightest
        sparing = pace.disk_weight * max((disk.pressure for disk in pace.disks), default=0.0)
        pace.interval = max(pace.interval, min(sparing, asked or sparing))
        if not runner.is_limited and self._state.clock.now >= job.save.no_drafts_until:
            self._set_draft_interval(job, runner, wanted, cost)

    def _set_draft_interval(self, job: Job, runner: Host, wanted: float, cost: float) -> None:
        """Drafts fill the time between saves, if they gain more than their rescue takes after a loss."""
        pace, tuning = job.pace, self._state.tuning
        interval = max(wanted, pace.delta_size / (tuning.draft_link_share * runner.links[0].outward.budget))
        # A lab may go all at once, so they leave it if its link can bear that.
        pace.drafts_leave_lab = pace.affordable <= interval or runner.lab.in_touch < 2
        if pace.drafts_leave_lab:
            interval = max(interval, pace.affordable)
        hazard = 2 * cost / wanted**2  # or the one that its owner's own choice of interval implies
        rescue = pace.delta_size / min(link.budget for link in pace.route)
        gain = share_lost(pace.interval, cost, hazard) - share_lost(interval, cost, hazard) - hazard * rescue
        if interval < pace.interval and gain > tuning.least_draft_gain:
            pace.draft_interval = interval

    def _whole_cost(self, job: Job, runner: Host) -> float | None:
        """What a checkpoint takes from the job, if that is known yet."""
        pace, tuning, saved = job.pace, self._state.tuning, job.record.saved
        measured = pace.cost_seconds
        if measured is None and saved and saved.cost and saved.checkpoint.number > 1:
            measured = saved.cost.seconds  # another controller saw it
        if measured is None:
            return None
        is_crowded = runner.offer and runner.offer.slots > 1 and not runner.room.free.cores
        cpu = tuning.cpu_seconds_a_save + tuning.cpu_seconds_a_gigabyte * pace.delta_size / 1e9
        return measured + tuning.save_cost_seconds + (cpu if is_crowded else 0.0)

    def _due_at(self, job: Job) -> float:
        pace, saved, asked = job.pace, job.record.saved, job.spec.checkpoint_every
        if pace.draft_interval:
            return pace.captured_at + pace.draft_interval
        due = job.save.safe_at + pace.interval
        if asked and saved and pace.captured_at == -inf and saved.checkpoint.epoch == job.record.epoch:
            # If another controller saw that save, `safe_at` is only when this one met the job.
            return min(due, saved.captured_at - self._state.clock.wall_offset + asked)
        return due
