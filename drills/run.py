"""Runs a scenario file against real processes: python -m drills.run SCENARIO.toml."""

import logging
import pkgutil
import random
import shutil
import sys
import tempfile
from pathlib import Path

import click
import msgspec

from drills.figures import figures_of
from drills.real.api import DrillError
from drills.real.drill import Setting, run_drill
from drills.record import read_record
from drills.report import describe
from drills.scenario import Scenario, behind_nat, read_scenario, under_snapshots
from tidepool.model.errors import TidepoolError

MOST_REAL_HOSTS = 1000

# A fault makes hundreds of system calls for each full host, and waits a turn after each if the hook is busy.
_THREAD_TURN_SECONDS = 0.0002


@click.command()
@click.argument("file", metavar="SCENARIO.toml", type=click.Path(path_type=Path))
@click.option("--seed", type=int, help="Decides the faults and the jobs.  [default: a fresh one]")
@click.option("--tidepool", metavar="PATH", help="The command to drive.  [default: this Python's]")
@click.option("--out", type=click.Path(file_okay=False, path_type=Path), help="A new folder for the record.")
@click.option(
    "--nat",
    type=click.FloatRange(0, 1),
    metavar="SHARE",
    help="Put the campuses behind NAT, close that share of the labs, and keep killing relays.",
)
@click.option("--snapshots", is_flag=True, help="Save the standard jobs by snapshots, in place of exit 85.")
@click.option("--keep-data", is_flag=True, help="Leave the nodes' folders there too.")
@click.option("--hook", metavar="MODULE:FUNCTION", help="Called with each event while the pool is up.")
def main(
    file: Path,
    seed: int | None,
    tidepool: str | None,
    out: Path | None,
    nat: float | None,
    snapshots: bool,
    keep_data: bool,
    hook: str | None,
) -> None:
    """Run a scenario, and print its figures. Exits 0 only if every answer was right."""
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    sys.setswitchinterval(_THREAD_TURN_SECONDS)
    problem = None
    try:
        setting = Setting(
            name=file.stem,
            scenario=_real_scenario(file, nat, snapshots),
            seed=random.randrange(1_000_000) if seed is None else seed,
            command=[_command(tidepool)],
            keep_data=keep_data,
            hook=pkgutil.resolve_name(hook) if hook else None,
            folder=_new_folder(out),
        )
        logging.info("Seed %d. The record goes to %s.", setting.seed, setting.folder)
        run_drill(setting)
    except* (TidepoolError, DrillError) as errors:
        problem = _first_message(errors)  # Python 3.11.2 would wrap what is raised here in a group
    if problem:
        raise click.ClickException(problem)
    events = read_record(setting.folder)
    figures = figures_of(events)
    (setting.folder / "figures.json").write_bytes(msgspec.json.format(msgspec.json.encode(figures)))
    click.echo(describe(events, figures))
    sys.exit(1 if figures.problems else 0)


def _real_scenario(file: Path, nat: float | None, snapshots: bool) -> Scenario:
    scenario = under_snapshots(read_scenario(file)) if snapshots else read_scenario(file)
    if sum(lab.hosts for lab in scenario.labs) > MOST_REAL_HOSTS:
        raise DrillError(f"{file} has over {MOST_REAL_HOSTS} hosts, too many for one machine. Simulate it.")
    return scenario if nat is None else behind_nat(scenario, nat)


def _command(given: str | None) -> str:
    wanted = given or str(Path(sys.executable).with_name("tidepool"))
    if found := shutil.which(wanted):
        return found
    raise DrillError(f"There is no command {wanted}. Give --tidepool the path of one.")


def _new_folder(out: Path | None) -> Path:
    folder = out.absolute() if out else Path(tempfile.mkdtemp(prefix="tidepool-drill-"))
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise DrillError(f"{folder} is not empty. Give --out a new folder.")
    return folder


def _first_message(error: BaseException) -> str:
    return _first_message(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)


if __name__ == "__main__":
    main()
