"""The jobs of one submission. Those that nothing has happened to have no record: they are "the rest"."""

import bisect
from collections.abc import Container, Sequence

from msgspec import Struct, field

from tidepool.broker.core.jobs.rerun_index import RerunIndex
from tidepool.broker.core.jobs.tally import Tally
from tidepool.broker.core.jobs.task_sets import TaskSet, from_bitmap, listed, set_of
from tidepool.broker.core.placement.directory import Demand
from tidepool.broker.core.schema import Submission, Table
from tidepool.model.ids import Digest, JobId, UserName
from tidepool.model.job import JobRecord, JobState
from tidepool.model.limits import MAX_ARRAY
from tidepool.model.spec import Resources
from tidepool.model.views import EditRequest, ReleaseRequest

_PLACES = MAX_ARRAY + 1  # for each submission; odd, so that single jobs' places spread over a hash table
REST = MAX_ARRAY  # in the queue, the rest stand behind the tasks that have had a turn
_RANK = 1 << 100  # beyond every place of one priority
_PLACED = (JobState.QUEUED, JobState.RUNNING, JobState.RESTORING, JobState.FINISHING)
_ONE_TASK = range(1)
_FEW_TASKS = 1_000  # are quicker to go through than their array's bitmap


def queue_place(number: int, task: int, priority: int) -> int:
    return number * _PLACES + task - priority * _RANK


def split_place(place: int) -> tuple[int, int]:
    return divmod(place % _RANK, _PLACES)


