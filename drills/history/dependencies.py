"""A job that waits for others starts after they have succeeded, and sees exactly their results."""

from collections.abc import Iterator

from drills.history.evidence import Evidence
from drills.history.testimony import Gathered


def a_child_waits_for_its_parents_and_their_reruns(run: Evidence) -> Iterator[str]:
    for each in run.every(Gathered):
        if each.problem:
            yield f"job {each.job} did not go on after its parent's rerun: {each.problem}"
        elif each.state_after_failure != "held":
            yield f"job {each.job} was {each.state_after_failure} when its parent had failed"
        elif each.started_at < each.parents_ended_at:
            yield f"job {each.job} started at {run.when(each.started_at)}, before its parents had ended"


def a_child_reads_its_parents_committed_results(run: Evidence) -> Iterator[str]:
    for each in run.every(Gathered):
        if each.parent_was_removed:
            yield f"a parent was removed from under job {each.job}"
        elif not each.problem and (not each.read or any(lines != each.made for lines in each.read)):
            yield f"job {each.job} read other results than its parents committed"
