"""python -m drills.simulator.truth RUN.jsonl...: real runs of jobs that compute, beside their simulation."""

import json
from collections import Counter, defaultdict
from math import nan
from pathlib import Path
from statistics import fmean
from typing import Any

import click

from drills.computing.measure import expected_lost
from drills.computing.programs import PROGRAMS, Program
from drills.scenario import DAY, MB, Hosts, JobClass, Scenario
from drills.simulator.costs import Costs
from drills.simulator.pool import Pool
from drills.simulator.slices import changed
from tidepool.config.fleet_file import CampusEntry, LabEntry
from tidepool.policy.tuning import Tuning

WARM_UP_SECONDS = 240.0
SAMPLE_SECONDS = 2.0
STEP_SECONDS = 0.01
LEAST_HOSTS = 3
CLOSE_SHARE, CLOSE_POINTS = 0.2, 0.1
HEADINGS = {
    "Expected lost, %": 2,
    "Age, s": 0,
    "Checkpoints": 0,
    "Agent CPU, %": 1,
    "GB a day": 0,
}  # and places
Line = dict[str, Any]
Figures = tuple[float, ...]


@click.command()
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--cores", type=click.IntRange(1), default=4, help="Of each machine, which has 4 GiB a core.")
@click.option("--cost", multiple=True, metavar="KEY=VALUE")
def main(files: tuple[Path, ...], cores: int, cost: tuple[str, ...]) -> None:
    """FILES are as for `python -m drills.computing report`. Each pool has a host to a lab."""
    read = [[json.loads(line) for line in file.read_text().splitlines()] for file in files]
    lines = [line for each in read for line in each]
    by_program: defaultdict[str, list[tuple[Figures, Figures]]] = defaultdict(list)
    for each in read:
        if runs := [
            line for line in each if "useful" in line and isinstance(PROGRAMS[line["program"]], Program)
        ]:
            for run, simulated in zip(runs, simulate(runs, cores, changed(Costs(), cost)), strict=True):
                by_program[run["program"]].append((_measured(run, lines), simulated))
    click.echo(f"| Real; simulated | Runs | {' | '.join(HEADINGS)} | Close |")
    for program, pairs in by_program.items():
        real, ours = (
            [fmean(column) for column in zip(*side, strict=True)] for side in zip(*pairs, strict=True)
        )
        cells = (
            f"{a:.{places}f}; {b:.{places}f}"
            for a, b, places in zip(real, ours, HEADINGS.values(), strict=True)
        )
        is_close = abs(ours[0] - real[0]) <= max(CLOSE_SHARE * real[0], CLOSE_POINTS)
        click.echo(f"| {program} | {len(pairs)} | {' | '.join(cells)} | {'Yes' if is_close else 'No'} |")


def simulate(runs: list[Line], cores: int, costs: Costs) -> list[Figures]:
    seconds = runs[0]["until"] - runs[0]["since"]
    pool = Pool(_scenario(runs, cores), 1, Tuning(), costs)
    jobs = {
        f"{number + 1}.0": pool.desktops[f"{run['host']}-host1"].hardware for number, run in enumerate(runs)
    }

    def totals(job: str) -> tuple[float, ...]:
        return (
            pool.accounts_by_job[job].kept,
            pool.protected(job).number,
            jobs[job].computed,
            jobs[job].written,
        )

    pool.run(WARM_UP_SECONDS)
    before, ages = {job: totals(job) for job in jobs}, defaultdict(list)
    while pool.clock.now < WARM_UP_SECONDS + seconds:
        pool.run(pool.clock.now + SAMPLE_SECONDS)
        for job in jobs:
            ages[job].append(pool.accounts_by_job[job].kept - float(pool.protected(job).root))
    found = []
    for job in jobs:
        kept, count, cpu, written = (b - a for a, b in zip(before[job], totals(job), strict=True))
        found.append(_figures(kept / seconds, fmean(ages[job]), count, cpu / seconds, written / seconds))
    return found


def _measured(run: Line, lines: list[Line]) -> Figures:
    there = [line for line in lines if line["host"] == run["host"]]
    alone = [line["outside"] for line in there if "outside" in line and line["program"] == run["program"]]
    samples = [line for line in there if "agent_cpu" in line and run["since"] <= line["at"] <= run["until"]]
    cpu, written = (
        (samples[-1][name] - samples[0][name]) / (samples[-1]["at"] - samples[0]["at"]) if samples else nan
        for name in ("agent_cpu", "written")
    )
    useful = run["useful"] / (fmean(alone) if alone else run["useful_outside"])
    return _figures(useful, run["mean_age"], run["checkpoints"], cpu, written)


def _figures(useful: float, age: float, count: float, cpu: float, written: float) -> Figures:
    return 100 * expected_lost(useful, 1.0, age), age, count, 100 * cpu, written * DAY / 1e9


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
        save_time=program.save_seconds,
        start_time=program.start_seconds,
        exits=program.style == "exits",
    )


if __name__ == "__main__":
    main()
