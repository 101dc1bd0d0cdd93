"""Runs short jobs whose ends are random, hears their notices, and holds or cancels those that are parked."""

import asyncio
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import Random

import msgspec
from aiohttp import web

from drills.history.errands.scene import TIDEPOOL, Scene
from drills.history.errands.scene import run as run_command
from drills.history.testimony import Cancelled, Fate, Hold, MetParked, Notified
from drills.jobs import standard
from drills.real.api import DrillError
from drills.record import History, Status
from drills.scenario import MB
from tidepool.client import Client, JobSpec, TidepoolError

_USERS, _STEPS = 4, (40, 120)
_LOOK_SECONDS, _LONGEST_HOLD_SECONDS, _NOTICE_SECONDS = 0.25, 15.0, 10.0
_DRAIN_SECONDS = 120.0
_PROGRAMS = [Path(standard.__file__), Path(standard.__file__).with_name("fickle.py")]


async def run_fickle_jobs(scene: Scene) -> None:
    async def repeat(admin: Client, user: str) -> None:
        chance = Random(f"{scene.begin.seed} {user}")
        await asyncio.to_thread(admin.admin.set_user, user)
        with Client(await asyncio.to_thread(admin.admin.add_token, user)) as pool:
            while scene.seconds_left > 0:
                await asyncio.to_thread(_see_through, scene, pool, chance)

    async with _webhook(scene):
        with Client(scene.admin_on_every_broker()) as admin:
            await asyncio.gather(*(repeat(admin, f"fickle{number}") for number in range(_USERS)))
        await asyncio.sleep(_NOTICE_SECONDS)


@asynccontextmanager
async def _webhook(scene: Scene) -> AsyncIterator[None]:
    async def take(request: web.Request) -> web.Response:
        notice = await request.json()
        scene.note(Notified(notice["id"], notice["job"], notice["state"], notice.get("reason", "")))
        return web.Response()

    with socket.socket(type=socket.SOCK_DGRAM) as route:  # finds the address at which brokers reach this
        route.connect((scene.nodes("broker")[0].address.rpartition(":")[0], 1))
        address = route.getsockname()[0]
    app = web.Application()
    app.router.add_post("/", take)
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    try:
        await web.TCPSite(runner, address, 0).start()
        url, config = f"http://{address}:{runner.addresses[0][1]}/", f"TIDEPOOL_CONFIG={scene.admin_file}"
        done = await run_command("env", config, TIDEPOOL, "notify", "set", "--webhook", url)
        if done.returncode:
            raise DrillError(f"The webhook was refused: {done.stderr}")
        yield
    finally:
        await runner.cleanup()


def _see_through(scene: Scene, pool: Client, chance: Random) -> None:
    spec = JobSpec(
        ("python3", "-S", "fickle.py", str(chance.randint(*_STEPS))),
        memory=256 * MB,
        disk=64 * MB,
        results=(standard.RESULT.name,),
        notify=("end",),
    )
    job, verb = pool.submit(spec, inputs=_PROGRAMS), chance.choice(["hold", "cancel", ""])
    while True:
        sent, view = time.time(), pool.status(job)
        shown = {each: getattr(view, each) for each in view.__struct_fields__}
        scene.note(Status(sent, job, msgspec.json.decode(msgspec.json.encode(shown))))
        if view.is_over or (scene.ending.is_set() and scene.seconds_left < -_DRAIN_SECONDS):
            break
        if verb and any(Path(host.dir, "data", "parked", job).exists() for host in scene.nodes("host")):
            scene.note(MetParked(job, verb))
            with suppress(TidepoolError):  # it has ended meanwhile
                _interfere(scene, pool, job, verb, chance.uniform(0, _LONGEST_HOLD_SECONDS))
            verb = ""
        time.sleep(_LOOK_SECONDS)
    scene.note(History(job, msgspec.json.decode(msgspec.json.encode(pool.history(job).instances))))
    result = pool.read(job, standard.RESULT.name).decode() if view.state == "succeeded" else None
    scene.note(Fate(job, view.state, view.exit_code, result))
    if view.is_over:
        (folder := scene.folder / "jobs" / job).mkdir(parents=True)
        (folder / "stdout").write_bytes(b"".join(pool.logs(job)))


def _interfere(scene: Scene, pool: Client, job: str, verb: str, seconds: float) -> None:
    sent = time.time()
    if verb == "cancel":
        if pool.cancel(job):
            scene.note(Cancelled(job))
    elif pool.hold(job, now=True):
        acknowledged = time.time()
        time.sleep(seconds)
        scene.note(Hold(sent, job, acknowledged))
        pool.release(job)
