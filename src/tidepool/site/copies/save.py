"""The state of a job's save. No other file writes it: they call the methods here.

`TRANSITIONS` has every change of phase. These invariants hold between any two calls:

- There is a `capture` exactly when the phase is not IDLE.
- There is a `draft_peer` only while there is a capture, and only for that one.
- `draft` is the record's `latest_draft`, or None if that has not been seen. If no peer has that,
  `earlier_draft` is the one that a peer has.
- The `holders` are at most two, in different labs.

Nothing here makes a checkpoint saved. Only the ledger does, so all of this may be lost or wrong.
"""

from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from tidepool.model.host_messages import SealedCapture
from tidepool.model.job import Checkpoint, Proposal
from tidepool.site.clock import Stopwatch
from tidepool.site.fleet import Host

HOLDERS = 2


class SavePhase(Enum):
    IDLE = auto()
    DRAFTING = auto()  # the capture goes to one peer, and is not saved
    REPLICATING = auto()  # it goes to the holders
    COMMITTING = auto()  # the ledger has been asked to save it


_IDLE, _DRAFTING, _REPLICATING, _COMMITTING = _ANY = tuple(SavePhase)

# Each method that changes the phase, with the phases in which it may be called, and the one that it leads to.
TRANSITIONS = {
    "begin_draft": ((_IDLE, _REPLICATING, _COMMITTING), _DRAFTING),  # it may replace a save that is stuck
    "begin_save": (_ANY, _REPLICATING),  # of a new capture, or of the draft
    "replicate": ((_DRAFTING, _REPLICATING, _COMMITTING), _REPLICATING),  # of the capture in hand
    "commit": ((_REPLICATING, _COMMITTING), _COMMITTING),  # again, if the ledger refused
    "make_way": ((_REPLICATING,), _IDLE),  # for the repair of the saved checkpoint
    "give_up": (_ANY, _IDLE),
    # The record has changed, perhaps at another controller's word.
    "committed": (_ANY, _IDLE),
    "drafted": (_ANY, _IDLE),
    "runner_changed": (_ANY, _IDLE),
}


@dataclass(slots=True, eq=False)
class Capture:
    proposal: Proposal
    at: float  # its safe point, on our clock. A quicker report may show that it was earlier.
    rests_until: float = -inf  # no newer one takes its place sooner, once it has gone to its only holder

    def took_place_by(self, at: float) -> None:
        self.at = min(self.at, at)

    def rest_until(self, at: float) -> None:
        self.rests_until = at


@dataclass(slots=True)
class Asked:
    """The record's `SaveRequest`, as this controller first saw it."""

    version: int
    at: float
    at_risk: float  # the seconds of work that were not saved then
    epoch: int = 0  # of the instance that was at work then
    ran_seconds: float = 0.0  # at most, by its own clock
    has_tried_draft: bool = False
    has_had_holders: bool = False
    troubled_since: float = inf  # its captures have failed
    stops_since: float = -inf  # it is met, but the job is to be held at one more capture

    def stop(self, now: float) -> None:
        self.stops_since = now

    def follow(self, now: float, *, is_troubled: bool, has_holders: bool) -> None:
        self.has_had_holders |= has_holders
        self.troubled_since = min(self.troubled_since, now) if is_troubled else inf

    def has_run(self, epoch: int, seconds: float) -> None:
        """By a later report. It may have stood still since the one before."""
        if epoch == self.epoch:
            self.ran_seconds = min(self.ran_seconds, seconds)

    def try_draft(self) -> bool:
        """True the first time only."""
        has_tried, self.has_tried_draft = self.has_tried_draft, True
        return not has_tried


