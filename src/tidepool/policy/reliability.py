"""How likely a host is to vanish, learnt from the losses that a controller has seen."""

from collections import Counter
from math import exp

from tidepool.model.ids import HostName

PRIOR_HAZARD = 0.07 / 3600  # losses a second for one host
PRIOR_HOST_SECONDS = 10_000.0  # small, so that a pool that is far less steady is recognised within minutes
LEAST_HAZARD = 0.02 / 3600
MEMORY_SECONDS = 2 * 24 * 3600.0
PRIOR_HOST_LOSSES = 6.0  # a newcomer counts as average until it has a record of about this size


class Reliability:
    def __init__(self, now: float) -> None:
        self._losses = 0.0
        self._host_seconds = 0.0
        self._present = 0
        self._counted_to = now
        self._host_losses: Counter[HostName] = Counter()
        self._all_losses = 0
        self._hosts_seen: set[HostName] = set()

    def arrived(self, host: HostName, now: float) -> None:
        self._count_to(now)
        self._present += 1
        self._hosts_seen.add(host)

    def left(self, host: HostName, now: float, *, its_own_doing: bool) -> None:
        self._count_to(now)
        self._present -= 1
        if its_own_doing:
            self._losses += 1
            self._all_losses += 1
            self._host_losses[host] += 1

    def riskiness(self, host: HostName) -> float:
        """The host's hazard over that of the average host."""
        average = self._all_losses / max(1, len(self._hosts_seen))
        return (self._host_losses[host] + PRIOR_HOST_LOSSES) / (average + PRIOR_HOST_LOSSES)

    def hazard(self, host: HostName, now: float) -> float:
        exposure = self._host_seconds + self._present * (now - self._counted_to) + PRIOR_HOST_SECONDS
        average = (self._losses + PRIOR_HAZARD * PRIOR_HOST_SECONDS) / exposure
        return max(average, LEAST_HAZARD) * self.riskiness(host)

    def _count_to(self, now: float) -> None:
        elapsed, self._counted_to = now - self._counted_to, now
        kept = exp(-elapsed / MEMORY_SECONDS)
        self._losses *= kept
        self._host_seconds = self._host_seconds * kept + self._present * elapsed
