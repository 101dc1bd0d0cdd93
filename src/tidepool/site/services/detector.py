"""The failure detector: whether a host is alive, suspect or dead.

Silence may be the controller's own fault. After it starts, lags or reconnects there is a grace period, and a
campus that falls silent all at once is taken to be cut off, not dead. Safety never depends on being right.
"""

from collections import deque
from enum import Enum, auto
from math import inf

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import BUSY_BEAT_SECONDS, IDLE_BEAT_SECONDS, SILENCE_SECONDS
from tidepool.policy.liveness import CHECK_SECONDS
from tidepool.policy.tuning import Tuning
from tidepool.site.clock import Clock
from tidepool.site.fleet import Fleet, Host, Lab

# From a runner's last beat until every idle host that was cut off with it has been missed too
ROLL_CALL_SECONDS = BUSY_BEAT_SECONDS + IDLE_BEAT_SECONDS + SILENCE_SECONDS + 2 * CHECK_SECONDS
ORPHAN_SECONDS = (
    10.0  # without a broker for this long, a controller goes on alone, and may have been replaced
)
PATIENCE = 2.5  # times as long as a host said that it would be away
SEARCH_SECONDS = 15.0  # a host's longest pause between tries, and the tries that a cut-off has left hanging
MANY_DUE = 0.25  # of a campus's hosts


class Verdict(Enum):
    ALIVE = auto()
    UNKNOWN = auto()  # silent within the grace period
    SUSPECT = auto()  # worth a speculative start, but it may yet speak
    DEAD = auto()


