"""python -m experiments.two_levels: the lost time of one level and of two, and its parts."""

import tomllib
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import click
import msgspec

from drills.scenario import DAY, read_scenario
from drills.simulator.costs import Costs
from drills.simulator.figures import play
from drills.simulator.sweep import SCENARIOS
from experiments.two_levels.policy import LevelPool, Levels


@click.command()
@click.option("--variant", "variants", multiple=True, default=["reference", "thin"])
@click.option("--near", "nears", multiple=True, default=[0.0, 150.0], help="Seconds; 0 for one level.")
@click.option("--fill", "fills", multiple=True, default=[0.6])
@click.option("--queue", "queues", multiple=True, default=[120.0], help="Seconds of a link's backlog.")
@click.option("--seed", "seeds", multiple=True, default=[1])
@click.option("--cost", "changes", multiple=True, metavar="KEY=VALUE")
@click.option("--workers", type=int)
def main(variants, nears, fills, queues, seeds, changes, workers):
    """Simulate a day for each combination."""
    costs = msgspec.convert(tomllib.loads("\n".join(changes)), Costs)
    with ProcessPoolExecutor(workers) as pool:
        runs = [pool.submit(a_day, *each, costs) for each in product(variants, nears, fills, queues, seeds)]
        for run in runs:
            click.echo(run.result())


def a_day(variant, near, fill, queue, seed, costs):
    day = msgspec.structs.replace(read_scenario(SCENARIOS / f"{variant}.toml"), duration=DAY)
    plan = Levels(
        "campus peers", "delta", fill=fill, queue_seconds=queue, headroom=0.3, step=2, near_seconds=near
    )
    found = play(LevelPool(day, seed, plan, costs), day, drain=False, each_hour=lambda now: None)
    parts = found["lost_percent_by_part"]
    listed = ", ".join(f"{part} {lost:.3f}" for part, lost in parts.items() if lost > 5e-4)
    lab_use = [use for hour in found["hours"] for use in hour["lab_use"]]
    return (
        f"{variant} near={near:g} fill={fill:g} queue={queue:g} seed={seed}:"
        f" {found['lost_percent']:.3f}% lost"
        f" (parts {sum(parts.values()):.3f}: {listed});"
        f" {found['saves']} captures; lab links {100 * sum(lab_use) / len(lab_use):.0f}% used"
    )


if __name__ == "__main__":
    main()
