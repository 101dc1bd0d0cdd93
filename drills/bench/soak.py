"""Keeps a pool of real agents lightly busy for hours, to show whether anything grows.

    python -m drills.bench.soak run FOLDER [--hosts 400] [--minutes 120] [--jobs 40] [--seed 1]
    python -m drills.bench.soak report FOLDER

Small sandboxed jobs save, finish, are checked and are removed. Hosts are reclaimed, paused and killed, but
only one in ten is ever killed, because a restart would hide growth. The report also reads an unfinished run.
"""

import argparse
import json
import random
import signal
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from drills.bench import growth
from drills.bench.gauges import connect, require
from drills.jobs import standard
from drills.real.answers import unbroken
from tidepool.client import Client
from tidepool.host.lending import owner
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView, Role

CAMPUSES, LABS = 2, 5
MORTAL_ONE_IN = 10
SAMPLE_SECONDS = 60.0
FAULT_EVERY_SECONDS = 30.0
FAULT_SECONDS = 15.0
JOB_SECONDS = (30, 120)
OVERDUE_SECONDS = 1200.0
SAVE_EVERY_SECONDS = 15.0
STEP_SECONDS = 2.0
STATE_BYTES = 1 << 20
FILE_BYTES = 16 << 10  # of the input, and of the result
JOBS_AN_INPUT = 50


class Flow:
    """Keeps a number of jobs in the pool, and checks and removes each one as it ends."""

    def __init__(self, client: Client, scratch: Path, chance: random.Random) -> None:
        self.tally = growth.Tally()
        self.lengths: dict[str, int] = {}  # of the jobs in the pool
        self._client, self._scratch, self._chance = client, scratch, chance
        self._input = b""

    def turn(self, wanted: int) -> None:
        views = list(self._client.jobs())
        require(
            sorted(view.id for view in views) == sorted(self.lengths),
            "the pool has each job that was acknowledged and not removed, once",
        )
        for view in views:
            if view.is_over:
                self._check(view)
                self._client.remove(view.id)
            else:
                require(time.time() - view.submitted_at < OVERDUE_SECONDS, f"{view.id} ends: {view.reason}")
        for _ in range(min(wanted - len(self.lengths), 3)):
            self._submit()

    def _submit(self) -> None:
        if (self.tally.checked + len(self.lengths)) % JOBS_AN_INPUT == 0:
            self._input = self._chance.randbytes(FILE_BYTES)
            (self._scratch / standard.INPUT).write_bytes(self._input)
        length = self._chance.randint(*JOB_SECONDS)
        plan = {
            "tasks": [(length, STATE_BYTES)],
            "input_checksum": zlib.crc32(self._input),
            "step": STEP_SECONDS,
            "working_set": STATE_BYTES,
            "change_time": 120.0,
            "result_size": FILE_BYTES,
        }
        spec = JobSpec(
            ("python3", "-S", "standard.py", json.dumps(plan)),
            results=(str(standard.RESULT),),
            checkpoint="exit",
            checkpoint_every=SAVE_EVERY_SECONDS,
        )
        job = self._client.submit(spec, inputs=[standard.__file__, self._scratch / standard.INPUT])
        self.lengths[job] = length

    def _check(self, view: JobView) -> None:
        job = view.id
        require(view.state is JobState.SUCCEEDED, f"{job} succeeded: {view.reason}")
        lines, chain = unbroken(b"".join(self._client.logs(job)).decode())
        starts = [line for line in lines if line["kind"] == "start"]
        steps = [int(line["step"]) for line in lines if line["kind"] == "step"]
        last = standard.steps_in(self.lengths.pop(job), STEP_SECONDS)
        require(all(line["job"] == job for line in starts), f"the output of {job} is its own")
        require(steps == list(range(1, last + 1)), f"{job} printed each step once, in order")
        with tempfile.TemporaryDirectory(dir=self._scratch) as results:
            self._client.fetch(job, results)
            result = (results / standard.RESULT).read_bytes()
        require(result == standard.result_of(chain, FILE_BYTES), f"{job}'s result follows from its output")
        self.tally.checked += 1
        self.tally.saves += view.saved_checkpoint
        self.tally.restores += len(starts) - 1


def churn(pool: LocalPool, mortal: list[str], chance: random.Random, stop: threading.Event) -> None:
    """Each fault strikes a host that runs a job, if one of those that it may strike does."""
    folders = {node.name: pool.folder(node) for node in pool.with_role(Role.HOST)}
    faults: dict[str, tuple[Callable[[str], object], Callable[[str], object]]] = {
        "kill": (pool.kill, pool.start),
        "pause": (pool.pause, pool.resume),
        "reclaim": (lambda host: owner.reclaim(folders[host]), lambda host: owner.lend(folders[host])),
    }
    with connect(pool) as client:
        while not stop.wait(FAULT_EVERY_SECONDS - FAULT_SECONDS):
            fault = chance.choice(list(faults))
            hosts = mortal if fault == "kill" else list(folders)
            runners = {view.host for view in client.jobs(state=JobState.RUNNING)}
            host = chance.choice([host for host in hosts if host in runners] or hosts)
            strike, cure = faults[fault]
            strike(host)
            stop.wait(FAULT_SECONDS)
            cure(host)


def soak(pool: LocalPool, folder: Path, minutes: float, jobs: int, seed: int) -> None:
    mortal = [node.name for node in pool.with_role(Role.HOST)[::MORTAL_ONE_IN]]
    stop, began = threading.Event(), time.monotonic()

    def keep_sampling(tally: growth.Tally) -> None:
        while not stop.wait(SAMPLE_SECONDS - (time.monotonic() - began) % SAMPLE_SECONDS):
            growth.record(folder, growth.sample(pool, mortal, (time.monotonic() - began) / 60, tally))

    with connect(pool) as client, ThreadPoolExecutor() as threads:
        flow = Flow(client, folder, random.Random(seed))
        helpers = [
            threads.submit(keep_sampling, flow.tally),
            threads.submit(churn, pool, mortal, random.Random(f"churn {seed}"), stop),
        ]
        try:
            while time.monotonic() - began < 60 * minutes and not any(each.done() for each in helpers):
                flow.turn(jobs)
                time.sleep(1)
        finally:
            stop.set()
        for each in helpers:
            each.result()
        while flow.lengths:
            flow.turn(0)
            time.sleep(1)


def run(folder: Path, hosts: int, minutes: float, jobs: int, seed: int) -> None:
    """The pool's folder is left in `folder`, for its logs."""
    folder.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    fleet = regular_fleet(CAMPUSES, LABS, hosts // (CAMPUSES * LABS))
    pool = bring_up(folder / "pool", new_plan(fleet))
    try:
        soak(pool, folder, minutes, jobs, seed)
        growth.conclude(folder, "finished, with every answer right")
    except BaseException as error:
        growth.conclude(folder, f"FAILED: {error!r}")
        raise
    finally:
        pool.kill(*(node.name for node in pool.nodes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=("run", "report"))
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--jobs", type=int, default=40, help="in the pool at any time")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    if given.action == "run":
        run(given.folder.absolute(), given.hosts, given.minutes, given.jobs, given.seed)
    print(growth.report(given.folder))


if __name__ == "__main__":
    main()