def priority_at(place: int) -> int:
    return -(place // _RANK)


def raised(
    needs: Resources, time_limit: float | None, limits: ReleaseRequest
) -> tuple[Resources, float | None]:
    """A release never lowers a limit: a smaller disk might not hold the checkpoint."""
    larger = Resources(
        max(needs.memory, limits.memory or 0),
        max(needs.disk, limits.disk or 0),
        max(needs.cores, limits.cores or 0),
    )
    return larger, time_limit and max(time_limit, limits.time_limit or 0)


def edited(
    needs: Resources, time_limit: float | None, edit: EditRequest | None
) -> tuple[Resources, float | None]:
    if edit is None:
        return needs, time_limit
    memory = needs.memory if edit.memory is None else edit.memory
    disk = needs.disk if edit.disk is None else edit.disk
    time_limit = time_limit if edit.time_limit is None else edit.time_limit or None
    return Resources(memory, disk, needs.cores), time_limit


def stored_bytes(record: JobRecord) -> int:
    output = record.output
    return output.stdout.length + output.stderr.length + (record.results.size if record.results else 0)


class Group(Struct, frozen=True, array_like=True, gc=False):
    """What the jobs of one volume have in common."""

    user: UserName
    state: JobState
    array: int | None  # None for single jobs
    demand: Demand | None = None  # if they are queued
    priority: int = 0  # likewise

    def job_id(self, member: int) -> JobId:
        return str(member) if self.array is None else f"{self.array}.{member}"


class Volume(Struct, frozen=True, eq=False, gc=False):
    """Dormant jobs in one record of the ledger. See `archive`."""

    group: Group
    members: tuple[int, ...]  # the tasks of the array, or the numbers of single jobs
    keys: tuple[str | None, ...]  # of single jobs, one each
    uploads: tuple[tuple[UserName, Digest], ...]  # that single jobs keep in the vault, with their owners
    stored_bytes: int
    rows: bytes  # compressed
    tally: Tally | None = None  # of an array's jobs, unless 0.5.1 packed them
    limits: tuple[Resources, float | None] | None = None  # if an array's jobs are known to have the same
    may_have_saves: bool = True  # of an array's jobs, other than that of a failed end

    @property
    def state(self) -> JobState:
        return self.group.state

    @property
    def key(self) -> str:
        return Table.VOLUME.key(self.group.job_id(self.members[0]))


class Progress(Struct, gc=False):
    """Of an array."""

    tally: Tally = field(default_factory=Tally)
    untallied: list[Volume] = []  # they have no tally of their own, and have not been opened
    placed: dict[int, None] = {}  # the tasks that have a slot, or are being given one

    def count(self, task: int, record: JobRecord, change: int) -> None:
        self.tally.count(record, change)
        if change < 0:
            self.placed.pop(task, None)
        elif record.campus and record.state in _PLACED and not record.awaits_turn:
            self.placed[task] = None


class Family(Struct, eq=False, gc=False):
    """Hidden from the cycle collector, whose pass over a million of them would stall the broker."""

    number: int
    submission: Submission
    tasks: Sequence[int]
    records: dict[int, JobRecord | Volume | None] = {}  # None for a removed task
    recorded: dict[JobState, int] = {}  # how many of those are in each state
    removed: int = 0
    stored_bytes: int = 0  # of output and results
    cursor: int = 0  # every task before this position has a record
    awaited: JobId = ""  # the first of its parents that has yet to succeed
    active: int = 0  # jobs that have left the queue, and are neither held nor over
    stuck: int = 0  # records that are held, and not by their owner
    progress: Progress | None = None
    rerun_index: RerunIndex | None = None

    @classmethod
    def of(cls, number: int, submission: Submission) -> "Family":
        progress = None if submission.spec.array is None else Progress()
        return cls(number, submission, _tasks_of(submission), progress=progress)

    @property
    def counts(self) -> dict[JobState, int]:
        """Of all its jobs, for each state that any is in."""
        counts = {state: count for state, count in self.recorded.items() if count}
        if self.rest_count:
            counts[self.submission.rest] = counts.get(self.submission.rest, 0) + self.rest_count
        return counts

    @property
    def is_array(self) -> bool:
        return self.submission.spec.array is not None

    @property
    def rest_count(self) -> int:
        return len(self.tasks) - len(self.records)

    @property
    def rest_limits(self) -> tuple[Resources, float | None]:
        limits = self.submission.limits
        return raised(*self.first_limits, limits) if limits else self.first_limits

    @property
    def first_limits(self) -> tuple[Resources, float | None]:
        """As submitted or edited, whatever a release has added."""
        spec = self.submission.spec
        return edited(spec.needs, spec.time_limit, self.submission.edits)

    @property
    def room(self) -> int:
        """How many more of its jobs may leave the queue."""
        return (self.submission.max_running or MAX_ARRAY) - self.active

    def priority_of(self, record: JobRecord | None) -> int:
        return self.submission.priority if record is None or record.priority is None else record.priority

    def demand(self, needs: Resources) -> Demand:
        return Demand.of(self.submission, needs)

    def job_id(self, task: int) -> JobId:
        return f"{self.number}.{task}" if self.is_array else str(self.number)

    def has(self, task: int) -> bool:
        """Whether the task was submitted, removed or not."""
        position = bisect.bisect_left(self.tasks, task)
        return position < len(self.tasks) and self.tasks[position] == task

    def next_of_rest(self) -> int:
        while self.tasks[self.cursor] in self.records:
            self.cursor += 1
        return self.tasks[self.cursor]

    @property
    def task_set(self) -> TaskSet:
        only = self.submission.only
        return from_bitmap(only) if only and len(self.tasks) > _FEW_TASKS else set_of(self.tasks)

    def tasks_in(self, states: Container[JobState | None]) -> TaskSet:
        """None stands for those that were removed."""
        found = [each in states for each in (*self.counts, *[None] * bool(self.removed))]
        if all(found) or not any(found):
            return self.task_set if any(found) else 0
        has_rest = self.submission.rest in states
        unlike_rest = (task for task, x in self.records.items() if ((x and x.state) in states) != has_rest)
        return (self.task_set if has_rest else 0) ^ set_of(unlike_rest)

    def recorded_among(self, tasks: TaskSet) -> Sequence[int]:
        return listed(tasks & set_of(self.records))

    def unlike_among(self, tasks: TaskSet) -> list[int]:
        """As `recorded_among`, with just one of the packed jobs that are known to have the same limits."""
        unlike, alike, last = list[int](), dict[object, int](), None
        for task in self.recorded_among(tasks):
            if (entry := self.records[task]) is last:
                continue
            if isinstance(entry, Volume) and entry.limits:
                alike[entry.limits], last = task, entry
            else:
                unlike.append(task)
        return [*unlike, *alike.values()]

    def with_a_past(self) -> list[int]:
        """The tasks that may have a checkpoint, of their own or to resume."""
        saved = (task for task, x in self.records.items() if not isinstance(x, Volume) or x.may_have_saves)
        return sorted({*saved, *self.submission.origins})

    def state_of(self, task: int) -> JobState | None:
        if task not in self.records:
            return self.submission.rest
        record = self.records[task]
        return record.state if record else None


def _tasks_of(submission: Submission) -> Sequence[int]:
    if submission.only is not None:
        return listed(from_bitmap(submission.only))
    return range(submission.spec.array) if submission.spec.array else _ONE_TASK