class FailureDetector:
    def __init__(self, clock: Clock, fleet: Fleet, tuning: Tuning) -> None:
        self._clock = clock
        self._fleet = fleet
        self._tuning = tuning
        self._grace_from = self._grace_until = clock.now
        self._silent_from = clock.now  # when its last host fell silent, or this controller began
        self._lines_awaited_until = -inf  # after a cut in which its hosts may have gone on alone
        self.is_off_campus = False  # this controller
        self._restarted_at = -inf
        self._busy_until = -inf
        self._cut_off_until = -inf
        self._is_deserted = False  # no host has been in touch since that was set
        self._is_silent = False  # its last host fell silent, however long ago, and none has spoken since
        self._back_at = -inf  # when the campus last came back from being wholly out of touch
        self._silences: deque[float] = deque()
        self._lab_silenced_at: dict[Lab, float] = {}
        self._due: dict[
            Host, None
        ] = {}  # this campus's that said that they would be back, the earliest first

    # Events

    def begin_grace(self, *, is_busy: bool = False) -> None:
        """`is_busy`: the controller has lagged, or a crowd is connecting, so healthy hosts may go unheard."""
        now, tuning = self._clock.now, self._tuning
        is_still_orphaned = not is_busy and now < self._grace_until
        unlistening = now - self._restarted_at if is_still_orphaned and self._is_deserted else 0.0
        self._restarted_at = self._grace_from = now
        self._grace_until = now + tuning.grace_seconds
        if is_busy:
            self._busy_until = self._grace_until
        if self._is_deserted:  # its time goes on from where it was, but for while hosts were turned away
            self._cut_off_until += unlistening
        elif not any(lab.in_touch for lab in self._fleet.home_labs):
            self._cut_off_until, self._is_deserted = now + tuning.cut_off_seconds, True

    def host_arrived(self) -> None:
        """While hosts are still arriving, the rest may be behind them."""
        now, tuning = self._clock.now, self._tuning
        if now < self._grace_until:
            longer = max(self._grace_until, now + tuning.grace_seconds / 2)
            self._grace_until = min(longer, self._grace_from + tuning.longest_grace_seconds)

    def host_spoke(self) -> bool:
        """Whether that ends a cut-off. The rest of the campus will follow."""
        now, is_first = self._clock.now, self._is_deserted or self._is_silent
        self._is_deserted = self._is_silent = False
        if now >= self._cut_off_until and not is_first:
            return False
        if is_first and now > self._silent_from + ORPHAN_SECONDS:
            self._lines_awaited_until = now + self._tuning.straggler_seconds
        self._cut_off_until = self._back_at = self._grace_from = now
        self._grace_until = max(self._grace_until, now + self._tuning.grace_seconds)
        return True

    def host_fell_silent(self, host: Host) -> None:
        now, tuning = self._clock.now, self._tuning
        self._lab_silenced_at[host.lab] = now
        self._is_silent = not any(lab.in_touch for lab in self._fleet.home_labs)
        if self._is_silent:
            self._silent_from = now
        some_remain = any(
            lab.in_touch > tuning.cut_off_share * len(lab.hosts) for lab in self._fleet.home_labs
        )
        # Heard across its uplink, even the smallest campus is likelier to be cut off than dead.
        is_enough = self._recent_silences() >= tuning.cut_off_silences or self.is_off_campus
        if is_enough and not some_remain:
            self._cut_off_until = now + tuning.cut_off_seconds
            self._is_deserted = self._is_silent
        self._silences.append(now)

    def note_plans_of(self, host: Host) -> None:
        self._due.pop(host, None)
        if host.local and host.back_in:
            self._due[host] = None

    # Questions

    def is_due_back(self, host: Host) -> bool:
        """It is leaving, or has left, only to restart."""
        if not host.back_in or host.is_revoked:
            return False
        return host.in_touch or not self._clock.reached(host.since + PATIENCE * host.back_in)

    def are_many_due(self) -> bool:
        """Then those that are left cannot take their jobs and copies, and may be about to go too."""
        while self._due and not self.is_due_back(first := next(iter(self._due))):
            del self._due[first]
        if self._due and first.in_touch:  # one that stays for the others would hide those that are overdue
            self._due[first] = self._due.pop(first)
        hosts = (len(lab.hosts) for lab in self._fleet.home_labs if not lab.is_erased)
        return len(self._due) > 1 and len(self._due) > MANY_DUE * sum(hosts)

    def is_any_due(self) -> bool:
        return any(map(self.is_due_back, self._due))

    def verdict(self, host: Host) -> Verdict:
        if host.in_touch:
            return Verdict.ALIVE
        if host.is_known_gone:
            return Verdict.DEAD
        return Verdict.SUSPECT if not self.is_in_grace() or self._fell_silent_alone(host) else Verdict.UNKNOWN

    def is_in_grace(self) -> bool:
        return not self._clock.reached(self._grace_until)

    def was_in_grace_within(self, seconds: float) -> bool:
        """It sets no timer."""
        return self._clock.now < self._grace_until + seconds

    def may_have_twin(self, host: Host) -> bool:
        """A clone that calls first looks like its host after a restart, until that has had time to call."""
        return self.is_in_grace() and not self._clock.reached(host.since + 2 * self._tuning.grace_seconds)

    def is_cut_off(self) -> bool:
        return not self._clock.reached(self._cut_off_until)

    def has_lacked_brokers(self, host: Host, seconds: float) -> bool:
        """For so long, while this controller had one."""
        return self._clock.reached(max(host.cut_off_since, self._grace_until) + seconds)

    def is_regathering(self) -> bool:
        """The campus's first host is back, and some of its labs may have none yet."""
        return self._clock.now < self._back_at + self._tuning.grace_seconds / 2

    def is_back_from_cut(self) -> bool:
        """And some of its hosts may be yet to call."""
        is_in_that_grace = self._grace_from == self._back_at and self.is_in_grace()
        if not is_in_that_grace and self._clock.reached(self._lines_awaited_until):
            return False
        return any(lab.in_touch < len(lab.hosts) for lab in self._fleet.home_labs)

    def may_be_searching(self, host: Host) -> bool:
        """The campus is just back, and that host has yet to call on this controller."""
        return not host.run and not self._clock.reached(self._back_at + SEARCH_SECONDS)

    def awaits_stragglers(self, missed_at: float) -> bool:
        """Whether hosts that were missed then, or in an outage that has just ended, may only be late."""
        return self._clock.now < max(missed_at, self._grace_until) + self._tuning.straggler_seconds

    def may_be_off(self, lab: Lab) -> bool:
        """If it has lost power, its idle hosts are the last to be missed."""
        return self._clock.now < self._lab_silenced_at.get(lab, -inf) + IDLE_BEAT_SECONDS

    def is_excused(self, runner: Host, started_at: float | None, successor: Host) -> bool:
        """Whether a silent runner is likely to be at work behind a fault of ours."""
        until = self._cut_off_until
        outage_ended = max(self._restarted_at, self._back_at)
        has_found_us = started_at is not None and started_at > outage_ended
        if not has_found_us and runner.since <= self._grace_until:
            # In a long outage or cut-off hosts try only now and then, so some come back late.
            until = max(until, outage_ended + self._tuning.straggler_seconds)
        if not successor.local:  # one at home has shown that the campus is not cut off
            until = max(until, runner.since + ROLL_CALL_SECONDS)
        return not self._clock.reached(until)

    def is_worth_awaiting(self, holder: Host, patience: float) -> bool:
        """For a silent holder, which would take about `patience` to replace."""
        grace = self._grace_until
        if patience < self._tuning.cheap_copy_seconds:
            grace = min(grace, holder.since + self._tuning.failover_seconds)
        # After a whole campus restarts, hosts come back as they finish checking their copies.
        return not self._clock.reached(max(holder.since + patience, self._back_at + 2 * patience, grace))

    def _fell_silent_alone(self, host: Host) -> bool:
        """It had found us, and the rest are still heard."""
        is_listening = self._clock.now >= max(self._cut_off_until, self._busy_until)
        few = int(sum(lab.in_touch for lab in self._fleet.home_labs) * self._tuning.lone_silence_share)
        return (
            host.local and host.state is HostState.SILENT and is_listening and self._recent_silences() < few
        )

    def _recent_silences(self) -> int:
        while self._silences and self._silences[0] <= self._clock.now - self._tuning.silence_window_seconds:
            self._silences.popleft()
        return len(self._silences)
