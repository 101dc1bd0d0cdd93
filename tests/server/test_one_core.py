import asyncio
import itertools
import os
import threading
from types import SimpleNamespace

from tidepool.node import one_core


async def test_a_busy_servers_threads_share_a_core_until_it_is_idle(monkeypatch):
    used, step, masks, allowed = itertools.count(), [1], {}, os.sched_getaffinity(0)
    monkeypatch.setattr(one_core, "time", SimpleNamespace(process_time=lambda: next(used) * step[0]))
    monkeypatch.setattr(one_core, "HOLD_SECONDS", 0.01)
    monkeypatch.setattr(os, "sched_setaffinity", masks.__setitem__)
    threads = {await asyncio.to_thread(threading.get_native_id), threading.get_native_id()}
    keeping = asyncio.create_task(one_core.keep_on_one_core())
    async with asyncio.timeout(60):
        while not masks or len(set.union(*(masks[thread] for thread in threads))) > 1:
            await asyncio.sleep(0.001)
        step[0] = 0
        await asyncio.sleep(0.1)
        while any(masks[thread] != allowed for thread in threads):
            await asyncio.sleep(0.001)
    keeping.cancel()
