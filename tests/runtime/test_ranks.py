"""Workers that behave as MPI ranks do."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tidepool.host.runtime.safe_points import Declined, ranks
from tidepool.host.runtime.safe_points.settling import FIRST_PATIENCE_SECONDS

IN_FLIGHT = """
import multiprocessing, os, sys, time
from tidepool import guest
offer = guest.safe_point if "guest" in sys.argv else lambda: open(os.environ["TIDEPOOL_SAFE_POINT"]).read()
sent, received = multiprocessing.RawValue("i"), multiprocessing.RawValue("i")
launched, launching = os.pipe()
def rank(mine, name, pause):
    os.close(launching); os.read(launched, 1)
    while not open(f"/proc/{os.getppid()}/cmdline").read(): time.sleep(0.001)
    if mine is sent and "extra" in sys.argv: offer()
    while True:
        time.sleep(pause)
        while mine is received and received.value == sent.value: time.sleep(0.001)
        mine.value += 1
        with open(name, "w") as state: state.write(str(mine.value))
        offer()
        if mine is received and os.path.exists("/tmp/slow"): os.remove("/tmp/slow"); time.sleep(3.5)
if not os.fork(): rank(sent, "sent", 0.01)
if not os.fork(): rank(received, "received", 0.03)
os.execv("/bin/sleep", [sys.argv[1], "600"])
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


async def apart(start, *words):
    """The sender and the receiver, once both are under way, which a busy machine may take long over."""
    job = await start(["python3", "-c", IN_FLIGHT, *words])
    async with asyncio.timeout(60):
        while not (received := job.work / "received").exists() or int(received.read_text() or 0) < 5:
            await asyncio.sleep(0.01)
    return job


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


NO_RANKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 810: workers that are not ranks")


@pytest.mark.parametrize("how", ["mpirun guest", "mpirun path", pytest.param("sleep guest", marks=NO_RANKS)])
async def test_no_checkpoint_has_a_message_that_was_sent_and_not_received(start, how):
    job = await apart(start, *how.split())
    seen = await captures(job, lambda: {file.read_text() for file in job.work.iterdir()})
    assert seen and all(len(counts) == 1 for counts in seen)


async def test_ranks_that_count_their_offers_differently_are_still_saved(start):
    assert await captures(await apart(start, "mpirun", "guest", "extra"), bool)


@pytest.mark.parametrize("leaks", ["0", "1"])
async def test_a_rank_that_never_reads_anothers_stdout_is_no_filter(start, leaks):
    assert await captures(await start(["python3", "-c", LEAKED, leaks]), bool)


async def test_one_slow_step_while_a_rank_catches_up_does_not_end_the_care(start):
    job = await apart(start, "mpirun", "guest")
    await asyncio.sleep(2)
    await job.reach_safe_point()
    (job.launch.scratch / "tmp/slow").touch()
    seen = await captures(job, lambda: {file.read_text() for file in job.work.iterdir()})
    assert seen and all(len(counts) == 1 for counts in seen)


def test_nor_do_two_that_each_end_just_after_the_first_wait_would(monkeypatch):
    clock = SimpleNamespace(now=100.0)
    monkeypatch.setattr(ranks, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(ranks, "rank_of", int)
    care = ranks.Ranks({1: 2000, 2: 1000}, {1: 0.0, 2: 0.0})
    for _ in range(2):
        care.sent_on({2})
        back_at, clock.now = clock.now + 3.3, care.awaited_until() + FIRST_PATIENCE_SECONDS
        if clock.now < back_at:
            care.give_up()
            care.answered()
        clock.now = back_at
        care.note(2)
    assert care.behind({1, 2}) == {2}


def test_nor_does_one_that_two_ranks_share(monkeypatch):
    monkeypatch.setattr(ranks, "rank_of", int)
    care = ranks.Ranks({1: 9, 2: 5, 3: 5}, {})
    care.sent_on({2, 3})
    care.give_up()
    care.answered()
    care.note(2)
    care.note(3)
    assert care.behind({1, 2, 3}) == {2, 3}
