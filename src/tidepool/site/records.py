"""Takes in the ledger's word on jobs, and passes it to the hosts that it concerns."""

import logging
from operator import attrgetter

from tidepool.model.host_messages import Holding, News, Phase
from tidepool.model.job import FINAL_STATES, JobRecord, JobState, Stamp
from tidepool.model.site_messages import JobNews
from tidepool.site.attendance import Attendance
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.tending import Tending

REST_SECONDS = 1.0  # after a refusal that the record does not explain

log = logging.getLogger(__name__)
_for_hosts = attrgetter("saved", "runner", "trial", "campus")


class Records:
    def __init__(self, desk: Desk, attendance: Attendance, tending: Tending) -> None:
        self._desk = desk
        self._attendance = attendance
        self._tending = tending
        self.stamp = Stamp(0, "", "")

    def take_all(self, everything: tuple[JobNews, ...]) -> None:
        desk = self._desk
        ours = {news.record.id for news in everything}
        for job in [job for job in desk.jobs.values() if job.id not in ours]:
            self._forget(job)
        for news in everything:
            self.take(news)
        for job in desk.jobs.values():
            job.changing = False
            desk.invite(job)
            desk.stirred[job] = None

    def take(self, news: JobNews) -> None:
        desk, record = self._desk, news.record
        ours = record.campus == desk.fleet.campus and not record.is_settled
        job = desk.jobs.get(record.id)
        if job is None:
            if ours and news.spec:
                self._adopt(Job(record, news.spec, desk.now))
            return
        if record.version > job.record.version:
            self._update(job, record)
            if not ours:
                self._forget(job)
                return
        elif job.changing and news.answers == job.record.version:
            job.changing = False
            job.rest_until = desk.now + REST_SECONDS
            if news.refusal:
                log.warning("A change to job %s was refused: %s", job.id, news.refusal)
        desk.stirred[job] = None

    def heard(self, job: Job, host: Host, holding: Holding, *, greeting: bool) -> None:
        """Learn from a host's report, and tell it the record if it seems not to know it."""
        desk, record, instance = self._desk, job.record, holding.instance
        desk.watch(job, host)
        behind = greeting or not (host.local or instance)
        if instance and record.runner and instance.ticket == record.runner.ticket:
            behind |= instance.phase is Phase.READY
            if instance.epoch and job.started_at is None:
                job.started_at = desk.now - instance.ran_seconds
                saved_since = record.saved is not None and record.saved.checkpoint.epoch == instance.epoch
                job.safe_at = desk.now if saved_since else job.started_at
            elif instance.epoch:
                job.follow_clock(instance.ran_seconds, desk.now)
        elif instance:
            on_trial = record.trial is not None and instance.ticket == record.trial.ticket
            behind |= not instance.epoch if on_trial else bool(instance.epoch)
        if behind and (instance or holding.copies):
            self.tell(job, host)

    def tell(self, job: Job, host: Host) -> None:
        self._desk.order(host, News(job.id, job.record, self.stamp))

    def _adopt(self, job: Job) -> None:
        desk = self._desk
        desk.jobs[job.id] = job
        desk.stirred[job] = None
        self._watch_named(job)
        for host in list(desk.present.get(job.id, ())):
            desk.unbook(host, job.id)
            self.heard(job, host, host.holdings[job.id], greeting=True)

    def _update(self, job: Job, record: JobRecord) -> None:
        desk, old = self._desk, job.record
        job.record, job.changing = record, False
        if record.checkpoint != old.checkpoint:
            job.safe_at, job.saved_at = job.captured_at if job.proposal else desk.now, desk.now
            job.commit_seconds = job.saved_at - job.safe_at
            job.proposal, job.trial_failed = None, False
            desk.health.saved(job)
        if record.draft != old.draft:
            is_ours = job.proposal is not None and job.proposal.checkpoint == record.draft
            job.draft, job.drafted_at = job.proposal if is_ours else None, job.captured_at
            job.proposal = None
        if record.runner != old.runner:
            promoted = old.trial is not None and old.trial == record.runner
            job.safe_at = (promoted and job.trial_started_at) or desk.now
            job.started_at = job.started_before = job.safe_at if record.runner else None
            job.proposal = job.moving_since = job.lost_at = None
            job.trial_failed, job.draft_interval = False, 0.0
        if record.trial != old.trial:
            job.trial_started_at = desk.now if record.trial else None
        attempt = job.attempt
        if attempt and any(p and p.ticket == attempt.ticket for p in (record.runner, record.trial)):
            job.attempt = None
        self._watch_named(job)
        for host in desk.present.get(job.id, ()):
            if _concerns(host.holdings[job.id], old, record):
                self.tell(job, host)

    def _watch_named(self, job: Job) -> None:
        desk, record = self._desk, job.record
        placed = [placement.host for placement in (record.runner, record.trial) if placement]
        for host in desk.named([*placed, *record.possible_holders]):
            desk.watch(job, host)

    def _forget(self, job: Job) -> None:
        desk = self._desk
        self._tending.forget(job)
        if job.record.runner:
            desk.health.left_campus(job, desk.now)
        if job.record.state is not JobState.QUEUED:
            desk.health.forget(job)
        del desk.jobs[job.id]
        for host in job.watched:
            del desk.watchers[host][job]
        for host in list(desk.present.get(job.id, ())):
            holding = host.holdings[job.id]
            empty = not (holding.instance or holding.copies)
            if not host.local or empty or (job.record.is_settled and host.in_touch):
                self._attendance.forget_holding(host, job.id)
            elif job.record.campus != desk.fleet.campus and host.in_touch:
                desk.report_abroad(host, holding)


def _concerns(holding: Holding, old: JobRecord, new: JobRecord) -> bool:
    if new.state in FINAL_STATES and (new.is_settled or old.state is not new.state):
        return True
    if _for_hosts(old) != _for_hosts(new):
        return holding.instance is not None or not all(map(old.has_outlived, holding.copies))
    has_either = old.draft in holding.copies or new.draft in holding.copies
    return old.draft != new.draft and (holding.instance is not None or has_either)
