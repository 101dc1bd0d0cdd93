"""The leader's beats, while its loop is held up."""

import asyncio
import threading
from contextlib import asynccontextmanager, nullcontext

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
