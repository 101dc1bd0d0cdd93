"""The ways in which a host ends a job that could run on, each with one more save first.

| Way        | Cause                       | The job runs until    | The instance ends when                  |
|------------|-----------------------------|-----------------------|-----------------------------------------|
| `Move`     | It is better off elsewhere. | its instance ends     | a fresh capture is saved                |
| `Leaving`  | The agent is stopping.      | a `LastSave` follows  | that does, or the agent goes            |
| `LastSave` | It has passed a size limit. | its capture begins    | that is decided, or has taken too long  |
| `Deadline` | It has a time limit.        | the limit             | its end has been handed in              |
| `Reclaim`  | The host's owner is back.   | that moment           | it has been captured                    |

They may come in any order, and none undoes another. A `Reclaim` says that the job stops at once, and
`Leaving` that its last capture goes to the host's own disk, be it of its end. Those two and a `LastSave` each
set the time limit aside.
"""

from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from tidepool.host.core.alarm import Alarm
from tidepool.host.core.end import FAILURE_DOUBT_SECONDS
from tidepool.host.core.save import Save
from tidepool.model.job import Cause, Checkpoint, JobRecord, Outcome
from tidepool.model.reasons import NO_HOLDERS, Reason
from tidepool.policy.freshness import RECENT_SECONDS, Freshness

MOVING_INTO_MEMORY = "it rewrites its files so fast that they are being moved into memory"
_MOVED_FOR_ROOM = Outcome(
    Cause.LOST, detail="its host could not give it its new size", detail_code=Reason.RESIZED
)

WORTH_A_LAST_SAVE_SECONDS = 5.0  # of work. A stop comes once, so it may be keener than a move.

SNAPSHOT_SECONDS = 10.0  # for which a last snapshot is tried, since what declines it often lasts a moment
OWN_SAVE_SECONDS = 30.0  # the least that a job which saves itself is given for its last save
EARLIER_SAVE_SECONDS = 1.0  # for which a last capture waits for the answer to the one before it
LEAST_SENDING_SECONDS = 600.0
NO_HOLDERS_SECONDS = 10.0

RECLAIM_SECONDS = 1200.0  # for which a job or its last capture may stay on a host that its owner is using
HALT_SECONDS = 60.0  # for a guest that offers no safe point, or a snapshot that hangs

LAST_SAVE_SECONDS = (1.0, 30.0)  # the least and the most ahead of a time limit, if the job answers at once
LONGEST_CHECK_SECONDS = 600.0  # for which a time limit waits for a check of the job's software and data
LATE_SECONDS = 0.25


class Move:
    def __init__(self) -> None:
        self.outcome: Outcome | None = None  # how the instance is to end; None while it stays
        self.is_captured = False  # a capture has begun since the move was wanted
        self._is_saved = False  # by the latest record
        self._freshness = Freshness()

    def into_memory(self, footprint: int) -> None:
        self.outcome = Outcome(Cause.LOST, detail=MOVING_INTO_MEMORY, footprint=footprint)

    def for_room(self, is_needed: bool) -> None:
        if self.outcome in (None, _MOVED_FOR_ROOM):
            self.outcome = _MOVED_FOR_ROOM if is_needed else None

    def call_off(self) -> None:
        self.outcome = None

    def capture_began(self) -> None:
        self.is_captured = self.outcome is not None

    def capture_failed(self) -> None:
        self.is_captured = False

    def capture_decided(self, *, is_saved: bool) -> None:
        self._is_saved = self.outcome is not None and is_saved

    def may_go(self, ran: float, age: float, *, is_runner: bool) -> bool:
        """`age` is the latest capture's. One that waited out an outage is too old, and is taken again."""
        if not self._is_saved:  # a job that has only just started has nothing to lose
            return is_runner and ran < RECENT_SECONDS and self.outcome != _MOVED_FOR_ROOM
        self._is_saved = self.is_captured = False
        return self._freshness.accepts(age)


@dataclass
class Leaving:
    """The last capture waits a moment, in which the controller may say that the host's disk will not last.

    Whatever stops the agent may be signalling the job too. On a host that would not see that, no end is the
    job's own, and no capture counts until the job has outlived that moment.
    """

    outcome: Outcome  # how the instance ends, unless its job does
    doubts_capture: bool  # one was under way, on such a host
    waits_until: float = inf
    works_until: float = -inf  # as its controller has said
    is_due: bool = False  # both have passed
    parks: bool = True  # its last capture is yet to be written to the host's own disk
    is_parked: bool = False

    def follow(self, alarm: Alarm, now: float, *, may_work: bool) -> None:
        """Call only between captures, since no signal takes effect while the job is stopped."""
        self.waits_until = min(self.waits_until, now + FAILURE_DOUBT_SECONDS)
        self.is_due = alarm.has_come(max(self.waits_until, self.works_until if may_work else -inf), now)


