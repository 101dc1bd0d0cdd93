"""What a controller keeps about one of its jobs. All but the record and the spec can be lost or wrong."""

from dataclasses import dataclass
from math import inf
from zlib import crc32

from tidepool.model.host_messages import InstanceReport
from tidepool.model.ids import Ticket
from tidepool.model.job import Checkpoint, JobRecord, Placement, Proposal
from tidepool.model.spec import JobSpec
from tidepool.policy.links import Link
from tidepool.site.fleet import Host, Lab

BURST_SECONDS = 1.0  # reports that are read closer together may have been held up together


@dataclass(slots=True)
class Attempt:
    """A host that is being made into a candidate."""

    host: Host
    origin: Checkpoint | None
    asked_at: float | None = None  # when it was told to prepare
    ticket: Ticket | None = None


class Job:
    def __init__(self, record: JobRecord, spec: JobSpec, now: float) -> None:
        self.id = record.id
        self.record = record
        self.spec = spec
        self.turn = crc32(record.id.encode()) / 2**32  # its place, where all jobs must not act at once
        self.changing = False  # a change to this version of the record is in flight
        self.rest_until = 0.0  # after a refusal
        self.wake_at = inf
        self.asked_abroad_at = -inf
        self.watched: dict[Host, None] = {}  # hosts whose coming or going matters to it

        # The runner
        self.started_at: float | None = None
        self.started_before: float | None = None  # `started_at`, before the latest burst of reports
        self.burst_at = -inf
        self.proved_epoch = 0  # the latest whose instance has been counted as a success
        self.safe_at = now  # when the work that is not saved began
        self.saved_at = -inf
        self.lost_at: float | None = None  # when it went, if a save of its work is being finished

        # Saving
        self.targets: list[Host] = []  # the hosts that are to hold its checkpoints
        self.proposal: Proposal | None = None
        self.captured_at = now
        self.pause_seconds: float | None = None
        self.commit_seconds = 0.0  # from capture to commit, at its last save
        self.delta_size = 0
        self.interval = 0.0
        self.affordable = 0.0  # the shortest interval that its links allow
        self.slowed_by: Link | None = None  # the link that keeps `interval` above what is wanted
        self.due: tuple[int, int, bool] | None = None  # the epoch, number and urgency last ordered
        self.route: list[Link] = []
        self.route_from: Host | None = None  # the runner for which that was worked out
        self.weight = 0.0
        self.neighbours: dict[Lab, Host] = {}  # for extra copies

        # Drafting
        self.draft_interval = 0.0  # 0 unless its saves are rare enough for drafts to pay
        self.is_drafting = False  # `proposal` is to be a draft
        self.draft: Proposal | None = None  # the one that the record names, if its proposal is known
        self.drafted_at = -inf  # when that was captured

        # Starting and restoring
        self.attempt: Attempt | None = None
        self.unanswered = 0  # attempts in a row whose host did not answer in time
        self.trial_started_at: float | None = None
        self.trial_failed = False  # trials that never last would keep a lost runner in place for ever
        self.waiting_since: float | None = None
        self.moving_since: float | None = None
        self.stay_until = 0.0  # after a move that found no better place

    @property
    def is_restore(self) -> bool:
        return self.record.epoch > 0

    @property
    def size(self) -> int:
        """Of a first copy."""
        if self.proposal:
            return self.proposal.size
        return self.record.saved.size if self.record.saved else 0

    @property
    def is_saving_draft(self) -> bool:
        return self.draft is not None and self.proposal is self.draft

    def follow_clock(self, ran_seconds: float, now: float) -> None:
        """A pause of the host stops the instance's clock, and not ours."""
        if now >= self.burst_at + BURST_SECONDS:
            self.started_before, self.burst_at = self.started_at, now
        self.started_at = now - ran_seconds

    @property
    def is_being_rescued(self) -> bool:
        """Its runner has gone, and its restore waits for the proposal to be saved."""
        return self.proposal is not None and self.lost_at is not None

    def time_of(self, proposal: Proposal) -> float:
        """When the runner captured it. A late report looks like a pause of the host, so that takes two."""
        starts = [start for start in (self.started_at, self.started_before) if start is not None]
        return min(starts, default=0.0) + proposal.ran_seconds

    def propose_draft(self) -> None:
        self.proposal, self.captured_at, self.is_drafting = self.draft, self.drafted_at, False

    def instance_on(self, host: Host) -> InstanceReport | None:
        holding = host.holdings.get(self.id)
        return holding.instance if holding else None

    def instance_of(self, placement: Placement, host: Host) -> InstanceReport | None:
        instance = self.instance_on(host)
        return instance if instance and instance.ticket == placement.ticket else None
