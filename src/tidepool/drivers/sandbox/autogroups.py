"""Some kernels share the CPU between sessions first, so a job's priority is that of its sessions."""

import asyncio
import math
import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree
from tidepool.tasks import next_tick

LOWEST_NICE = 19
LOOK_SECONDS = 1.0
QUICK_SECONDS = 0.002  # a look that takes no longer is not worth waking a thread for
REST_SECONDS = 0.1  # the kernel allows an ordinary user no more changes than that
TURN_SECONDS = 1.0  # the longest wait for a turn, as any user of the machine can take them all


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


async def set_nice_in_turn(pid: int, nice: int) -> bool:
    deadline = time.monotonic() + TURN_SECONDS
    while not (is_set := set_nice(pid, nice)) and time.monotonic() < deadline:
        await asyncio.sleep(REST_SECONDS / 10)
    return is_set


async def keep_lowest(pids: Callable[[], list[int]], gives_way: Callable[[int], bool]) -> None:
    """Each `setsid` begins a session at the owner's priority, and nothing tells of it."""

    def look() -> tuple[list[int], float]:
        began = time.monotonic()
        return list(filter(_is_raised, _one_of_each_session(pids()))), time.monotonic() - began

    seconds = math.inf
    await asyncio.sleep(LOOK_SECONDS / 4)  # a start or a small restore is over by then
    while True:
        raised, seconds = look() if seconds < QUICK_SECONDS else await asyncio.to_thread(look)
        # Not in the thread, which could undo what the loop has raised since the look began.
        are_lowest = all(set_nice(pid, LOWEST_NICE) for pid in raised if gives_way(pid))
        await (next_tick(LOOK_SECONDS) if are_lowest else asyncio.sleep(REST_SECONDS))


def _one_of_each_session(pids: list[int]) -> Iterable[int]:
    """The oldest, which is least likely to be gone in a moment."""
    found: dict[int, int] = {}
    for pid in pids:
        with suppress(OSError):
            found.setdefault(os.getsid(pid), pid)
    return found.values()


def _is_raised(pid: int) -> bool:
    with suppress(OSError):
        return not process_tree.read(f"/proc/{pid}/autogroup").endswith(f" nice {LOWEST_NICE}\n")
    return False
