"""Accounts for the disk and the memory that the owner lent."""

import errno
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from tidepool.checkpoint.errors import NoRoom
from tidepool.model.ids import JobId
from tidepool.model.reasons import LENT_ROOM

SPARE_BYTES = 16 * 2**20  # left free on the disk, so that the owner and our own small writes still fit


@contextmanager
def full_disk_as_no_room() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise NoRoom("The disk is full. Free some space on it.") from error
        raise


class Reservation:
    def __init__(self, job: JobId) -> None:
        self.job = job
        self.granted = 0
        self.spent = 0


class Room:
    def __init__(self, root: Path | None, limit: int, reclaim: Callable[[], Iterator[None]]) -> None:
        """`reclaim` frees, step by step, whatever is kept only to save time. It runs before any refusal.

        Memory has no `root`.
        """
        self.limit = limit
        self._root = root
        self._reclaim = reclaim
        self._lock = threading.Lock()
        self._stored: dict[JobId, int] = {}
        self._reservations: set[Reservation] = set()

    def used(self, job: JobId | None = None) -> int:
        with self._lock:
            return self._used(job)

    def left(self) -> int:
        left = self.limit - self.used()
        if disk := os.statvfs(self._root) if self._root else None:
            left = min(left, disk.f_bavail * disk.f_frsize - SPARE_BYTES)
        return max(left, 0)

    def set_stored(self, job: JobId, size: int) -> None:
        with self._lock:
            writing = sum(held.spent for held in self._reservations if held.job == job)
            self._stored[job] = max(size - writing, 0)
            if not self._stored[job]:
                del self._stored[job]

    def reserve(self, reservation: Reservation, size: int) -> None:
        """Makes sure that `size` more bytes can be spent, or raises `NoRoom`."""
        self._require(reservation, size, spend=False)

    def spend(self, reservation: Reservation, size: int) -> None:
        """Call before writing `size` bytes. It reserves them if need be."""
        self._require(reservation, size, spend=True)

    def release(self, reservation: Reservation) -> None:
        with self._lock:
            self._reservations.discard(reservation)
            reservation.granted = reservation.spent = 0

    def _require(self, reservation: Reservation, size: int, spend: bool) -> None:
        with suppress(NoRoom):
            return self._grant(reservation, size, spend)
        for _ in self._reclaim():
            with suppress(NoRoom):
                return self._grant(reservation, size, spend)
        return self._grant(reservation, size, spend)

    def _grant(self, reservation: Reservation, size: int, spend: bool) -> None:
        is_covered = reservation.spent + size <= reservation.granted
        disk = os.statvfs(self._root) if self._root and not is_covered else None
        with self._lock:
            more = reservation.spent + size - reservation.granted
            if more > 0:
                if self._used(None) + more > self.limit:
                    raise NoRoom(f"The copy does not fit in the {self.limit:,} bytes {LENT_ROOM}")
                promised = sum(other.granted - other.spent for other in self._reservations)
                if disk and promised + more + SPARE_BYTES > disk.f_bavail * disk.f_frsize:
                    raise NoRoom("The disk is full. Free some space on it.")
                reservation.granted += more
                self._reservations.add(reservation)
            if spend:
                reservation.spent += size

    def _used(self, job: JobId | None) -> int:
        stored = sum(self._stored.values()) if job is None else self._stored.get(job, 0)
        return stored + sum(held.granted for held in self._reservations if job in (None, held.job))


@dataclass
class Rooms:
    disk: Room
    memory: Room
    written_bytes: int = 0  # to the disk, for the versions that this run has listed


@contextmanager
def unless_read_only() -> Iterator[None]:
    """For tidying, which must not keep a disk that has become read-only from serving its copies."""
    try:
        yield
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
