"""Signals a job that would hide it: a shell that exits with 0, or outlives its child.

It acts as the killers of rule 12 do. A shutdown or a logout signals every process of the sandbox, and an
out-of-memory killer the one with the highest score. A person picks the shell, or its child.
"""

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
_EVERY, _HIGHEST = "every process", "the process with the highest oom_score"
_BLOWS = [
    *itertools.product(_SIGNALS, (_EVERY, "sh", "sleep")),
    *((each, _HIGHEST) for each in (Signals.SIGKILL, Signals.SIGTERM)),
]
_PATIENCE_SECONDS = 90.0
_SCRIPT = "trap 'exit 0' TERM HUP INT QUIT; sleep 3; echo $TIDEPOOL_EPOCH"


async def signal_jobs(scene: Scene) -> None:
    chance = Random(scene.begin.seed)
    with Client(scene.admin_on_every_broker()) as admin:
        await asyncio.to_thread(admin.admin.set_user, "signalled")
        with Client(await asyncio.to_thread(admin.admin.add_token, "signalled")) as pool:
            for number, whom in itertools.cycle(_BLOWS):
                if scene.seconds_left <= 0:
                    return
                scene.note(await asyncio.to_thread(_signal_one, pool, number, whom, chance.random()))


def _signal_one(pool: Client, number: Signals, whom: str, mark: float) -> Signalled:
    spec = JobSpec(
        ("sh", "-c", _SCRIPT), env={"MARK": str(mark)}, memory=128 * MB, disk=64 * MB, checkpoint="exit"
    )
    job, deadline = pool.submit(spec), time.monotonic() + _PATIENCE_SECONDS
    while not (epoch := _send(number, whom, str(mark))) and time.monotonic() < deadline:
        time.sleep(0.05)
    state = pool.wait(job, timeout=_PATIENCE_SECONDS).state if epoch else "was never seen running"
    return Signalled(job, epoch, f"{number.name} for {whom}", state, b"".join(pool.logs(job)).decode())


def _send(number: Signals, whom: str, mark: str) -> int:
    """Looks only among the drill's own descendants. Returns the epoch that it hit, or 0."""
    ours = list(process_tree.tree(os.getpid()))
    for pid in ours:
        with suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text().strip() == "sleep":
                words = Path(f"/proc/{pid}/environ").read_text().split("\0")
                variables = dict(word.partition("=")[::2] for word in words)
                if variables.get("MARK") == mark and (space := _pid_space(pid)):
                    victims = [each for each in ours if _pid_space(each) == space]
                    for victim in _chosen(victims, whom):
                        with suppress(ProcessLookupError):
                            os.kill(victim, number)
                    return int(variables["TIDEPOOL_EPOCH"])
    return 0


def _chosen(victims: list[int], whom: str) -> list[int]:
    if whom == _HIGHEST:
        return [max(victims, key=_oom_score)]
    return [pid for pid in victims if whom in (_EVERY, Path(f"/proc/{pid}/comm").read_text().strip())]


def _pid_space(pid: int) -> str | None:
    """None if it is gone, or is in no sandbox."""
    with suppress(OSError):
        if (space := os.readlink(f"/proc/{pid}/ns/pid")) != os.readlink("/proc/self/ns/pid"):
            return space
    return None


def _oom_score(pid: int) -> int:
    return int(Path(f"/proc/{pid}/oom_score").read_text())
