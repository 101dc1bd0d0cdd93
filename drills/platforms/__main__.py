"""`python -m drills.platforms kernels|cpus FOLDER`, as root. The first run builds the guests in FOLDER."""

import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import click
from msgspec.structs import replace

from drills.platforms.guests import KERNELS, guest, prepare
from drills.platforms.jobs import JOBS, travel
from tidepool.checkpoint.capture.building import library
from tidepool.engine import building

CPUS = ("Nehalem", "IvyBridge", "Haswell", "Haswell,pku=on", "EPYC")
MOVES = 50
Verdicts = Iterator[tuple[str, tuple[str, list[str]]]]


def kernels(folder: Path, jobs: tuple[str, ...]) -> Verdicts:
    with ExitStack() as stack:
        hosts = [stack.enter_context(guest(folder, kernel, "Haswell")) for kernel in KERNELS]
        for job in jobs or ("clocks", "signals", "mixed", "yama", "locks"):
            yield f"{job}, {MOVES} moves", travel(JOBS[job], (hosts * MOVES)[: MOVES + 1])


def cpus(folder: Path, jobs: tuple[str, ...]) -> Verdicts:
    """Every move that the rule allows."""
    with ExitStack() as stack:
        hosts = {cpu: stack.enter_context(guest(folder, "6.1", cpu)) for cpu in CPUS}
        for name, first in hosts.items():
            lacks = {cpu: host.platform.lacks(first.platform) for cpu, host in hosts.items() if cpu != name}
            for cpu in filter(lacks.get, lacks):
                print(f"{name} to {cpu}: never made, for lack of {lacks[cpu]}", flush=True)
            for job in () if all(lacks.values()) else jobs or JOBS:
                if not (saved := first.run(JOBS[job])).snapshot:
                    yield f"{job} on {name}", (f"not saved: {saved.output!r}", saved.declines)
                    continue
                for cpu in (cpu for cpu, lack in lacks.items() if not lack):
                    yield (
                        f"{job}, {name} to {cpu}",
                        travel(replace(JOBS[job], snapshot=saved.snapshot), [hosts[cpu]]),
                    )


@click.command()
@click.argument("case", type=click.Choice(["kernels", "cpus"]))
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.option("--job", "jobs", type=click.Choice(JOBS), multiple=True)
def main(case: str, folder: Path, jobs: tuple[str, ...]) -> None:
    building.program(), library()  # the guests cannot write beside the code
    prepare(folder)
    has_failed = False
    for title, (problem, declines) in (kernels if case == "kernels" else cpus)(folder, jobs):
        print(
            f"{title}: {f'WRONG {problem}' if problem else 'right'}", *Counter(declines).items(), flush=True
        )
        has_failed |= bool(problem)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
