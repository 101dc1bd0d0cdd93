"""Which inputs and limits a rerun has: those of each task's latest run, whichever of its ids is given."""

from collections import defaultdict
from collections.abc import Container, Iterable
from functools import reduce
from operator import or_
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.parents import UNSUCCESSFUL
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.task_sets import TaskSet, listed, set_of
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import submission_of
from tidepool.model.job import JobState
from tidepool.model.limits import MAX_EXCERPTS
from tidepool.model.line import saved_seconds
from tidepool.model.spec import VM, Bundle, Excerpt, JobSpec

_OPEN = (None, *UNSUCCESSFUL)  # a later run of such a task stands for it


class Failing(NamedTuple):
    tasks: TaskSet
    last: Family  # whose inputs they have
    listed_in: Family  # where all who wait for the submission that was named will look for their rerun


class Runs:
    """A submission, and all that share a first run with it."""

    def __init__(self, jobs: Jobs, asked: Family) -> None:
        self._jobs, self._asked, first = jobs, asked, asked
        while earlier := _earlier(jobs, first):
            first = earlier
        known = {each.number: each for start in (first, asked) for each in jobs.with_reruns(start)}
        self._all = [known[number] for number in sorted(known)]

    def still_failing(self, tasks: TaskSet, given: Iterable[Excerpt]) -> Failing:
        """Those whose latest run has failed, or if there are none, was cancelled."""
        latest = self._latest(tasks)
        failing = _those_in(latest, (None, JobState.FAILED)) or _those_in(latest, (JobState.CANCELLED,))
        if not failing:
            task = tasks.bit_length() - 1
            run = next(run for run, own in latest.items() if own >> task & 1)
            now = f"{self._asked.job_id(task)} is now {run.job_id(task)}, which is {run.state_of(task)}"
            how = " with other inputs" * (_inputs(run) != _inputs(self._asked))
            raise TidepoolError(Code.CONFLICT, f"What failed has been rerun{how}: {now}.")
        self._require_known_inputs(failing, given)
        last, tasks = max(failing, key=lambda run: run.number), reduce(or_, failing.values())
        if any(_inputs(each) != _inputs(last) for each in failing):
            raise TidepoolError(
                Code.CONFLICT,
                f"The failed jobs of {self._asked.number} last ran with different inputs, so they cannot "
                f"be one array. Run `tidepool rerun {last.number}` first, and then this again.",
            )
        below = {each.number for each in self._jobs.with_reruns(self._asked)}
        is_link = last.number in below and not tasks & ~last.task_set
        return Failing(tasks, last, last if is_link else self._asked)

    def require_unmended(self, tasks: TaskSet) -> None:
        """A checkpoint holds the inputs of the run that made it."""
        latest = self._latest(tasks)
        self._require_known_inputs(latest, ())
        for run in latest:
            if _inputs(run) != _inputs(self._asked):
                raise TidepoolError(
                    Code.CONFLICT,
                    f"The checkpoints of {self._asked.number} hold inputs that its rerun {run.number} has "
                    f"mended. Resume that: `tidepool rerun {run.number} --resume`.",
                )

    def unfinished(self, tasks: TaskSet) -> TaskSet:
        return tasks & ~reduce(or_, _those_in(self._latest(tasks), (JobState.SUCCEEDED,)).values(), 0)

    def last_runs(self, tasks: TaskSet) -> list[Family]:
        """A new run is listed in these, so that whoever waits for any earlier run comes to it."""
        return list(_last_of_each({run: tasks & run.task_set for run in self._all}))

    def furthest(self, tasks: TaskSet, exports: Exports) -> dict[Family, TaskSet]:
        """The runs to resume them from: of those whose work goes on from the named run's checkpoint."""
        ahead: dict[
            tuple[int, Bundle | None], float
        ] = {}  # a task's checkpoint, by its seconds of further work
        best: dict[int, tuple[float, Family]] = {}
        for run in filter(_has_resumed, self._all):
            past = set_of({*run.records, *run.submission.origins}) if run.number > self._asked.number else 0
            for task in listed(tasks & past):
                ahead.setdefault((task, exports.to_resume_from(self._asked, task)), 0.0)
                origin, record = run.submission.origins.get(task), self._jobs.record(run, task)
                if record and (before := ahead.get((task, origin.bundle if origin else None))) is not None:
                    seconds, files = before + saved_seconds(record), exports.to_resume_from(run, task)
                    if files:
                        ahead.setdefault((task, files), seconds)
                    is_usable = record.state in UNSUCCESSFUL and (files or record.export)
                    if is_usable and seconds >= best.get(task, (0.0,))[0]:
                        best[task] = seconds, run
        by_run = defaultdict[Family, list[int]](list)
        for task, (_, run) in best.items():
            by_run[run].append(task)
        return _last_of_each({self._asked: tasks} | {run: set_of(own) for run, own in by_run.items()})

    def with_latest_limits(self, spec: JobSpec, tasks: TaskSet) -> JobSpec:
        """The largest, if they differ, as an array has one spec."""
        latest = self._latest(tasks)
        limited = [run.first_limits for run in latest]
        for run, own in latest.items():
            known = (self._jobs.record(run, task) for task in run.unlike_among(own))
            limited += [(each.needs, each.time_limit) for each in known if each]
        sizes, times = [needs for needs, _ in limited], [time_limit or 0 for _, time_limit in limited]
        fixed = [run.submission.spec.needs for run in latest] if spec.runtime == VM else sizes
        return replace(
            spec,
            memory=max(each.memory for each in fixed),
            cores=max(each.cores for each in fixed),
            disk=max(each.disk for each in sizes),
            time_limit=max(times) if all(times) else None,
        )

    def outlast_removal(self) -> None:
        """The runs that list the one that goes take over its reruns, and the fact that it was mended."""
        gone = self._asked
        for run in self._all:
            if gone.number in (old := run.submission).reruns:
                mend = max(old.removed_mend, gone.submission.removed_mend)
                mend = max(mend, gone.number) if _inputs(gone) != _inputs(run) else mend
                reruns = tuple(sorted({*old.reruns, *gone.submission.reruns}))
                mended = set(gone.submission.spec.excerpts) - set(old.spec.excerpts)
                names = {*old.removed_inputs, *gone.submission.removed_inputs, *(x.lands_as for x in mended)}
                inputs = tuple(sorted(names)[:MAX_EXCERPTS])
                if (new := replace(old, reruns=reruns, removed_mend=mend, removed_inputs=inputs)) != old:
                    self._jobs.relink(run, new)

    def _latest(self, tasks: TaskSet) -> dict[Family, TaskSet]:
        """A run that has not failed settles its task."""
        taken, unsettled = {self._asked: tasks}, tasks & self._asked.tasks_in(_OPEN)
        for run in self._all:
            if run.number > self._asked.number and (own := unsettled & run.task_set):
                taken[run] = own
                unsettled ^= own & ~run.tasks_in(_OPEN)
        return _last_of_each(taken)

    def _require_known_inputs(self, latest: Iterable[Family], given: Iterable[Excerpt]) -> None:
        oldest, names = min(run.number for run in latest), {each.lands_as for each in given}
        for each in (run.submission for run in self._all):
            if each.removed_mend > oldest and (lacking := set(each.removed_inputs) - names):
                raise TidepoolError(
                    Code.CONFLICT,
                    f"The rerun {each.removed_mend} mended inputs, and has been removed with them. "
                    f"Give these to `rerun` again, with -i: {', '.join(sorted(lacking))[:500]}",
                )


def _earlier(jobs: Jobs, family: Family) -> Family | None:
    name = family.submission.rerun_of
    return jobs.family(int(submission_of(name))) if name else None


def _last_of_each(taken: dict[Family, TaskSet]) -> dict[Family, TaskSet]:
    """Leaves each task to the last of the runs that have it."""
    last, later = {}, 0
    for run, tasks in reversed(taken.items()):
        if own := tasks & ~later:
            last[run], later = own, later | own
    return dict(reversed(last.items()))


def _those_in(runs: dict[Family, TaskSet], states: Container[JobState | None]) -> dict[Family, TaskSet]:
    return {run: those for run, tasks in runs.items() if (those := tasks & run.tasks_in(states))}


def _has_resumed(run: Family) -> bool:
    return bool(run.submission.origins) or run.submission.resumes_nothing


def _inputs(family: Family) -> object:
    return family.submission.spec.excerpts
