"""Rule 14 as a user meets it, again and again while nodes fail: shared inputs, removal and quotas."""

import asyncio
import glob
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

from msgspec import structs

from drills.history import shelves
from drills.history.errands.scene import Scene
from drills.history.testimony import Story
from drills.scenario import MB
from tidepool.client import Client, JobSpec, JobState, TidepoolError
from tidepool.model.errors import Code

_COLLECTION_SECONDS = 16.0  # one round
_PATIENCE_SECONDS = 75.0
_ECHO = JobSpec(("sh", "-c", "cat given; cat given given > made"), memory=128 * MB, disk=64 * MB)


class Untrue(Exception):
    pass


async def keep_files(scene: Scene) -> None:
    config = scene.admin_on_every_broker()

    async def repeat(name: str, story: Callable[[_Keeper], None]) -> None:
        with Client(config) as admin, tempfile.TemporaryDirectory(dir=scene.folder) as folder:
            keeper = await asyncio.to_thread(_Keeper, scene, admin, name, Path(folder))
            while scene.seconds_left > _COLLECTION_SECONDS:
                try:
                    await asyncio.to_thread(story, keeper)
                except (Untrue, TidepoolError, TimeoutError) as error:
                    scene.note(Story(name, repr(error)))
                    return
                scene.note(Story(name, ""))

    await asyncio.gather(repeat("sharing", _Keeper.share), repeat("quota", _Keeper.overflow))


class _Keeper:
    """A user of its own. It uploads the same bytes in each story, so that uploads race with collection."""

    def __init__(self, scene: Scene, admin: Client, user: str, folder: Path) -> None:
        admin.admin.set_user(user)
        self._scene, self._admin, self._user, self._folder = scene, admin, user, folder
        self._pool = Client(admin.admin.add_token(user))
        self._given = Random(scene.begin.seed).randbytes(MB)
        (folder / "given").write_bytes(self._given)

    def share(self) -> None:
        """Inputs outlive the removal of one job that names them, and collection, but not the last's."""
        first = self._submit()
        self._check_answer(first)
        second = self._submit(array=2, command=("sh", "-c", f"sleep 5; {_ECHO.command[2]}"))
        self._pool.hold(second)
        with Client(self._scene.folder / "users/user1.toml") as stranger:
            _is_refused(Code.NOT_FOUND, lambda: stranger.fetch(first, self._folder / "stolen"))
        self._remove(first)
        time.sleep(_COLLECTION_SECONDS)
        self._pool.release(second)
        self._check_answer(f"{second}.0")
        self._check_answer(f"{second}.1")
        self._remove(second)
        self._is_charged_nothing()
        vaults = [shelves.vault_of(broker.dir) / self._user for broker in self._scene.nodes("broker")]
        self._until(
            "the removed files are gone",
            lambda: not any(glob.glob("*/*", root_dir=v, include_hidden=True) for v in vaults),
        )

    def overflow(self) -> None:
        """Inputs that do not fit are refused. A job whose files do not is held, and later loses nothing."""
        self._admin.admin.set_user(self._user, quota=MB // 2)
        _is_refused(Code.OVER_QUOTA, self._submit)
        self._admin.admin.set_user(self._user, quota=3 * MB)
        job = self._submit()
        self._until(f"job {job} is held", lambda: self._pool.status(job).state is JobState.HELD)
        self._admin.admin.set_user(self._user, quota=8 * MB)
        self._pool.release(job)
        self._check_answer(job)
        self._remove(job)
        self._is_charged_nothing()

    def _submit(self, **changes: object) -> str:
        return self._pool.submit(structs.replace(_ECHO, **changes), inputs=[self._folder / "given"])

    def _check_answer(self, job: str) -> None:
        view = self._pool.wait(job, timeout=_PATIENCE_SECONDS)
        if view.state is not JobState.SUCCEEDED:
            raise Untrue(f"job {job} ended as {view.state}: {view.reason}")
        self._pool.fetch(job, self._folder / job)
        answer = b"".join(self._pool.logs(job)), (self._folder / job / "made").read_bytes()
        if answer != (self._given, 2 * self._given):
            raise Untrue(f"job {job} has the wrong output or result")

    def _remove(self, job: str) -> None:
        self._pool.remove(job)
        _is_refused(Code.NOT_FOUND, lambda: self._pool.fetch(job, self._folder / "removed"))

    def _is_charged_nothing(self) -> None:
        self._until("the quota is free", lambda: not self._pool.me().used)

    def _until(self, what: str, is_so: Callable[[], bool]) -> None:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while not is_so():
            if time.monotonic() > deadline:
                raise Untrue(f"after {_PATIENCE_SECONDS:.0f} s it is not so that {what}")
            time.sleep(0.25)


def _is_refused(code: Code, request: Callable[[], object]) -> None:
    try:
        answer = request()
    except TidepoolError as error:
        if error.code is not code:
            raise
    else:
        raise Untrue(f"a request got {answer!r}, and not {code}")
