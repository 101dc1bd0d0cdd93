"""However an agent's work is cancelled, no thread is left that its exit would wait for."""

import asyncio
import threading

from tidepool.drivers.snapshot.sandbox import SnapshotSandbox


async def test_a_kill_that_is_cancelled_still_clears_away(start):
    job = await start("sleep 99")
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    assert await job.sandbox.freeze()
    sandbox, job.sandbox = job.sandbox, None
    killing = asyncio.create_task(sandbox.kill())
    while not killing.done():
        await asyncio.sleep(0)
        killing.cancel()
    try:
        assert not job.launch.scratch.exists()
    finally:
        await sandbox.kill()


async def test_nor_does_a_snapshot_begin_behind_a_kill(start, monkeypatch):
    has_begun, is_killed, begin_image = threading.Event(), threading.Event(), SnapshotSandbox._begin_image

    def begin_late(sandbox):
        has_begun.set()
        is_killed.wait()
        begin_image(sandbox)

    monkeypatch.setattr(SnapshotSandbox, "_begin_image", begin_late)
    job = await start("sleep 99")
    sandbox, job.sandbox = job.sandbox, None
    sandbox.set_due(True)
    await sandbox.next_event()
    freezing = asyncio.create_task(sandbox.freeze())
    await asyncio.to_thread(has_begun.wait)
    await sandbox.kill()
    is_killed.set()
    try:
        assert await freezing is None
        assert not any(each.name.startswith("pages") for each in threading.enumerate())
    finally:
        await sandbox.kill()
