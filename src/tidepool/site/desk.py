"""The state that the parts of a campus's core share, and the only ways in which they speak."""

import heapq
from collections import deque
from collections.abc import Iterable
from math import inf
from random import Random

from tidepool.model.host_messages import Abort, JobOrder, JobReport
from tidepool.model.ids import CampusName, HostName, JobId
from tidepool.model.job import Checkpoint, JobState
from tidepool.model.site_messages import Action, Book, CampusRequest, Change, Heard, Invite, Note, Tell
from tidepool.model.spec import Resources
from tidepool.policy.doubts import Doubts
from tidepool.policy.links import Plans
from tidepool.policy.reliability import Reliability
from tidepool.policy.rushes import Rushes
from tidepool.policy.timetable import Timetable
from tidepool.policy.tuning import Tuning
from tidepool.site.fleet import Fleet, Host
from tidepool.site.health import Health
from tidepool.site.job import Job

RETRY_SECONDS = 3.0  # whatever crosses the broker to another campus may be lost, and is repeated this often
LEASE_SECONDS = 4 * RETRY_SECONDS


class Desk:
    def __init__(self, campus: CampusName, tuning: Tuning, random: Random, now: float) -> None:
        self.tuning = tuning
        self.random = random
        self.now = now
        self.wall_offset = 0.0  # the wall clock less `now`
        self.leader_offset: float | None = None  # the same for the leader's, less its last message's delay
        self.fleet = Fleet(campus, Plans(()))
        self.health = Health(self.fleet, tuning)
        self.reliability = Reliability(now)
        self.timetable = Timetable(self.fleet.plans)
        self.rushes = Rushes()
        self.jobs: dict[JobId, Job] = {}
        self.present: dict[JobId, dict[Host, None]] = {}  # the hosts that have a holding of each job
        self.watchers: dict[Host, dict[Job, None]] = {}
        self.doubts = Doubts(tuning, now)
        self.broker_takes_drafts = False

        self.to_hosts: list[tuple[HostName, JobOrder]] = []
        self.to_broker: list[CampusRequest] = []
        self.unpublished: dict[Host, None] = {}
        self.stirred: dict[Job, None] = {}  # jobs to look at again before anything is sent
        self.slot_freed = False
        self.slots_freed_at: deque[float] = deque(maxlen=20)
        self._timers: list[tuple[float, JobId]] = []

    @property
    def unsettled(self) -> bool:
        return self.now < self.doubts.settled_at

    def order(self, host: Host, order: JobOrder) -> None:
        if not host.in_touch:
            if host.local and isinstance(order, Abort):
                host.missed_aborts.append(order)
            return
        if host.local:
            self.to_hosts.append((host.name, order))
        else:
            self.to_broker.append(Tell(host.name, order, self.fleet.campus))

    def invite(self, job: Job) -> None:
        """Lets the host that was asked for a candidate read the job's inputs and software."""
        if job.attempt and job.attempt.asked_at is not None and job.spec.bundles():
            self.to_broker.append(Invite(job.attempt.host.name, job.id))

    def report_abroad(self, host: Host, report: JobReport) -> None:
        self.to_broker.append(Heard(host.name, report))

    def change(self, job: Job, action: Action) -> None:
        assert not job.changing, job.id
        job.changing = True
        self.to_broker.append(Change(job.id, job.record.version, action))

    def note(self, job: Job, state: JobState, code: str = "", reason: str = "") -> None:
        record = job.record
        if job.changing or (record.state, record.reason) == (state, reason):
            return
        lost_seconds = None
        runner = self.fleet.hosts[record.runner.host] if record.runner else None
        if runner and not runner.in_touch and state is not JobState.RUNNING:  # as behind a cut-off
            lost_seconds = self.now - runner.since
        self.change(job, Note(state, reason, code=code, lost_seconds=lost_seconds))

    def book(self, host: Host, job: JobId, needs: Resources) -> None:
        if not host.local:
            self.to_broker.append(Tell(host.name, Book(job, needs)))
        if job not in host.bookings:
            host.bookings[job] = needs
            self.host_changed(host)

    def unbook(self, host: Host, job: JobId) -> None:
        if host.bookings.pop(job, None):
            self.host_changed(host)

    def host_changed(self, host: Host) -> None:
        was_free = host.counted[1]
        is_free = self.fleet.recount(host)
        self.slot_freed |= is_free
        if was_free and not is_free:  # the jobs that would have been restored on it want another holder
            self.stirred.update((self.jobs[job], None) for job in host.target_of)
        if host.local:
            if is_free and not was_free:
                self.slots_freed_at.append(self.now)
            self.unpublished[host] = None

    def watch(self, job: Job, host: Host) -> None:
        if host not in job.watched:
            job.watched[host] = None
            self.watchers.setdefault(host, {})[job] = None

    def stir_watchers(self, host: Host) -> None:
        self.stirred.update(self.watchers.get(host, {}))

    def named(self, names: Iterable[HostName]) -> list[Host]:
        return [self.fleet.hosts[name] for name in names]

    def sources(self, job: Job, checkpoint: Checkpoint) -> list[Host]:
        """The hosts in touch that have vouched for the checkpoint."""
        return [h for h in self.present.get(job.id, ()) if h.in_touch and h.has_copy(job.id, checkpoint)]

    def wake(self, job: Job, at: float) -> None:
        if at < job.wake_at:
            job.wake_at = at
            heapq.heappush(self._timers, (at, job.id))

    @property
    def next_wake(self) -> float:
        return self._timers[0][0] if self._timers else inf

    def ring_timers(self) -> None:
        while self._timers and self._timers[0][0] <= self.now:
            at, job_id = heapq.heappop(self._timers)
            job = self.jobs.get(job_id)
            if job and job.wake_at == at:
                job.wake_at = inf
                self.stirred[job] = None
