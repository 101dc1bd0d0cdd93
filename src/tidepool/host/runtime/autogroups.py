"""Some kernels share the CPU between sessions first, so a job's priority is that of its sessions."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

LOWEST_NICE = 19
LOOK_SECONDS = 1.0
QUICK_SECONDS = 0.002  # a look that takes no longer is not worth waking a thread for
REST_SECONDS = 0.1  # the kernel allows an ordinary user no more changes than that


def are_used() -> bool:
    with suppress(OSError):
        return Path("/proc/sys/kernel/sched_autogroup_enabled").read_text().strip() == "1"
    return False


def set_nice(pid: int, nice: int) -> bool:
    """Of its session. False if the kernel says to try again later."""
    try:
        Path(f"/proc/{pid}/autogroup").write_text(str(nice))
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


async def keep_lowest(pids: Callable[[], list[int]]) -> None:
    """Each `setsid` begins a session at the owner's priority, and nothing tells of it."""

    def look() -> tuple[bool, float]:
        began = time.monotonic()
        return all(map(_lower, pids())), time.monotonic() - began

    are_lowest, seconds = True, math.inf
    while True:
        await asyncio.sleep(LOOK_SECONDS if are_lowest else REST_SECONDS)
        are_lowest, seconds = look() if seconds < QUICK_SECONDS else await asyncio.to_thread(look)


def _lower(pid: int) -> bool:
    with suppress(OSError):
        if not Path(f"/proc/{pid}/autogroup").read_text().endswith(f" nice {LOWEST_NICE}\n"):
            return set_nice(pid, LOWEST_NICE)
    return True
