"""python -m drills.computing. docs/performance.md gives the method."""

import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import click

from drills.computing import machines, measure, pinned, report
from drills.computing.programs import PROGRAMS, build
from drills.computing.steal import StealMeter

_PATH = click.Path(resolve_path=True, path_type=Path)
_kit = click.argument("kit", type=_PATH)
_folder = click.argument("folder", metavar="DIR", type=_PATH)
_restore = click.option("--restore", default=900.0, show_default=True, help="Seconds for the final restores.")


@click.group()
def main() -> None:
    """Measure the time that jobs lose in the pool of whichever `tidepool` is on the PATH."""


@main.command(epilog=f"The programs: {', '.join(PROGRAMS)}.")
@click.argument("jobs", metavar="PROGRAM[@LABEL]...", nargs=-1, required=True)
@click.option("--pool", type=_PATH, metavar="CLIENT.toml", help="By default, a local pool is started.")
@click.option("--warm-up", default=240.0, show_default=True, help="Seconds that are not measured.")
@click.option("--seconds", default=900.0, show_default=True)
@click.option("--outside", default=120.0, show_default=True, help="Seconds for each program, here; or 0.")
@_restore
def run(
    jobs: tuple[str, ...], pool: Path | None, warm_up: float, seconds: float, outside: float, restore: float
) -> None:
    """Print each job's expected lost time, as a line of JSON."""
    wanted = [job.partition("@")[::2] for job in jobs]
    names = sorted({name for name, _ in wanted})
    if unknown := set(names) - set(PROGRAMS):
        raise click.BadParameter(f"There is no program called {min(unknown)}.")
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        binary = build(folder)
        if pool is None:
            size = ["--campuses=1", f"--labs={len(jobs) + 2}", "--hosts-per-lab=1"]
            measure.tidepool("local", "up", str(folder / "pool"), *size)
            stack.callback(measure.tidepool, "local", "down", str(folder / "pool"))
        os.environ["TIDEPOOL_CONFIG"] = str(pool or folder / "pool" / "client.toml")
        one_at_a_time = stack.enter_context(ThreadPoolExecutor(1))
        shares = {
            name: one_at_a_time.submit(measure.share_outside, name, binary, outside)
            for name in names
            if outside
        }
        since = time.time() + warm_up
        until = since + seconds
        runs = [measure.submit(name, label, binary, until) for name, label in wanted]
        measure.watch(runs, until)
        measure.restore_and_cancel(runs, restore)
        for each in runs:
            figures = each.figures(since, until, shares[each.program].result() if outside else None)
            click.echo(json.dumps(figures | {"since": since, "until": until}))
    sys.exit(any(each.restored != "exact" for each in runs if PROGRAMS[each.program].verifies_itself))


@main.command("pinned")
@click.argument("rows", metavar="ROW...", nargs=-1, required=True, type=click.Choice(list(pinned.ROWS)))
@click.option("--files", is_flag=True, help="Programs that save themselves, and exit with 85.")
@click.option("--daily-writes", metavar="SIZE", help="In place of the default budget.")
@click.option("--warm-up", default=240.0, show_default=True)
@click.option("--seconds", default=900.0, show_default=True)
@click.option("--outside", default=60.0, show_default=True)
@_restore
def run_pinned(rows: tuple[str, ...], **options: Any) -> None:
    """Run a pool for each row, side by side, with each host on cores of its own. Print one table."""
    click.echo(pinned.run_rows(rows, pinned.Options(**options)))


@main.command("outside")
@click.argument("host")
@click.argument("names", metavar="PROGRAM...", nargs=-1, required=True, type=click.Choice(list(PROGRAMS)))
@click.option("--seconds", default=120.0, show_default=True)
def run_outside(host: str, names: tuple[str, ...], seconds: float) -> None:
    """Run programs together on the machine that is to be HOST, whose noise is not the pool's doing."""
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(names)) as threads:
        binary = build(Path(folder))
        shares = [threads.submit(measure.share_outside, name, binary, seconds) for name in names]
        time.sleep(measure.LOADING_SECONDS)
        steal = StealMeter()
        while wait(shares, machines.REPORT_SECONDS).not_done:
            steal.seconds()
        stolen = steal.seconds() / seconds / len(names)
        for name, share in zip(names, shares, strict=True):
            line = {"host": host, "program": name, "outside": share.result(), "stolen_outside": stolen}
            click.echo(json.dumps(line))


@main.command("report")
@click.argument("files", metavar="FILE...", nargs=-1, required=True, type=_PATH)
def print_report(files: tuple[Path, ...]) -> None:
    """Print one table from all that `run`, `outside` and `lend` printed."""
    click.echo(report.table([json.loads(line) for file in files for line in file.read_text().splitlines()]))


@main.command()
@_kit
@click.argument("address", metavar="BROKER_HOST:PORT")
def prepare(kit: Path, address: str) -> None:
    """Make the folder that every machine needs. It holds the pool's keys, and KIT/admin.toml."""
    machines.prepare(kit, address)


@main.command()
@_kit
@_folder
@click.argument("address", metavar="CONTROLLER_HOST:PORT")
def serve(kit: Path, folder: Path, address: str) -> None:
    """Run the broker and the controller."""
    machines.serve(kit, folder, address)


@main.command(context_settings={"ignore_unknown_options": True})
@_kit
@_folder
@click.argument("lab")
@click.argument("flags", metavar="[FLAG OF host join]...", nargs=-1)
def lend(kit: Path, folder: Path, lab: str, flags: tuple[str, ...]) -> None:
    """Run the host LAB-host, with the label LAB, and print what it costs its machine."""
    machines.lend(kit, folder, lab, flags)


if __name__ == "__main__":
    main()
