"""How often a job is saved.

Alone, a job loses least at the interval sqrt(2 x cost / hazard). Jobs that share a link lose least in sum
when each one's interval is proportional to the root of its delta, so each link keeps the sum of those roots
(its `weight`), and the interval that just fills it follows in closed form. Nothing has to converge.
"""

from math import sqrt

from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning


def weight_of(delta_bytes: int) -> float:
    return sqrt(delta_bytes)


def wanted_interval(pause_seconds: float, hazard: float, asked: float | None, tuning: Tuning) -> float:
    best = sqrt(2 * (pause_seconds + tuning.save_cost_seconds) / hazard)
    return min(best, asked or best, tuning.longest_interval_seconds)


def affordable_interval(weight: float, tightest: Link, tuning: Tuning) -> float:
    return weight * tightest.pressure / tuning.link_fill
