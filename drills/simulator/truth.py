"""python -m drills.simulator.truth TABLE...: real runs of unchanged jobs, beside their simulation."""

from collections import defaultdict
from pathlib import Path
from statistics import fmean

import click

from drills.computing.measure import expected_lost
from drills.computing.pinned import ROWS, Row
from drills.computing.programs import PROGRAMS, Program
from drills.scenario import DAY, MB, Hosts, JobClass, Scenario
from drills.simulator.costs import GB, Costs
from drills.simulator.pool import Pool
from drills.simulator.slices import changed
from tidepool.config.fleet_file import CampusEntry, LabEntry
from tidepool.model.units import parse_size
from tidepool.policy.tuning import Tuning

SAMPLE_SECONDS = 2.0
CLOSE_SHARE, CLOSE_POINTS = 0.2, 0.1
PLACES = {"Expected lost %": 2, "Age s": 0, "Agent CPU %": 1, "GB a day": 0}
Figures = tuple[float, ...]


@click.command()
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--daily-writes", metavar="SIZE", default="80GB", show_default=True)
@click.option("--warm-up", default=240.0, show_default=True)
@click.option("--seconds", default=900.0, show_default=True)
@click.option("--cost", multiple=True, metavar="KEY=VALUE")
def main(
    files: tuple[Path, ...], daily_writes: str, warm_up: float, seconds: float, cost: tuple[str, ...]
) -> None:
    """Each of FILES is what `python -m drills.computing pinned` printed. Give the options that it had."""
    measured = defaultdict(list)
    for file in files:
        headings, *lines = (line.strip("| ").split(" | ") for line in file.read_text().splitlines())
        for line in lines:
            cells = dict(zip(headings, line, strict=True))
            name = cells["Host"].removesuffix("-host").rstrip("0123456789")
            measured[name].append(tuple(float(cells[heading]) for heading in PLACES))
    click.echo(f"| Real; simulated | Jobs | {' | '.join(PLACES)} | Close |")
    for name, jobs in measured.items():
        scenario = _scenario(ROWS[name], parse_size(daily_writes), warm_up + seconds)
        simulated = simulate(scenario, warm_up, changed(Costs(), cost))
        real, ours = ([fmean(column) for column in zip(*side, strict=True)] for side in (jobs, simulated))
        pairs = (f"{a:.{n}f}; {b:.{n}f}" for a, b, n in zip(real, ours, PLACES.values(), strict=True))
        is_close = abs(ours[0] - real[0]) <= max(CLOSE_SHARE * real[0], CLOSE_POINTS)
        click.echo(f"| {name} | {len(jobs)} | {' | '.join(pairs)} | {'Yes' if is_close else 'No'} |")


def simulate(scenario: Scenario, warm_up: float, costs: Costs) -> list[Figures]:
    seconds, pool = scenario.duration - warm_up, Pool(scenario, 1, Tuning(), costs)
    jobs = {
        f"{number}.0": pool.desktops[f"{job.labels[0]}-host1"].hardware
        for number, job in enumerate(scenario.jobs, 1)
    }

    def totals(job: str) -> Figures:
        return pool.accounts_by_job[job].kept, jobs[job].computed, jobs[job].written

    pool.run(warm_up)
    before, ages = {job: totals(job) for job in jobs}, defaultdict(list)
    while pool.clock.now < scenario.duration:
        pool.run(pool.clock.now + SAMPLE_SECONDS)
        for job in jobs:
            ages[job].append(pool.accounts_by_job[job].kept - float(pool.protected(job).root))
    found: list[Figures] = []
    for job in jobs:
        useful, cpu, written = ((b - a) / seconds for a, b in zip(before[job], totals(job), strict=True))
        age = fmean(ages[job])
        found.append((100 * expected_lost(useful, 1.0, age), age, 100 * cpu, written * DAY / 1e9))
    return found


def _scenario(row: Row, daily_writes: int, seconds: float) -> Scenario:
    hosts = {f"lab{number}": jobs for number, jobs in enumerate(row.hosts + ((),) * row.holders)}
    labs = tuple(LabEntry(lab, hosts=1, labels=(lab,), slots=len(jobs) or 1) for lab, jobs in hosts.items())
    return Scenario(
        duration=seconds,
        hosts=Hosts(cores=row.cores, memory=12 * GB, disk=30 * GB),
        campuses=(CampusEntry("north", labs=labs, daily_writes=daily_writes),),
        jobs=tuple(_job(name, lab) for lab, jobs in hosts.items() for name in jobs),
    )


def _job(name: str, lab: str) -> JobClass:
    program = PROGRAMS[f"{name}-plain"]
    assert isinstance(program, Program)
    return JobClass(
        f"{name}-{lab}",
        (DAY,),
        count=1,
        memory=(program.state_mib + 300) * MB,
        disk=100 * MB,
        labels=(lab,),
        state=(program.state_mib * MB,),
        working_set=program.working_mib * MB,
        change_time=program.change_seconds,
        checkpoint="snapshot",
    )


if __name__ == "__main__":
    main()
