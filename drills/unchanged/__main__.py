"""Runs each script on a local pool, kills its host again and again, and compares it with its run outside.

python -m drills.unchanged FOLDER [SCRIPT_OR_FOLDER...]

By default it runs drills/unchanged/programs. FOLDER keeps software and answers from outside for the next
run, and the pool's answers and logs. It fails unless each job is restored from so many snapshots, succeeds,
and has the same stdout, stderr and files.
"""

import math
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import click

from drills.unchanged import answers, software
from drills.unchanged.case import Case, read_case
from drills.unchanged.losses import Fate, lose_hosts
from tidepool.checkpoint.tree import remove_tree
from tidepool.client import Client
from tidepool.client.job_file import JobFile
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan
from tidepool.local.pool import LocalPool

PROGRAMS = Path(__file__).parent / "programs"
SAVE_SECONDS = 0.5  # so that the losses fit into a short run


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.argument("scripts", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--losses", default=10, show_default=True, help="Of each job.")
@click.option("--to-the-end", is_flag=True, help="Go on killing for as long as a job runs.")
@click.option("--at-once", default=6, show_default=True)
def main(folder: Path, scripts: tuple[Path, ...], losses: int, to_the_end: bool, at_once: int) -> None:
    paths = [path for each in scripts or [PROGRAMS] for path in sorted(each.glob("*.sh")) or [each]]
    cases = list(map(read_case, paths))
    if missing := software.missing_packages(cases):
        sys.exit(f"First run: apt-get install --no-install-recommends {' '.join(missing)}")
    fates = run(folder, cases, losses, to_the_end, at_once)
    wrong = [name for name, fate in fates.items() if fate.problems]
    restores = sum(fate.restores for fate in fates.values())
    print(f"{len(fates) - len(wrong)} of {len(fates)} were right, with {restores} restores in all.")
    sys.exit(f"Wrong: {', '.join(wrong)}." if wrong else 0)


def run(folder: Path, cases: list[Case], losses: int, to_the_end: bool, at_once: int) -> dict[str, Fate]:
    folders = [software.prepare(case, folder / "software") for case in cases]
    folder.mkdir(parents=True, exist_ok=True)
    record = Path(tempfile.mkdtemp(prefix="run-", dir=folder))
    print(f"The answers and logs go to {record}.", flush=True)
    with ThreadPoolExecutor(at_once) as threads:
        fates = threads.map(Drill(record, losses, to_the_end).run, cases, folders)
        return {case.name: fate for case, fate in zip(cases, fates, strict=True)}


@contextmanager
def _own_pool(folder: Path) -> Iterator[LocalPool]:
    """In a shared pool, every host would come to hold every job's software."""
    labs = tuple(LabEntry(f"lab{number}", hosts=1, cores=4) for number in range(1, 5))
    pool = bring_up(folder / "pool", new_plan(Fleet((CampusEntry("campus1", labs=labs),))))
    try:
        yield pool
    finally:
        pool.kill(*(node.name for node in pool.nodes))
        for node in pool.nodes:
            shutil.copy(pool.folder(node) / "node.log", folder / f"{node.name}.log")
        remove_tree(pool.path)


@dataclass
class Drill:
    record: Path
    losses: int
    to_the_end: bool

    def run(self, case: Case, folder: Path | None) -> Fate:
        began = time.monotonic()
        try:
            fate = self._compare(case, folder, answers.outside(case, folder, self.record.parent / "outside"))
        except subprocess.CalledProcessError as error:
            fate = Fate(problems=[f"it fails outside the pool: {(error.stderr or error.stdout)[-500:]!r}"])
        verdict = f"{'WRONG' if fate.problems else 'identical'} after {fate.restores} restores"
        lines = [f"{case.name}: {verdict}, in {time.monotonic() - began:.0f} s", *fate.problems[:12]]
        print(
            "\n    ".join(lines + sorted({re.sub(r"\b\d[\da-f]{2,}", "N", note) for note in fate.notes})),
            flush=True,
        )
        return fate

    def _compare(self, case: Case, folder: Path | None, expected: Path) -> Fate:
        job_file = JobFile(
            command=("bash", "-c", case.script),
            name=case.name,
            cores=case.settings.cores,
            checkpoint_every=SAVE_SECONDS,
        )
        spread = self.losses, answers.cpu_seconds(expected) / (2.5 * self.losses)  # each awaits a save too
        with _own_pool(self.record / case.name) as pool, Client(pool.client_file) as client:
            job = client.submit(job_file.spec(), inputs=case.inputs, software=folder)
            fate = lose_hosts(pool, client, job, *((math.inf, 0) if self.to_the_end else spread))
            got = answers.inside(client, job, self.record / case.name)
        if fate.restores < self.losses:
            fate.problems.append(f"it was restored from only {fate.restores} snapshots")
        fate.problems += answers.differences(case, expected, got)
        return fate


if __name__ == "__main__":
    main()
