"""Measures what whole saves cost the three agents of a real pool, for each class of job.

    python -m drills.bench.saves [--lent 8192] [--saves 4] [CLASS...]

The hosts lend that many MiB of memory, and their links are 1 Gbit/s. The job's directory is in memory. Each
figure is the median over the saves after the second. At the end the job is restored, and checks its state.
"""

import argparse
import statistics
import time
from pathlib import Path

from msgspec.structs import replace

from drills.bench.gauges import connect, local_pool, pid_of, require, resident_mib, wait_until
from tidepool import process_tree
from tidepool.client import Client
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

MIB = 2**20
# MiB: the state, its working set, and what a save changes
CLASSES = {
    "small": (32, 32, 7),
    "light": (2000, 150, 5),
    "light-rarely": (2000, 150, 70),
    "medium": (2000, 600, 120),
    "medium-rarely": (2000, 600, 450),
    "scattered": (2000, 2000, 150),
    "heavy": (2000, 2000, 2000),
}
SETTLE_SECONDS = 3.0  # for the drop of the save before, and the reading back


def _spent(pid: int) -> tuple[float, float]:
    """CPU seconds, and MB written."""
    clock = ~pid << 3 | 2  # as clock_getcpuclockid makes it
    return time.clock_gettime(clock), int(process_tree.read_fields(f"/proc/{pid}/io")["write_bytes"]) / 1e6


def measure(pool: LocalPool, client: Client, name: str, saves: int, smaller: int) -> str:
    source = Path(__file__).with_name("saves_job.py").read_text()
    size, working, changed = (max(mib // smaller, 1) for mib in CLASSES[name])
    command = ("python3", "-c", source, *map(str, (size, working, changed)))
    job = client.submit(
        JobSpec(
            command,
            checkpoint="files",
            results=("sum",),
            memory=200 * MIB,
            disk=(size + 100) * MIB,
            checkpoint_every=2,
        )
    )
    tmp = wait_until("the job", lambda: next(pool.path.glob("nodes/*/data/work/*/scratch/tmp"), None))
    hosts = sorted(pool.with_role(Role.HOST), key=lambda host: not tmp.is_relative_to(pool.folder(host)))
    pids, laps = [pid_of(pool, host) for host in hosts], []
    for number in range(1, saves + 3):
        before = [_spent(pid) for pid in pids]
        (tmp / "go").touch()
        while (view := client.status(job)).saved_checkpoint < number:
            require(view.state is JobState.RUNNING and view.epoch == 1, f"job {job} runs on")
            time.sleep(0.5)
        time.sleep(SETTLE_SECONDS)
        cpu, written = zip(
            *(
                [now - then for now, then in zip(_spent(pid), its, strict=True)]
                for pid, its in zip(pids, before, strict=True)
            ),
            strict=True,
        )
        pause = float((tmp / "pause").read_text())
        took = (view.saved_at or 0) - (tmp / "pause").stat().st_mtime + pause
        laps.append((pause, cpu[0], max(cpu[1:]), min(cpu[1:]), sum(cpu), sum(written), took))
    peak = max(resident_mib(pid, "VmHWM") for pid in pids[1:])
    client.hold(job)
    client.release(job)
    require(client.wait(job).state is JobState.SUCCEEDED, f"job {job} found its state exact")
    wait_until("its copies to go", lambda: not any(pool.path.glob("nodes/*/data/copies/*/*")))
    later = [statistics.median(column) for column in zip(*laps[2:], strict=True)]
    figures = (*later[:-1], laps[0][0], laps[1][0], laps[0][4], laps[0][-1], peak)
    return f"| {name} | {changed} | " + " | ".join(f"{figure:,.3f}" for figure in figures) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("classes", nargs="*", metavar="CLASS", help=f"of {', '.join(CLASSES)}; default all")
    parser.add_argument("--lent", type=int, default=8192, help="the job is promised 2,300 of it")
    parser.add_argument("--saves", type=int, default=4, help="after the second")
    parser.add_argument("--smaller", type=int, choices=(1, 2, 4), default=1, help="divides every size")
    options = parser.parse_args()
    if options.saves < 1 or options.lent < 2300 or not set(options.classes) <= set(CLASSES):
        parser.error(f"--saves is at least 1, --lent at least 2300, and the classes are {', '.join(CLASSES)}")
    fleet = regular_fleet(1, 3, 1)
    campus = replace(fleet.campuses[0], daily_writes=2**50)  # or large saves would be hours apart
    labs = tuple(replace(lab, memory=options.lent * MIB) for lab in campus.labs)
    print(
        "| Class | Changed MiB | Pause s | CPU s: runner | Relaying holder | Last holder | All | Written MB "
        "| First pause s | Second | First save: CPU s | s | A holder's peak MiB |\n|---|" + "--:|" * 12
    )
    with local_pool(replace(fleet, campuses=(replace(campus, labs=labs),))) as pool, connect(pool) as client:
        for name in options.classes or CLASSES:
            print(measure(pool, client, name, options.saves, options.smaller), flush=True)


if __name__ == "__main__":
    main()
