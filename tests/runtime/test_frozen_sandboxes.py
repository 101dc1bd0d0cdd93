"""A freezer cuts calls short with no signal, and with no gap between the clocks."""

import asyncio
import os
from pathlib import Path

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer.waking import wake
from tidepool.drivers.sandbox.guards.watch import Watch
from tidepool.model.job import Cause

WRITER = "import os; print('ready', flush=True); os.write(os.pipe()[1], bytes(10**6))"
OFFER = "; at = int(os.environ['TIDEPOOL_FD']); os.write(at, b'\\n'); os.read(at, 1)"


async def asleep(job):
    async with asyncio.timeout(60):
        while not (job.launch.stdout.exists() and job.stdout):
            await asyncio.sleep(0.01)
        pids, seen = process_tree.tree(job.sandbox._init()), None
        while True:
            statuses = [each for pid in pids for each in process_tree.thread_statuses(pid)]
            counts = [process_tree.switches(each) for each in statuses]
            if counts == seen and all(each["State"][0] == "S" for each in statuses):
                return pids
            seen = counts
            await asyncio.sleep(0.02)


@pytest.fixture
def freeze():
    mounts = [
        line.split()[1] for line in Path("/proc/mounts").read_text().splitlines() if " cgroup2 " in line
    ]
    try:
        own = Path(mounts[0] + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())
        (group := own / f"frozen-{os.getpid()}").mkdir()
    except (OSError, IndexError):
        pytest.skip("needs a cgroup")

    async def freeze(pids):
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        (group / "cgroup.freeze").write_text("1")
        while "frozen 1" not in (group / "cgroup.events").read_text():
            await asyncio.sleep(0.01)
        for pid in pids:
            (own / "cgroup.procs").write_text(str(pid))

    yield freeze
    group.rmdir()


@pytest.mark.parametrize("was_paused", [False, True])
async def test_a_job_does_not_succeed_after_a_freeze(freeze, start, monkeypatch, was_paused):
    monkeypatch.setattr(Watch, "can_skip", lambda _: True)
    job = await start(
        ["python3", "-c", WRITER.replace("; os.write", "; os.mkfifo('go'); open('go'); os.write")]
    )
    pids = await asleep(job)
    if was_paused:
        process_tree.stop_tree(pids[0])
        wake(pids)
    (job.work / "go").open("w").close()
    await freeze(await asleep(job))
    assert (await job.finish()).cause is Cause.LOST


async def test_nor_is_it_saved(freeze, start, monkeypatch):
    monkeypatch.setattr(Watch, "can_skip", lambda _: True)
    job = await start(["python3", "-c", WRITER + OFFER])
    job.sandbox.set_due(True)
    await freeze(await asleep(job))
    await job.sandbox.next_event()
    assert await job.sandbox.freeze() is None
    assert (await job.finish()).cause is Cause.LOST
