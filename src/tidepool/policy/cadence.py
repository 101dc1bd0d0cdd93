"""How often a job is saved.

A job's delta grows with the interval, towards a limit. Saving more rarely spares only the bytes that would
have been changed twice, so a delta that still grows in proportion may as well be sent often.

Jobs that share a link lose least in sum when each gets a rate in proportion to the root of its limit. So each
link keeps the sum of those roots (its `weight`), and the interval that just fills it follows in closed form.
A job counts only for the part of its allowance that it uses, which leaves the rest to the others.
A disk's budget for writes is shared in the same way.
"""

from math import sqrt

from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning

LEAST_USE = 0.2  # so that a link that was idle notices a rise in its load
MODEST_SHARE = 0.25  # of an equal share of a link
DISTINCT_AGES = 1.5  # two deltas whose ages differ by less say nothing of its growth
ROUNDS = 4


class Growth:
    """Fits `limit * age / (age + lag)` to a job's latest delta, and an earlier one of another age."""

    def __init__(self) -> None:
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


def weight_of(delta_bytes: int) -> float:
    return sqrt(delta_bytes)


def affordable_interval(weight: float, tightest: Link, tuning: Tuning) -> float:
    return weight * tightest.pressure / tuning.link_fill


def is_modest(rate: float, route: list[Link]) -> bool:
    """Whether its links could give every job that many bytes a second, and hardly notice."""
    return all(rate * link.savers <= link.budget * MODEST_SHARE for link in route)
