"""Keeps a second rerun from going back to inputs that the first one mended."""

from collections import defaultdict
from collections.abc import Iterator

from tidepool.broker.core.family import Family
from tidepool.broker.core.jobs import Jobs
from tidepool.broker.core.parents import UNSUCCESSFUL
from tidepool.model.errors import Code, TidepoolError


def still_failing(jobs: Jobs, family: Family, failed: list[int]) -> tuple[Family, list[int]]:
    """Which of those tasks to run again, and from which submission.

    A task's latest rerun with other inputs stands for it, and one that has not failed settles it.
    """
    latest = dict.fromkeys(failed, family)
    mended = [each for each in _reruns(jobs, family) if _inputs(each) != _inputs(family)]
    settled_by = ""
    for rerun in sorted(mended, key=lambda each: each.number):
        for task in filter(latest.__contains__, rerun.tasks):
            if (state := rerun.state_of(task)) in UNSUCCESSFUL:
                latest[task] = rerun
            elif state:
                del latest[task]
                settled_by = f"{family.job_id(task)} is now {rerun.job_id(task)}, which is {state}"
    tasks = defaultdict[Family, list[int]](list)
    for task, source in latest.items():
        tasks[source].append(task)
    if not tasks:
        raise TidepoolError(Code.CONFLICT, f"What failed has been rerun with other inputs: {settled_by}.")
    last = max(tasks, key=lambda each: each.number)
    if len(tasks) > 1:
        raise TidepoolError(
            Code.CONFLICT,
            f"The failed jobs of {family.number} last ran with different inputs, so they cannot be one "
            f"array. Run `tidepool rerun {last.number}` first, and then this again.",
        )
    return last, tasks[last]


def _reruns(jobs: Jobs, family: Family) -> Iterator[Family]:
    numbers = list(family.submission.reruns)
    for number in numbers:
        if rerun := jobs.family(number):
            numbers += rerun.submission.reruns
            yield rerun


def _inputs(family: Family) -> object:
    return family.submission.spec.excerpts
