import os
import re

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
        assert isinstance(await self.sandbox.next_event(), SafePoint), self.launch.stderr.read_text()


@pytest.fixture
async def start(tmp_path):
    """Starts a shell script or a command, under a folder that only this user may enter.

    One that uses TIDEPOOL_FD stands in for a VM's monitor, whose offers are safe points.
    """
    os.chmod(tmp_path, 0o700)
    jobs = []

    async def start(command, work=None, checkpoint=0, may_print=lambda: True, is_monitor=True, **options):
        options.setdefault("checkpoint", "exit")
        spec = JobSpec(("sh", "-c", command) if isinstance(command, str) else tuple(command), **options)
        folder = tmp_path / f"job{len(jobs)}"
        (folder / "work").mkdir(parents=True)
        paths = (work or folder / "work", folder / "scratch", folder / "stdout", folder / "stderr")
        offers = is_monitor and bool(re.search(r"TIDEPOOL_FD|write\(7,", str(command)))
        launch = Launch(
            "j1.4", 4, 7, checkpoint, spec, spec.needs, *paths, may_print=may_print, makes_offers=offers
        )
        jobs.append(Job(launch, await ProcessRuntime().start(launch)))
        return jobs[-1]

    yield start
    for job in jobs:
        await job.sandbox.kill()
