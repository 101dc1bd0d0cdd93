"""Measures how much work each way of stopping a job loses, on a real pool whose budget for writes is spent.

    python -m drills.bench.planned_stops [--seconds 300]

Each job runs for so long, with only its first save on disk. It prints the time at each step, beside that of
the step before. So its output shows what it went back to, whatever the pool says.
"""

import os
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click
from msgspec.structs import replace

from drills.bench.gauges import connect, local_pool, pid_of, run_command, show, wait_until
from tidepool.client import Client
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec

MIB = 2**20
PROGRAM = """
import os, sys, time
fails_at, last, state = float(sys.argv[1]), time.time(), bytearray(20 << 20)
while not fails_at < (now := time.time()) < fails_at + 0.5:
    state[(at := int(now * 5) % 200 * 100_000) : at + 100_000] = os.urandom(100_000)
    print(last, last := now, flush=True)
    with open("last", "w") as file:
        file.write(str(last))
    time.sleep(0.2)
sys.exit(3)
"""


class Scenes:
    """Each stops a job, and returns the time of the last step that was kept."""

    def __init__(self, pool: LocalPool, client: Client) -> None:
        self._pool, self._client = pool, client
        self.stopped_at = 0.0

    def hold(self, job: str) -> float:
        self._run("hold", job)
        self._run("release", job)
        return self._kept(job)

    def fetch_checkpoint(self, job: str) -> float:
        with tempfile.TemporaryDirectory() as folder:
            self._run("fetch", "--checkpoint", job, folder)
            return float(Path(folder, "last").read_text())

    def rerun_resume(self, job: str) -> float:
        return self._kept(self._run("rerun", "--resume", job).strip())

    def drain(self, job: str) -> float:
        self._run("drain", str(self._client.status(job).host), "--wait")
        return self._kept(job)

    def stop_agent(self, job: str) -> float:
        [host] = self._pool.select([str(self._client.status(job).host)])
        os.kill(pid_of(self._pool, host), signal.SIGTERM)
        wait_until("a restore", lambda: self._client.status(job).epoch > 1)
        return self._kept(job)

    def time_limit(self, job: str) -> float:
        self._client.wait(job)
        return self.rerun_resume(job)

    def failure(self, job: str) -> float:
        wait_until("a restore", lambda: self._client.status(job).epoch > 1)
        return self._kept(job)

    def _run(self, *arguments: str) -> str:
        return run_command(self._pool.client_file, *arguments)[1]

    def _kept(self, job: str) -> float:
        """The step from which it went on to one after the stop."""
        wait_until("it to run", lambda: self._client.status(job).state is JobState.RUNNING)
        time.sleep(1)
        output = b"".join(self._client.logs(job))
        output += self._client.tail(job, offset=len(output)).data
        steps = [tuple(map(float, line.split())) for line in output.splitlines()]
        return next(before for before, at in steps if at > self.stopped_at)


@click.command(help=__doc__)
@click.option("--seconds", type=click.FloatRange(40), default=300.0)
def main(seconds: float) -> None:
    fleet = regular_fleet(1, 4, 3)
    fleet = replace(fleet, campuses=(replace(fleet.campuses[0], daily_writes=100 * MIB),))
    with local_pool(fleet) as pool, connect(pool) as client:
        scenes, began = Scenes(pool, client), time.time()

        def submit(fails_at: float = 0.0, time_limit: float | None = None) -> str:
            command = ("python3", "-c", PROGRAM, str(fails_at))
            return client.submit(JobSpec(command, memory=200 * MIB, retries=1, time_limit=time_limit))

        def play(scene: Callable[[str], float], job: str, at: float) -> None:
            scenes.stopped_at = at
            show(scene.__name__, f"loses {max(0.0, at - scene(job)):.1f} s")

        asked = (scenes.hold, scenes.fetch_checkpoint, scenes.rerun_resume, scenes.drain, scenes.stop_agent)
        jobs = {scene: submit() for scene in asked}
        failing, limited = submit(fails_at=began + seconds), submit(time_limit=seconds)
        time.sleep(max(0.0, began + seconds - 1 - time.time()))
        show("The draft of the job that fails", f"{client.status(failing).draft_age_seconds} s old")
        play(scenes.failure, failing, began + seconds)
        play(scenes.time_limit, limited, (client.status(limited).started_at or 0.0) + seconds)
        for scene, job in jobs.items():
            view = client.status(job)
            show(
                f"Job {job}",
                f"{view.at_risk_seconds:.0f} s at risk, its draft's age {view.draft_age_seconds}",
            )
            play(scene, job, time.time())


if __name__ == "__main__":
    main()
