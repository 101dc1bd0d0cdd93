"""Takes large jobs through checkpoints, the loss of their host and a restore, one at a time in a real pool.

    python -m drills.bench.large [--jobs 20] [--mb 8000] [--random-mb 3000] [--fill text] [--saves 3]

The pool has three hosts in three labs. Each job checks every byte of its state once it is restored. It
needs disk, under TMPDIR, for six times the state that is not holes.
"""

import argparse
import re
import time
from pathlib import Path

from msgspec.structs import replace

from drills.bench.gauges import connect, local_pool, pid_of, require, resident_mib, show, spread, wait_until
from tidepool.client import Client
from tidepool.local.launcher import LOG_FILE
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import GIB, JobSpec
from tidepool.model.views import JobView, Role

LENT_BYTES = 50 * GIB
SAVE_EVERY_SECONDS = 10.0
PATIENCE_SECONDS = 900.0


def _saved(client: Client, job: JobId, number: int) -> JobView:
    def look() -> JobView | None:
        view = client.status(job)
        require(not view.is_over and view.state is not JobState.HELD, f"{job} runs on ({view.reason})")
        return view if view.saved_checkpoint >= number else None

    return wait_until(f"save {number}", look, seconds=PATIENCE_SECONDS)


def run_one(pool: LocalPool, client: Client, spec: JobSpec, saves: int) -> tuple[float, float]:
    """Returns the seconds from the kill until the job ran again, and the agents' peak memory."""
    hosts = pool.with_role(Role.HOST)
    began, job = time.time(), client.submit(spec)
    _saved(client, job, 1)
    first_save = time.time() - began
    view = _saved(client, job, saves)
    assert view.host is not None
    require(view.epoch == 1, f"no host of {job} was taken for lost")
    peak = max(resident_mib(pid_of(pool, host), "VmHWM") for host in hosts)
    killed_at = time.time()
    pool.kill(view.host)
    ended = client.wait(job, timeout=PATIENCE_SECONDS)
    output = b"".join(client.logs(job, Stream.STDOUT)).decode()
    resumed = re.search(r"exact at step (\d+), running from (\S+)\n$", output)
    require(ended.state is JobState.SUCCEEDED and resumed, f"{job} found its state exact ({ended.reason})")
    assert resumed is not None
    steps = "".join(f"step {step}\n" for step in range(int(resumed[1]) + 1))
    require(output == steps + resumed[0], f"{job} printed each step once")
    origin = client.history(job).instances[-1].resumed_from
    require(origin >= view.saved_checkpoint, f"{job} resumed from its latest save")
    pool.start(view.host)
    outage = float(resumed[2]) - killed_at
    show(f"job {job}", f"first save {first_save:.0f} s; ran again in {outage:.2f} s; peak {peak:.0f} MiB")
    wait_until("its copies to go", lambda: not any(pool.path.glob("nodes/*/data/copies/*/*")))
    return outage, peak


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--jobs", type=int, default=20)
    parser.add_argument("--mb", type=int, default=8000, help="the size of each state")
    parser.add_argument("--random-mb", type=int, default=3000, help="how much of it will not compress")
    parser.add_argument("--fill", choices=("text", "holes"), default="text", help="what the rest is")
    parser.add_argument("--saves", type=int, default=3, help="before the kill")
    options = parser.parse_args()
    if min(options.jobs, options.saves) < 1 or not 2 <= options.random_mb <= options.mb:
        parser.error("--jobs and --saves must be at least 1, and --random-mb from 2 to --mb")
    source = Path(__file__).with_name("large_job.py").read_text()
    command = ("python3", "-c", source, str(options.mb), str(options.random_mb), options.fill)
    disk = options.mb * 10**6 + GIB
    spec = JobSpec(
        command, checkpoint="exit", results=("step",), disk=disk, checkpoint_every=SAVE_EVERY_SECONDS
    )
    fleet = regular_fleet(1, 3, 1)
    (campus,) = fleet.campuses
    labs = tuple(replace(lab, disk=LENT_BYTES) for lab in campus.labs)
    with local_pool(replace(fleet, campuses=(replace(campus, labs=labs),))) as pool, connect(pool) as client:
        outages, peaks = zip(
            *(run_one(pool, client, spec, options.saves) for _ in range(options.jobs)), strict=True
        )
        logs = "".join((pool.folder(node) / LOG_FILE).read_text() for node in pool.nodes)
    pauses = re.findall(r"captured checkpoint (\d+) in a pause of ([\d.]+) s", logs)
    show("from the kill until it ran again", spread(outages))
    show("first pause", spread([float(seconds) for number, seconds in pauses if number == "1"]))
    if later := [float(seconds) for number, seconds in pauses if number != "1"]:
        show("later pauses", spread(later))
    show("an agent's memory", f"at most {max(peaks):.0f} MiB")


if __name__ == "__main__":
    main()
