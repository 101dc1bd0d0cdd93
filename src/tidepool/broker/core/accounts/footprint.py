"""Shares the ledger's room among users, so that no submission takes what saves and removals need."""

from collections import Counter
from math import inf

import msgspec
import zstandard

from tidepool.broker.core.jobs.family import Volume
from tidepool.broker.core.schema import Submission
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.units import format_size

MOST_BYTES = 2 << 30  # a quarter of what etcd is advised to hold, with its old revisions
SHARE_OF_DISK = 0.1
SHARE_OF_FREE = 0.25  # a byte is written to a log and a database, and again when it is packed
TIMES_WHAT_IS_LEFT = 3  # so each user leaves some room for the next
SMALL_BYTES = 1 << 20  # a user with less is not the cause of a disk that others have filled
JOB_BYTES = 100  # for its record and history, once packed
ORIGIN_BYTES = 100
ORDINARY_ROWS_BYTES = 1 << 10


def weight_of(submission: Submission) -> int:
    spec = sum(len(msgspec.msgpack.encode(each)) for each in (submission.spec, *submission.sources))
    return spec + len(submission.only or b"") + ORIGIN_BYTES * len(submission.origins)


def weight_of_packed(volume: Volume) -> int:
    """Of single jobs. Large ones count in full however well they pack, since any change unpacks them."""
    unpacked = zstandard.frame_content_size(volume.rows)
    return max(len(volume.rows), unpacked - ORDINARY_ROWS_BYTES * len(volume.members))


class Footprint:
    def __init__(self) -> None:
        self.held: Counter[UserName] = Counter()  # by submissions
        self._total = 0
        self._budget: float = MOST_BYTES
        self._free = inf

    def measure(self, disk_bytes: int, free_bytes: int) -> None:
        self._budget, self._free = min(MOST_BYTES, disk_bytes * SHARE_OF_DISK), free_bytes

    def add(self, user: UserName, size: int) -> None:
        self.held[user] += size
        self._total += size

    def require_room(self, submission: Submission, count: int, users_jobs: int, all_jobs: int) -> None:
        size = weight_of(submission) + JOB_BYTES * count
        held = self.held[submission.user] + JOB_BYTES * users_jobs
        left = self._budget - self._total - JOB_BYTES * all_jobs
        if held + size > SMALL_BYTES:
            left = min(left, self._free * SHARE_OF_FREE)
        if held + size > TIMES_WHAT_IS_LEFT * (left - size):
            raise TidepoolError(
                Code.OVERLOADED,
                f"The ledger has {format_size(max(0, int(left)))} left for all users' jobs, and yours "
                f"take {format_size(held)}, so {format_size(size)} more is refused. Remove old jobs, or put "
                "long arguments and variables in an input file.",
            )
