"""However an agent's work is cancelled, no thread is left that its exit would wait for."""

import asyncio
import subprocess
import sys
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


STUCK = """
import threading
from types import SimpleNamespace
from tidepool.net.identity import Role
from tidepool.node import running

async def work():
    threading.Thread(target=threading.Event().wait).start()

running.THREADS_SECONDS = 0.1
folder = SimpleNamespace(identity=SimpleNamespace(role=Role.HOST))
running.uvloop.run(running._until_signalled(folder, work()))
"""


def test_an_agent_exits_even_so_and_says_which_thread_was_left():
    done = subprocess.run([sys.executable, "-c", STUCK], capture_output=True, text=True, timeout=60)
    assert "in wait" in done.stderr
