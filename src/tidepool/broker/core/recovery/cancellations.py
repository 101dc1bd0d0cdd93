"""The name in a cancellation's revocation: USER/JOB, a space, and an `Account` in JSON.

A cancelled job's copies are deleted, so no host can give back its last save. Only this tells an older ledger
how far the output had got, and which checkpoint was the last. It is in the name, which is signed, and which
controllers of every release keep.
"""

from collections.abc import Iterable, Iterator

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tidepool.model.ids import CampusName, HostName, JobId, UserName
from tidepool.model.job import Checkpoint, JobRecord, Outcome, Output, Saved
from tidepool.model.limits import MAX_ARRAY

OUTPUTS_IN_A_NAME = 16  # up to 6 KB, in each of thousands of revocations
RANGES_IN_A_NAME = 300


class LastSave(Struct, frozen=True, array_like=True):
    checkpoint: Checkpoint
    size: int
    at: float
    end: Outcome | None
    campus: CampusName | None
    holders: tuple[HostName, ...]

    @property
    def saved(self) -> Saved:
        return Saved(self.checkpoint, self.size, self.at, self.end)


class Account(Struct, frozen=True, array_like=True):
    outputs: dict[JobId, Output] = {}  # of jobs that it stopped, if they had any, or a save
    jobs: int | None = None  # that it stopped, besides those in the revocations before it
    is_last: bool = True  # otherwise it cancels only the jobs in `outputs`
    saves: dict[JobId, LastSave] = {}
    by_admin: bool = False
    spared: tuple[tuple[int, int], ...] = ()  # ranges of an array's tasks that had ended by themselves
    window: tuple[int, int] | None = None  # the tasks that `spared` speaks for, if it takes several names


def names_of(
    user: UserName,
    job: JobId,
    stopped: Iterable[JobRecord],
    count: int,
    by_admin: bool = False,
    spared: Iterable[int] = (),
) -> Iterator[str]:
    records = [each for each in stopped if each.saved or each.output != Output()]
    for start in range(0, len(records) or 1, OUTPUTS_IN_A_NAME):
        end = start + OUTPUTS_IN_A_NAME
        outputs = {each.id: each.output for each in records[start:end]}
        saves = {each.id: _last_save(each, each.saved) for each in records[start:end] if each.saved}
        account = Account(outputs, count - start, end >= len(records), saves, by_admin)
        for part in _sparing(account, _as_ranges(spared)) if account.is_last else [account]:
            yield f"{user}/{job} {msgspec.json.encode(part).decode()}"


def _sparing(last: Account, ranges: tuple[tuple[int, int], ...]) -> Iterator[Account]:
    if len(ranges) <= RANGES_IN_A_NAME:
        yield replace(last, spared=ranges)
        return
    yield replace(last, is_last=False)
    first = 0
    for start in range(0, len(ranges), RANGES_IN_A_NAME):
        spared = ranges[start : start + RANGES_IN_A_NAME]
        is_last = spared[-1] == ranges[-1]
        end = MAX_ARRAY if is_last else spared[-1][1]
        yield Account(is_last=is_last, by_admin=last.by_admin, spared=spared, window=(first, end))
        first = end


def _as_ranges(tasks: Iterable[int]) -> tuple[tuple[int, int], ...]:
    known = set(tasks)
    starts = sorted(task for task in known if task - 1 not in known)
    return tuple(zip(starts, sorted(task + 1 for task in known if task + 1 not in known), strict=True))


def _last_save(record: JobRecord, saved: Saved) -> LastSave:
    end = saved.end and Outcome(saved.end.cause, saved.end.exit_code)
    return LastSave(saved.checkpoint, saved.size, saved.at, end, record.campus, record.holders)


def parse(name: str) -> tuple[UserName, JobId, Account]:
    """Earlier releases gave no account."""
    subject, _, account = name.partition(" ")
    user, _, job = subject.partition("/")
    return user, job, msgspec.json.decode(account, type=Account) if account else Account()
