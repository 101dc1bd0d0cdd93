"""Cuts a long run into slices that are simulated side by side, and joins their books.

A slice meets the trace's own faults. It begins a little early, with jobs that are part of the way through,
and books nothing until it has warmed up. It may be of one campus alone.
"""

import gc
import os
import time
import tomllib
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from math import inf
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from drills.scenario import Action, Fault, Scenario
from drills.simulator.accounts import HOUR, Accounts
from drills.simulator.baselines.plans import Plan
from drills.simulator.baselines.pool import BaselinePool
from drills.simulator.costs import Costs
from drills.simulator.figures import Simulation, advance
from drills.simulator.pool import Pool
from tidepool.policy.tuning import Tuning
from tidepool.site.services.admission import LABS_TO_SAVE_AT_HOME

WARM_UP_HOURS = 1
STEP_SECONDS = HOUR / 12
INTERIM_SECONDS = 600.0  # of real time, between the books of a slice that is still running
# Captures and looks at jobs take most of a run's time. A long warm-up has fewer, until just before its end.
LONG_WARM_UP_HOURS, SETTLING_SECONDS = 3, HOUR / 2
GC_THRESHOLD = 1_000_000  # a run makes almost no cycles, and each collection walks the whole pool
Settings = TypeVar("Settings", Tuning, Plan, Costs)


class Slice(NamedTuple):
    scenario: Scenario
    seed: int
    policy: Tuning | Plan
    costs: Costs
    first_hour: int
    end_hour: int
    warm_up_hours: int = WARM_UP_HOURS
    campus: str = ""  # if the others' hosts are off
    share: float = 1.0  # of the pool's jobs, that it has
    unit_hours: int = 1  # at whose multiples it may be cut

    def by_campus(self) -> list["Slice"]:
        """Jobs are shared out by slots, of which a lab that closes lends half.

        A campus that cannot save by itself gets none.
        """
        whole = self.scenario
        slots = {
            campus.name: sum(lab.hosts * lab.slots / (1 if lab.closes is None else 2) for lab in campus.labs)
            for campus in whole.campuses
            if len(campus.labs) >= LABS_TO_SAVE_AT_HOME
        }
        pieces = []
        for name, own in slots.items():
            share = own / sum(slots.values())
            others = (lab for campus in whole.campuses if campus.name != name for lab in campus.labs)
            faults = (*whole.faults, *(Fault(0.0, Action.POWER_OFF, lab.name) for lab in others))
            load = replace(whole.load, running=round(share * whole.load.running))
            alone = replace(whole, faults=faults, load=load)
            pieces.append(self._replace(scenario=alone, campus=name, share=share))
        return pieces

    def cut(self, count: int) -> list["Slice"]:
        first, units = self.first_hour, (self.end_hour - self.first_hour) // self.unit_hours
        cuts = sorted({self.end_hour, *(first + units * n // count * self.unit_hours for n in range(count))})
        return [self._replace(first_hour=begin, end_hour=end) for begin, end in pairwise(cuts)]


def changed(base: Settings, changes: tuple[str, ...]) -> Settings:
    """Each change is a line of TOML."""
    return msgspec.convert(msgspec.structs.asdict(base) | tomllib.loads("\n".join(changes)), type(base))


def new_pool(
    scenario: Scenario, seed: int, policy: Tuning | Plan, costs: Costs, begin: float = 0.0
) -> Simulation:
    if isinstance(policy, Plan):
        return BaselinePool(scenario, seed, policy, costs, begin)
    return Pool(scenario, seed, policy, costs, begin)


def play_slice(
    piece: Slice, seconds: float = inf, keep_interim: Callable[[Accounts], object] | None = None
) -> Accounts | None:
    """There is no drain. It stops after about so many seconds, and so may have no books."""
    interim_at = time.monotonic() + INTERIM_SECONDS
    gc.set_threshold(GC_THRESHOLD)
    opens, deadline = piece.first_hour * HOUR, time.monotonic() + seconds
    now = max(0.0, opens - piece.warm_up_hours * HOUR)
    pool = new_pool(piece.scenario, piece.seed, piece.policy, piece.costs, now)
    while now < piece.end_hour * HOUR and time.monotonic() < deadline:
        if isinstance(pool, Pool) and isinstance(piece.policy, Tuning):
            is_hurried = piece.warm_up_hours >= LONG_WARM_UP_HOURS and now < opens - SETTLING_SECONDS
            hurried = replace(piece.policy, save_cost_seconds=10.0, revisit_seconds=300.0)
            pool.retune(hurried if is_hurried else piece.policy)
        if now == opens:
            pool.accounts.open_at(now)
        now += STEP_SECONDS
        advance(pool, now, lambda now: None)
        if keep_interim and now > opens and now % HOUR == 0 and time.monotonic() > interim_at:
            _in_a_copy(lambda: keep_interim(_closed_books(pool, piece)))
            interim_at = time.monotonic() + INTERIM_SECONDS
    return _closed_books(pool, piece) if now > opens else None


def _in_a_copy(work: Callable[[], object]) -> None:
    """Of this process, since books that have been closed cannot go on."""
    if child := os.fork():
        os.waitpid(child, 0)
        return
    try:
        work()
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)


def _closed_books(pool: Simulation, piece: Slice) -> Accounts:
    pool.accounts.close_window()
    pool.close()
    pool.accounts.close()
    pool.accounts.seconds *= piece.share  # so that the campuses' hours add up to the pool's
    return pool.accounts


def play_in_slices(whole: Slice, count: int) -> Accounts:
    """A job that outlasts its slice counts in the mean, but not in the worst 1%."""
    with ProcessPoolExecutor(count) as workers:
        return Accounts.joined([part for part in workers.map(play_slice, whole.cut(count)) if part])
