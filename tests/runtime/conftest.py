import os

import pytest

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, SafePoint
from tidepool.model.spec import JobSpec


class Job:
    """A sandbox with its files."""

    def __init__(self, launch, sandbox):
        self.launch, self.sandbox, self.work = launch, sandbox, launch.directory

    @property
    def stdout(self):
        return self.launch.stdout.read_text()

    async def finish(self):
        while isinstance(event := await self.sandbox.next_event(), SafePoint):
            await self.sandbox.resume()
        return event

    async def reach_safe_point(self):
        self.sandbox.set_wanted(True)
        assert isinstance(await self.sandbox.next_event(), SafePoint), self.launch.stderr.read_text()


@pytest.fixture
async def start(tmp_path):
    """Starts a shell script or a command, under a folder that only this user may enter."""
    os.chmod(tmp_path, 0o700)
    jobs = []

    async def start(command, work=None, checkpoint=0, may_print=lambda: True, **options):
        options.setdefault("checkpoint", "exit")
        spec = JobSpec(("sh", "-c", command) if isinstance(command, str) else tuple(command), **options)
        folder = tmp_path / f"job{len(jobs)}"
        (folder / "work").mkdir(parents=True)
        paths = (work or folder / "work", folder / "scratch", folder / "stdout", folder / "stderr")
        launch = Launch("j1.4", 4, 7, checkpoint, spec, spec.needs, *paths, may_print=may_print)
        jobs.append(Job(launch, await ProcessRuntime().start(launch)))
        return jobs[-1]

    yield start
    for job in jobs:
        await job.sandbox.kill()
