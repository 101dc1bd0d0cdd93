import asyncio
import os
import resource
import subprocess
from contextlib import closing
from dataclasses import dataclass, replace
from itertools import count

import pytest

from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.interface import CaptureOrder, Declined, Launch, SafePoint
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.drivers.snapshot.rehearsal import rehearse
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

# For a job in Python: `move()` waits until the test has saved it, killed it and restored it.
PRELUDE = """import os, time
def move():
    open("/work/waiting", "w").close()
    while os.access("/work/waiting", os.F_OK): time.sleep(0.005)
"""


@dataclass
class Result:
    outcome: Outcome
    stdout: str
    stderr: str
    files: dict


class Job:
    """A job through its sandboxes. A checkpoint is the `Launch` of a copy, and can be restored many times."""

    def __init__(self, folder):
        self.folders = (folder / str(number) for number in count())
        self.sandbox = self.launch = None
        self.saves, self.declines = 0, []

    @property
    def work(self):
        return self.launch.directory / "work"

    @property
    def stdout(self):
        return self.launch.stdout.read_text(errors="replace")

    async def begin(self, spec, inputs, **launch):
        folder = next(self.folders)
        paths = (folder / name for name in ("state", "scratch", "stdout", "stderr"))
        self.launch = Launch("j1.4", 4, 1, 0, spec, spec.needs, *paths, **launch)
        self.work.mkdir(parents=True)
        for name, content in inputs.items():
            (self.work / name).write_bytes(content.encode() if isinstance(content, str) else content)
            (self.work / name).chmod(0o755)
        self.sandbox = await SnapshotRuntime().start(self.launch)

    async def save(self):
        """None if the job has ended. Raises `Declined`."""
        self.sandbox.set_due(True)
        try:
            if isinstance(await self.sandbox.next_event(), SafePoint) and (
                frozen := await self.sandbox.freeze()
            ):
                saved = replace(
                    self._copy(self.launch), virtual_files=VirtualFilesInMemory(frozen.virtual_files)
                )
                os.truncate(saved.stdout, frozen.stdout)
                os.truncate(saved.stderr, frozen.stderr)
                assert await self.sandbox.stayed_frozen()
                self.saves += 1
                return saved
            return None
        finally:
            self.sandbox.set_due(False)
            await self.sandbox.resume()

    async def rehearse(self):
        """Takes a snapshot and tries it, as an agent does before it proposes one. Raises `Declined`."""
        with closing(Tracker("j1.4", self.launch.directory, self.launch.directory.parent)) as tracker:
            self.sandbox.set_due(True)
            try:
                await self.sandbox.next_event()
                frozen, order = await self.sandbox.freeze(), CaptureOrder(tracker, None, Limits())
                capture, essentials = SnapshotRuntime().capture(self.launch, frozen, order)
            finally:
                self.sandbox.set_due(False)
                await self.sandbox.resume()
            await rehearse(self.launch, capture.seal(1, 1)[0].manifest, essentials)

    async def restore(self, saved):
        await self.sandbox.kill()
        lost = self.launch
        self.launch = replace(self._copy(saved), epoch=lost.epoch + 1, checkpoint=self.saves)
        remove_tree(lost.directory.parent)
        self.sandbox = await SnapshotRuntime().start(self.launch)

    async def restore_for(self, saved, seconds):
        """On a host that is lost after that time, perhaps half way."""
        restoring = asyncio.create_task(self.restore(saved))
        await asyncio.sleep(seconds)
        restoring.cancel()
        await asyncio.wait([restoring])

    async def until(self, condition):
        """False if the job ends first."""
        async with asyncio.timeout(100):
            while not condition():
                if await self._run_for(0.005):
                    return False
        return True

    async def at_move(self):
        return await self.until((self.work / "waiting").exists)

    def go_on(self):
        (self.work / "waiting").unlink()

    async def finish(self, gap=None, moves=0, lost_after=()):
        """Saves it after every `gap` seconds, and kills and restores it after the first `moves` saves."""
        wait = gap
        while not (outcome := await self._run_for(wait)):
            wait = gap
            try:
                if not (saved := await self.save()):
                    wait = gap / 8  # a run has just ended, and a whole gap could meet the end of each
                else:
                    if self.saves <= moves:
                        await asyncio.sleep(gap / 2)  # work that is lost with the host
                        for seconds in lost_after:
                            await self.restore_for(saved, seconds)
                        await self.restore(saved)
                    remove_tree(saved.directory.parent)
            except Declined as reason:
                self.declines.append(str(reason))
        files = {str(p.relative_to(self.work)): p.read_bytes() for p in self.work.rglob("*") if p.is_file()}
        return Result(outcome, self.stdout, self.launch.stderr.read_text(errors="replace"), files)

    async def _run_for(self, seconds):
        try:
            async with asyncio.timeout(seconds):
                while isinstance(event := await self.sandbox.next_event(), SafePoint):
                    await self.sandbox.resume()
                return event
        except TimeoutError:
            return None

    def _copy(self, launch):
        (to := next(self.folders)).mkdir()
        subprocess.run(
            ["cp", "-a", "--no-preserve=xattr", launch.directory, launch.stdout, launch.stderr, to],
            check=True,
        )
        return replace(
            launch, directory=to / "state", scratch=to / "scratch", stdout=to / "stdout", stderr=to / "stderr"
        )


@pytest.fixture
async def start(tmp_path):
    """Starts a command, a bash script, or with `python=` a program that may call `move()`."""
    os.chmod(tmp_path, 0o700)
    files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files[1], files[1]))  # as an agent does
    jobs = []

    async def start(command=None, python=None, inputs=None, launch=None, folders=None, mounts=(), **options):
        command = command or ("python3", "-c", PRELUDE + python)
        words = ("bash", "-c", command) if isinstance(command, str) else tuple(command)
        jobs.append(job := Job(tmp_path / f"job{len(jobs)}"))
        job.folders = folders or job.folders
        launch = {"gives_way": False} | (launch or {})  # or other tests would starve it
        await job.begin(
            JobSpec(words, checkpoint="snapshot", folders=mounts, **options), inputs or {}, **launch
        )
        return job

    yield start
    for job in jobs:
        if job.sandbox:
            await job.sandbox.kill()
    resource.setrlimit(resource.RLIMIT_NOFILE, files)


@pytest.fixture
def exact(start):
    """Runs a job undisturbed, under constant dumps, and through restores. All three must end alike."""

    async def exact(*command, gap=0.1, moves=3, may_decline=False, lost_after=(), **options):
        async def run(*disturbance):  # at once, or it might end unsaved while the next is starting
            job = await start(*command, **options)
            return job, await job.finish(*disturbance)

        runs = await asyncio.gather(run(), run(gap / 2), run(gap, moves, lost_after))
        jobs, (plain, dumped, moved) = zip(*runs, strict=True)
        assert plain.outcome == Outcome(Cause.EXITED, 0), plain.stderr
        assert dumped == plain
        assert moved == plain
        assert may_decline or jobs[1].declines + jobs[2].declines == []
        assert jobs[1].saves and jobs[2].saves, jobs[2].declines
        return plain

    return exact


@pytest.fixture
def moved(start):
    """Runs a job in Python, restored at each `move()`. It must succeed, and its stdout is returned."""

    async def moved(python, **options):
        job = await start(python=python, **options)
        while await job.at_move():
            await job.restore(await job.save())
            job.go_on()
        result = await job.finish()
        assert (result.outcome, result.stderr) == (Outcome(Cause.EXITED, 0), ""), (
            result.stderr or result.outcome
        )
        assert job.saves
        return result.stdout

    return moved
