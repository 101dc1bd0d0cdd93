"""Asks for saves of the load's jobs, and for holds that save first."""

import asyncio
import time
from contextlib import suppress
from random import Random

from drills.history.errands.scene import Scene
from drills.history.testimony import AskedSave, Hold
from drills.record import Json
from tidepool.client import Client, TidepoolError

_GAP_SECONDS, _SHARE_OF_HOLDS = 0.5, 0.1


async def ask_for_saves(scene: Scene) -> None:
    """One at a time for each job."""
    chance = Random(scene.begin.seed)
    asking: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as group:
        while scene.seconds_left > 0:
            await asyncio.sleep(_GAP_SECONDS)
            asking = {job: task for job, task in asking.items() if not task.done()}
            if free := [view for view in scene.jobs("running") if view["id"] not in asking]:
                view, holds = chance.choice(free), chance.random() < _SHARE_OF_HOLDS
                asking[view["id"]] = group.create_task(asyncio.to_thread(_ask, scene, view, holds))


def _ask(scene: Scene, view: Json, holds: bool) -> None:
    """A refusal promises nothing, and the job may have ended."""
    job = view["id"]
    with Client(scene.folder / "users" / f"{view['user']}.toml") as pool, suppress(TidepoolError):
        live, sent = pool.tail(job, offset=view["output"][0][0]), time.time()
        saving = pool.save(job, then_hold=holds)
        answered, after = time.time(), pool.status(job)
        if saving.jobs and not saving.unsaved:
            seen = live.epoch, live.offset, live.data
            scene.note(AskedSave(sent, job, *seen, after.saved_checkpoint, after.output.stdout.length))
        if holds:
            scene.note(Hold(sent, job, answered))
            pool.release(job)
