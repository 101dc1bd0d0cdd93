"""Keeps a busy server's threads on one core.

They take turns at the interpreter's lock anyway. Passing it between cores, at every system call, took a third
of a vault's CPU (journal/vault-batches.md).
"""

import asyncio
import os
import time
from contextlib import suppress
from typing import NoReturn

from tidepool import linux

BUSY_SHARE = 0.25  # of a core
HOLD_SECONDS = 1.0
CHOOSING_SECONDS = 0.02


async def keep_on_one_core() -> NoReturn:
    """The kernel chooses the core afresh each second, by where it runs the loop, so a crowded one is left."""
    allowed, is_held = os.sched_getaffinity(0), False
    while True:
        before = time.process_time()
        await asyncio.sleep(HOLD_SECONDS)
        is_busy = time.process_time() - before > BUSY_SHARE * HOLD_SECONDS
        if is_held:
            _confine(allowed)
        if is_held := is_busy:
            await asyncio.sleep(CHOOSING_SECONDS)
            _confine({linux.current_cpu()})


def _confine(cores: set[int]) -> None:
    for thread in os.listdir("/proc/self/task"):
        with suppress(OSError):  # it has ended, or the core has been taken away
            os.sched_setaffinity(int(thread), cores)
