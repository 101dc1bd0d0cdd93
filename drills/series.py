"""Runs drills side by side, and sums each up in a line: python -m drills.series storm,storm stampede.

Jobs run on idle CPU, so starting one drill's hundreds of agents would stop the jobs of all the others.
Therefore one pool comes up at a time, on half of the cores, and gets the rest once it is ready.
"""

import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import click

from drills.figures import figures_of
from drills.incidents import Incidents
from drills.record import RECORD_FILE, read_record
from drills.simulator.calibrate import mean_costs

SCENARIOS = Path(__file__).with_name("scenarios")
FIRST_STARTS_SECONDS = 8.0
COSTS = ("unwanted_safe_point", "pause", "program_start", "first start", "end")
HEADING = "drill-seed jobs lost% goodput% saves MB/h link% restores/stranded/living median,worst busy costs"

_coming_up = threading.Lock()


@click.command()
@click.argument("lanes", nargs=-1, required=True)
@click.option("--out", type=click.Path(file_okay=False, path_type=Path), required=True)
@click.option("--limit", default=3600.0, help="Seconds, after which what still runs is stopped.")
def main(lanes: tuple[str, ...], out: Path, limit: float) -> None:
    """Each of LANES names scenarios, with commas between, to run one after another with fresh seeds."""
    out.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + limit

    def run_lane(lane: str) -> list[tuple[Path, bool]]:
        return [_run(name, out, deadline) for name in lane.split(",")]

    with ThreadPoolExecutor(len(lanes)) as threads:
        runs = sorted(run for lane in threads.map(run_lane, lanes) for run in lane)
    click.echo("\n".join([HEADING, *(summary(folder) for folder, _ in runs)]))
    sys.exit(0 if all(passed for _, passed in runs) else 1)


def summary(folder: Path) -> str:
    if not _has_begun(folder):
        return f"{folder.name} never began"
    events = read_record(folder)
    found, incidents, costs = figures_of(events), Incidents(events), mean_costs(events)
    again = max(found.running_again.values(), key=lambda spread: spread.count, default=None)
    line = [
        f"{folder.name} {found.jobs} {found.lost_time * 100:.2f} {found.goodput * 100:.1f} {found.saves}",
        f"{(found.uplink_bytes_a_job_hour or 0) / 1e6:.1f}",
        f"{max(found.peak_link_use.values(), default=0) * 100:.0f}",
        f"{found.restores}/{found.stranded}/{len(list(incidents.restarts_of_the_living()))}",
        f"{again.median:.1f},{again.worst:.1f}" if again else "-",
        f"{found.saturated_seconds:.0f}",
        ",".join(f"{costs[name]:.2g}" if name in costs else "-" for name in COSTS),
    ]
    return " ".join(line + ([f"WRONG: {found.problems[0][:80]}"] if found.problems else []))


def _run(name: str, out: Path, deadline: float) -> tuple[Path, bool]:
    seed = random.randrange(1_000_000)
    folder, cores = out / f"{name}-{seed}", sorted(os.sched_getaffinity(0))
    half = ",".join(map(str, cores[len(cores) // 2 :]))
    drill = ["-m", "drills.run", f"{SCENARIOS / name}.toml", "--seed", str(seed), "--out", str(folder)]
    with _coming_up, (out / f"{folder.name}.log").open("w") as log:
        left = max(1, round(deadline - time.monotonic()))
        limited = ["timeout", "--foreground", str(left), "taskset", "--cpu-list", half]
        runner = subprocess.Popen([*limited, sys.executable, *drill], stdout=log, stderr=log)
        while runner.poll() is None and not _has_begun(folder):
            time.sleep(0.01)
        _give_cores(runner.pid, cores)
        time.sleep(FIRST_STARTS_SECONDS)
    return folder, runner.wait() == 0


def _has_begun(folder: Path) -> bool:
    return (folder / RECORD_FILE).exists() and (folder / RECORD_FILE).stat().st_size > 0


def _give_cores(process: int, cores: list[int]) -> None:
    """To it and all its descendants."""
    for thread in Path(f"/proc/{process}/task").glob("*"):
        with suppress(ProcessLookupError, FileNotFoundError):
            os.sched_setaffinity(int(thread.name), cores)
            for child in (thread / "children").read_text().split():
                _give_cores(int(child), cores)


if __name__ == "__main__":
    main()
