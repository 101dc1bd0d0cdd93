"""Workers that behave as MPI ranks do."""

import asyncio
from contextlib import suppress

import pytest

from tidepool.host.runtime.safe_points import Declined

IN_FLIGHT = """
import multiprocessing, os, time
from tidepool import guest
sent, received = multiprocessing.RawValue("i"), multiprocessing.RawValue("i")
mine, name, pause = (sent, "sent", 0.01) if os.fork() else (received, "received", 0.1)
while True:
    time.sleep(pause)
    mine.value += mine is sent or received.value < sent.value
    with open(name, "w") as state: state.write(str(mine.value))
    guest.safe_point()
"""
LEAKED = """
import os, subprocess, sys
out, into = os.pipe()
rank = "import time; from tidepool import guest\\nwhile 1: time.sleep(0.05); print(1); guest.safe_point()"
subprocess.Popen([sys.executable, "-c", rank], stdout=into)
subprocess.Popen([sys.executable, "-c", rank], pass_fds=[out] * int(sys.argv[1]))
os.dup2(out, 0)
os.close(out)
os.close(into)
os.execvp("cat", ["cat"])
"""


async def captures(job, look):
    """What `look` gives at each of five safe points that is not declined."""
    await asyncio.sleep(1)
    seen = []
    for _ in range(5):
        await job.reach_safe_point()
        with suppress(Declined):
            if await job.sandbox.freeze():
                seen.append(look())
        await job.sandbox.resume()
    return seen


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 810: messages in flight")
async def test_no_checkpoint_has_a_message_that_was_sent_and_not_received(start):
    job = await start(["python3", "-c", IN_FLIGHT])
    seen = await captures(job, lambda: {file.read_text() for file in job.work.iterdir()})
    assert all(len(counts) == 1 for counts in seen)


@pytest.mark.parametrize("leaks", ["0", "1"])
async def test_a_rank_that_never_reads_anothers_stdout_is_no_filter(start, leaks):
    assert await captures(await start(["python3", "-c", LEAKED, leaks]), bool)