class Hold(Enum):
    RUNS = auto()  # until its next safe point
    STOPPED = auto()  # for the capture. It runs again only if that fails.
    KILLED = auto()  # it has been captured


@dataclass
class LastSave:
    """The job stands still from its capture on, so no work is lost."""

    outcome: Outcome  # how the instance ends
    is_past_most: bool  # `outcome` stands, even if the job ends by itself meanwhile
    capture_by: float
    at_risk: float  # seconds of work
    hold: Hold = Hold.RUNS
    taken: Checkpoint | None = None  # set with KILLED
    taken_at: float = inf

    def grow(self, outcome: Outcome, *, is_past_most: bool) -> None:
        if is_past_most or not self.is_past_most:
            self.outcome, self.is_past_most = outcome, is_past_most

    def stop(self) -> None:
        self.hold = Hold.STOPPED

    def release(self) -> None:
        self.hold = Hold.RUNS

    def take(self, checkpoint: Checkpoint, captured_at: float) -> None:
        self.hold, self.taken, self.taken_at = Hold.KILLED, checkpoint, captured_at

    def given_up_at(self, record: JobRecord) -> float:
        """When the instance ends, unless the record changes first."""
        if self.taken is None:
            return self.capture_by if self.hold is Hold.RUNS else inf
        if self.taken in (record.checkpoint, record.latest_draft):
            return -inf
        if record.reason_code in NO_HOLDERS:
            return self.taken_at + min(self.at_risk, NO_HOLDERS_SECONDS)
        return self.taken_at + max(self.at_risk, LEAST_SENDING_SECONDS)


@dataclass
class Reclaim:
    """The job never runs here again, so its clocks cannot jump. Its capture outlasts it, to be rescued."""

    outcome: Outcome
    at: float
    is_halted: bool = False
    is_capturing: bool = False  # for the last time

    def ending(self, fate: str) -> Outcome:
        return Outcome(Cause.LOST, detail=f"{self.outcome.detail}, and {fate}")


class Deadline:
    """The last call for a capture, and the kill at the job's time limit."""

    def __init__(self, alarm: Alarm, *, has_mounts: bool) -> None:
        self.call_at = inf
        self.patience = inf  # for which the last call waits for the answer to an earlier capture
        self.kill_at: float | None = None  # set once the limit has come
        self._checked_at = -inf  # when the latest capture, with its check of the mounts, was over
        self._was_capturing = False
        self._alarm, self._has_mounts = alarm, has_mounts

    def call_before(self, limit_at: float, limit: float, answer_seconds: float) -> None:
        """Only the safe point need come before the limit. The end is recorded once that has been saved."""
        least, most = LAST_SAVE_SECONDS
        lead = min(max(least, min(limit / 10, most), 3 * answer_seconds), limit / 2)
        self.call_at, self.patience = limit_at - lead, lead / 2

    def call_now(self, now: float) -> None:
        self.call_at, self.patience = now, EARLIER_SAVE_SECONDS

    def watch(self, save: Save, now: float) -> None:
        if self._was_capturing:
            self._checked_at = now
        self._was_capturing = save.is_capturing

    def is_answered(self, save: Save) -> bool:
        return save.captured_at >= self.call_at

    def is_past(self, limit_at: float, save: Save, now: float) -> bool:
        """An agent that was paused over the limit first hears whether the command ended meanwhile."""
        if self._awaits_check(limit_at, save, now):
            return False
        if self.kill_at is None and self._alarm.has_come(limit_at, now):
            self.kill_at = now + LATE_SECONDS if now > limit_at + LATE_SECONDS else now
        return self.kill_at is not None and self._alarm.has_come(self.kill_at, now)

    def _awaits_check(self, limit_at: float, save: Save, now: float) -> bool:
        """An earlier capture's check of the software and data must not use up the time for the last."""
        if self.kill_at is not None or self.is_answered(save) or not self._has_mounts:
            return False
        until = inf if save.is_capturing else self._checked_at + 2 * self.patience
        longest = limit_at + LONGEST_CHECK_SECONDS
        return until > limit_at and not self._alarm.has_come(min(until, longest), now)
