"""Cancels jobs while nodes fail, fetches their last checkpoints, and resumes from them as new jobs."""

import asyncio
import tempfile
import time
from pathlib import Path
from random import Random

from drills.history.errands.scene import Scene
from drills.history.testimony import Resumed
from drills.scenario import MB
from tidepool.client import Client, JobSpec, TidepoolError
from tidepool.model.job import Stream

_USERS, _STEPS = 3, 32
_PATIENCE_SECONDS = 90.0
# Each line is unlike any other instance's. The job prints them as it goes, and its whole file at the end.
_SCRIPT = f"""touch lines
while [ $(wc -l < lines) -lt {_STEPS} ]; do
    line=$(cat /proc/sys/kernel/random/uuid); echo $line >> lines; echo $line
    sleep 0.25; [ ! -e "$TIDEPOOL_DUE" ] || exit 85
done
cat lines >&2"""
_JOB = JobSpec(("sh", "-c", _SCRIPT), memory=128 * MB, disk=64 * MB, checkpoint="exit", checkpoint_every=1.0)


async def resume_jobs(scene: Scene) -> None:
    async def repeat(admin: Client, user: str) -> None:
        chance = Random(f"{scene.begin.seed} {user}")
        await asyncio.to_thread(admin.admin.set_user, user)
        with Client(await asyncio.to_thread(admin.admin.add_token, user)) as pool:
            while scene.seconds_left > 0:
                if resumed := await asyncio.to_thread(_resume_one, scene, pool, chance):
                    scene.note(resumed)

    with Client(scene.admin_on_every_broker()) as admin:
        await asyncio.gather(*(repeat(admin, f"resumer{number}") for number in range(_USERS)))


def _resume_one(scene: Scene, pool: Client, chance: Random) -> Resumed | None:
    """None if the job ended before it could be cancelled."""
    job, saves = pool.submit(_JOB), chance.randint(1, 4)
    while (view := pool.status(job)).saved_checkpoint < saves and not view.is_over:
        if scene.seconds_left <= 0:
            break
        time.sleep(0.2)
    try:
        pool.cancel(job)
    except TidepoolError:
        if not pool.status(job).is_over:
            raise
    if (view := pool.status(job)).state != "cancelled" or not view.saved_checkpoint:
        return None
    committed = b"".join(pool.logs(job))
    try:
        with tempfile.TemporaryDirectory(dir=scene.folder) as folder:
            pool.fetch_checkpoint(job, folder)
            fetched = Path(folder, "lines").read_bytes()
        again = pool.rerun(job, resume=True)
        state = pool.wait(again, timeout=_PATIENCE_SECONDS).state
    except (TidepoolError, TimeoutError) as error:
        return Resumed(job, committed, b"", b"", b"", repr(error))
    stdout, stderr = (b"".join(pool.logs(again, stream)) for stream in (Stream.STDOUT, Stream.STDERR))
    return Resumed(
        job, committed, fetched, stdout, stderr, "" if state == "succeeded" else f"{again} {state}"
    )
