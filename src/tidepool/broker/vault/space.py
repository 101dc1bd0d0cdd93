"""Shares a vault's disk among users, whose quotas may well add up to more than it has.

A user may hold a few times what is still free. So one can take most of an empty disk, but each leaves some
room for the next, however many there are. That goes for inodes as for bytes, and small jobs need inodes most.
"""

import os
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tidepool.broker.room import inodes_of
from tidepool.broker.vault.namespace import Namespace
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.lru import LruCache
from tidepool.model.units import counted, format_size

TIMES_WHAT_IS_FREE = 4
BLAMED_FROM_SHARE = 0.1  # of all that is on the disk; below it, the user only has to wait
MEASURE_SECONDS = 2.0
MEASURE_SHARE = 0.05  # of the time
RESERVE_INODES = 10_000  # left free for the ledger
RESERVE_SHARE = 0.05  # or this much of a small disk
LEAST_RESERVE_INODES = 256
COLLECTIONS_TO_WAIT = 2  # so that one has begun and ended
WAITING_NAMESPACES = 100_000


def disk_is_full() -> TidepoolError:
    return TidepoolError(
        Code.UNAVAILABLE, "A broker's disk is full. Remove finished jobs, or give it more space."
    )


class _Held(NamedTuple):
    size: int
    files: int


class Space:
    """Threads may share it."""

    def __init__(self, users: Path) -> None:
        self._users = users
        self._lock = threading.Lock()
        self._held: dict[UserName, tuple[_Held, float]] = {}  # with the time until which that will do
        self._refused_in = LruCache[Namespace, int](WAITING_NAMESPACES)  # which round of collection
        self.collections = 1

    def spare_inodes(self) -> float:
        """Beyond the ledger's reserve."""
        total, free = inodes_of(self._users)
        return free - min(RESERVE_INODES, max(total * RESERVE_SHARE, min(LEAST_RESERVE_INODES, total / 4)))

    def require(self, user: UserName, size: int, files: int, reserve: int) -> None:
        """Raises OVER_QUOTA if the user is the cause of the shortage, and otherwise UNAVAILABLE."""
        disk = shutil.disk_usage(self._users)
        _require_share(
            user, size, disk.free - reserve, disk.used, lambda: self._held_by(user).size, format_size
        )
        total, free = inodes_of(self._users)
        if total:
            spare = int(self.spare_inodes())
            _require_share(
                user, files, spare, int(total - free), lambda: self._held_by(user).files, _in_files
            )

    def require_patiently(self, namespace: Namespace, size: int, files: int, reserve: int) -> None:
        """A small job is not held until what its owner has just removed has been collected."""
        try:
            self.require(namespace.user, size, files, reserve)
        except TidepoolError as error:
            with self._lock:
                self._refused_in.put(namespace, first := self._refused_in.get(namespace) or self.collections)
            if self.collections < first + COLLECTIONS_TO_WAIT:
                raise TidepoolError(Code.UNAVAILABLE, error.message) from None
            with self._lock:
                self._refused_in.discard(namespace)
            raise

    def _held_by(self, user: UserName) -> _Held:
        with self._lock:
            held, until = self._held.get(user, (_Held(0, 0), 0.0))
            if (began := time.monotonic()) > until:
                held = _held_under(self._users / user)
                rest = max(MEASURE_SECONDS, (time.monotonic() - began) / MEASURE_SHARE)
                self._held[user] = held, began + rest
            return held


def _require_share(
    user: UserName,
    wanted: int,
    room: int,
    used: int,
    measure: Callable[[], int],
    describe: Callable[[int], str],
) -> None:
    allowed = TIMES_WHAT_IS_FREE * (room - wanted)
    if used + wanted <= allowed:  # so nothing is measured until the disk is well filled
        return
    held = measure()
    if held + wanted <= allowed:
        return
    if room <= 0 or held + wanted < BLAMED_FROM_SHARE * used:
        raise disk_is_full()
    raise TidepoolError(
        Code.OVER_QUOTA,
        f"The brokers' disks have {describe(room)} left for all users, and {user} already keeps "
        f"{describe(held)} there, so {describe(wanted)} more is refused whatever the quota. Remove "
        "finished jobs, or ask an administrator for larger disks.",
    )


def _in_files(count: int) -> str:
    return counted(count, "file")


def _held_under(folder: Path) -> _Held:
    size, files = 0, 0.0
    for directory, _, names in os.walk(folder):
        files += 1
        for name in names:
            with suppress(OSError):
                found = os.lstat(f"{directory}/{name}")
                size += max(found.st_size, found.st_blocks * 512) // found.st_nlink
                files += 1 / found.st_nlink
    return _Held(size, round(files))
