"""`demo` and `local`: a whole pool on this machine."""

import shlex
import signal
import sys
from pathlib import Path

import click
from msgspec.structs import replace

from tidepool.cli.options import json_option
from tidepool.cli.text import note, print_json, printable, table
from tidepool.config.fleet_file import read_fleet
from tidepool.local.plan import Plan, new_plan, regular_fleet
from tidepool.local.pool import PLAN_FILE, LocalPool

_directory = click.argument("directory", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
_names = click.argument("names", metavar="NAME...", nargs=-1, required=True)


@click.command()
@click.option("--web", is_flag=True, help="Wait at the start and the end, so that you can use the web page.")
def demo(web: bool) -> None:
    """Watch jobs outlive a lab's power cut, and check their output.

    Starts a pool on this machine and removes it afterwards. Exits 0 only if the output was right.
    """
    from tidepool.local.demo import run_demo

    _clean_up_when_terminated()
    run_demo(lambda line: click.echo(printable(line)), input if web else lambda prompt: None)


@click.group()
def local() -> None:
    """Run a pool on this machine, and break it on purpose.

    NAME is a node, a lab or a campus. A lab or a campus means its hosts only.
    """


@local.command()
@_directory
@click.option("--campuses", type=click.IntRange(1, 100), help="How many campuses.  [default: 2]")
@click.option("--labs", type=click.IntRange(1, 1000), help="Labs on each campus.  [default: 3]")
@click.option("--hosts-per-lab", type=click.IntRange(0, 10_000), help="Hosts in each lab.  [default: 2]")
@click.option("--brokers", type=click.Choice(["1", "3", "5"]), help="More than one needs etcd.  [default: 1]")
@click.option("--max-queued", type=click.IntRange(0, 1 << 62), help="Refuse jobs beyond this many waiting.")
@click.option("--fleet", type=click.Path(path_type=Path), help="A fleet file, in place of the three counts.")
def up(
    directory: Path, brokers: str | None, max_queued: int | None, fleet: Path | None, **counts: int | None
) -> None:
    """Start a pool in DIR, or start the one there again.

    Returns when every host is ready, and leaves DIR/client.toml for TIDEPOOL_CONFIG.
    """

    from tidepool.local.bring_up import bring_up

    plan = _plan_for(directory, fleet, {key: count for key, count in counts.items() if count is not None})
    if brokers and int(brokers) < plan.brokers:
        note(f"The pool in {directory} keeps its {plan.brokers} brokers.")
    plan = replace(plan, brokers=max(plan.brokers, int(brokers or 1)))
    if max_queued is not None:
        plan = replace(plan, broker_settings=replace(plan.broker_settings, max_queued=max_queued))
    _clean_up_when_terminated()
    pool = bring_up(directory, plan)
    note(f"The pool is ready, with {len(pool.nodes)} nodes. To use it:")
    click.echo(f"export TIDEPOOL_CONFIG={shlex.quote(str(pool.client_file))}")


@local.command()
@_directory
@json_option
def ps(directory: Path, as_json: bool) -> None:
    """List the nodes."""
    nodes = LocalPool.open(directory).ps()
    if as_json:
        print_json(nodes)
        return
    rows = (
        (n.name, n.role, n.campus, n.lab, "leading" if n.leader is True else n.state, n.pid, n.address)
        for n in nodes
    )
    click.echo(table(("NAME", "ROLE", "CAMPUS", "LAB", "STATE", "PID", "ADDRESS"), rows))


@local.command()
@_directory
def down(directory: Path) -> None:
    """Stop every node. Their folders stay."""
    LocalPool.open(directory).down()


@local.command()
@_directory
@_names
def kill(directory: Path, names: tuple[str, ...]) -> None:
    """Kill nodes without warning, and their jobs."""
    LocalPool.open(directory).kill(*names)


@local.command()
@_directory
@_names
def pause(directory: Path, names: tuple[str, ...]) -> None:
    """Freeze nodes, and their jobs."""
    LocalPool.open(directory).pause(*names)


@local.command()
@_directory
@_names
def resume(directory: Path, names: tuple[str, ...]) -> None:
    """Wake paused nodes."""
    LocalPool.open(directory).resume(*names)


@local.command()
@_directory
@_names
def start(directory: Path, names: tuple[str, ...]) -> None:
    """Start stopped nodes."""
    LocalPool.open(directory).start(*names)


@local.command()
@_directory
@_names
def reboot(directory: Path, names: tuple[str, ...]) -> None:
    """Stop nodes as a machine's reboot does, and start them again."""
    LocalPool.open(directory).reboot(*names)


@local.command()
@_directory
@_names
def wipe(directory: Path, names: tuple[str, ...]) -> None:
    """Erase stopped nodes' data, but not their credentials."""
    LocalPool.open(directory).wipe(*names)


def _plan_for(directory: Path, fleet_file: Path | None, counts: dict[str, int]) -> Plan:

    if fleet_file and counts:
        raise click.UsageError("Give either --fleet, or --campuses, --labs and --hosts-per-lab.")
    fleet = read_fleet(fleet_file) if fleet_file else regular_fleet(**counts)
    if not (directory / PLAN_FILE).exists():
        return new_plan(fleet)
    plan = LocalPool.open(directory).plan
    if (fleet_file or counts) and fleet != plan.fleet:
        note(f"The pool in {directory} keeps the fleet that it was made with. Use a new folder for another.")
    return plan


def _clean_up_when_terminated() -> None:
    """Nodes are detached, so only unwinding stops them. A second signal must not cut that short."""
    endings = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

    def unwind(number: int, _: object) -> None:
        for ending in endings:
            signal.signal(ending, signal.SIG_IGN)
        sys.exit(128 + number)

    for ending in endings:
        if signal.getsignal(ending) is not signal.SIG_IGN:  # as under nohup
            signal.signal(ending, unwind)
