"""python -m drills.spread. drills/README.md gives the steps."""

import asyncio
import random
import resource
import sys
from contextlib import closing
from pathlib import Path

import click
import msgspec

from drills import trace
from drills.figures import figures_of
from drills.history.attach import add_users, load
from drills.real.api import DrillError
from drills.record import Begin, Fault, read_record
from drills.report import describe
from drills.scenario import Action, Group
from drills.spread import kit as kits
from drills.spread.costs import describe_costs
from drills.spread.kit import Kit
from drills.spread.merge import merge as merge_notes
from drills.spread.notes import Notebook, read_notes
from drills.spread.outside import describe_classes, run_outside
from drills.spread.phases import describe_phases
from drills.spread.player import Player
from drills.spread.share import Share
from drills.spread.steps import read_steps
from drills.windows import describe_windows
from tidepool.client.deployment import ADMIN_FILE
from tidepool.model.errors import TidepoolError

_PROBE_DELAY_SECONDS = 0.3  # so that the fault has taken effect
_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)
_kit = click.argument("kit_folder", metavar="KIT", type=_FOLDER)
_address = click.argument("address")
_data = click.argument("data", metavar="DATA_DIR", type=_FOLDER)
_run = click.argument("folder", metavar="RUN_DIR", type=_FOLDER)
_notes = click.argument("notes", metavar="NOTES_DIR", type=_FOLDER)
_start = click.option("--start", type=float, required=True, metavar="UNIX_TIME", help="The same everywhere.")


@click.group()
def main() -> None:
    """Run a scenario on many machines."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


@main.command()
@click.argument("scenario", metavar="SCENARIO.toml", type=_FILE)
@click.argument("layout", metavar="MACHINES.toml", type=_FILE)
@_kit
@click.option("--seed", type=int, help="Decides the faults and the jobs.  [default: a fresh one]")
def prepare(scenario: Path, layout: Path, kit_folder: Path, seed: int | None) -> None:
    """Make the folder that every machine needs. It holds the pool's keys."""
    kits.prepare(scenario, layout, random.randrange(1_000_000) if seed is None else seed, kit_folder)
    kit = Kit.read(kit_folder)
    click.echo(f"Seed {kit.seed}.")
    for outage in trace.outages(kit.scenario, kit.seed):
        if outage.action is Action.CUT_OFF:
            click.echo(f"Play with --firewall, or {outage.cause} will not be cut off at {outage.at:.0f} s.")


@main.command()
@_kit
@_address
@_notes
@click.option("--seconds", default=60.0, show_default=True)
def outside(kit_folder: Path, address: str, notes: Path, seconds: float) -> None:
    """Run here, with no pool, a program for each slot that is lent to jobs that compute."""
    with closing(Notebook(notes, address)) as notebook:
        for run in run_outside(Kit.read(kit_folder), address, seconds):
            notebook.write(run)


@main.command()
@_kit
@_address
@_data
def enrol(kit_folder: Path, address: str, data: Path) -> None:
    """Enrol and start this machine's nodes. Run it on all the machines at once."""
    Share(kit_folder, address, data).enrol()


@main.command()
@_kit
@_address
@_data
@_notes
@_start
@click.option("--firewall", is_flag=True, help="Needs root and nft, and one campus a machine.")
def play(kit_folder: Path, address: str, data: Path, notes: Path, start: float, firewall: bool) -> None:
    """Impose this machine's faults. After a real power cut, run it again."""
    share = Share(kit_folder, address, data)
    with closing(Notebook(notes, address)) as notebook:
        Player(share, start, notebook, firewall).play()


@main.command()
@_kit
@_run
@_start
def client(kit_folder: Path, folder: Path, start: float) -> None:
    """Submit the jobs, check their answers, and be the witness."""
    kit, admin_file = Kit.read(kit_folder), kit_folder / ADMIN_FILE
    if folder.exists():
        raise DrillError(f"{folder} exists. Name a new folder.")
    scenario, nodes = kit.scenario, kit.entries()
    budgets = {campus.name: campus.uplink * campus.share for campus in scenario.campuses}
    network = kit.layout.network
    begin = Begin(
        kit.name, kit.seed, scenario.duration, network, nodes, budgets, scenario.sentinels, at=start
    )
    servers = {node.name for node in nodes if node.role != "host"}
    probes = [
        start + outage.at + _PROBE_DELAY_SECONDS
        for outage in trace.outages(scenario, kit.seed)
        if outage.cause == Group.LEADER or servers.intersection(outage.nodes)
    ]
    users, tidepool = add_users(scenario, admin_file, folder), str(Path(sys.executable).with_name("tidepool"))
    asyncio.run(load(scenario, begin, admin_file, users, folder, tidepool, probes))


@main.command()
@_kit
@_address
@_data
def down(kit_folder: Path, address: str, data: Path) -> None:
    """Stop this machine's nodes, once its player has been stopped."""
    Share(kit_folder, address, data).down()


@main.command()
@_kit
@_run
@_notes
@click.option("--faults", type=_FILE, help="`fault` events, one a line, for what you imposed from outside.")
def merge(kit_folder: Path, folder: Path, notes: Path, faults: Path | None) -> None:
    """Add every machine's notes to the record, and print the figures. Exits 0 if every answer was right."""
    kit, noted = Kit.read(kit_folder), read_notes(notes)
    if missing := set(kit.homes().values()) - noted.keys():
        raise DrillError(f"{notes} has no notes of {min(missing)}. Copy every machine's there.")
    outside = msgspec.json.Decoder(Fault).decode_lines(faults.read_bytes()) if faults else []
    steps = read_steps(notes)
    merge_notes(kit, folder, noted, outside, steps)
    events = read_record(folder)
    figures = figures_of(events)
    phases = describe_phases(events, steps, noted)
    parts = describe_classes(figures, noted), describe_windows(events), phases, describe_costs(noted)
    click.echo("\n\n".join([describe(events, figures), *map("\n".join, parts)]))
    sys.exit(1 if figures.problems else 0)


if __name__ == "__main__":
    try:
        main()
    except (DrillError, TidepoolError) as error:
        sys.exit(f"Error: {error}")
