"""Shares a vault's disk among users, whose quotas may well add up to more than it has.

A user may hold a few times what is still free. So one can take most of an empty disk, but each leaves some
room for the next, however many there are.
"""

import os
import shutil
import threading
import time
from contextlib import suppress
from pathlib import Path

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.units import format_size

TIMES_WHAT_IS_FREE = 4
BLAMED_FROM_SHARE = 0.1  # of all that is on the disk; below it, the user only has to wait
MEASURE_SECONDS = 2.0
MEASURE_SHARE = 0.05  # of the time


def disk_is_full() -> TidepoolError:
    return TidepoolError(
        Code.UNAVAILABLE, "A broker's disk is full. Remove finished jobs, or give it more space."
    )


class Space:
    """Threads may share it."""

    def __init__(self, users: Path) -> None:
        self._users = users
        self._lock = threading.Lock()
        self._held: dict[UserName, tuple[int, float]] = {}  # with the time until which that will do

    def require(self, user: UserName, size: int, reserve: int) -> None:
        """Raises OVER_QUOTA if the user is the cause of the shortage, and otherwise UNAVAILABLE."""
        disk = shutil.disk_usage(self._users)
        room = disk.free - reserve
        allowed = TIMES_WHAT_IS_FREE * (room - size)
        if disk.used + size <= allowed:  # so nothing is measured until the disk is well filled
            return
        held = self._held_by(user)
        if held + size <= allowed:
            return
        if room <= 0 or held + size < BLAMED_FROM_SHARE * disk.used:
            raise disk_is_full()
        raise TidepoolError(
            Code.OVER_QUOTA,
            f"The brokers' disks have {format_size(room)} left for all users, and {user} already keeps "
            f"{format_size(held)} there, so {format_size(size)} more is refused whatever the quota. Remove "
            "finished jobs, or ask an administrator for larger disks.",
        )

    def _held_by(self, user: UserName) -> int:
        with self._lock:
            held, until = self._held.get(user, (0, 0.0))
            if (began := time.monotonic()) > until:
                held = _bytes_under(self._users / user)
                rest = max(MEASURE_SECONDS, (time.monotonic() - began) / MEASURE_SHARE)
                self._held[user] = held, began + rest
            return held


def _bytes_under(folder: Path) -> int:
    total = 0
    for directory, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                found = os.lstat(f"{directory}/{name}")
                total += found.st_size // found.st_nlink
    return total
