"""python -m drills.simulator.sweep FOLDER: many variants, seeds and policies, on one machine or several.

Every machine works out the same plan and runs its own part, so they need no network between them.
"""

import gzip
import os
import pickle
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import ceil, inf
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import click
from msgspec.structs import replace

from drills.scenario import Churn, Scenario, read_scenario
from drills.simulator import tables
from drills.simulator.accounts import HOUR, Accounts
from drills.simulator.baselines.plans import PLANS, plan_for
from drills.simulator.costs import Costs
from drills.simulator.slices import LONG_WARM_UP_HOURS, WARM_UP_HOURS, Slice, changed, play_slice
from drills.trace import outages
from tidepool.model.units import parse_size
from tidepool.policy.tuning import Tuning

SCENARIOS = Path(__file__).parents[1] / "scenarios"
TIDEPOOL = "tidepool"
BASELINE_EFFORT = 0.02  # of Tidepool's
HOURS_BETWEEN_SEEDS = 7  # so that slices that are cut short do not all lose the same time of day
# A run waits on memory, and huge pages make it a seventh quicker.
WORKERS_ENVIRONMENT = {
    "PYTHONMALLOC": "malloc",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=134217728",
    "OPENBLAS_NUM_THREADS": "1",
}


class Variant(NamedTuple):
    file: str
    effort: float = 1.0  # for an hour of it, against the reference pool
    hours: int = 168
    warm_up_hours: int = WARM_UP_HOURS
    outage_hours: int = 0  # of each seed, in which `--at-outages` finds enough of them
    first_hour: int = 3
    unit_hours: int = 1  # of its slices, so that no warm-up has to stand for the aftermath of a reboot


VARIANTS = {
    "reference": Variant("reference"),
    "ragged": Variant("ragged"),
    "programs": Variant("programs", 0.5),
    "thin": Variant("thin", 1.7, 168, 2),
    "reboot": Variant("reboot"),
    "three-labs": Variant("surprise-building", outage_hours=56),
    "shared-power": Variant("shared-power", outage_hours=56),
    "blackout": Variant("blackout", outage_hours=168),
    "full": Variant("full", 2.0, 24, 2),
    "whole": Variant("whole", 4.0, 24, 9),
    "surprise": Variant("surprise"),
    "small": Variant("small", 0.15),
    "small-whole": Variant("small-whole", 0.2, 24, 9),
    "small-whole-14": Variant("small-whole-14", 0.2, 24, 9),
    "target": Variant("target", 6.0, 24, 5),
    "target-mixed": Variant("target-mixed", 6.0, 24, 5),
    "teaching-week": Variant("teaching-week", 6.0, 168, 5, first_hour=22, unit_hours=24),
    "teaching-week-full": Variant("teaching-week-full", 10.0, 168, 5, first_hour=22, unit_hours=24),
    "small-week": Variant("small-week", 0.3, 168, 5, first_hour=22, unit_hours=24),
    "small-week-full": Variant("small-week-full", 0.5, 168, 5, first_hour=22, unit_hours=24),
    "small-target-mixed": Variant("small-target-mixed", 0.3, 24, 5),
    "small-target": Variant("small-target", 0.3, 24, 5),
    "small-target-full": Variant("small-target-full", 0.5, 24, 5),
    "small-full": Variant("small-full", 0.4, 24, 2),
}
USUAL = list(VARIANTS)[:9]


class Task(NamedTuple):
    variant: str
    policy: str
    piece: Slice
    is_at_outage: bool = False

    @property
    def effort(self) -> float:
        piece = self.piece
        warm_up = min(piece.warm_up_hours, LONG_WARM_UP_HOURS - 1)
        hours = (piece.end_hour - piece.first_hour + warm_up) * piece.share
        return hours * VARIANTS[self.variant].effort * (1.0 if self.policy == TIDEPOOL else BASELINE_EFFORT)

    @property
    def name(self) -> str:
        piece = self.piece
        return f"{self.variant}.{self.policy}.{piece.seed}.{piece.campus}{piece.first_hour}"


def scenario_of(variant: str, hours: int) -> Scenario:
    """It lasts a little longer, since a backlog is withdrawn at its end."""
    return replace(read_scenario(SCENARIOS / f"{VARIANTS[variant].file}.toml"), duration=(hours + 2) * HOUR)


