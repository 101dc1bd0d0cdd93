"""A sandbox that is stopped just as its command exits with 85."""

import asyncio
import threading

from tidepool.drivers.sandbox.emptied_logs import Logs


async def test_it_ends_though_its_logs_were_being_noted(start, monkeypatch):
    is_noting, is_killed = threading.Event(), threading.Event()
    monkeypatch.setattr(Logs, "note", lambda *_, **__: is_noting.set() or is_killed.wait(100))
    job = await start("exit 85")
    assert await asyncio.to_thread(is_noting.wait, 100)
    killing = asyncio.create_task(job.sandbox.kill())
    await asyncio.sleep(0)
    is_killed.set()
    await asyncio.wait_for(killing, 60)
