"""Measures the CPU that an agent takes between saves, with jobs that are a minute old.

python -m drills.bench.idle_agent [--jobs 2] [--seconds 30]
"""

import time

import click

from drills.bench.gauges import connect, local_pool, pid_of, require, show, wait_until
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.model.spec import JobSpec

MIB = 2**20
SETTLE_SECONDS = 60.0
PROGRAM = "import time\nstate = bytearray(30 << 20)\nwhile True:\n    time.sleep(0.1)"


def cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # as clock_getcpuclockid makes it


@click.command(help=__doc__)
@click.option("--jobs", type=click.IntRange(1), default=2)
@click.option("--seconds", type=click.FloatRange(1), default=30.0)
def main(jobs: int, seconds: float) -> None:
    labs = (
        LabEntry("full", hosts=1, slots=jobs, labels=("full",)),
        LabEntry("b", hosts=1),
        LabEntry("c", hosts=1),
    )
    spec = JobSpec(("python3", "-c", PROGRAM), memory=200 * MIB, disk=100 * MIB, labels=("full",), array=jobs)
    with local_pool(Fleet((CampusEntry("campus", labs=labs),))) as pool, connect(pool) as client:
        array, pid = client.submit(spec), pid_of(pool, pool.select(["full"])[0])
        time.sleep(SETTLE_SECONDS)

        def saves() -> list[int]:
            return [view.saved_checkpoint for view in client.tasks(array)]

        before, spent = wait_until("the first saves", lambda: all(each := saves()) and each), cpu_seconds(pid)
        time.sleep(seconds)
        share = (cpu_seconds(pid) - spent) / seconds
        require(saves() == before, "no save fell in that time")
    show(f"An agent with {jobs} jobs", f"{share:.2%} of a core")


if __name__ == "__main__":
    main()
