"""Submits a sweep with one bad row and a job that gathers it, and mends the row while nodes fail."""

import asyncio
import tempfile
from pathlib import Path

from msgspec.structs import replace

from drills.history.errands.scene import Scene
from drills.history.testimony import Gathered
from drills.scenario import MB
from tidepool.client import Client, Code, JobSpec, JobState, TidepoolError

_USERS, _ROWS = 2, 3
_PATIENCE_SECONDS = 90.0
_SMALL = JobSpec(("true",), memory=128 * MB, disk=64 * MB, checkpoint_every=1.0)
# No two instances make the same lines. Its output is a copy of its result.
_MAKE = """for step in 1 2 3 4 5 6; do cat /proc/sys/kernel/random/uuid >>lines; sleep 0.5; done
cat lines; test {row} != "$(cat bad)\""""
# It reads again and again, so also on each host that it is restored on.
_GATHER = "for step in $(seq 12); do cat lines /data/*/*/lines | tr '\\n' ' '; echo; sleep 0.5; done"


async def run_workflows(scene: Scene) -> None:
    async def repeat(admin: Client, user: str) -> None:
        await asyncio.to_thread(admin.admin.set_user, user)
        with Client(await asyncio.to_thread(admin.admin.add_token, user)) as pool:
            while scene.seconds_left > 0:
                scene.note(await asyncio.to_thread(_run_one, scene, pool))

    with Client(scene.admin_on_every_broker()) as admin:
        await asyncio.gather(*(repeat(admin, f"gatherer{number}") for number in range(_USERS)))


def _run_one(scene: Scene, pool: Client) -> Gathered:
    rows = [{"row": row} for row in range(_ROWS)]
    sweep = pool.submit(replace(_SMALL, command=("sh", "-c", _MAKE)), each=rows, inputs={"bad": b"0"})
    child = pool.submit(
        replace(_SMALL, command=("sh", "-c", _GATHER)), inputs=[f"job:{sweep}.0/lines"], data=[f"job:{sweep}"]
    )
    try:
        pool.wait(sweep, timeout=_PATIENCE_SECONDS)
        meanwhile, was_removed = pool.status(child).state, _is_removed(pool, f"{sweep}.1")
        parents = [f"{pool.rerun(sweep, inputs={'bad': b''})}.0", *(f"{sweep}.{n}" for n in range(1, _ROWS))]
        if (view := pool.wait(child, timeout=_PATIENCE_SECONDS)).state is not JobState.SUCCEEDED:
            return Gathered(child, f"it is {view.state}: {view.reason}")
        with tempfile.TemporaryDirectory(dir=scene.folder) as folder:
            for job in parents:
                pool.fetch(job, Path(folder, job))
            made = [Path(folder, job, "lines").read_text() for job in (parents[0], *parents)]
    except (TidepoolError, TimeoutError) as error:
        return Gathered(child, repr(error))
    return Gathered(
        child,
        "",
        meanwhile,
        was_removed,
        parents_ended_at=max(pool.status(job).ended_at or 0.0 for job in parents),
        started_at=pool.history(child).instances[0].started_at,
        made="".join(made).split(),
        read=[line.split() for line in b"".join(pool.logs(child)).decode().splitlines()],
    )


def _is_removed(pool: Client, job: str) -> bool:
    try:
        return bool(pool.remove(job))
    except TidepoolError as error:
        if error.code is not Code.CONFLICT:
            raise
        return False
