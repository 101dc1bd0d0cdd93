"""Puts the owner first while a reclaimed host's jobs are being saved. See journal/saving-at-a-reclaim.md."""

import asyncio
import logging
import math
import os
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tidepool.drivers.sandbox.guards import host_memory
from tidepool.host.lending.headroom import Headroom
from tidepool.host.lending.priority import Priority
from tidepool.host.lending.throttle import Lane
from tidepool.process_tree import read

log = logging.getLogger(__name__)

# Between looks. On a busy machine, twenty a second would take all the CPU that saving gets.
LOOK_SECONDS = (0.005, 0.5)
HALTING_SECONDS = 0.1  # for which the agent keeps its priority, to stop the jobs
TRAFFIC_SECONDS = 0.5
# Of the owner's own uploads, in bytes a second and as a share of her link. A video call is under the second.
BUSY_RATE, BUSY_SHARE = 1 << 20, 0.1
DEVICES = Path("/sys/class/net")
WIRE_OVERHEAD = 1.1


async def put_owner_first(over: threading.Event, give_back: Callable[[], None], up: Lane) -> None:
    """Until `over` is set, or the owner needs the memory, when it calls `give_back`.

    It has a thread, since the loop may be waiting for the CPU when memory runs short.
    """
    try:
        await asyncio.to_thread(
            _watch, over, partial(asyncio.get_running_loop().call_soon_threadsafe, give_back), up
        )
    finally:
        over.set()


def _watch(over: threading.Event, give_back: Callable[[], object], up: Lane) -> None:
    least, most = LOOK_SECONDS
    priority, lower_at = Priority(), time.monotonic() + HALTING_SECONDS
    try:
        headroom, traffic = Headroom(), _Traffic(up)
        while (spare := headroom.spare()) > 0:
            if (left := lower_at - time.monotonic()) <= 0:
                priority.lower()
                lower_at, left = time.monotonic() + most, most
            up.is_held = traffic.is_owners()
            if over.wait(min(max(host_memory.seconds_to_fill(spare, os.cpu_count() or 1), least), left)):
                return
        log.info("The owner needs the memory, so the jobs go unsaved")
    except OSError as error:
        log.warning("Cannot tell whether the owner needs the memory, so the jobs go unsaved: %s", error)
    finally:
        up.is_held = False
        priority.restore()  # freeing memory takes CPU too
    give_back()


def _busy_rate(device: str) -> float:
    """Only a wired link says its speed, in Mbit/s."""
    return BUSY_SHARE * int(read(f"{DEVICES}/{device}/speed") or 0) * 1e6 / 8


class _Traffic:
    def __init__(self, ours: Lane, devices: Path = Path("/proc/net/dev")) -> None:
        self._ours, self._devices = ours, devices
        self._at, self._own, self._is_owners = -math.inf, 0, False
        self._sent: dict[str, int] = {}

    def is_owners(self) -> bool:
        """Whether other programs have lately sent much. A bridge or a tunnel counts the same bytes again."""
        if (seconds := time.monotonic() - self._at) >= TRAFFIC_SECONDS:
            rows = (line.replace(":", " ").split() for line in self._devices.read_text().splitlines()[2:])
            sent, own = {row[0]: int(row[9]) for row in rows if row[0] != "lo"}, self._ours.passed
            ours = WIRE_OVERHEAD * (own - self._own)
            rates = {
                name: (size - self._sent.get(name, size) - ours) / seconds for name, size in sent.items()
            }
            self._is_owners = any(
                rate > BUSY_RATE and rate > _busy_rate(name) for name, rate in rates.items()
            )
            self._at, self._own, self._sent = time.monotonic(), own, sent
        return self._is_owners
