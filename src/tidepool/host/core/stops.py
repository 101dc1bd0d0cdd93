"""The ways in which a host ends a job that could run on, each with one more save first (rule 19).

| Way        | Cause                              | The job runs until | The instance ends when            |
|------------|------------------------------------|--------------------|-----------------------------------|
| `Move`     | It is better off elsewhere.        | its instance ends  | a fresh capture is saved          |
| `Deadline` | It has a time limit.               | the limit          | its end has been handed in        |
| `Stop`     | A size limit, a reclaim, an order, | its last capture   | that is safe, or the controller   |
|            | or the agent's own stop            |                    | is left to rescue it              |

Each cause makes a `Stop`. They merge field by field, so their order cannot matter, and `LastSave` follows the
one that results. It sets a move and the time limit aside.
"""

from dataclasses import dataclass
from enum import Enum, IntEnum, auto
from math import inf

from tidepool.host.core.alarm import Alarm
from tidepool.host.core.end import FAILURE_DOUBT_SECONDS
from tidepool.host.core.save import Save, is_with_a_peer
from tidepool.model.job import Cause, Checkpoint, JobRecord, Outcome
from tidepool.model.job_paths import LONGEST_STRAGGLER_SECONDS
from tidepool.model.reasons import NO_HOLDERS, Reason
from tidepool.policy.freshness import RECENT_SECONDS, Freshness

MOVING_INTO_MEMORY = "it rewrites its files so fast that they are being moved into memory"
_MOVED_FOR_ROOM = Outcome(
    Cause.LOST, detail="its host could not give it its new size", detail_code=Reason.RESIZED
)

SNAPSHOT_SECONDS = 10.0  # for which a last snapshot is tried, since what declines it often lasts a moment
OWN_SAVE_SECONDS = 30.0  # the least that a job which saves itself is given for its last save
LEAST_ANSWER_SECONDS = 5.0  # likewise, at a shutdown that finds little work to lose
EARLIER_SAVE_SECONDS = 1.0  # for which a last capture waits for the answer to the one before it
LEAST_SENDING_SECONDS = 600.0
NO_HOLDERS_SECONDS = 10.0

RECLAIM_SECONDS = 1200.0  # for which a job or its last capture may take memory that its owner has taken back
SPILL_SECONDS = 300.0  # before then, the capture moves to the disk. So long again before, it is taken.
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


class Why(IntEnum):
    """The highest names the instance's end."""

    ORDER = auto()  # for a hold or a slow move. If the capture fails, it runs on.
    RECLAIM = auto()
    LEAVING = auto()
    ROOM = auto()  # it needs more than this host can give it
    PAST_MOST = auto()  # it has passed its maximum, which stands even if the job ends by itself meanwhile


@dataclass(frozen=True)
class Stop:
    why: Why
    outcome: Outcome
    capture_by: float = inf  # or the job is given up
    gone_by: float = inf  # the job and its captures, for the owner's sake
    halts: bool = False  # at once and for good, so its clocks cannot jump
    is_leaving: bool = False  # the agent is

    @property
    def awaits_save(self) -> bool:
        """For a reclaim or an order, the instance ends as soon as it is captured, and that is rescued."""
        return self.why > Why.RECLAIM

    @property
    def may_work_on(self) -> bool:
        return self.why is Why.LEAVING and not self.halts

    def __or__(self, other: "Stop") -> "Stop":
        first = max(self, other, key=lambda x: (x.why, x.outcome.used, x.outcome.cause, x.outcome.detail))
        return Stop(
            first.why,
            first.outcome,
            min(self.capture_by, other.capture_by),
            min(self.gone_by, other.gone_by),
            self.halts or other.halts,
            self.is_leaving or other.is_leaving,
        )

    def ending(self, fate: str) -> Outcome:
        """What became of a halted job is part of the reason."""
        is_told = self.halts and self.why <= Why.LEAVING and fate
        return Outcome(Cause.LOST, detail=f"{self.outcome.detail}, and {fate}") if is_told else self.outcome


class Hold(Enum):
    RUNS = auto()  # until its next safe point
    HALTING = auto()
    STOPPED = auto()  # for the capture. It runs again only if that fails or is doubted, unless halted.
    KILLED = auto()


@dataclass
class LastSave:
    """How far a `Stop` has got. The job stands still from its capture on, so no work is lost.

    Whatever stops the agent may be signalling the job too, so that capture first waits a moment. On a host
    that would not see the signal, no end is the job's own, and no capture counts, until that has passed.
    """

    stop: Stop
    hold: Hold = Hold.RUNS
    is_due: bool = False  # the capture need wait no longer
    waits_until: float = -inf
    works_until: float = -inf  # since no host could take it yet
    overtakes_at: float = inf  # it waits no longer for the answer to the capture before it
    departs_at: float = inf  # the agent waits no longer for a capture
    doubts_capture: bool = False  # one was under way when the agent was stopped, on such a host
    wants_whole: bool = False  # since the holders of its base may be leaving too
    parks: bool = False  # the capture is yet to be written to the host's own disk
    is_parked: bool = False
    is_capturing: bool = False  # for the last time
    is_whole: bool = False  # that capture
    spills: bool = False  # it is being moved to the disk, for the owner's sake
    is_spilled: bool = False
    freed_at: float = -inf  # when an earlier capture ceased to stand in its way
    taken: Checkpoint | None = None
    taken_at: float = inf
    at_risk: float = 0.0  # seconds of work

    def follow(self, alarm: Alarm, now: float, *, is_running: bool) -> None:
        """Call only between captures, since no signal takes effect while the job is stopped."""
        unheard = LONGEST_STRAGGLER_SECONDS if self.doubts_capture else 0.0
        self.waits_until = min(self.waits_until, now + FAILURE_DOUBT_SECONDS + unheard)
        works_until = self.works_until if is_running and self.stop.may_work_on else -inf
        self.is_due = alarm.has_come(max(self.waits_until, works_until), now)

    def is_with_a_peer(self, record: JobRecord) -> bool:
        return self.taken is not None and is_with_a_peer(record, self.taken)

    def ends_at(self, record: JobRecord, heard_since: float, *, is_queued: bool) -> float:
        """When the instance ends, unless the record changes first. Ask only between captures.

        `heard_since` is when its controller last found a broker, without which nothing can be saved.
        """
        if self.taken is None:
            capture_by = max(self.stop.capture_by, self.freed_at + SNAPSHOT_SECONDS)
            return min(inf if self.hold is Hold.STOPPED else capture_by, self.departs_at)
        if is_queued:  # a controller would rescue only the capture before it
            return inf
        if self.taken == record.checkpoint or not self.stop.awaits_save:
            return -inf
        # Another host can go on from a draft, but a limit is for the ledger to judge, which closes the epoch.
        is_for_ledger = self.stop.outcome.cause is not Cause.LOST
        if self.taken == record.latest_draft and not (is_for_ledger and self.is_with_a_peer(record)):
            return -inf
        since = max(self.taken_at, heard_since)
        if record.reason_code in NO_HOLDERS:
            return since + min(self.at_risk, NO_HOLDERS_SECONDS)
        return since + max(self.at_risk, LEAST_SENDING_SECONDS)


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
