"""Cuts a long run into slices that are simulated side by side, and joins their books.

Each slice plays the trace from its start, so that jobs have their ages and controllers their history. It
hurries there with rare saves, which are nearly all of the work, and books nothing until it has warmed up.
"""

import gc
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from typing import Any

from drills.scenario import Scenario
from drills.simulator.accounts import HOUR, Accounts
from drills.simulator.costs import Costs
from drills.simulator.figures import advance, figures
from drills.simulator.pool import Pool
from tidepool.policy.tuning import Tuning

WARM_UP_SECONDS = 2 * HOUR


def play_in_slices(
    scenario: Scenario,
    seed: int,
    tuning: Tuning,
    costs: Costs,
    slices: int,
    each_hour: Callable[[float], object],
    begin: float = 0.0,
) -> dict[str, Any]:
    """There is no drain. A job that outlasts its slice counts in the mean, but not in the worst 1%."""
    first, hours = begin // HOUR, (scenario.duration - begin) // HOUR
    cuts = sorted({*((first + hours * index // slices) * HOUR for index in range(slices)), scenario.duration})
    with ProcessPoolExecutor(slices, initializer=gc.set_threshold, initargs=gc.get_threshold()) as workers:
        parts = list(workers.map(partial(_play, scenario, seed, tuning, costs, each_hour), pairwise(cuts)))
    return {"slices": len(parts), **figures(Accounts.joined(parts), scenario, drained=False)}


def _play(
    scenario: Scenario,
    seed: int,
    tuning: Tuning,
    costs: Costs,
    each_hour: Callable[[float], object],
    span: tuple[float, float],
) -> Accounts:
    begin, end = span
    pool = Pool(scenario, seed, tuning, costs)
    pool.hurry(on=True)
    advance(pool, begin - WARM_UP_SECONDS, lambda now: None)
    pool.hurry(on=False)
    advance(pool, begin, lambda now: None)
    pool.accounts.open_at(begin)
    advance(pool, end, each_hour)
    pool.accounts.close_window()
    pool.close()
    pool.accounts.close()
    return pool.accounts
