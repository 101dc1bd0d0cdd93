"""An instance's checkpoints, from asking the job for one until the ledger has decided it.

    IDLE --ask--> ASKED --begin--> CAPTURING --finish or fail--> IDLE     (`begin` may skip ASKED)

    propose: `proposal` --the record names it--> `draft` --the record names another, or saves it--> gone

- One capture is taken at a time. Numbers have no gaps, since a capture that fails gives its number back.
- One proposal is in flight, and is repeated unchanged until it is decided (rule 10).
- Only the capture before a deadline or a stop is taken while a proposal is in flight. It waits in `queued`.
"""

from enum import Enum, auto
from math import inf

from tidepool.model.job import Checkpoint, JobRecord, Proposal


class Step(Enum):
    IDLE = auto()
    ASKED = auto()  # the job has been told that a checkpoint is due
    CAPTURING = auto()


def is_with_a_peer(record: JobRecord, checkpoint: Checkpoint) -> bool:
    return checkpoint == record.draft and record.drafted_at is not None


class Save:
    def __init__(self, record: JobRecord) -> None:
        self.step = Step.IDLE
        self.number = record.checkpoint.number if record.checkpoint else 0  # of the latest capture
        self.captured_at = -inf  # when the latest capture began, unless it failed
        self.proposal: Proposal | None = None
        self.queued: Proposal | None = None
        self.draft: Proposal | None = None
        self.saved_seconds = 0.0  # how much of the instance's running time is saved
        self.is_resumable = record.resumable is not None  # the job has been captured before its end
        self._lost_its_end = False  # the capture of its end used up a number, and was not saved

    @property
    def is_capturing(self) -> bool:
        return self.step is Step.CAPTURING

    @property
    def latest(self) -> Proposal | None:
        """Its furthest capture, unless that is saved."""
        return self.queued or self.proposal or self.draft

    def base(self, record: JobRecord) -> Checkpoint | None:
        """What the holders are sure to have for the next capture. Behind an open proposal, nobody knows."""
        return None if self._lost_its_end or self.proposal else record.checkpoint

    def ask(self) -> None:
        assert self.step is Step.IDLE, self.step
        self.step = Step.ASKED

    def forget_asking(self) -> None:
        if self.step is Step.ASKED:
            self.step = Step.IDLE

    def begin(self, now: float, *, is_end: bool) -> None:
        assert not self.is_capturing, self.number
        self.step, self.captured_at = Step.CAPTURING, now
        self.number += 1
        self.is_resumable |= not is_end

    def finish(self) -> None:
        if self.is_capturing:
            self.step = Step.IDLE

    def fail(self) -> None:
        self.finish()
        self.number -= 1
        self.captured_at = -inf

    def propose(self, proposal: Proposal) -> None:
        if self.proposal:
            self.queued = proposal
        else:
            self.proposal = proposal

    def decide(self, record: JobRecord) -> Proposal | None:
        """Returns the proposal in flight, if the record has saved it or made it a draft."""
        decided = self.proposal
        if not decided or decided.checkpoint not in (record.checkpoint, record.latest_draft):
            return None
        # A draft may have only used up its number, with no copy anywhere.
        self._lost_its_end = decided.end is not None and decided.checkpoint != record.checkpoint
        self.draft, self.proposal, self.queued = decided, self.queued, None
        return decided

    def settle_draft(self, record: JobRecord) -> Proposal | None:
        """Returns the draft, if the record has saved it. It is forgotten once the record has moved on."""
        draft = self.draft
        if draft and draft.checkpoint != record.latest_draft:
            self.draft = None
        if not draft or draft.checkpoint != record.checkpoint:
            return None
        self.saved_seconds = draft.ran_seconds
        return draft
