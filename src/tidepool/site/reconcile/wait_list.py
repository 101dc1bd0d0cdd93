"""Jobs that wait for a slot, filed by shape, so that a slot costs nothing to those that could not use it."""

from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field
from math import inf

from tidepool.site.fleet import Host
from tidepool.site.job import Job


@dataclass(slots=True)
class Waiter:
    since: float
    shape: Hashable
    rank: tuple[bool, bool, bool, float] = False, False, False, 0.0  # the least goes first
    claims_slot: bool = True
    is_owed: bool = False  # a running job has been sent away to make room for it
    open_past: float = -inf  # a lab that closes by then is of no use to it
    had_room: dict[Host, tuple[float, float]] = field(default_factory=dict)  # from when, and last seen when


class WaitList(dict[Job, Waiter]):
    """Change it only by `join` and `leave`."""

    def __init__(self) -> None:
        self._alike: dict[Hashable, dict[Job, None]] = {}

    def join(self, job: Job, now: float) -> Waiter:
        """Again whenever its shape may have changed."""
        waiter = self.get(job) or Waiter(now, job.shape)
        if waiter.shape != job.shape:
            self._unfile(job, waiter)
            waiter.shape = job.shape
        self[job], self._alike.setdefault(waiter.shape, {})[job] = waiter, None
        return waiter

    def leave(self, job: Job) -> Waiter | None:
        if waiter := self.pop(job, None):
            self._unfile(job, waiter)
        return waiter

    def like(self, waiter: Waiter) -> Iterator[Job]:
        return iter(self._alike.get(waiter.shape, ()))

    def groups(self) -> list[dict[Job, None]]:
        return list(self._alike.values())

    def _unfile(self, job: Job, waiter: Waiter) -> None:
        del self._alike[waiter.shape][job]
        if not self._alike[waiter.shape]:
            del self._alike[waiter.shape]
