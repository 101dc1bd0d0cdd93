"""How far a job or an array that others wait for has come, counting its reruns.

Each of its tasks is decided by its earliest run that has not failed or been cancelled. A job that is over
never changes, and a later rerun has a higher number, so a run that has succeeded decides its task for good.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.rerun_index import LARGE_RERUN
from tidepool.broker.core.jobs.task_sets import TaskSet, listed, lowest
from tidepool.model.ids import JobId, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobState
from tidepool.model.parents import JobResults, summed
from tidepool.model.spec import Bundle

UNSUCCESSFUL = (JobState.FAILED, JobState.CANCELLED)
_UNFINISHED = frozenset(JobState) - FINAL_STATES


class _Standing(NamedTuple):
    """An array's tasks, by the states of the runs that decide them."""

    succeeded: TaskSet
    unfinished: TaskSet
    failed: TaskSet


class Parent:
    """Make a new one when it gains a rerun or loses a job."""

    def __init__(self, jobs: Jobs, name: JobId) -> None:
        self._jobs, self.name = jobs, name
        self.numbers = [int(submission_of(name))]  # of its submission, and of the reruns of its tasks
        needs_no_rerun = jobs.archive.state_of(self.numbers[0]) in (JobState.SUCCEEDED, JobState.QUEUED)
        first = None if needs_no_rerun else jobs.family(self.numbers[0])  # which would open its volume
        self._has_tasks = first.is_array if first else "." in name
        self.is_array = self._has_tasks and "." not in name
        self.tasks: Sequence[int] = first.tasks if first and self.is_array else [task_of(name)]
        self._first = first
        self._reruns: defaultdict[int, list[int]] = defaultdict(list)  # by task
        self._large_reruns: list[int] = []  # which are asked, since to list their tasks would take too long
        self._runs = jobs.with_reruns(first, self.shares_tasks_with, _only_task(self)) if first else []
        self._runs[1:] = sorted(self._runs[1:], key=lambda run: run.number)
        for run in self._runs[1:]:
            self.numbers.append(run.number)
            if self.is_array and len(run.tasks) > LARGE_RERUN:
                self._large_reruns.append(run.number)
            else:
                for task in self.tasks_in(run):
                    self._reruns[task].append(run.number)
        self._pending: TaskSet = 1  # have yet to succeed. A single job counts as task 0.
        self.failed: JobId | None = None if first or needs_no_rerun else name  # one run that has no rerun
        if self.is_array:
            self._survey()
        else:
            self.note_ends(self.tasks)

    def note_ends(self, tasks: Sequence[int]) -> None:
        if self.failed:
            return
        if len(tasks) > 1:
            self._survey()
        elif self.includes(task := tasks[0]):
            run = self._decider(task)
            if run is None or run[1] is JobState.SUCCEEDED:
                self._pending &= ~(1 << task * self.is_array)
            elif run[1] in UNSUCCESSFUL:
                self.failed = run[0]

    def shares_tasks_with(self, run: Family) -> bool:
        """Its submission, or a rerun of that. One rerun can stand for the tasks of several runs."""
        return bool(self._task_set & run.task_set) if self.is_array else run.has(self.tasks[0])

    def tasks_in(self, run: Family) -> Sequence[int]:
        return listed(self._task_set & run.task_set) if self.is_array else list(filter(run.has, self.tasks))

    def has_settled_all_of(self, run: Family) -> bool:
        """So that it cannot stand for any."""
        if self.is_array:
            return not run.task_set & self._task_set & ~self._standing().succeeded
        decider = self._decider(self.tasks[0])
        return not run.has(self.tasks[0]) or (decider is not None and decider[1] is JobState.SUCCEEDED)

    def includes(self, task: int) -> bool:
        return self._first.has(task) if self._first and self.is_array else task == self.tasks[0]

    def has_succeeded(self) -> bool:
        return not (self.failed or self._pending)

    def has_results_of(self, job: JobId) -> bool:
        return self.includes(task_of(job)) and self._decider(task_of(job)) == (job, JobState.SUCCEEDED)

    def runs(self) -> dict[int, JobId]:
        """The run that stands for each task that has any left."""
        return {task: run[0] for task in self.tasks if (run := self._decider(task))}

    def results(self, first_task: int = 0) -> Iterator[JobResults]:
        """Only once it has succeeded."""
        for position in range(bisect_left(self.tasks, first_task) if self.is_array else 0, len(self.tasks)):
            if (run := self._decider(task := self.tasks[position])) and (found := self._jobs.find(run[0])):
                yield JobResults(f"{self.name}.{task}" if self.is_array else "", run[0], found[1].results)

    @property
    def version(self) -> object:
        """Once it has succeeded, its results change only if this does."""
        return self.name, self.numbers[-1], len(self._runs), sum(run.removed for run in self._runs)

    @cached_property
    def gathered(self) -> Bundle:
        return summed(list(self.results()))

    @cached_property
    def _task_set(self) -> TaskSet:
        return self._first.task_set if self._first else 0

    def _survey(self) -> None:
        _, self._pending, failed = self._standing()
        if failed and (run := self._decider(lowest(failed))):
            self.failed = run[0]

    def _standing(self) -> _Standing:
        succeeded = unfinished = failed = 0
        for run in self._runs:
            undecided = self._task_set & ~(succeeded | unfinished)
            succeeded |= undecided & run.tasks_in((JobState.SUCCEEDED,))
            unfinished |= undecided & run.tasks_in(_UNFINISHED)
            failed |= undecided & run.tasks_in(UNSUCCESSFUL)
        return _Standing(succeeded, unfinished, failed & ~(succeeded | unfinished))

    def _decider(self, task: int) -> tuple[JobId, JobState] | None:
        """Or else its last run. None if all were removed, so that it no longer counts."""
        run = None
        large = (number for number in self._large_reruns if self._jobs.numbered(number).has(task))
        for number in (self.numbers[0], *sorted((*self._reruns.get(task, ()), *large))):
            if state := self._jobs.state_of(number, task):
                run = f"{number}.{task}" if self._has_tasks else str(number), state
                if state not in UNSUCCESSFUL:
                    break
        return run


class ParentIndex:
    """Finds the parents that a job is a run of, without looking at those of its array's other jobs."""

    def __init__(self) -> None:
        self._names: dict[
            int, dict[int | None, dict[JobId, None]]
        ] = {}  # by submission, and task if only one

    def add(self, parent: Parent) -> None:
        for number in parent.numbers:
            self._names.setdefault(number, {}).setdefault(_only_task(parent), {})[parent.name] = None

    def remove(self, parent: Parent) -> None:
        for number in parent.numbers:
            by_task, task = self._names[number], _only_task(parent)
            del by_task[task][parent.name]
            if not by_task[task]:
                del by_task[task]
            if not by_task:
                del self._names[number]

    def of(self, number: int, tasks: Sequence[int] | None = None) -> list[JobId]:
        """With None, of all its tasks. So too with more than it has parents, which is quicker."""
        if not (by_task := self._names.get(number)):
            return []
        is_all = tasks is None or len(tasks) > len(by_task)
        keys = by_task if is_all else filter(by_task.__contains__, (None, *(tasks or ())))
        return [name for key in keys for name in by_task[key]]


def _only_task(parent: Parent) -> int | None:
    return None if parent.is_array else parent.tasks[0]
