"""P2 and P3 for jobs that cannot tell that they were restored. The times on their lines stand in for epochs.

Memory that is older than the committed output breaks the chain, and needs no check here.
"""

import math
from collections.abc import Iterator

from drills.history.evidence import Evidence, Line, heads_of

_CLOCKS_DIFFER_SECONDS = 0.25  # one step


def saved_work_is_never_done_again(run: Evidence) -> Iterator[str]:
    """It would be, if memory and output went back together, whatever the history then said."""
    for job, lines in run.lines.items():
        for number, save in run.saves.get(job, {}).items() if _are_unchanged(lines) else ():
            covered = [line for line in lines if line.offset < heads_of(save.view)[0][0]]
            if covered and (again := _time(covered[-1])) > save.at + _CLOCKS_DIFFER_SECONDS:
                yield (
                    f"job {job} had saved checkpoint {number} by {run.when(save.at)}, "
                    f"and did its work again at {run.when(again)}"
                )
                break


def work_is_committed_by_the_instance_of_its_time(run: Evidence) -> Iterator[str]:
    """A snapshot can fall between a line's look at the clock and its printing, so the first may be early."""
    for job, instances in run.instances.items():
        printed = run.printed_by(job) if _are_unchanged(run.lines.get(job, [])) else {}
        for each in instances:
            since = each["started_at"] - _CLOCKS_DIFFER_SECONDS
            until = (each["ended_at"] or math.inf) + _CLOCKS_DIFFER_SECONDS
            for index, line in enumerate(printed.get(each["epoch"], ())):
                if _time(line) > until or (index and _time(line) < since):
                    yield (
                        f"job {job} committed byte {line.offset} in epoch {each['epoch']}, "
                        f"which was not running when that was printed, at {run.when(_time(line))}"
                    )
                    break


def _are_unchanged(lines: list[Line]) -> bool:
    return bool(lines) and "epoch" not in lines[0].facts and "nonce" in lines[0].facts


def _time(line: Line) -> float:
    return float(line.facts["time"])
