"""How often a job is saved.

Alone, a job loses least at the interval sqrt(2 x cost / hazard). Jobs that share a link lose least in sum
when each one's interval is proportional to the root of its delta, so each link keeps the sum of those roots
(its `weight`), and the interval that just fills it follows in closed form. A job that saves less often
than that counts only for the part of its allowance that it uses, which leaves the rest to the others.
A disk's budget for writes is shared in the same way.
"""

from math import sqrt

from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning

LEAST_USE = 0.2  # so that a link that was idle notices a rise in its load
MODEST_SHARE = 0.25  # of an equal share of a link


def weight_of(delta_bytes: int) -> float:
    return sqrt(delta_bytes)


def wanted_interval(cost: float, hazard: float, asked: float | None, tuning: Tuning) -> float:
    best = sqrt(2 * cost / hazard)
    return min(best, asked or best, tuning.longest_interval_seconds)


def share_lost(interval: float, cost: float, hazard: float) -> float:
    """To the checkpoints themselves, and to the work that is done again."""
    return cost / interval + hazard * interval / 2


def use_of_allowance(affordable: float, interval: float) -> float:
    return max(LEAST_USE, min(1.0, affordable / interval)) if affordable else 1.0


def affordable_interval(weight: float, tightest: Link, tuning: Tuning) -> float:
    return weight * tightest.pressure / tuning.link_fill


def is_modest(rate: float, route: list[Link]) -> bool:
    """Whether its links could give every job that many bytes a second, and hardly notice."""
    return all(rate * link.savers <= link.budget * MODEST_SHARE for link in route)
