"""The name in a cancellation's withdrawal: USER/JOB, a space, and an `Account` in JSON.

A cancelled job's copies are deleted, so no host can give back its last save. Only this tells an older ledger
how far the output had got. It is in the name, which is signed, and which controllers of every release keep.
"""

from collections.abc import Iterable, Iterator

import msgspec
from msgspec import Struct

from tidepool.model.ids import JobId, UserName
from tidepool.model.job import JobRecord, Output

OUTPUTS_IN_A_NAME = 16  # up to 3 KB, in each of thousands of withdrawals


class Account(Struct, frozen=True, array_like=True):
    outputs: dict[JobId, Output] = {}  # of jobs that it stopped, if they had any
    jobs: int | None = None  # that it stopped, besides those in the withdrawals before it
    is_last: bool = True  # otherwise it cancels only the jobs in `outputs`


def names_of(user: UserName, job: JobId, stopped: Iterable[JobRecord], count: int) -> Iterator[str]:
    outputs = [(each.id, each.output) for each in stopped if each.output != Output()]
    for start in range(0, len(outputs) or 1, OUTPUTS_IN_A_NAME):
        end = start + OUTPUTS_IN_A_NAME
        account = Account(dict(outputs[start:end]), count - start, end >= len(outputs))
        yield f"{user}/{job} {msgspec.json.encode(account).decode()}"


def parse(name: str) -> tuple[UserName, JobId, Account]:
    """Earlier releases gave no account."""
    subject, _, account = name.partition(" ")
    user, _, job = subject.partition("/")
    return user, job, msgspec.json.decode(account, type=Account) if account else Account()