@click.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option("--variant", "variants", multiple=True, type=click.Choice(list(VARIANTS)), default=USUAL)
@click.option(
    "--policy", "policies", multiple=True, type=click.Choice([TIDEPOOL, *PLANS]), default=[TIDEPOOL]
)
@click.option("--seed", "seeds", multiple=True, default=[1])
@click.option("--from", "first", type=int, help="The first seed's first hour.")
@click.option(
    "--hours", type=click.IntRange(1), help="Of each seed. By default a week, or a day of Full and Whole."
)
# With none, a slice's first 55 minutes of fast uplinks would be counted.
@click.option("--warm-up", type=click.IntRange(1), help="Hours before each slice. By default 1 to 9.")
@click.option(
    "--at-outages", is_flag=True, help="Of Three labs and Blackout, run only the hours of power-offs."
)
@click.option("--by-campus", is_flag=True, help="Simulate each campus alone, with its share of the jobs.")
@click.option("--daily-writes", metavar="SIZE", help="A host's budget, in place of the variant's.")
@click.option("--tune", multiple=True, metavar="KEY=VALUE", help="Change one of Tidepool's figures.")
@click.option("--cost", multiple=True, metavar="KEY=VALUE")
@click.option("--cores", type=click.IntRange(1), default=os.cpu_count(), help="Of each machine.")
@click.option("--machines", type=click.IntRange(1), default=1)
@click.option("--machine", type=click.IntRange(0), default=0, help="Which of them this is, from 0.")
@click.option("--minutes", default=inf, help="Cut every slice short, to end within so long.")
def main(
    folder: Path,
    variants: tuple[str, ...],
    policies: tuple[str, ...],
    seeds: tuple[int, ...],
    first: int | None,
    hours: int | None,
    warm_up: int | None,
    at_outages: bool,
    by_campus: bool,
    daily_writes: str | None,
    tune: tuple[str, ...],
    cost: tuple[str, ...],
    cores: int,
    machines: int,
    machine: int,
    minutes: float,
) -> None:
    """Write each slice's books to a new FOLDER, for `python -m drills.simulator.tables`."""
    if machine >= machines:
        raise click.UsageError("--machine counts from 0, and must be less than --machines.")
    if any(folder.glob(f"*{tables.SUFFIX}")):
        raise click.ClickException(f"{folder} has another sweep's books. Name a new folder.")
    runs, tuning, costs = [], changed(Tuning(), tune), changed(Costs(), cost)
    for variant in variants:
        for index, seed in enumerate(seeds):
            early = VARIANTS[variant].warm_up_hours if warm_up is None else warm_up
            unit = VARIANTS[variant].unit_hours
            begin = max(VARIANTS[variant].first_hour if first is None else first, early + 1)
            begin += index * HOURS_BETWEEN_SEEDS * (unit == 1)
            outage_hours = VARIANTS[variant].outage_hours * at_outages
            end = begin + (outage_hours or hours or VARIANTS[variant].hours)
            scenario = scenario_of(variant, end)
            if daily_writes:
                budget = parse_size(daily_writes)
                campuses = tuple(replace(each, daily_writes=budget) for each in scenario.campuses)
                scenario = replace(scenario, campuses=campuses)
            for policy in policies:
                settings = tuning if policy == TIDEPOOL else plan_for(policy, variant)
                piece = Slice(scenario, seed, settings, costs, begin, end, early, unit_hours=unit)
                run = Task(variant, policy, piece)
                runs += _at_outages(run) if outage_hours else [run]
    if by_campus:
        if any(run.piece.scenario.load.backlog for run in runs):
            raise click.UsageError("--by-campus cannot share out a backlog.")
        runs = [run._replace(piece=each) for run in runs for each in run.piece.by_campus()]
    lanes = share_out(runs, cores * machines)[machine::machines]
    folder.mkdir(parents=True, exist_ok=True)
    os.environ.update(WORKERS_ENVIRONMENT)
    with ProcessPoolExecutor(cores, get_context("spawn")) as workers:
        failures = sum(workers.map(_run, lanes, [folder] * cores, [60 * minutes] * cores))
    if machines == 1:
        click.echo(tables.of([folder]))
    if failures:
        raise click.ClickException(f"{failures} slices failed.")


def _at_outages(run: Task) -> list[Task]:
    """Each gets an hour more to warm up, since it is about where copies have settled."""
    piece, cause = run.piece, tables.OUTAGES[run.variant]
    faults = outages(replace(piece.scenario, churn=Churn()), piece.seed)
    hours = sorted({int(each.at // HOUR) for each in faults if each.cause == cause})
    pieces = (
        piece._replace(first_hour=hour, end_hour=hour + 2, warm_up_hours=piece.warm_up_hours + 1)
        for hour in hours
        if piece.first_hour <= hour < piece.end_hour
    )
    return [run._replace(piece=each, is_at_outage=True) for each in pieces]


def share_out(runs: list[Task], cores: int) -> list[list[Task]]:
    """Cuts Tidepool's runs until there is a slice for each core that the baselines leave."""
    counts = {index: 1 for index, run in enumerate(runs) if run.policy == TIDEPOOL and not run.is_at_outage}
    aimed = [run for run in runs if run.policy == TIDEPOOL and run.is_at_outage]
    others = [run for run in runs if run.policy != TIDEPOOL]
    left = (
        cores - len(aimed) - ceil(cores * sum(run.effort for run in others) / sum(run.effort for run in runs))
    )
    while counts and sum(counts.values()) < left:
        counts[max(counts, key=lambda index: runs[index].effort / counts[index])] += 1
    cut = [
        runs[index]._replace(piece=each) for index, n in counts.items() for each in runs[index].piece.cut(n)
    ]
    lanes: list[list[Task]] = [[] for _ in range(cores)]
    for task in sorted(cut + aimed, key=lambda task: -task.effort) + sorted(
        others, key=lambda task: -task.effort
    ):
        min(lanes, key=lambda lane: sum(each.effort for each in lane)).append(task)
    return lanes


def _run(lane: list[Task], folder: Path, seconds: float) -> int:
    """Returns how many failed, which loses no other's work."""
    deadline, failures = time.monotonic() + seconds, 0
    while lane:
        task, began = lane.pop(), time.monotonic()
        share = task.effort / (task.effort + sum(each.effort for each in lane))
        keep = partial(_keep, task, folder, began)
        try:
            books = play_slice(task.piece, (deadline - began) * share, keep)
        except Exception:
            click.echo(f"{task.name}:\n{traceback.format_exc()}", err=True)
            failures += 1
            continue
        if books:
            keep(books)
    return failures


def _keep(task: Task, folder: Path, began: float, books: Accounts) -> None:
    piece, took, draft = task.piece, time.monotonic() - began, folder / f"{task.name}.part"
    result = tables.Result(task.variant, task.policy, piece.seed, piece.scenario, books, took)
    draft.write_bytes(gzip.compress(pickle.dumps(result), 3))
    draft.replace(folder / f"{task.name}{tables.SUFFIX}")


if __name__ == "__main__":
    main()
