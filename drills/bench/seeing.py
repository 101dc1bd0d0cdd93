"""Times seeing into a running job, small and large, and what a crowd of watchers costs the leader.

python -m drills.bench.seeing [--files 100000] [--watchers 200]
"""

import os
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from itertools import pairwise

import click

from drills.bench.gauges import (
    connect,
    cpu_seconds,
    leader_of,
    local_pool,
    pid_of,
    require,
    show,
    timed,
    wait_until,
)
from tidepool.client import Client, JobSpec
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool

CROWD_SECONDS = 16.0
PROGRAM = """
import os, sys, time
kept = os.urandom(1 << 20) * int(sys.argv[1])
os.mkdir("many")
for n in range(int(sys.argv[2])):
    open(f"many/{n}", "w").close()
open("large", "w").writelines(f"{n:099}\\n" for n in range(int(sys.argv[1]) * 500))
with open("metrics.csv", "w", 1) as file:
    print("ready")
    while True:
        print(time.time(), file=file)
        time.sleep(0.1)
"""


def _start(client: Client, megabytes: int, files: int) -> str:
    job = client.submit(JobSpec(("python3", "-c", PROGRAM, str(megabytes), str(files))))
    wait_until("its files", lambda: b"".join(client.logs(job)) or client.tail(job).data)
    return job


def _command(pool: LocalPool, *words: str) -> bytes:
    env = os.environ | {"TIDEPOOL_CONFIG": str(pool.client_file)}
    return subprocess.run(
        [sys.executable, "-m", "tidepool", *words], env=env, capture_output=True, check=True
    ).stdout


def _time(label: str, work: Callable[[], bytes], lines: int | None, gap: float = 0.3) -> None:
    """With `gap` between runs, so that none gets the answer to the one before."""
    runs = []
    for _ in range(3):
        time.sleep(gap)
        seconds, output = timed(work)
        require(lines in (None, output.count(b"\n")), f"{label} gave {lines} lines")
        runs.append(seconds)
    show(label, f"{statistics.median(runs):.2f} s ({max(runs):.2f})")


def _crowd(pool: LocalPool, client: Client, job: str, watchers: int) -> None:
    until, seen = time.monotonic() + CROWD_SECONDS, [bytearray() for _ in range(watchers)]

    def watch(into: bytearray) -> None:
        for data in client.tail_file(job, "metrics.csv", follow=True):
            into += data
            if time.monotonic() > until:
                return

    threads = [threading.Thread(target=watch, args=(each,)) for each in seen]
    pids = pid_of(pool, leader_of(pool)), pid_of(pool, pool.select([client.status(job).host or ""])[0])
    for thread in threads:
        thread.start()
    time.sleep(CROWD_SECONDS / 2)  # for their handshakes
    before, began = list(map(cpu_seconds, pids)), time.monotonic()
    time.sleep(max(until - began, 1))
    seconds = time.monotonic() - began
    leader, agent = ((cpu_seconds(pid) - cpu) / seconds for pid, cpu in zip(pids, before, strict=True))
    for thread in threads:
        thread.join()
    require(all(float(each.split()[-1]) > time.time() - 10 for each in seen), "every watcher kept up")
    require(all(a < b for each in seen for a, b in pairwise(map(float, each.split()))), "no line came twice")
    show(f"{watchers} watchers of one file", f"leader {leader:.0%} of a core, agent {agent:.0%}")


@click.command(help=__doc__)
@click.option("--files", type=click.IntRange(1), default=100_000)
@click.option("--watchers", type=click.IntRange(1), default=200)
def main(files: int, watchers: int) -> None:
    with local_pool(regular_fleet(1, 3, 1)) as pool, connect(pool) as client:
        for megabytes, count in ((1024, files), (2, 10)):
            job, run = _start(client, megabytes, count), partial(_command, pool)
            _time(f"{megabytes} MB: tail", partial(run, "tail", job, "metrics.csv", "-n", "2"), 2)
            _time(f"{megabytes} MB: tail -a", partial(run, "tail", job, "large", "-a"), megabytes * 500)
            _time(f"{megabytes} MB: ls of {count:,}", partial(run, "ls", job, "many"), count)
            _time(f"{megabytes} MB: ps", partial(run, "ps", job), 2, gap=7.1)
            _time(f"{megabytes} MB: status", partial(run, "status", job), None, gap=7.1)
            if megabytes == 2:
                _crowd(pool, client, job, watchers)
            client.cancel(job)


if __name__ == "__main__":
    main()
