"""How often a job is saved.

Alone, a job loses least at the interval sqrt(2 x cost / hazard).

Jobs that share a link lose least in sum when each gets a rate in proportion to the root of its delta. So each
link keeps the sum of those roots (its `weight`), and the interval that just fills it follows in closed form.
A job counts only for the part of its allowance that it uses, which leaves the rest to the others.
A disk's budget for writes is shared in the same way.
"""

from math import sqrt

from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning

LEAST_USE = 0.2  # so that a link that was idle notices a rise in its load
MODEST_SHARE = 0.25  # of an equal share of a link


class Delta:
    """What a job's latest capture had changed since its last save. `exposure` is the share of the job's
    losses from which only these bytes protect it."""

    def __init__(self) -> None:
        self.size = 0

    def rate(self, interval: float) -> float:
        return self.size / interval

    def best_interval(self, cost: float, cost_a_byte: float, hazard: float) -> float:
        return sqrt(2 * (cost + cost_a_byte * self.size) / hazard)

    def affordable_interval(self, pressure: float, exposure: float = 1.0) -> float:
        return sqrt(self.size / exposure) * pressure

    def weight(self, interval: float, pressure: float, exposure: float = 1.0) -> float:
        full = sqrt(self.size * exposure)
        return max(LEAST_USE * full, min(full, self.rate(interval) * pressure)) if pressure else full


def weight_of(delta_bytes: int) -> float:
    return sqrt(delta_bytes)


def affordable_interval(weight: float, tightest: Link, tuning: Tuning) -> float:
    return weight * tightest.pressure / tuning.link_fill


def is_modest(rate: float, route: list[Link]) -> bool:
    """Whether its links could give every job that many bytes a second, and hardly notice."""
    return all(rate * link.savers <= link.budget * MODEST_SHARE for link in route)
