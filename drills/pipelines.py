"""Kills hosts at random under jobs written for 0.4.0, which count through pipes and workers.

python -m drills.pipelines [--seed N]

It needs Open MPI, and fails unless every worker's numbers are all there, once and in order.
"""

import random
import sys
import tempfile
import time
from pathlib import Path

import click

from drills.jobs import counters
from tidepool.client import Client, JobState
from tidepool.client.job_file import JobFile
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet

KILLING_SECONDS = 70.0
COUNT = "python3 counters.py"
SLOW = 'while read line; do sleep 0.05; echo "$line"; done'
JOBS = {  # each with its number of workers
    "tee": (f"{COUNT} offers | tee -a log", 1),
    "loop": (f"exec > >({SLOW}); {COUNT} offers", 1),
    "pool": (f"{COUNT} offers pool | cat", 3),
    "mpirun": (f"mpirun --oversubscribe -np 2 {COUNT} offers", 2),
    "background": (f"{COUNT} background | {SLOW}", 1),
    "background pool": (f"{COUNT} background pool", 3),
    "restart files": (f"{COUNT} files | {SLOW}", 1),
}


@click.command(help=__doc__)
@click.option("--seed", type=int, default=random.randrange(10**6))
def main(seed: int) -> None:
    chance = random.Random(seed)
    with tempfile.TemporaryDirectory(prefix="tidepool-") as folder:
        pool = bring_up(Path(folder, "pool"), new_plan(regular_fleet(campuses=1, labs=4, hosts_per_lab=3)))
        try:
            with Client(pool.client_file) as client:
                jobs = {name: submit(client, name) for name in JOBS}
                kills, deadline = 0, time.monotonic() + KILLING_SECONDS
                while time.monotonic() < deadline:
                    time.sleep(chance.uniform(0.5, 2.5))
                    views = map(client.status, jobs.values())
                    if hosts := [view.host for view in views if view.host and not view.is_over]:
                        pool.kill(host := chance.choice(hosts))
                        pool.start(host)
                        kills += 1
                print(f"Seed {seed}, {kills} kills.")
                wrong = [name for name, job in jobs.items() if not is_right(client, name, job)]
        finally:
            pool.kill(*(node.name for node in pool.nodes))
    sys.exit(f"Wrong: {', '.join(wrong)}." if wrong else 0)


def submit(client: Client, name: str) -> str:
    globs = ("*.cpt",) if name == "restart files" else None
    job = JobFile(command=("bash", "-c", JOBS[name][0]), checkpoint_every=1.0, restart_files=globs)
    return client.submit(job.spec(), inputs=[counters.__file__])


def is_right(client: Client, name: str, job: str) -> bool:
    view = client.wait(job, timeout=600)
    numbers: dict[str, list[int]] = {}
    for worker, step in map(str.split, b"".join(client.logs(job)).decode().splitlines()):
        numbers.setdefault(worker, []).append(int(step))
    origins = [each.resumed_from for each in client.history(job).instances]
    print(f"{name}: {view.state}, from checkpoints {origins}")
    is_whole = list(numbers.values()) == [list(range(1, counters.STEPS + 1))] * JOBS[name][1]
    return is_whole and view.state is JobState.SUCCEEDED and view.saved_checkpoint > 0


if __name__ == "__main__":
    main()
