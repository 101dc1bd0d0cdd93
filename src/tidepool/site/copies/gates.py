"""Lets only a few jobs at a time begin a whole copy over one link. See journal/waiting-is-free.md.

The others have no transfer and set no timer for it. Each job that leaves calls the next.
Sizes have gates of their own, so the link scheduler still puts a small copy before a large one.
"""

import heapq
from dataclasses import dataclass, field
from itertools import count
from math import log

from tidepool.policy.links import Link
from tidepool.site.job import Job
from tidepool.site.state import CampusState

CROWD = 64  # for so many that wait, as many again may pass


@dataclass(slots=True)
class _Gate:
    link: Link
    passed: dict[Job, int] = field(default_factory=dict)  # with their sizes
    waiting: dict[Job, int] = field(default_factory=dict)
    order: list[tuple[float, int, Job]] = field(default_factory=list)  # a heap, with some that have left


class Gates:
    def __init__(self, state: CampusState, least: int, *, adds_to_backlog: bool) -> None:
        """`least` jobs pass at a time, or more if their copies are brief even together."""
        self._state = state
        self._least = least
        self._adds_to_backlog = adds_to_backlog  # of the link, which placement and pacing go by
        self._gates: dict[tuple[Link, int], _Gate] = {}
        self._gate_of: dict[Job, _Gate] = {}
        self._numbers = count()

    def link_of(self, job: Job) -> Link | None:
        """From `join` until `leave`."""
        return gate.link if (gate := self._gate_of.get(job)) else None

    def holds_back(self, job: Job) -> bool:
        return job in self._gate_of and job in self._gate_of[job].waiting

    def is_brief(self, link: Link, size: int) -> bool:
        return size < self._state.tuning.retry_seconds * link.budget

    def join(self, job: Job, link: Link, since: float) -> None:
        tuning = self._state.tuning
        level = log(max(job.size, tuning.least_band_bytes), tuning.band_ratio)
        gate = self._gate_of[job] = self._gates.setdefault((link, int(level)), _Gate(link))
        if not gate.waiting and self._is_open(gate):
            gate.passed[job] = job.size
            return
        gate.waiting[job] = job.size
        link.owed_bytes += job.size * self._adds_to_backlog
        heapq.heappush(gate.order, (since + tuning.shortest_first_seconds * level, next(self._numbers), job))

    def leave(self, job: Job) -> None:
        if (gate := self._gate_of.pop(job, None)) is None:
            return
        gate.passed.pop(job, None)
        self._stop_waiting(gate, job)
        while gate.waiting and self._is_open(gate):
            if (first := heapq.heappop(gate.order)[2]) in gate.waiting:
                gate.passed[first] = self._stop_waiting(gate, first)
                self._state.mark(first)
        if not gate.waiting:
            gate.order.clear()

    def _stop_waiting(self, gate: _Gate, job: Job) -> int:
        size = gate.waiting.pop(job, 0)
        gate.link.owed_bytes -= size * self._adds_to_backlog
        return size

    def _is_open(self, gate: _Gate) -> bool:
        """Some that have passed wait for other links, and the link with the longest queue must not idle."""
        passed = len(gate.passed)
        if passed < self._least * (1 + len(gate.waiting) // CROWD):
            return True
        return self.is_brief(gate.link, passed * next(iter(gate.passed.values())))
