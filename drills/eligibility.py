"""When a job's lost time begins to count, by one rule for real and simulated runs."""

import bisect
import heapq
import math
from collections.abc import Sequence
from typing import NamedTuple


class Life(NamedTuple):
    """What has not happened is at infinity."""

    submitted: float
    started: float
    ended: float


def eligible_times(jobs: Sequence[Life], lent: Sequence[tuple[float, int]]) -> list[float]:
    """A job is eligible once it starts, or is next in line while a slot is free.

    The line is in the order in which the jobs did start. `lent` is the slots from each time on.
    """
    eligible = [math.inf] * len(jobs)
    changes = [at for at, _ in lent]
    arriving = sorted(enumerate(jobs), key=lambda pair: -pair[1].submitted)
    line: list[tuple[float, int]] = []
    claims: list[float] = []  # when each eligible job gives up its slot
    for now in sorted({time for job in jobs for time in job if time < math.inf} | set(changes)):
        slots = lent[max(0, bisect.bisect_right(changes, now) - 1)][1]
        while arriving and arriving[-1][1].submitted <= now:
            index, job = arriving.pop()
            heapq.heappush(line, (job.started, index))
        while claims and claims[0] <= now:
            heapq.heappop(claims)
        while line and (line[0][0] <= now or len(claims) < slots):
            index = heapq.heappop(line)[1]
            eligible[index] = now
            heapq.heappush(claims, jobs[index].ended)
    return eligible
