"""The name in the withdrawal that logs a job's raised limits: USER/JOB, a space, and a `Raise` in JSON."""

from collections.abc import Iterable, Iterator

import msgspec
from msgspec import Struct

from tidepool.broker.core.cancellations import RANGES_IN_A_NAME, as_ranges
from tidepool.model.ids import UserName
from tidepool.model.views import ReleaseRequest


class Raise(Struct, frozen=True, omit_defaults=True):
    limits: ReleaseRequest
    tasks: tuple[tuple[int, int], ...] = ()
    has_rest: bool = False  # the jobs with no record of their own


def names_of(
    user: UserName, number: int, limits: ReleaseRequest, tasks: Iterable[int], *, has_rest: bool
) -> Iterator[str]:
    ranges = as_ranges(tasks)
    for start in range(0, len(ranges) or has_rest, RANGES_IN_A_NAME):
        part = Raise(limits, ranges[start : start + RANGES_IN_A_NAME], has_rest)
        yield f"{user}/{number} {msgspec.json.encode(part).decode()}"


def parse(name: str) -> tuple[UserName, int, Raise]:
    subject, _, part = name.partition(" ")
    user, _, number = subject.partition("/")
    return user, int(number), msgspec.json.decode(part, type=Raise)
