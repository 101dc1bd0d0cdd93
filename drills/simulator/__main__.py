"""python -m drills.simulator SCENARIO.toml"""

import gc
import json
import tomllib
from pathlib import Path
from typing import Any

import click
import msgspec

from drills.scenario import read_scenario
from drills.simulator.accounts import HOUR
from drills.simulator.baselines.plans import PLANS
from drills.simulator.costs import Costs
from drills.simulator.figures import figures, play
from drills.simulator.slices import GC_THRESHOLD, Slice, changed, new_pool, play_in_slices
from tidepool.config.fleet_file import read_fleet
from tidepool.model.errors import TidepoolError
from tidepool.model.units import parse_duration
from tidepool.policy.tuning import Tuning

FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command()
@click.argument("scenario_file", type=FILE)
@click.option("--seed", default=1)
@click.option("--policy", type=click.Choice(["tidepool", *PLANS]), default="tidepool", help="Or a baseline.")
@click.option("--fleet", type=FILE, help="A fleet file to use in place of the scenario's campuses.")
@click.option("--running", type=int, help="How many jobs to keep in the pool.")
@click.option("--duration", help="Of submissions and faults, such as 1d.")
@click.option("--from", "begin", default="0s", help="Begin at that hour, with a busy pool. No drain.")
@click.option("--drain/--no-drain", default=True, help="Whether to go on until the jobs have finished.")
@click.option("--slices", type=click.IntRange(1), default=1, help="To run side by side, with no drain.")
@click.option("--tune", multiple=True, metavar="KEY=VALUE", help="Change one of the policy's figures.")
@click.option("--cost", multiple=True, metavar="KEY=VALUE", help="Change how long a desktop takes.")
@click.option("--out", type=click.Path(path_type=Path), help="Write every figure there, hour by hour too.")
def main(
    scenario_file: Path,
    seed: int,
    policy: str,
    fleet: Path | None,
    running: int | None,
    duration: str | None,
    begin: str,
    drain: bool,
    slices: int,
    tune: tuple[str, ...],
    cost: tuple[str, ...],
    out: Path | None,
) -> None:
    """Simulate a scenario with Tidepool's own cores, or under a baseline, and print its figures."""
    replace = msgspec.structs.replace
    try:
        scenario = read_scenario(scenario_file)
        if fleet:
            scenario = replace(scenario, campuses=read_fleet(fleet).campuses, faults=())
        if running:
            scenario = replace(scenario, load=replace(scenario.load, running=running, backlog=None))
        if duration:
            scenario = replace(scenario, duration=parse_duration(duration))
        costs = changed(Costs(), cost)
        settings = changed(PLANS[policy], tune) if policy in PLANS else changed(Tuning(), tune)
        first, end = int(parse_duration(begin) // HOUR), int(scenario.duration // HOUR)
        if slices == 1 and not first:
            found = play(
                new_pool(scenario, seed, settings, costs), scenario, drain=drain, each_hour=_show_hour
            )
        elif first < end:
            books = play_in_slices(Slice(scenario, seed, settings, costs, first, end), slices)
            found = figures(books, scenario, drained=False)
        else:
            raise click.UsageError("Slices are of whole hours. Make --duration at least an hour past --from.")
    except (TidepoolError, msgspec.ValidationError, tomllib.TOMLDecodeError) as error:
        raise click.ClickException(str(error)) from None
    if out:
        out.write_text(json.dumps(found))
    del found["hours"]
    click.echo(json.dumps(_rounded(found), indent=1))


def _show_hour(now: float) -> None:
    click.echo(f"{now / HOUR:g} h", err=True)


def _rounded(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _rounded(inner) for key, inner in value.items()}
    return round(value, 3) if isinstance(value, float) else value


if __name__ == "__main__":
    gc.set_threshold(GC_THRESHOLD)
    main()
