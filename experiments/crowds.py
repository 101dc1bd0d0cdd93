"""First saves, ages and repairs of a peak drill, simulated.

    python -m experiments.crowds SCENARIO.toml [NAME=VALUE...]

Each figure is the mean over seeds of the median job and the worst. The names are those of policy/tuning.py.
"""

import ast
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean, median

from drills.scenario import read_scenario
from drills.simulator import pool as pools
from drills.simulator.costs import Costs
from drills.simulator.pool import Pool
from experiments.policies import first_saves
from tidepool.policy.tuning import Tuning

SEEDS = range(1, 25)


def measure(file, tuning, seed):
    scenario = read_scenario(Path(file))
    pools.POWER_OFF_HOSTS = 2  # so that a small lab's loss is followed up
    pool = Pool(scenario, seed, Tuning(**tuning), Costs())
    observer, first, ages, stale, safe_at = pool._observer, {}, defaultdict(float), defaultdict(float), {}
    saved, finished = observer._saved, observer._finished

    def age(job, now):
        if job in safe_at:
            ages[job] = max(ages[job], now - safe_at[job])

    def on_save(record, now):
        run = observer._official[record.id]
        first.setdefault(record.id, now - run.started_at)
        age(record.id, now)
        safe_at[record.id] = min(now, run.started_at + float(record.saved.checkpoint.root) - run.origin)
        stale[record.id] = max(stale[record.id], now - safe_at[record.id])
        saved(record, now)

    def on_end(record, account, now):
        first.setdefault(record.id, now - account.started_at)
        age(record.id, now)
        finished(record, account, now)

    observer._saved, observer._finished = on_save, on_end
    pool.run(scenario.duration + scenario.drain)
    again = [seconds for _, _, seconds in pool.accounts.exposures] or [0]
    figures = {"first save": first.values(), "greatest age": ages.values(), "at a commit": stale.values()}
    return {name: (median(each), max(each)) for name, each in (figures | {"two labs again": again}).items()}


if __name__ == "__main__":
    file, *settings = sys.argv[1:]
    tuning = {name: ast.literal_eval(value) for name, value in (each.split("=") for each in settings)}
    if fill := tuning.pop("gate", None):
        first_saves.gate(fill)
    with ProcessPoolExecutor(4) as processes:
        runs = list(processes.map(measure, [file] * len(SEEDS), [tuning] * len(SEEDS), SEEDS))
    pairs = {name: [fmean(run[name][which] for run in runs) for which in (0, 1)] for name in runs[0]}
    print(*(f"{name} {middle:.0f}; {worst:.0f}" for name, (middle, worst) in pairs.items()), sep=" | ")
