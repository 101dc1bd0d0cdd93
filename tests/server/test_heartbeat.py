"""The leader's beats, while its loop is held up."""

import asyncio
import threading
import time
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace

import pytest

from tidepool.broker import long_steps
from tidepool.broker.ledger import heartbeat
from tidepool.broker.tasks import until


@asynccontextmanager
async def beating():
    """Yields a semaphore that each beat releases."""
    beats = threading.Semaphore(0)

    async def beat(_):
        beats.release()

    running = asyncio.create_task(heartbeat.keep_beating(nullcontext, beat))
    await until(lambda: beats.acquire(blocking=False))
    try:
        yield beats
    finally:
        running.cancel()
        await asyncio.wait([running])


def falls_silent(beats):
    return any(not beats.acquire(timeout=0.2) for _ in range(1000))


async def test_a_busy_leader_goes_on_beating(monkeypatch):
    monkeypatch.setattr(heartbeat, "BEAT_SECONDS", 0.01)
    monkeypatch.setattr(heartbeat, "STUCK_SECONDS", 60)
    async with beating() as beats:
        assert all(beats.acquire(timeout=30) for _ in range(30))
    assert falls_silent(beats)


async def test_a_stuck_leader_stops_beating_until_it_moves_again(monkeypatch):
    monkeypatch.setattr(heartbeat, "BEAT_SECONDS", 0.01)
    monkeypatch.setattr(heartbeat, "STUCK_SECONDS", 0.1)
    async with beating() as beats, asyncio.timeout(30):
        assert falls_silent(beats)
        await until(lambda: beats.acquire(blocking=False))


@pytest.mark.parametrize("is_endless", [False, True])
async def test_a_leader_that_computes_goes_on_beating_but_not_for_ever(monkeypatch, is_endless):
    monkeypatch.setattr(heartbeat, "BEAT_SECONDS", 0.01)
    monkeypatch.setattr(heartbeat, "STUCK_SECONDS", 0.1)
    monkeypatch.setattr(heartbeat, "LONGEST_STEP_SECONDS", 0.2 if is_endless else 600)
    monkeypatch.setattr(long_steps, "LEAST_SHARE", 1e-6)  # however busy the machine is
    async with beating() as beats:
        while beats.acquire(blocking=False):
            pass
        heard, heard_at = 0, time.thread_time()
        while heard < 60 and time.thread_time() < heard_at + 1:
            if beats.acquire(blocking=False):
                heard, heard_at = heard + 1, time.thread_time()
        assert (heard < 60) is is_endless


def test_only_steps_that_computed_are_remembered_and_only_for_a_minute(monkeypatch):
    clock = SimpleNamespace(now=0.0, used=0.0, pthread_getcpuclockid=int)
    clock.monotonic, clock.clock_gettime = lambda: clock.now, lambda _: clock.used
    monkeypatch.setattr(long_steps, "time", clock)
    steps = long_steps.LongSteps()
    for seconds, used, longest in ((0.25, 0.25, 0), (30, 0.25, 0), (4, 2, 4), (59, 0, 4), (2, 0, 0)):
        clock.now, clock.used = clock.now + seconds, clock.used + used
        steps.note_turn()
        assert steps.longest == longest
