"""When a job's lost time begins to count, by one rule for real and simulated runs."""

import heapq
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol


class Life(NamedTuple):
    """What has not happened is at infinity."""

    submitted: float
    started: float
    ended: float


class Room(Protocol):
    """What hosts lend, less what eligible jobs claim. Jobs are named by their index."""

    def changes(self) -> Iterable[float]: ...

    def advance(self, now: float) -> None: ...

    def suits(self, job: int) -> bool: ...

    def claim(self, job: int) -> None: ...

    def release(self, job: int) -> None: ...


class Slots:
    """Every job takes one slot, and any will do."""

    def __init__(self, lent: Sequence[tuple[float, int]]) -> None:
        self._coming = list(reversed(lent))
        self._slots, self._claims = lent[0][1], 0

    def changes(self) -> Iterable[float]:
        return [at for at, _ in self._coming]

    def advance(self, now: float) -> None:
        while self._coming and self._coming[-1][0] <= now:
            self._slots = self._coming.pop()[1]

    def suits(self, job: int) -> bool:
        return self._claims < self._slots

    def claim(self, job: int) -> None:
        self._claims += 1

    def release(self, job: int) -> None:
        self._claims -= 1


def eligible_times(jobs: Sequence[Life], lent: Sequence[tuple[float, int]]) -> list[float]:
    """Of jobs that take one slot each. `lent` is the slots from each time on."""
    return eligible_in(Slots(lent), jobs)


def eligible_in(room: Room, jobs: Sequence[Life]) -> list[float]:
    """A job is eligible once it starts, or is next in line while a suitable slot is free.

    The line is in the order in which the jobs did start.
    """
    eligible = [math.inf] * len(jobs)
    arriving = sorted(enumerate(jobs), key=lambda pair: -pair[1].submitted)
    line: list[tuple[float, int]] = []
    claims: list[tuple[float, int]] = []  # when each eligible job gives up its slot
    for now in sorted({time for job in jobs for time in job if time < math.inf}.union(room.changes())):
        room.advance(now)
        while arriving and arriving[-1][1].submitted <= now:
            index, job = arriving.pop()
            heapq.heappush(line, (job.started, index))
        while claims and claims[0][0] <= now:
            room.release(heapq.heappop(claims)[1])
        while line and (line[0][0] <= now or room.suits(line[0][1])):
            index = heapq.heappop(line)[1]
            eligible[index] = now
            room.claim(index)
            heapq.heappush(claims, (jobs[index].ended, index))
    return eligible
