"""Reboots every host of a real pool at once, and counts the steps that its jobs repeat.

    python -m drills.bench.reboot [--jobs 40] [--mib 10] [--off 5] [--erased] [--servers]

All the jobs run on one host, with only their first saves made. Each prints a random word at every step.
The drill holds their files of output open, so it sees a step that was thrown away, whatever the pool says.
"""

import sys
import time
from contextlib import ExitStack
from itertools import pairwise
from typing import BinaryIO, NamedTuple

import click

from drills.bench.gauges import connect, local_pool, show, wait_until
from tidepool.client import Client
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

MIB = 2**20
LABEL = "runner"
PROGRAM = """
import os, sys, time
state = bytearray(os.urandom(int(sys.argv[1]) << 19)) * 2
while True:
    print(os.environ["TIDEPOOL_JOB"], time.time(), os.urandom(8).hex(), flush=True)
    time.sleep(0.25)
"""


class Outcome(NamedTuple):
    steps: int  # before the reboot
    repeated: int
    stood_seconds: list[float]  # the longest gap in each job's output


def fleet_for(jobs: int, mib: int, *, erased: bool) -> Fleet:
    memory = jobs * _memory(mib)
    runner = LabEntry("lab1", hosts=1, labels=(LABEL,), slots=jobs, memory=memory, erased=erased)
    return Fleet(
        (CampusEntry("campus1", labs=(runner, LabEntry("lab2", hosts=1), LabEntry("lab3", hosts=1))),)
    )


def start_jobs(client: Client, jobs: int, mib: int, every: float | None = None) -> list[str]:
    command = ("python3", "-c", PROGRAM, str(mib))
    spec = JobSpec(command, memory=_memory(mib), disk=100 * MIB, labels=(LABEL,), checkpoint_every=every)
    ids = [client.submit(spec) for _ in range(jobs)]
    wait_until("the jobs to print", lambda: all(_printed(client, job) for job in ids))
    return ids


def reboot(pool: LocalPool, client: Client, jobs: list[str], names: list[str], off_seconds: float) -> Outcome:
    with ExitStack() as stack:
        paths = pool.path.glob("nodes/*/data/work/*/stdout")
        spools: list[BinaryIO] = [stack.enter_context(path.open("rb")) for path in paths]
        epochs = {job: client.status(job).epoch for job in jobs}
        pool.reboot(*names, off_seconds=off_seconds)

        def has_resumed(job: str) -> bool:
            view = client.status(job)
            return view.state is JobState.RUNNING and view.epoch > epochs[job]

        wait_until("the jobs to resume", lambda: all(map(has_resumed, jobs)))
        resumed_at = time.time()
        before = {line for spool in spools for line in spool.read().splitlines()}
    wait_until("later steps", lambda: all(_times(_printed(client, job))[-1] > resumed_at for job in jobs))
    kept = [_printed(client, job) for job in jobs]
    gaps = [max(b - a for a, b in pairwise(times)) for times in map(_times, kept)]
    return Outcome(len(before), len(before.difference(*kept)), gaps)


def _memory(mib: int) -> int:
    return (2 * mib + 100) * MIB


def _printed(client: Client, job: str) -> list[bytes]:
    """What is committed, and what has come since."""
    output = b"".join(client.logs(job))
    if client.status(job).state is JobState.RUNNING and (
        tail := client.tail(job, offset=len(output))
    ).offset == len(output):
        output += tail.data
    return output.split(b"\n")[:-1]


def _times(lines: list[bytes]) -> list[float]:
    return [float(line.split()[1]) for line in lines] or [0.0]


@click.command(help=__doc__)
@click.option("--jobs", type=click.IntRange(1), default=40)
@click.option("--mib", type=click.IntRange(1), default=10, help="Of each job's memory.")
@click.option("--off", type=click.FloatRange(0), default=5.0, help="Seconds for which each machine is off.")
@click.option("--erased", is_flag=True, help="The jobs' host comes back with an empty disk.")
@click.option("--servers", is_flag=True, help="The broker and the controller reboot too.")
def main(jobs: int, mib: int, off: float, erased: bool, servers: bool) -> None:
    with local_pool(fleet_for(jobs, mib, erased=erased)) as pool, connect(pool) as client:
        ids = start_jobs(client, jobs, mib)
        wait_until("first saves", lambda: all(client.status(job).saved_checkpoint for job in ids))
        time.sleep(10)
        names = [node.name for node in pool.nodes if servers or node.role is Role.HOST]
        steps, repeated, stood = reboot(pool, client, ids, names, off)
        show("Steps repeated", f"{repeated} of {steps}")
        show("Each job stood still for", f"{min(stood):.1f} to {max(stood):.1f} s")
    sys.exit(repeated > 0)


if __name__ == "__main__":
    main()
