"""When a controller should blame itself, and not its hosts, for their silence."""

from collections import deque
from math import inf

from tidepool.policy.tuning import Tuning

CUT_OFF_WINDOW_SECONDS = 15.0
CUT_OFF_SILENCES = 3  # within that window, besides the one that leaves the campus out of touch
LONGEST_SETTLING = 20  # times the usual
LONE_SHARE = 0.02  # of a campus's hosts: so few silences in that window are no fault of ours


class Doubts:
    def __init__(self, tuning: Tuning, now: float) -> None:
        self.settled_at = now  # until then, a host's silence proves nothing
        self.cut_off_until = -inf  # until then, no silent runner is replaced for good
        self.back_at = -inf  # when the campus last came back from being wholly out of touch
        self._tuning = tuning
        self._busy_until = -inf
        self._began_at = -inf
        self._settling_since = now
        self._silences: deque[float] = deque()

    def begin(self, now: float, *, has_hosts: bool) -> None:
        """The controller has just started, lagged or reconnected, so hosts need time to find it."""
        self._began_at = self._settling_since = now
        self.settled_at = now + self._tuning.settle_seconds
        if not has_hosts:
            self.cut_off_until = now + self._tuning.cut_off_seconds

    def note_busy(self, now: float) -> None:
        """The controller has lagged, or a crowd is connecting, so a healthy host may not be heard."""
        self._busy_until = now + self._tuning.settle_seconds

    def host_arrived(self, now: float) -> None:
        """While hosts are still arriving, the rest may be behind them."""
        settle = self._tuning.settle_seconds
        if now < self.settled_at:
            limit = self._settling_since + LONGEST_SETTLING * settle
            self.settled_at = min(max(self.settled_at, now + settle / 2), limit)

    def host_spoke(self, now: float) -> bool:
        """Whether that ends a cut-off. The rest of the campus will follow."""
        if now >= self.cut_off_until:
            return False
        self.cut_off_until = self.back_at = self._settling_since = now
        self.settled_at = max(self.settled_at, now + self._tuning.settle_seconds)
        return True

    def host_fell_silent(self, now: float, *, with_nearly_all: bool) -> None:
        if self._recent_silences(now) >= CUT_OFF_SILENCES and with_nearly_all:
            self.cut_off_until = now + self._tuning.cut_off_seconds
        self._silences.append(now)

    def are_silences_few(self, hosts: int, now: float) -> bool:
        is_listening = now >= max(self.cut_off_until, self._busy_until)
        return is_listening and self._recent_silences(now) < int(hosts * LONE_SHARE)

    def excused_until(self, silent_since: float, started_at: float | None) -> float:
        """Until when a silent runner is likely to be at work behind a fault of ours.

        After a long outage of the servers hosts try only now and then, so some come back late.
        """
        has_found_us = started_at is not None and started_at > self._began_at
        if has_found_us or silent_since > self.settled_at:
            return self.cut_off_until
        return max(self.cut_off_until, self._began_at + self._tuning.straggler_seconds)

    def _recent_silences(self, now: float) -> int:
        while self._silences and self._silences[0] <= now - CUT_OFF_WINDOW_SECONDS:
            self._silences.popleft()
        return len(self._silences)
