"""Signals one process of a job that would hide it: a shell that exits with 0, or outlives its child."""

import asyncio
import itertools
import os
import time
from contextlib import suppress
from pathlib import Path
from random import Random
from signal import Signals

from drills.history.errands.scene import Scene
from drills.history.testimony import Signalled
from drills.scenario import MB
from tidepool import process_tree
from tidepool.client import Client, JobSpec

_SIGNALS = (Signals.SIGKILL, Signals.SIGTERM, Signals.SIGHUP, Signals.SIGINT, Signals.SIGQUIT)
_PATIENCE_SECONDS = 90.0
_SCRIPT = "trap 'exit 0' TERM HUP INT QUIT; sleep 3; echo $TIDEPOOL_EPOCH"


async def signal_jobs(scene: Scene) -> None:
    chance = Random(scene.begin.seed)
    with Client(scene.admin_on_every_broker()) as admin:
        await asyncio.to_thread(admin.admin.set_user, "signalled")
        with Client(await asyncio.to_thread(admin.admin.add_token, "signalled")) as pool:
            for number, program in itertools.cycle(itertools.product(_SIGNALS, ("sh", "sleep"))):
                if scene.seconds_left <= 0:
                    return
                scene.note(await asyncio.to_thread(_signal_one, pool, number, program, chance.random()))


def _signal_one(pool: Client, number: Signals, program: str, mark: float) -> Signalled:
    spec = JobSpec(("sh", "-c", _SCRIPT), env={"MARK": str(mark)}, memory=128 * MB, disk=64 * MB)
    job, deadline = pool.submit(spec), time.monotonic() + _PATIENCE_SECONDS
    while not (epoch := _send(number, program, str(mark))) and time.monotonic() < deadline:
        time.sleep(0.05)
    state = pool.wait(job, timeout=_PATIENCE_SECONDS).state if epoch else "was never seen running"
    return Signalled(job, epoch, f"{number.name} for {program}", state, b"".join(pool.logs(job)).decode())


def _send(number: Signals, program: str, mark: str) -> int:
    """Looks only among the drill's own descendants. Returns the epoch that it hit, or 0."""
    for pid in process_tree.tree(os.getpid()):
        with suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text().strip() == program:
                words = Path(f"/proc/{pid}/environ").read_text().split("\0")
                variables = dict(word.partition("=")[::2] for word in words)
                if variables.get("MARK") == mark:
                    os.kill(pid, number)
                    return int(variables["TIDEPOOL_EPOCH"])
    return 0
