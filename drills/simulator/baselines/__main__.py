"""python -m drills.simulator.baselines: tune the baselines, on a seed that no result is reported for."""

from concurrent.futures import ProcessPoolExecutor
from typing import Any

import click
from msgspec.structs import replace

from drills.simulator.baselines.plans import PLANS, Plan, plan_for
from drills.simulator.costs import Costs
from drills.simulator.figures import figures
from drills.simulator.slices import Slice, play_slice
from drills.simulator.sweep import VARIANTS, scenario_of

TUNING_SEED = 101

Sweep = dict[str, list[Any]]
_FOR_ALL: Sweep = {"placement": ["random", "load"], "patience": [0, 40], "local_copy": [False, True]}
_ON_CAMPUS: Sweep = {
    "local_copy": [False, True],
    "fill": [0.7, 1.0, 1.4],
    "queue_seconds": [20, 35, 60, 120],
    "headroom": [0.15, 0.35],
    "cpu_weight": [0.0, 0.1, 0.4, 0.7],
}
SWEEPS: dict[str, Sweep] = {
    "classic": {**_FOR_ALL, "interval": [0, 900, 3600], "queue_seconds": [20, 200, 600, 1e9]},
    "campus": {**_ON_CAMPUS, "roommate": [False, True]},
    "server": {**_ON_CAMPUS, "movers": [0, 2, 6]},
    "server_deltas": {**_ON_CAMPUS, "movers": [0, 2, 6]},
}


@click.command()
@click.option("--policy", "policies", multiple=True, type=click.Choice(list(PLANS)), default=list(SWEEPS))
@click.option(
    "--variant", "variants", multiple=True, type=click.Choice(list(VARIANTS)), default=["reference"]
)
@click.option("--hours", type=click.IntRange(1), default=24)
@click.option("--workers", type=click.IntRange(1), help="By default, one for each core.")
def main(policies: tuple[str, ...], variants: tuple[str, ...], hours: int, workers: int | None) -> None:
    """Change each setting in turn, and print the lost time."""
    trials: dict[str, tuple[str, Plan]] = {}
    for variant in variants:
        for policy in policies:
            plan, name = plan_for(policy, variant), f"{variant} {policy}"
            trials[f"{name} as it is"] = (variant, plan)
            for key, values in SWEEPS.get(policy, _FOR_ALL).items():
                others = (value for value in values if value != getattr(plan, key))
                trials |= {f"{name} {key}={each}": (variant, replace(plan, **{key: each})) for each in others}
    with ProcessPoolExecutor(workers) as pool:
        runs = {name: pool.submit(_lost, *trial, hours) for name, trial in trials.items()}
        for name, run in runs.items():
            click.echo(f"{name:52} {run.result():7.3f}%")


def _lost(variant: str, plan: Plan, hours: int) -> float:
    early = VARIANTS[variant].warm_up_hours
    scenario = scenario_of(variant, early + 2 + hours)
    books = play_slice(Slice(scenario, TUNING_SEED, plan, Costs(), early + 2, early + 2 + hours, early))
    assert books
    return float(figures(books, scenario, drained=False)["lost_percent"])


if __name__ == "__main__":
    main()
