"""The kernel gives out ids of watches and segments in turn, so that a stale one names nothing.

It tells how far it has come only by giving out another.
"""

import fcntl
import os

from tidepool.drivers.sandbox.init.seccomp import libc
from tidepool.drivers.snapshot.init.borrowing import Borrowed
from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.init.part import Part
from tidepool.drivers.snapshot.init.watches import queues

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    Record = tuple[int, dict[str, int]]  # a segment's id, and a watch's for each descriptor of inotify

_SET_NEXT_WATCH, _MOVED, _EVENT_BYTES = 0x40044900, 0x800, 16
_MOST_SEGMENTS = 1 << 18  # to make and remove, which takes about a second


class NextIds(Part):
    name = "next_ids"

    def save(self, job: Job) -> "Record":
        watches = {}
        for _, each in queues(job):
            if not int(each.info["flags"], 8) & os.O_ASYNC:  # which would signal our event
                with Borrowed(each) as number:
                    watches[each.path] = _next_watch(number, job.scratch)
        return _pass_segment(), watches

    def prepare(self, image: str, record: "Record | None") -> None:
        for _ in range(_MOST_SEGMENTS):
            if not record or not 0 <= _pass_segment() < record[0]:
                break

    def restore(self, job: Job, record: "Record | None") -> None:
        for _, each in queues(job):
            if record and (watch := int(record[1].get(each.path, 0))) > 0:
                with Borrowed(each) as number:
                    fcntl.ioctl(number, _SET_NEXT_WATCH, watch)


def _next_watch(queue: int, unwatched: str) -> int:
    """The queue is empty, or the snapshot would have been declined."""
    watch: int = libc.inotify_add_watch(queue, unwatched.encode(), _MOVED)
    if watch > 0:
        libc.inotify_rm_watch(queue, watch)
        os.read(queue, _EVENT_BYTES)
        fcntl.ioctl(queue, _SET_NEXT_WATCH, watch)
    return watch


def _pass_segment() -> int:
    number: int = libc.shmget(0, 1, 0o600)
    libc.shmctl(number, 0, None)
    return number
