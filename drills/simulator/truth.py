"""python -m drills.simulator.truth RUN.jsonl...: real runs of jobs that compute, beside their simulation."""

import json
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any

import click

from drills.computing.measure import HAZARD, RESTORES_AND_PAUSES
from drills.computing.programs import PROGRAMS, Program
from drills.scenario import MB, Hosts, JobClass, Scenario
from drills.simulator.costs import Costs
from drills.simulator.pool import Pool
from drills.simulator.slices import changed
from tidepool.config.fleet_file import CampusEntry, LabEntry
from tidepool.policy.tuning import Tuning

WARM_UP_SECONDS = 240.0
SAMPLE_SECONDS = 2.0
STEP_SECONDS = 0.01
LEAST_HOSTS = 3
CLOSE_SHARE, CLOSE_POINTS = 0.2, 0.001
Line = dict[str, Any]


@click.command()
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--cores", type=click.IntRange(1), default=4, help="Of each machine, which has 4 GiB a core.")
@click.option("--cost", multiple=True, metavar="KEY=VALUE")
def main(files: tuple[Path, ...], cores: int, cost: tuple[str, ...]) -> None:
    """Each file is what `python -m drills.computing` printed for one pool, with one host to a lab."""
    click.echo(f"{'real; simulated':24}{'expected, %':>16}{'lost, %':>16}{'age, s':>12}{'checkpoints':>14}")
    for file in files:
        real = [json.loads(line) for line in file.read_text().splitlines()]
        real = [line for line in real if isinstance(PROGRAMS[line["program"]], Program)]
        by_program = defaultdict(list)
        for pair in zip(real, simulate(real, cores, changed(Costs(), cost)), strict=True):
            by_program[pair[0]["program"]].append(pair)
        for program, pairs in by_program.items():
            expected, lost, age, count = (
                [fmean(pair[side][key] for pair in pairs) for side in (0, 1)]
                for key in ("expected_lost", "lost", "mean_age", "checkpoints")
            )
            is_close = abs(expected[1] - expected[0]) <= max(CLOSE_SHARE * expected[0], CLOSE_POINTS)
            click.echo(
                f"{file.stem + ' ' + program:24}{100 * expected[0]:9.2f}{100 * expected[1]:7.2f}"
                f"{100 * lost[0]:9.2f}{100 * lost[1]:7.2f}{age[0]:7.0f}{age[1]:5.0f}"
                f"{count[0]:9.0f}{count[1]:5.0f}"
                f"  {'close' if is_close else 'MISSED'}"
            )


def simulate(real: list[Line], cores: int, costs: Costs) -> list[Line]:
    seconds = real[0]["until"] - real[0]["since"]
    pool = Pool(_scenario(real, cores), 1, Tuning(), costs)
    pool.run(WARM_UP_SECONDS)
    jobs = [f"{number + 1}.0" for number in range(len(real))]
    before = {job: (pool.accounts_by_job[job].kept, pool.protected(job).number) for job in jobs}
    ages = defaultdict(list)
    while pool.clock.now < WARM_UP_SECONDS + seconds:
        pool.run(pool.clock.now + SAMPLE_SECONDS)
        for job in jobs:
            ages[job].append(pool.accounts_by_job[job].kept - float(pool.protected(job).root))
    found = []
    for job, (kept, number) in before.items():
        lost, age = 1 - (pool.accounts_by_job[job].kept - kept) / seconds, fmean(ages[job])
        expected, count = lost + HAZARD * age + RESTORES_AND_PAUSES, pool.protected(job).number - number
        found.append({"expected_lost": expected, "lost": lost, "mean_age": age, "checkpoints": count})
    return found


def _scenario(real: list[Line], cores: int) -> Scenario:
    slots = Counter(line["host"] for line in real)
    slots.update({f"idle{number}": 1 for number in range(LEAST_HOSTS - len(slots))})
    memory = cores * 3072 * MB
    labs = tuple(
        LabEntry(host, hosts=1, labels=(host,), slots=count, memory=memory) for host, count in slots.items()
    )
    jobs = tuple(_job(f"job{number}", line) for number, line in enumerate(real))
    return Scenario(
        duration=3600.0, hosts=Hosts(cores=cores), campuses=(CampusEntry("north", labs=labs),), jobs=jobs
    )


def _job(name: str, line: Line) -> JobClass:
    program = PROGRAMS[line["program"]]
    assert isinstance(program, Program)
    return JobClass(
        name,
        (86400.0,),
        count=1,
        memory=(program.state_mib + 300) * MB,
        disk=((1 if program.style == "mapped" else 2) * program.state_mib + 300) * MB,
        labels=(line["host"],),
        state=(program.state_mib * MB,),
        working_set=program.working_mib * MB,
        change_time=program.change_seconds,
        step=STEP_SECONDS,
        save_time=program.save_seconds if program.style in ("dumps", "exits") else 0.0,
        start_time=program.start_seconds,
        exits=program.style == "exits",
    )


if __name__ == "__main__":
    main()
