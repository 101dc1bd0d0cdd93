"""How likely a host is to stop being lent, learnt from the losses that a controller has seen.

One event says little about the next, however many hosts it takes. So a burst of losses counts for only a
small share of the hosts, and an agent that is stopped and soon started again counts for nothing.

Not every loss of a host sets its jobs back. A pause does not, and a reclaim sets a job under snapshots back
only as often as such jobs have been seen to leave no last capture.
"""

from collections import Counter
from math import exp, inf

from tidepool.model.fleet import HostState
from tidepool.model.ids import HostName
from tidepool.policy.tuning import Tuning

RECLAIMS_REMEMBERED = 20


class Reliability:
    def __init__(self, now: float, tuning: Tuning) -> None:
        self._tuning = tuning
        self._losses = 0.0
        self._pauses = self._reclaims = 0.0  # among those
        self._reclaim_exposure = 1.0
        self._silent_since: dict[HostName, float] = {}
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
        self._pauses += now < self._silent_since.pop(host, -inf) + self._tuning.pause_seconds

    def left(
        self,
        host: HostName,
        now: float,
        *,
        its_own_doing: bool,
        was_stopped: bool = False,
        state: HostState = HostState.AWAY,
    ) -> None:
        self._count_to(now)
        self._present -= 1
        if was_stopped:
            self._stopped_at[host] = now
        elif its_own_doing and self._count_loss(host, now):
            self._reclaims += state is HostState.RECLAIMED
            if state is HostState.SILENT:
                self._silent_since[host] = now

    def reclaim_ended(self, *, kept_its_work: bool) -> None:
        """For one job under snapshots."""
        self._reclaim_exposure += ((not kept_its_work) - self._reclaim_exposure) / RECLAIMS_REMEMBERED

    def hazard(self, host: HostName, now: float) -> float:
        """Losses a second."""
        self._count_to(now)
        return self._rate(host, self._losses)

    def setbacks(self, host: HostName, now: float, *, takes_snapshots: bool) -> float:
        """Losses a second after which a job goes back to an earlier capture."""
        self._count_to(now)
        exposure = max(self._reclaim_exposure, self._tuning.least_reclaim_exposure) if takes_snapshots else 1
        return self._rate(host, self._losses - self._pauses - self._reclaims * (1 - exposure))

    def _rate(self, host: HostName, losses: float) -> float:
        tuning = self._tuning
        exposure = self._host_seconds + tuning.prior_host_seconds
        average = (losses + tuning.prior_hazard * tuning.prior_host_seconds) / exposure
        usual = self._all_losses / max(1, len(self._hosts_seen))
        riskiness = (self._host_losses[host] + tuning.prior_host_losses) / (usual + tuning.prior_host_losses)
        return max(average, tuning.least_hazard) * riskiness

    def _count_loss(self, host: HostName, at: float) -> bool:
        """False if it counts only against that host."""
        if abs(at - self._burst_began) > self._tuning.burst_seconds:
            self._burst_began, self._burst_losses = at, 0
        self._burst_losses += 1
        counts = self._burst_losses <= max(1, self._tuning.burst_share * len(self._hosts_seen))
        self._losses += counts
        self._all_losses += 1
        self._host_losses[host] += 1
        return counts

    def _count_to(self, now: float) -> None:
        elapsed, self._counted_to = now - self._counted_to, now
        kept = exp(-elapsed / self._tuning.hazard_memory_seconds)
        self._losses *= kept
        self._pauses *= kept
        self._reclaims *= kept
        self._host_seconds = self._host_seconds * kept + self._present * elapsed
        while self._stopped_at:
            host, at = next(iter(self._stopped_at.items()))  # the oldest
            if now < at + self._tuning.restart_seconds:
                break
            del self._stopped_at[host]
            self._count_loss(host, now)
