"""What a campus's core knows, the only ways in which it speaks, and its queue of jobs to reconcile."""

import heapq
from collections.abc import Iterable, Iterator
from math import inf
from random import Random

from msgspec.structs import replace

from tidepool.model.host_messages import Abort, JobOrder, JobReport
from tidepool.model.ids import CampusName, HostName, JobId
from tidepool.model.job import Checkpoint, JobRecord, JobState, Stamp
from tidepool.model.notes import can_be_said, with_note
from tidepool.model.reasons import NO_HOLDERS
from tidepool.model.site_messages import Action, Book, CampusRequest, Change, Heard, Invite, Note, Tell
from tidepool.model.spec import Resources
from tidepool.policy.bandwidth import LinkScheduler
from tidepool.policy.links import Plans
from tidepool.policy.tuning import Tuning
from tidepool.site.ahead import needs_no_ledger
from tidepool.site.clock import Clock
from tidepool.site.fleet import Fleet, Host
from tidepool.site.job import Job
from tidepool.site.services.detector import FailureDetector
from tidepool.site.services.health import Health
from tidepool.site.services.reach import Reach
from tidepool.site.services.speeds import Speeds

STALE_DEADLINES = 1000
REMARK_SECONDS = 0.5  # at most, for which those of a restore wait to share its claim's write


