"""Measures a snapshot's pause and restore on a real pool.

    python -m drills.bench.snapshots [--runs 3] [--saves 3] [CLASS...]

A run's saves are those after the second with the whole state. Then its agent is killed,
and the restored job says when it ran again, and checks its state. Figures are medians, with ranges.
"""

import os
import re
import statistics
import time
from collections import defaultdict
from pathlib import Path

from msgspec.structs import replace

from drills.bench.gauges import connect, cpu_seconds, local_pool, pid_of, require, wait_until
from drills.bench.trials import parser_of
from tidepool.client import Client
from tidepool.local.launcher import LOG_FILE
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView, Role

MIB = 2**20
CLASSES = {"30": (30, 5), "64": (64, 5), "2000": (2000, 150)}  # MiB: the state, and what a save changes
COLUMNS = (
    "Pause s",
    "Own saving s",
    "Delta MB",
    "First copy MB",
    "Agents' CPU s",
    "Captures",
    "Running again s",
)


def measure(pool: LocalPool, client: Client, name: str, saves: int, found: dict[str, list[float]]) -> None:
    source, (size, changed) = Path(__file__).with_name("snapshots_job.py").read_text(), CLASSES[name]
    command, room = ("python3", "-c", source, str(size), str(changed)), (size + 100) * MIB
    job = client.submit(JobSpec(command, memory=room, disk=room, checkpoint_every=4))
    agents = [pid_of(pool, host) for host in pool.with_role(Role.HOST)]

    def next_save() -> JobView:
        before = client.status(job).saved_checkpoint
        return wait_until(
            "a save", lambda: v if (v := client.status(job)).saved_checkpoint > before else None
        )

    while not next_save().output_bytes:
        pass
    view = next_save()
    for _ in range(saves):
        spent, before = sum(map(cpu_seconds, agents)), view.saved_checkpoint
        view = next_save()
        assert view.host and view.save_cost
        log = (pool.folder(pool.select([view.host])[0]) / LOG_FILE).read_text()
        line = rf"Job {job}: captured checkpoint {view.saved_checkpoint} .*: (\d+) bytes, delta (\d+)"
        whole, delta = (int(each) / 1e6 for each in re.findall(line, log)[-1])
        cpu = sum(map(cpu_seconds, agents)) - spent
        figures = view.save_cost.pause, view.save_cost.own, delta, whole, cpu, view.saved_checkpoint - before
        for column, figure in zip(COLUMNS, figures, strict=False):
            found[column].append(figure)
    killed_at = time.time()
    pool.kill(runner := str(view.host))
    require(client.wait(job).state is JobState.SUCCEEDED, f"job {job} found its state exact")
    found[COLUMNS[-1]].append(float(b"".join(client.logs(job)).split()[-1]) - killed_at)
    client.remove(job)
    pool.start(runner)


def _figure(values: list[float]) -> str:
    return f"{statistics.median(values):.4g} ({min(values):.3g} to {max(values):.3g})"


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("classes", nargs="*", metavar="CLASS", help=f"of {', '.join(CLASSES)}; default all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--saves", type=int, default=3)
    options = parser.parse_args()
    if min(options.runs, options.saves) < 1 or not set(options.classes) <= set(CLASSES):
        parser.error(f"--runs and --saves are at least 1, and the classes are {', '.join(CLASSES)}")
    fleet = regular_fleet(1, 3, 1)
    campus = replace(fleet.campuses[0], daily_writes=2**50)  # or drafts would fall between the saves
    labs = tuple(replace(lab, memory=8192 * MIB) for lab in campus.labs)
    found: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with local_pool(replace(fleet, campuses=(replace(campus, labs=labs),))) as pool, connect(pool) as client:
        for name in options.classes or CLASSES:
            for _ in range(options.runs):
                measure(pool, client, name, options.saves, found[name])
    print(f"Load {os.getloadavg()[1]:.0f} on {os.cpu_count()} cores.")
    print("| State; changed, MiB | " + " | ".join(COLUMNS) + " |\n|---|" + "--:|" * len(COLUMNS))
    for name, columns in found.items():
        print(f"| {name}; {CLASSES[name][1]} | {' | '.join(map(_figure, columns.values()))} |")


if __name__ == "__main__":
    main()
