"""Which inputs and limits a rerun has: those of each task's latest run, whichever of its ids is given."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.parents import UNSUCCESSFUL
from tidepool.broker.core.jobs.records import Jobs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import submission_of
from tidepool.model.job import JobState
from tidepool.model.limits import MAX_EXCERPTS
from tidepool.model.spec import VM, Excerpt, JobSpec


class Failing(NamedTuple):
    tasks: list[int]
    last: Family  # whose inputs they have
    listed_in: Family  # where all who wait for these tasks will look for their rerun


class Runs:
    """A submission, and all that share a first run with it."""

    def __init__(self, jobs: Jobs, asked: Family) -> None:
        self._jobs, self._asked, first = jobs, asked, asked
        while earlier := _earlier(jobs, first):
            first = earlier
        known = {each.number: each for start in (first, asked) for each in _with_reruns(jobs, start)}
        self._all = [known[number] for number in sorted(known)]

    def still_failing(self, tasks: list[int], given: Iterable[Excerpt]) -> Failing:
        """Those whose latest run has failed, or if there are none, was cancelled."""
        latest = self._latest(tasks)
        states = {task: run.state_of(task) or JobState.FAILED for task, run in latest.items()}
        wanted = JobState.FAILED if JobState.FAILED in states.values() else JobState.CANCELLED
        if not (failing := {task: run for task, run in latest.items() if states[task] is wanted}):
            task = tasks[-1]
            now = f"{self._asked.job_id(task)} is now {latest[task].job_id(task)}, which is {states[task]}"
            how = " with other inputs" * (_inputs(latest[task]) != _inputs(self._asked))
            raise TidepoolError(Code.CONFLICT, f"What failed has been rerun{how}: {now}.")
        self._require_known_inputs(failing.values(), given)
        sources = {run.number: run for run in failing.values()}
        last = sources[max(sources)]
        if any(_inputs(each) != _inputs(last) for each in sources.values()):
            raise TidepoolError(
                Code.CONFLICT,
                f"The failed jobs of {self._asked.number} last ran with different inputs, so they cannot "
                f"be one array. Run `tidepool rerun {last.number}` first, and then this again.",
            )
        below = {each.number for each in _with_reruns(self._jobs, self._asked)}
        is_link = last.number in below and all(map(last.has, failing))
        return Failing(list(failing), last, last if is_link else self._asked)

    def require_unmended(self, tasks: list[int]) -> None:
        """A checkpoint holds the inputs of the run that made it."""
        latest = self._latest(tasks)
        self._require_known_inputs(latest.values(), ())
        for run in {each.number: each for each in latest.values()}.values():
            if _inputs(run) != _inputs(self._asked):
                raise TidepoolError(
                    Code.CONFLICT,
                    f"The checkpoints of {self._asked.number} hold inputs that its rerun {run.number} has "
                    f"mended. Resume that: `tidepool rerun {run.number} --resume`.",
                )

    def unfinished(self, tasks: list[int]) -> list[int]:
        latest = self._latest(tasks)
        return [task for task in tasks if latest[task].state_of(task) is not JobState.SUCCEEDED]

    def with_latest_limits(self, spec: JobSpec, tasks: list[int]) -> JobSpec:
        """The largest, if they differ, as an array has one spec."""
        latest = self._latest(tasks)
        runs = {run.number: run for run in latest.values()}.values()
        known = (self._jobs.record(run, task) for task, run in latest.items() if task in run.records)
        limited = [run.first_limits for run in runs] + [(x.needs, x.time_limit) for x in known if x]
        specs, times = [needs for needs, _ in limited], [time_limit or 0 for _, time_limit in limited]
        asked = [run.submission.spec for run in runs]
        return replace(
            spec,
            memory=max(each.memory for each in (asked if spec.runtime == VM else specs)),
            disk=max(each.disk for each in specs),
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

    def _latest(self, tasks: list[int]) -> dict[int, Family]:
        """A run that has not failed settles its task."""
        latest = dict.fromkeys(tasks, self._asked)
        for run in self._all:
            for task in filter(latest.__contains__, run.tasks) if run.number > self._asked.number else ():
                if latest[task].state_of(task) in (None, *UNSUCCESSFUL):
                    latest[task] = run
        return latest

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


def _with_reruns(jobs: Jobs, family: Family) -> Iterator[Family]:
    yield family
    numbers = list(family.submission.reruns)
    for number in numbers:
        if rerun := jobs.family(number):
            numbers += rerun.submission.reruns
            yield rerun


def _inputs(family: Family) -> object:
    return family.submission.spec.excerpts
