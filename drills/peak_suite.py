"""Runs the drills of faults at peak side by side, each on cores of its own, and prints their figures last.

Pairs are the median job and the worst, in seconds. Exits 0 only if every answer was right.
"""

import os
import random
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

import click

from drills.peak import describe_peak
from drills.record import record_named

_SCENARIOS = Path(__file__).with_name("scenarios")
_ALWAYS = ("Problems", "Lost time", "Busiest link")
_SHOWN = {  # the longest first
    "uplinks-faults": (),
    "peak-servers": ("Next save",),
    "peak-repair": ("Greatest age", "Two labs again"),
    "peak-thin": ("First save", "Never saved"),
    "peak-first-saves": ("First save", "Greatest age"),
    "peak-displaced": ("Running again",),
    "peak-blackout": ("Stranded", "Running again"),
    "peak-campus": ("Stranded", "Running again"),
    "peak-shared-power": ("Stranded", "Running again"),
}


@click.command(help=__doc__)
@click.argument("names", metavar="[SCENARIO]...", nargs=-1, type=click.Choice(list(_SHOWN)))
@click.option("--tidepool", metavar="PATH", default=str(Path(sys.executable).with_name("tidepool")))
@click.option("--seed", type=int, help="[default: a fresh one]")
@click.option("--cores", default=6, show_default=True, help="For each drill.")
@click.option("--out", type=click.Path(file_okay=False, path_type=Path), help="A new folder for the records.")
def main(names: tuple[str, ...], tidepool: str, seed: int | None, cores: int, out: Path | None) -> None:
    seed = random.randrange(1_000_000) if seed is None else seed
    folder = (out or Path(tempfile.mkdtemp(prefix="tidepool-peak-"))).absolute()
    every, free = sorted(os.sched_getaffinity(0)), SimpleQueue[list[int]]()
    lanes = max(1, len(every) // cores)
    for lane in range(lanes):
        free.put(every[lane * cores : (lane + 1) * cores])

    def run(name: str) -> tuple[int, str]:
        own = free.get()
        command = ["taskset", "-c", ",".join(map(str, own)), sys.executable, "-m", "drills.run"]
        options = [f"--seed={seed}", f"--tidepool={tidepool}", f"--out={folder / name}"]
        done = subprocess.run(
            [*command, _SCENARIOS / f"{name}.toml", *options], capture_output=True, text=True
        )
        free.put(own)
        click.echo(done.stdout + done.stderr[-500:])
        return done.returncode, _summary(name, folder / name)

    with ThreadPoolExecutor(lanes) as threads:
        codes, summaries = zip(*threads.map(run, names or _SHOWN), strict=True)
    click.echo("\n".join([f"{tidepool}, seed {seed}", *summaries]))
    sys.exit(any(codes))


def _summary(name: str, folder: Path) -> str:
    try:
        events = record_named(str(folder))
    except ValueError:
        return f"{name}: did not begin"
    lines = (line for line in describe_peak(events) if line.startswith((*_ALWAYS, *_SHOWN[name])))
    text = re.sub(r"median (\S+) s, worst (\S+) s", r"\1/\2", " | ".join(lines))
    return f"{name}: {' '.join(text.split())}"


if __name__ == "__main__":
    main()
