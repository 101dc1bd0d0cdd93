"""How likely a host is to stop being lent, learnt from the losses that a controller has seen.

One event says little about the next, however many hosts it takes. So a burst of losses counts for only a
small share of the hosts, and an agent that is stopped and soon started again counts for nothing.
"""

from collections import Counter
from math import exp, inf

from tidepool.model.ids import HostName
from tidepool.policy.tuning import Tuning


class Reliability:
    def __init__(self, now: float, tuning: Tuning) -> None:
        self._tuning = tuning
        self._losses = 0.0
        self._host_seconds = 0.0
        self._present = 0
        self._counted_to = now
        self._burst_began, self._burst_losses = -inf, 0
        self._host_losses: Counter[HostName] = Counter()
        self._all_losses = 0
        self._stopped_at: dict[HostName, float] = {}
        self._hosts_seen: set[HostName] = set()

    def arrived(self, host: HostName, now: float) -> None:
        self._count_to(now)
        self._present += 1
        self._hosts_seen.add(host)
        self._stopped_at.pop(host, None)

    def left(self, host: HostName, now: float, *, its_own_doing: bool, was_stopped: bool = False) -> None:
        self._count_to(now)
        self._present -= 1
        if was_stopped:
            self._stopped_at[host] = now
        elif its_own_doing:
            self._count_loss(host, now)

    def hazard(self, host: HostName, now: float) -> float:
        """Losses a second."""
        tuning = self._tuning
        self._count_to(now)
        exposure = self._host_seconds + tuning.prior_host_seconds
        average = (self._losses + tuning.prior_hazard * tuning.prior_host_seconds) / exposure
        usual = self._all_losses / max(1, len(self._hosts_seen))
        riskiness = (self._host_losses[host] + tuning.prior_host_losses) / (usual + tuning.prior_host_losses)
        return max(average, tuning.least_hazard) * riskiness

    def _count_loss(self, host: HostName, at: float) -> None:
        if abs(at - self._burst_began) > self._tuning.burst_seconds:
            self._burst_began, self._burst_losses = at, 0
        self._burst_losses += 1
        if self._burst_losses <= max(1, self._tuning.burst_share * len(self._hosts_seen)):
            self._losses += 1
        self._all_losses += 1
        self._host_losses[host] += 1

    def _count_to(self, now: float) -> None:
        elapsed, self._counted_to = now - self._counted_to, now
        kept = exp(-elapsed / self._tuning.hazard_memory_seconds)
        self._losses *= kept
        self._host_seconds = self._host_seconds * kept + self._present * elapsed
        while self._stopped_at:
            host, at = next(iter(self._stopped_at.items()))  # the oldest
            if now < at + self._tuning.restart_seconds:
                break
            del self._stopped_at[host]
            self._count_loss(host, now)
