"""python -m drills.simulator.baselines: tune the baselines on some seeds, and run them on others."""

import json
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from statistics import fmean
from typing import Any

import click
from msgspec.structs import replace

from drills.scenario import DAY, Scenario, read_scenario
from drills.simulator.baselines.plans import PLANS, Plan
from drills.simulator.baselines.pool import BaselinePool
from drills.simulator.costs import Costs
from drills.simulator.figures import play

SCENARIOS = Path(__file__).parents[2] / "scenarios"
VARIANTS = ("reference", "full", "thin", "surprise", "reboot")
TUNING_SEEDS = (101, 102)

Sweep = dict[str, list[Any]]
_FOR_ALL: Sweep = {"placement": ["random", "load"], "patience": [0, 40]}
_ON_CAMPUS: Sweep = {
    **_FOR_ALL,
    "fill": [0.9, 1.0, 1.4],
    "queue_seconds": [20, 35, 60, 120],
    "headroom": [0.15, 0.3, 0.45],
}
SWEEPS: dict[str, Sweep] = {
    "classic": {**_FOR_ALL, "interval": [0, 900, 3600], "queue_seconds": [20, 200, 600, 1e9]},
    "campus": {**_ON_CAMPUS, "interval": [0, 200, 300, 900], "roommate": [False, True]},
    "server": {**_ON_CAMPUS, "interval": [0, 600, 1200], "movers": [0, 2, 6]},
    "server_deltas": {**_ON_CAMPUS, "interval": [0, 150, 300], "movers": [0, 2, 6]},
}
# Where a variant is better served by other settings.
RETUNED: dict[tuple[str, str], dict[str, float]] = {
    ("campus", "thin"): {"queue_seconds": 120, "fill": 1.4},
    ("server", "thin"): {"queue_seconds": 80},
    ("server_deltas", "thin"): {"queue_seconds": 25},
}

policies_option = click.option("--policy", "policies", multiple=True, type=click.Choice(list(PLANS)))
workers_option = click.option("--workers", type=click.IntRange(1), help="By default, one for each core.")


@click.group()
def main() -> None:
    """Tune and run the baselines. Both read today's costs."""


@main.command()
@policies_option
@workers_option
@click.option("--variant", type=click.Choice(VARIANTS), default="reference")
def tune(policies: tuple[str, ...], workers: int | None, variant: str) -> None:
    """Change each setting in turn, and print the lost time of a day on each tuning seed."""
    day = replace(read_scenario(SCENARIOS / f"{variant}.toml"), duration=DAY)
    trials: dict[str, Plan] = {}
    for policy in policies or SWEEPS:
        trials[f"{policy} as it is"] = plan = plan_for(policy, variant)
        for key, values in SWEEPS.get(policy, _FOR_ALL).items():
            others = (value for value in values if value != getattr(plan, key))
            trials |= {f"{policy} {key}={value}": replace(plan, **{key: value}) for value in others}
    with ProcessPoolExecutor(workers) as pool:
        runs = {
            name: [pool.submit(simulate, day, seed, plan, drain=False) for seed in TUNING_SEEDS]
            for name, plan in trials.items()
        }
        for name, seeds in runs.items():
            lost = [each.result()["lost_percent"] for each in seeds]
            click.echo(f"{name:42} {fmean(lost):7.3f}%  ({', '.join(f'{each:.3f}' for each in lost)})")


@main.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@policies_option
@workers_option
@click.option("--variant", "variants", multiple=True, type=click.Choice(VARIANTS), default=VARIANTS)
@click.option("--seed", "seeds", multiple=True, default=[1])
def run(
    folder: Path,
    policies: tuple[str, ...],
    workers: int | None,
    variants: tuple[str, ...],
    seeds: tuple[int, ...],
) -> None:
    """Run each week to the end of its jobs, and write FOLDER/POLICY-VARIANT-SEED.json."""
    folder.mkdir(parents=True, exist_ok=True)
    scenarios = {variant: read_scenario(SCENARIOS / f"{variant}.toml") for variant in variants}
    with ProcessPoolExecutor(workers) as pool:
        runs = {
            f"{policy}-{variant}-{seed}": pool.submit(
                simulate, scenarios[variant], seed, plan_for(policy, variant)
            )
            for seed, variant, policy in product(seeds, variants, policies or PLANS)
        }
        for name, each in runs.items():
            found = each.result()
            (folder / f"{name}.json").write_text(json.dumps(found))
            click.echo(
                f"{name:30} lost {found['lost_percent']:7.3f}%  goodput {found['goodput_percent']:.1f}%"
            )


def plan_for(policy: str, variant: str) -> Plan:
    return replace(PLANS[policy], **RETUNED.get((policy, variant), {}))


def simulate(scenario: Scenario, seed: int, plan: Plan, *, drain: bool = True) -> dict[str, Any]:
    return play(
        BaselinePool(scenario, seed, plan, Costs()), scenario, drain=drain, each_hour=lambda now: None
    )


if __name__ == "__main__":
    main()
