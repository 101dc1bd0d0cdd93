"""Keeps process 1's listener from running while its job ends, as busy cores can."""

import asyncio
from pathlib import Path

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer.hold import Hold

RECEIVE = "0xc0502100"


async def until(condition):
    async with asyncio.timeout(100):
        while not (found := condition()):
            await asyncio.sleep(0.005)
    return found


async def end_beside_a_starved_listener(sandbox, waiting: Path):
    """The job goes on once that file of its own is removed. Returns its next event."""
    await until(waiting.exists)
    init, hold = sandbox._init(), Hold()

    def listeners():
        threads = process_tree.threads(init)
        return [each for each in threads if RECEIVE in process_tree.read(f"/proc/{each}/syscall")]

    try:
        (listener,) = await until(listeners)
        assert hold.run(lambda: hold.ask(listener))
        await until(lambda: hold.run(lambda: hold.collect() or hold.has_stopped(listener)))
        waiting.unlink()
        await until(lambda: len(process_tree.tree(init)) < 2)
        await asyncio.sleep(0.3)
    finally:
        hold.release()
    return await sandbox.next_event()
