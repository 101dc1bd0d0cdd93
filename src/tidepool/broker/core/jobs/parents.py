"""How far a job or an array that others wait for has come, counting its reruns.

Each of its tasks is decided by its earliest run that has not failed or been cancelled. A job that is over
never changes, and a later rerun has a higher number, so a run that has succeeded decides its task for good.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property

from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.records import Jobs
from tidepool.model.ids import JobId, submission_of, task_of
from tidepool.model.job import JobState
from tidepool.model.parents import JobResults, summed
from tidepool.model.spec import Bundle

UNSUCCESSFUL = (JobState.FAILED, JobState.CANCELLED)


class Parent:
    """Make a new one when it gains a rerun or loses a job."""

    def __init__(self, jobs: Jobs, name: JobId) -> None:
        self._jobs, self.name = jobs, name
        self.numbers = [int(submission_of(name))]  # of its submission, and of the reruns of its tasks
        first = jobs.family(self.numbers[0])
        self._has_tasks = first.is_array if first else "." in name
        self.is_array = self._has_tasks and "." not in name
        self.tasks: Sequence[int] = first.tasks if first and self.is_array else [task_of(name)]
        self._reruns: defaultdict[int, list[int]] = defaultdict(list)  # by task
        for number in self.numbers:
            family = jobs.family(number)
            for rerun in family.submission.reruns if family else ():
                if shared := self.tasks_in(jobs.family(rerun)):
                    self.numbers.append(rerun)
                for task in shared:
                    self._reruns[task].append(rerun)
        self._succeeded = 0  # so many of its first tasks, at least
        self.failed: JobId | None = None if first else name  # one run that has no rerun
        if first and first.counts == {JobState.SUCCEEDED: len(first.tasks)}:
            self._succeeded = len(self.tasks)
        elif first and (first.removed or not first.counts.keys().isdisjoint(UNSUCCESSFUL)):
            self.note_ends(self.tasks)

    def note_ends(self, tasks: Sequence[int]) -> None:
        for task in tasks:
            if self.failed:
                return
            if self.includes(task) and (run := self._decider(task)) and run[1] in UNSUCCESSFUL:
                self.failed = run[0]

    def tasks_in(self, run: Family | None) -> Sequence[int]:
        """Of its submission, or of a rerun of that."""
        if run is None:
            return ()
        return run.tasks if self.is_array else list(filter(run.has, self.tasks))

    def has_settled(self, task: int) -> bool:
        """So that no later run can stand for it."""
        return (run := self._decider(task)) is not None and run[1] is JobState.SUCCEEDED

    def includes(self, task: int) -> bool:
        return self.is_array or task == self.tasks[0]

    def has_succeeded(self) -> bool:
        while not self.failed and self._succeeded < len(self.tasks):
            run = self._decider(self.tasks[self._succeeded])
            if run and run[1] is not JobState.SUCCEEDED:
                return False
            self._succeeded += 1
        return not self.failed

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

    @cached_property
    def gathered(self) -> Bundle:
        return summed(list(self.results()))

    def _decider(self, task: int) -> tuple[JobId, JobState] | None:
        """Or else its last run. None if all were removed, so that it no longer counts."""
        run = None
        for number in (self.numbers[0], *sorted(self._reruns.get(task, ()))):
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
        """With None, of all its tasks."""
        if not (by_task := self._names.get(number)):
            return []
        keys = by_task if tasks is None else filter(by_task.__contains__, (None, *tasks))
        return [name for key in keys for name in by_task[key]]


def _only_task(parent: Parent) -> int | None:
    return None if parent.is_array else parent.tasks[0]
