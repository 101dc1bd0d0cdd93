"""Learns how each job's delta grows with its interval, and prices only the bytes that a longer one spares.

It loses no less time than a delta that is taken to be constant. journal/pacing.md has the figures.
"""

from math import sqrt

from tidepool.policy.cadence import LEAST_USE, Delta
from tidepool.site import job
from tidepool.site.services.pacing import Pacer

DISTINCT_AGES = 1.5  # two deltas whose ages differ by less say nothing of its growth
ROUNDS = 4


class Growth(Delta):
    """Fits `limit * age / (age + lag)` to a job's latest delta, and an earlier one of another age."""

    def __init__(self) -> None:
        super().__init__()
        self.limit = 0.0
        self.lag = 0.0
        self._recent = self._earlier = (0.0, 0.0)  # age and size

    def observe(self, age: float, size: int, most: int) -> None:
        self.limit, self.lag = float(size), 0.0
        if age <= 0 or size <= 0:
            return
        if not _are_alike(age, self._recent[0]):
            self._earlier, self._recent = self._recent, (age, size)
        other_age, other_size = self._recent if _are_alike(age, self._earlier[0]) else self._earlier
        if other_age and not _are_alike(age, other_age):
            slope = max(0.0, (1 / size - 1 / other_size) / (1 / age - 1 / other_age))
            self.limit = 1 / max(1 / size - slope / age, 1 / max(most, size))
            self.lag = age * (self.limit / size - 1)

    def after(self, seconds: float) -> float:
        return self.limit * seconds / (seconds + self.lag) if self.lag else self.limit

    def rate(self, interval: float) -> float:
        return self.limit / (interval + self.lag)

    def best_interval(self, cost: float, cost_a_byte: float, hazard: float) -> float:
        """Young and Daly's, with the bytes that a longer one would spare counted in the cost."""
        spared, interval = self.limit, 0.0
        for _ in range(ROUNDS):
            interval = sqrt(2 * (cost + cost_a_byte * spared) / hazard)
            spared = self.after(interval) ** 2 / max(self.limit, 1.0)
        return interval

    def affordable_interval(self, pressure: float, exposure: float = 1.0) -> float:
        """`exposure` is the share of the job's losses from which only these bytes protect it."""
        return max(0.0, sqrt(self.limit / exposure) * pressure - self.lag)

    def weight(self, interval: float, pressure: float, exposure: float = 1.0) -> float:
        full = sqrt(self.limit * exposure)
        return max(LEAST_USE * full, min(full, self.rate(interval) * pressure)) if pressure else full


def _are_alike(age: float, other: float) -> bool:
    return age < DISTINCT_AGES * other and other < DISTINCT_AGES * age


def growing_deltas():
    captured = Pacer.captured

    def capture_and_fit(self, its, capture, *, is_draft):
        captured(self, its, capture, is_draft=is_draft)
        proposal, saved = capture.proposal, its.record.saved
        if saved and its.pace.delta.size == proposal.delta_size:
            since = saved.ran_seconds * (saved.checkpoint.epoch == proposal.checkpoint.epoch)
            its.pace.delta.observe(proposal.ran_seconds - since, proposal.delta_size, proposal.size)

    job.Delta, Pacer.captured = Growth, capture_and_fit