class CampusState:
    def __init__(self, campus: CampusName, tuning: Tuning, random: Random, now: float) -> None:
        self.tuning = tuning
        self.random = random
        self.clock = Clock(now)
        self.leader_offset: float | None = None  # the leader's wall clock less ours, less a message's delay
        self.stamp = Stamp(0, "", "")  # of the broker's latest word
        self.line_key = ""  # see `Assign`
        self.takes_remarks = False  # likewise
        self.is_alone = False  # it has had no broker for some time, and goes on without
        self.own_changes: list[tuple[Job, Action]] = []  # which it then makes itself
        self.fleet = Fleet(campus, Plans(()))
        self.detector = FailureDetector(self.clock, self.fleet, tuning)
        self.health = Health(self.clock, self.fleet, tuning)
        self.reach = Reach(self.clock, self.fleet, random)
        self.speeds = Speeds(self.clock)
        self.links = LinkScheduler(tuning)
        self.jobs: dict[JobId, Job] = {}
        self.present: dict[JobId, dict[Host, None]] = {}  # the hosts that have a holding of each job
        self.watchers: dict[Host, dict[Job, None]] = {}

        self.to_hosts: list[tuple[HostName, JobOrder]] = []
        self.to_broker: list[CampusRequest] = []
        self.remarks: dict[Job, list[tuple[Note, float]]] = {}  # yet to be sent, with when each was made
        self._remarks_due = inf
        self.unpublished: dict[Host, None] = {}
        self.dirty: dict[Job, None] = {}  # to be reconciled before anything is sent
        self.has_free_slot = False  # one may have come free since waiting jobs were last offered them
        self.freed: dict[Host, None] = {}  # the hosts that have gained room since then
        self._deadlines: list[tuple[float, JobId]] = []

    # What is known

    @property
    def wall_offset(self) -> float:
        """From our clock to the times in records."""
        return self.clock.wall_offset if self.leader_offset is None else self.leader_offset

    def named(self, names: Iterable[HostName]) -> list[Host]:
        return [self.fleet.hosts[name] for name in names]

    def runner_of(self, job: Job) -> Host | None:
        return self.fleet.hosts[job.record.runner.host] if job.record.runner else None

    def holders(self, job: Job, checkpoint: Checkpoint) -> list[Host]:
        """The hosts in touch that have vouched for the checkpoint."""
        return [h for h in self.present.get(job.id, ()) if h.in_touch and h.has_copy(job.id, checkpoint)]

    def sources(self, job: Job, checkpoint: Checkpoint) -> list[Host]:
        """Those, and the hosts that have it only in memory."""
        return [h for h in self.present.get(job.id, ()) if h.in_touch and h.can_send(job.id, checkpoint)]

    def lacks_exporter(self, job: Job) -> bool:
        """An export is wanted, and its holders are reclaimed, full or cut off. They still serve a copy."""
        saved = job.record.saved
        holders = self.holders(job, saved.checkpoint) if saved and job.record.export else []
        return bool(holders) and not any(map(job.may_export, holders))

    # What is said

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
        """Lets the host that was asked for a candidate read the job's inputs, software and row."""
        candidate = job.run.candidate
        if candidate and candidate.asked_at is not None and (job.spec.bundles() or job.spec.table):
            self.to_broker.append(Invite(candidate.host.name, job.id))

    def forward(self, host: Host, report: JobReport) -> None:
        """To the campus that looks after the job."""
        self.to_broker.append(Heard(host.name, report))

    def change(self, job: Job, action: Action) -> None:
        assert not job.changing, job.id
        if not self.is_alone:
            job.changing = True
            self._send_remarks(job)
            self.to_broker.append(Change(job.id, job.record.version, action, job.author))
        elif needs_no_ledger(action):  # any other is decided again once there is a broker
            self.change_ahead(job, action)

    def change_ahead(self, job: Job, action: Action) -> None:
        """Of the ledger, which then gets it in a `CatchUp`."""
        job.changing = True
        self.own_changes.append((job, action))

    def note(self, job: Job, shown: JobState, code: str = "", reason: str = "") -> None:
        """Nearly always as a remark, which holds up nothing."""
        record = job.noted
        is_said = record.state is shown and record.reason == reason
        if job.changing or self.is_alone or (is_said and (not record.is_cut_off or self.is_cut_off(job))):
            return
        runner, lost_seconds = self.runner_of(job), None
        if runner and not runner.in_touch and shown is not JobState.RUNNING:  # as behind a cut-off
            lost_seconds = self.clock.now - runner.since
        elif runner and shown is JobState.RESTORING and not job.trial and job.run.stopped_at < inf:
            lost_seconds = max(0.0, self.clock.now - job.run.stopped_at)
        note = Note(shown, reason, False, code, lost_seconds, self.is_cut_off(job))
        noted = with_note(record, note, self.clock.now + self.wall_offset)
        if noted == record or not can_be_said(record, shown):
            return
        if not self.takes_remarks or _needs_a_version(job, noted):
            self.change(job, note)
            return
        job.follow(job.recorded, noted)
        self.remarks.setdefault(job, []).append((note, self.clock.now))
        if job.run.candidate:
            self._remarks_due = min(self._remarks_due, self.clock.now + REMARK_SECONDS)
        else:
            self._send_remarks(job)

    def send_due_remarks(self) -> None:
        if self.clock.now >= self._remarks_due:
            self._remarks_due = inf
            for job in list(self.remarks):
                self._send_remarks(job)

    def _send_remarks(self, job: Job) -> None:
        for note, at in self.remarks.pop(job, ()):
            remark = replace(note, is_remark=True, age=self.clock.now - at)
            self.to_broker.append(Change(job.id, job.ledger.version, remark))

    def is_cut_off(self, job: Job) -> bool:
        """Whether its runner is silent with all its campus, or has never been heard by this controller."""
        host = self.fleet.hosts[job.recorded.runner.host] if job.recorded.runner else None
        if host is None or host.in_touch or host.is_known_gone:
            return False
        is_gathering = job.record.is_cut_off and self.detector.awaits_stragglers(host.since)
        return is_gathering or not host.run or not any(lab.in_touch for lab in self.fleet.home_labs)

    # Slots

    def book(self, host: Host, job: JobId, needs: Resources) -> None:
        if not host.local:
            self.to_broker.append(Tell(host.name, Book(job, needs, copy=host.booked_copies.get(job, 0))))
        if job not in host.bookings:
            host.bookings[job] = needs
            self.host_changed(host)

    def unbook(self, host: Host, job: JobId) -> None:
        host.booked_copies.pop(job, None)
        host.booked_unused.pop(job, None)
        if host.bookings.pop(job, None):
            if not host.local:
                self.fleet.other_campuses[host.lab.campus].expects.pop(job, None)
            self.host_changed(host)

    def host_changed(self, host: Host) -> None:
        was_free, had_memory = host.counted[1], host.counted[3]
        is_free = self.fleet.recount(host)
        self.has_free_slot |= is_free and host.local  # another campus's are shared out with the chores
        if was_free and not is_free:  # the jobs that would have been restored on it want another holder
            self.dirty.update((self.jobs[job], None) for job in host.holder_of)
        if host.local:
            if is_free and not was_free:
                self.fleet.slots_freed_at.append(self.clock.now)
            if is_free and (host.counted[1] > was_free or host.counted[3] > had_memory):
                self.freed[host] = None
            self.unpublished[host] = None

    # The work queue

    def mark(self, job: Job) -> None:
        self.dirty[job] = None

    def watch(self, job: Job, host: Host) -> None:
        if host not in job.watched:
            job.watched[host] = None
            self.watchers.setdefault(host, {})[job] = None

    def mark_watchers(self, host: Host) -> None:
        self.dirty.update(self.watchers.get(host, {}))

    def wake(self, job: Job, at: float) -> None:
        if at < job.deadline:
            job.deadline = at
            heapq.heappush(self._deadlines, (at, job.id))
            # A deadline that was overtaken stays in the heap until its time, which may be a day away.
            if len(self._deadlines) > STALE_DEADLINES + 2 * len(self.jobs):
                self._deadlines = sorted((j.deadline, j.id) for j in self.jobs.values() if j.deadline < inf)

    @property
    def next_deadline(self) -> float:
        return min(self._deadlines[0][0] if self._deadlines else inf, self._remarks_due)

    def pop_due(self) -> Iterator[Job]:
        while self._deadlines and self._deadlines[0][0] <= self.clock.now:
            at, job_id = heapq.heappop(self._deadlines)
            job = self.jobs.get(job_id)
            if job and job.deadline == at:
                job.deadline = inf
                yield job


def _needs_a_version(job: Job, noted: JobRecord) -> bool:
    """Its runner acts on that; or it is lost, and the answer lends this controller epochs for trials."""
    if (noted.reason_code in NO_HOLDERS) != (job.noted.reason_code in NO_HOLDERS):
        return True
    return noted.state in (JobState.RESTORING, JobState.STRANDED) and not job.has_lent_epoch
