"""When an instance's next capture is wanted (`Pace`), and how soon it is allowed (`Backoff`)."""

from math import inf

from tidepool.model.host_messages import Due
from tidepool.model.job import Checkpoint, Proposal
from tidepool.policy.freshness import RECENT_SECONDS

ASSUMED_INTERVAL_SECONDS = 120.0  # until a controller names one
RARE_GAP_INTERVALS = 0.5  # capturing at safe points this far apart at most doubles the rate of saves
URGENT_TURN_SECONDS, LONGEST_TURN_SECONDS = 2.0, 120.0  # that a snapshot waits for the host's others

CAPTURE_RETRY_SECONDS = 5.0
# What declines a snapshot often lasts a moment, so the first tries come soon. The gaps then grow until they
# cost the job a thousandth of its time. Their ratio is irrational, so they keep step with no loop of the job.
SNAPSHOT_RETRY_SECONDS, SNAPSHOT_RETRY_GROWTH = 0.25, 3**0.5
SNAPSHOT_RETRY_PAUSES = (5, 1000)  # the least and the most
# Every capture adds receipts to each report until one is saved. With so many, captures thin out.
MANY_RECEIPTS, GAP_OF_UNSAVED = 200, 1 / 16


class Pace:
    """The controller's latest order, and the host's own reasons to capture sooner."""

    def __init__(self, interval: float | None, *, is_owed: bool) -> None:
        self.interval = interval or ASSUMED_INTERVAL_SECONDS
        self.is_wanted_now = False  # the job is to be asked at once
        self.is_owed = is_owed  # its next safe point is taken, though the job is not asked for one
        self.asked_at = -inf
        self.answer_seconds = 0.0  # the longest that the job has taken from being asked to being captured
        self._due: Due | None = None
        self._due_at = inf
        self._safe_point_at = 0.0

    @property
    def builds_on(self) -> Checkpoint | None:
        """The draft that the controller says a peer has."""
        return self._due.builds_on if self._due else None

    def ordered_at(self, epoch: int, number: int) -> float:
        """When the controller wants the capture after `number`."""
        due = self._due
        return self._due_at if due and due.epoch == epoch and due.number > number else inf

    def must_be_whole(self, number: int) -> bool:
        return self._due is not None and self._due.whole and self._due.number >= number

    def stops_for(self, number: int, now: float) -> str:
        """Why that capture is to be the last, if it is. After long, its reason may have gone."""
        is_ordered = self._due is not None and self._due.number == number
        return self._due.stops_for if self._due and is_ordered and now < self._due_at + RECENT_SECONDS else ""

    def turn_seconds(self, *, is_urgent: bool) -> float:
        """How long a capture may wait for those of the host's other jobs."""
        is_urgent |= self._due is not None and not self._due.after
        return min(self.interval / 2, URGENT_TURN_SECONDS if is_urgent else LONGEST_TURN_SECONDS)

    def start(self, now: float) -> None:
        self._safe_point_at = now

    def order(self, due: Due, now: float) -> None:
        self._due, self._due_at, self.interval = due, now + due.after, due.interval

    def reach_safe_point(self, now: float) -> None:
        """A job whose safe points are rare is captured at each, since the next may come too late."""
        self.is_owed |= now - self._safe_point_at >= RARE_GAP_INTERVALS * self.interval
        self._safe_point_at = now

    def note_answer(self, seconds: float) -> None:
        self.answer_seconds = max(self.answer_seconds, seconds)

    def satisfy(self) -> None:
        self.is_owed = self.is_wanted_now = False


class Backoff:
    """Each try may cost the job, so tries thin out while they fail, or while none is saved."""

    def __init__(self, *, stops_on_demand: bool) -> None:
        self.retry_at = -inf
        self.thinned_until = -inf  # which does not delay the capture of an end
        self._gap = 0.0  # after the latest capture, if that failed
        self._stops_on_demand = stops_on_demand

    def succeed(self, proposal: Proposal, captured_at: float, saved_seconds: float) -> None:
        self._gap = 0.0
        if len(proposal.receipts) > MANY_RECEIPTS:
            self.thinned_until = captured_at + GAP_OF_UNSAVED * (proposal.ran_seconds - saved_seconds)

    def fail(self, pause: float, interval: float, now: float) -> None:
        self._gap = self._next_gap(pause, interval)
        self.retry_at = now + self._gap

    def note_save(self) -> None:
        self.thinned_until = -inf

    def allow_from(self, moment: float) -> None:
        self.retry_at, self.thinned_until = moment, -inf

    def _next_gap(self, pause: float, interval: float) -> float:
        if not self._stops_on_demand:
            return max(min(2 * self._gap, interval / 2), CAPTURE_RETRY_SECONDS)
        least, most = (pauses * pause for pauses in SNAPSHOT_RETRY_PAUSES)
        grown = min(SNAPSHOT_RETRY_GROWTH * self._gap, max(most, CAPTURE_RETRY_SECONDS))
        return max(grown, min(least, interval), SNAPSHOT_RETRY_SECONDS)
