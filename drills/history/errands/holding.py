"""Holds and releases the load's jobs, whether they are running or being restored."""

import asyncio
import time
from contextlib import suppress
from random import Random

import aiohttp

from drills.history.errands.scene import Scene
from drills.history.testimony import Hold
from drills.real.api import Api, DrillError, new_session
from drills.record import Json

_GAP_SECONDS, _LONGEST_HOLD_SECONDS = 2.0, 6.0


async def hold_jobs(scene: Scene) -> None:
    """Each job once, so that no release that timed out can end a later hold."""
    chance = Random(scene.begin.seed)
    holds: dict[str, asyncio.Task[None]] = {}
    async with new_session() as session, asyncio.TaskGroup() as group:
        while not scene.ending.is_set():
            await asyncio.sleep(chance.uniform(0, _GAP_SECONDS))
            fresh = [
                view for view in scene.jobs("restoring") + scene.jobs("running") if view["id"] not in holds
            ]
            if fresh and scene.seconds_left > 0:
                view = fresh[0] if fresh[0]["state"] == "restoring" else chance.choice(fresh)
                seconds = chance.choice([0, chance.uniform(0, _LONGEST_HOLD_SECONDS)])
                holds[view["id"]] = group.create_task(
                    _hold(scene, _owner(scene, session, view), view, seconds)
                )
            for view in scene.jobs("held"):  # by a request that timed out, and arrived after the release
                if view["id"] in holds and holds[view["id"]].done():
                    await _order(_owner(scene, session, view), view, "release")


async def _hold(scene: Scene, owner: Api, view: Json, seconds: float) -> None:
    sent = time.time()
    if await _order(owner, view, "hold"):
        acknowledged = time.time()
        await asyncio.sleep(seconds)
        scene.note(Hold(sent, view["id"], acknowledged))
    await _order(owner, view, "release")


async def _order(owner: Api, view: Json, verb: str) -> bool:
    with suppress(DrillError):  # the job has ended meanwhile
        await owner.post(f"/v1/jobs/{view['id']}/{verb}", {})
        return True
    return False


def _owner(scene: Scene, session: aiohttp.ClientSession, view: Json) -> Api:
    brokers = [each.address for each in scene.nodes("broker")]
    return Api(session, scene.folder / "users" / f"{view['user']}.toml", brokers)