class SaveState:
    def __init__(self, now: float) -> None:
        self.phase = SavePhase.IDLE
        self.capture: Capture | None = None
        self.draft: Capture | None = None
        self.earlier_draft: Capture | None = None
        self.latest: Capture | None = None  # to have been in hand. A holder may have it when its runner goes.
        self.recalled: dict[SealedCapture, Capture] = {}  # from hosts, while the runner is lost
        self.expansion = 1.0  # bytes on a holder's disk for each on the wire, as of the latest capture

        self.safe_at = now  # when the work that is not saved began
        self.saved_at = -inf
        self.asked: Asked | None = None
        self.wanted_since: float | None = None  # when the next save was first begun, with whichever capture
        self.is_at_gate = False  # it waits to choose the holders of its first save: see gates.py
        self.has_had_turn = False  # to choose them
        self.has_runner_gone = False
        self.held_back = Stopwatch()  # since then, for its captures, when it could have run from its save
        self.forgone: set[Checkpoint] = set()  # of those, since doing their work again is quicker
        self.shelved: Checkpoint | None = None  # a capture for which there were no holders
        self.shelved_until = -inf

        self.holders: list[Host] = []  # the hosts that are to hold the job's checkpoints
        self.comes_home = False  # a far holder is to be swapped, once a whole capture can serve the new one
        self.owes_whole = False  # to that new one, until a save. A queued capture may be replaced.
        self.spare: Host | None = None  # in a third lab, while the saved checkpoint is on its way there
        self.replica: Host | None = None  # on another campus; no save waits for it
        self.draft_peer: Host | None = None  # is to get the capture in hand as a draft
        self.neighbour: Host | None = None  # takes drafts and is no holder; in the runner's lab, or another

        self.no_drafts_until = -inf  # since no peer had the memory for one
        self.draft_pause = 0.0
        self.refused_draft: Host | None = None  # the last that had no memory for one

    @property
    def is_rescue(self) -> bool:
        """Whether a restore waits for the capture in hand."""
        return self.capture is not None and self.has_runner_gone

    @property
    def is_of_draft(self) -> bool:
        return self.capture is not None and self.capture in (self.draft, self.earlier_draft)

    @property
    def captures(self) -> list[Capture]:
        """All that may yet be saved, the latest first."""
        known = dict.fromkeys(filter(None, (self.capture, self.draft, self.earlier_draft)))
        return sorted(known, key=lambda each: -each.proposal.checkpoint.number)

    def known(self, checkpoint: Checkpoint | None) -> Capture | None:
        return next((each for each in self.captures if each.proposal.checkpoint == checkpoint), None)

    @property
    def to_be_saved(self) -> Capture | None:
        """The capture in hand, unless it is to stay a draft."""
        return None if self.phase is SavePhase.DRAFTING else self.capture

    # Changes of phase

    def begin_draft(self, capture: Capture) -> None:
        self._go("begin_draft", capture)

    def begin_save(self, capture: Capture) -> None:
        self._go("begin_save", capture)

    def replicate(self) -> None:
        self._go("replicate", self.capture)

    def commit(self) -> None:
        self._go("commit", self.capture)

    def make_way(self, until: float) -> None:
        self.shelve()
        self._go("make_way")
        self.shelved_until = until

    def give_up(self) -> None:
        self._go("give_up")

    def committed(self, now: float, safe_at: float = -inf) -> None:
        self.safe_at, self.saved_at = safe_at, now
        self.wanted_since, self.shelved, self.owes_whole = None, None, False
        self._go("committed")

    def drafted(self, draft: Checkpoint | None, skipped: Checkpoint | None = None) -> None:
        self.draft, self.earlier_draft = self.known(skipped or draft), self.known(skipped and draft)
        self._go("drafted")

    def runner_changed(self, started_at: float, *, is_lower: bool = False) -> None:
        """The time that was spent on a dropped trial's work counts against what lies below it too."""
        held_back = self.held_back
        self.safe_at, self.wanted_since, self.shelved = started_at, None, None
        self.runner_is_well()
        self.held_back = held_back if is_lower else self.held_back
        self.draft = self.earlier_draft = self.latest = None
        self.is_at_gate = self.has_had_turn = False
        self._go("runner_changed")

    def _go(self, transition: str, capture: Capture | None = None) -> None:
        allowed, phase = TRANSITIONS[transition]
        assert self.phase in allowed, f"a save cannot {transition} while {self.phase.name}"
        if capture is not self.capture:
            self.draft_peer = None
        if capture:
            self.latest = capture
            self.expansion = max(1.0, capture.proposal.stored / max(1, capture.proposal.size))
        self.phase, self.capture = phase, capture

    # What has been learnt

    def runner_met(self, safe_at: float) -> None:
        self.safe_at = safe_at

    def parked_found(self, capture: Capture) -> None:
        self.latest = capture

    def runner_is_well(self) -> None:
        self.has_runner_gone, self.held_back, self.forgone = False, Stopwatch(), set()
        self.recalled = {}

    def recall(self, shown: SealedCapture, capture: Capture) -> None:
        self.recalled[shown] = capture

    def runner_went(self) -> None:
        self.draft_peer, self.has_runner_gone = None, True

    def forgo(self, capture: Capture) -> None:
        self.forgone.add(capture.proposal.checkpoint)

    def draft_found(self, draft: Capture) -> None:
        self.draft = draft

    def earlier_draft_found(self, draft: Capture) -> None:
        self.earlier_draft = draft

    def follow_request(self, asked: Asked | None) -> None:
        self.asked = asked

    def want(self, now: float) -> None:
        self.wanted_since = self.wanted_since or now

    def wait_at_gate(self) -> None:
        self.is_at_gate = True

    def leave_gate(self) -> None:
        self.is_at_gate = False

    def take_turn(self) -> None:
        self.is_at_gate, self.has_had_turn = False, True

    def shelve(self) -> None:
        """A newer capture may take the place of the one in hand."""
        assert self.capture is not None
        self.shelved = self.capture.proposal.checkpoint

    # Who is to have copies

    def hold_on(self, holders: list[Host]) -> None:
        assert len({host.lab for host in holders}) == len(holders) <= HOLDERS, holders
        self.holders = holders

    def await_whole(self, is_awaited: bool) -> None:
        self.comes_home = is_awaited

    def owe_whole(self, is_owed: bool) -> None:
        self.owes_whole = is_owed

    def set_spare(self, host: Host | None) -> None:
        self.spare = host

    def set_replica(self, host: Host) -> None:
        self.replica = host

    def set_neighbour(self, host: Host | None) -> None:
        self.neighbour = host

    def draft_to(self, peer: Host | None) -> None:
        assert self.capture is not None
        self.draft_peer = peer

    def draft_refused(self, peer: Host) -> None:
        self.refused_draft = peer
        if self.draft_peer is peer:
            self.draft_peer = None

    def pause_drafts(self, now: float, least: float, most: float) -> None:
        """The pause is twice as long as the last, if that was not long ago."""
        is_repeat = now < self.no_drafts_until + most
        self.draft_pause = min(2 * self.draft_pause, most) if is_repeat else least
        self.no_drafts_until, self.neighbour = now + self.draft_pause, None
