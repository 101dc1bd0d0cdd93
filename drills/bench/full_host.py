"""Measures the pauses of a host's snapshots when all of them fall due together, on a real pool.

    python -m drills.bench.full_host [--jobs 8] [--mib 100] [--seconds 30]

The jobs are one array on one host, and each rewrites a fifth of its memory. At the end the host is killed
and started again, and every job checks its restored state.
"""

import re
import time
from pathlib import Path

import click

from drills.bench.gauges import connect, local_pool, pid_of, require, resident_mib, show, spread
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local.launcher import LOG_FILE
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec

MIB = 2**20
_CAPTURE = re.compile(r"captured checkpoint (\d+) in a pause of ([\d.]+) s")


@click.command(help=__doc__)
@click.option("--jobs", type=click.IntRange(1), default=8)
@click.option("--mib", type=click.IntRange(5), default=100)
@click.option("--seconds", type=click.FloatRange(20), default=30.0)
def main(jobs: int, mib: int, seconds: float) -> None:
    memory, source = (2 * mib + 50) * MIB, Path(__file__).with_name("snapshots_job.py").read_text()
    full = LabEntry("full", hosts=1, slots=jobs, memory=(jobs + 1) * memory, labels=("full",))
    labs = full, LabEntry("b", hosts=1), LabEntry("c", hosts=1)
    command = ("python3", "-c", source, "snapshot", str(mib), str(mib // 5))
    spec = JobSpec(command, memory=memory, disk=MIB, labels=("full",), checkpoint_every=5, array=jobs)
    with local_pool(Fleet((CampusEntry("campus", labs=labs),))) as pool, connect(pool) as client:
        array, [host] = client.submit(spec), pool.select(["full"])
        time.sleep(seconds)
        found = _CAPTURE.findall((pool.folder(host) / LOG_FILE).read_text())
        peak = resident_mib(pid_of(pool, host), "VmHWM")
        pool.kill(host.name)
        pool.start(host.name)
        require(client.wait(array).state is JobState.SUCCEEDED, "every job found its state exact")
    show("First pauses", spread([float(pause) for number, pause in found if number == "1"]))
    show("Later pauses", spread([float(pause) for number, pause in found if int(number) > 2]))
    show("The agent's peak", f"{peak:.0f} MiB")


if __name__ == "__main__":
    main()
