"""A restored job is made whole before it has an epoch, and runs only once it has."""

import asyncio
from dataclasses import replace

import pytest

from tidepool.drivers.snapshot import plan
from tidepool.drivers.snapshot.runtime import SnapshotRuntime

AGAIN = """
if os.path.exists("again"):
    print("epoch", os.environ["TIDEPOOL_EPOCH"])
else:
    move()
    open("again", "w").close()
    os._exit(85)
"""


async def candidate(start, has_processes=True):
    """Returns the job, the task that starts it, and what grants its epoch."""
    job = await start(python=AGAIN)
    assert await job.at_move()
    saved = await job.save()
    await job.sandbox.kill()
    whole, granted = asyncio.Event(), asyncio.Event()

    async def await_epoch():
        whole.set()
        await granted.wait()
        job.launch.epoch = 7

    job.launch = replace(job._copy(saved), epoch=0, checkpoint=1, await_epoch=await_epoch)
    job.go_on()
    if not has_processes:
        plan.clear_image(job.launch.directory)
        (job.work / "again").touch()
    starting = asyncio.create_task(SnapshotRuntime().start(job.launch))
    await asyncio.wait_for(whole.wait(), 60)
    await asyncio.sleep(0.5)
    assert not (starting.done() or (job.launch.stdout.exists() and job.stdout))
    assert (job.work / "again").exists() != has_processes
    return job, starting, granted


@pytest.mark.parametrize("has_processes", [True, False])
async def test_it_waits_and_a_command_that_starts_again_knows_the_epoch(start, has_processes):
    job, starting, granted = await candidate(start, has_processes)
    granted.set()
    job.sandbox = await starting
    assert (await job.finish()).stdout == "epoch 7\n"


@pytest.mark.parametrize("has_processes", [True, False])
async def test_one_that_is_discarded_has_never_run(start, has_processes):
    job, starting, _ = await candidate(start, has_processes)
    starting.cancel()
    await asyncio.wait([starting])
    assert not job.launch.use.pids() and not job.stdout
    assert (job.work / "again").exists() != has_processes
