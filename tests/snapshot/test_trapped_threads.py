"""A restored job's thread may be waiting for process 1 just when something outside must trace it."""

import asyncio
import os
import signal
import time

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer.waking import wake
from tidepool.drivers.snapshot.calls import _Wait

# The shim leaves code that may be written as it is, so each of these calls of `times` is trapped.
TRAPPED = """
import ctypes, mmap, signal
signal.signal(signal.SIGCONT, lambda *_: print("continued"))
code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
code.write(bytes(64) + bytes.fromhex("31ff 6a64 58 0f05 c3"))
times = ctypes.CFUNCTYPE(ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)) + 64)
move()
open("began", "w").close()
while not os.access("enough", os.F_OK): assert times() > 0
print("done")
"""


@pytest.fixture
async def job(start):
    job = await start(python=TRAPPED)
    assert await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    assert await job.until((job.work / "began").exists)
    return job


async def ending_of(job):
    (job.work / "enough").touch()
    result = await asyncio.wait_for(job.finish(), 60)
    return result.stdout, result.stderr


def status(pid):
    return process_tree.read_fields(f"/proc/{pid}/status")


async def test_it_goes_on_after_the_deadline_of_a_wait_that_has_ended(job):
    calls, thread = job.sandbox._calls, process_tree.tree(job.sandbox._init())[-1]

    def meet_deadlines():
        for _ in range(500):
            calls._waits[thread] = _Wait(0, 0, False)
            calls._end_waits()
            time.sleep(0.001)

    await asyncio.wait_for(asyncio.to_thread(calls._run, meet_deadlines), 60)
    assert await ending_of(job) == ("done\n", "")


async def test_it_wakes_from_a_pause_though_it_handles_sigcont(job):
    init, *_, thread = pids = process_tree.tree(job.sandbox._init())

    def pause_in_a_trap():
        """Process 1 has taken the call, and has yet to trace the thread."""
        os.kill(init, signal.SIGSTOP)
        while {each["State"][0] for each in process_tree.thread_statuses(init)} != {"T"}:
            time.sleep(0.001)
        if status(thread)["TracerPid"] != "0":
            return wake([init])
        os.kill(thread, signal.SIGSTOP)
        while (state := status(thread)["State"][0]) not in "DT":
            time.sleep(0.001)
        wake(pids)
        return state == "D"

    async with asyncio.timeout(60):
        while not await asyncio.to_thread(pause_in_a_trap):
            await asyncio.sleep(0.005)
    assert await ending_of(job) == ("done\n", "")
