"""The order in which a campus looks at its jobs. See journal/where-the-time-goes.md.

A job is filed once for each piece of news, so a turn costs the same however many are waiting.
"""

import heapq
from enum import IntEnum
from itertools import count
from math import inf

from tidepool.model.fleet import HostState
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.transfers import Transfers
from tidepool.site.state import CampusState

STILL_TO_ONE_RUNNING = 4  # the others get some turns too, as their transfers hold links until then
LONGEST_SLACK_SECONDS = 30.0
BEGUN_SECONDS = 10.0  # by which a restore that is under way goes ahead of one that is not


class _Tier(IntEnum):
    STARTING = 0
    RESTORE = 1  # before new jobs (rule 13)
    NEW = 2
    OTHER = 3


class _Lane:
    """Earliest first. A job that is filed again keeps the better place."""

    def __init__(self) -> None:
        self.places: dict[Job, tuple[_Tier, float, int]] = {}
        self._heap: list[tuple[tuple[_Tier, float, int], Job]] = []
        self._numbers = count()

    def file(self, job: Job, tier: _Tier, due: float) -> None:
        place = tier, due, next(self._numbers)
        if job not in self.places or place < self.places[job]:
            self.places[job] = place
            heapq.heappush(self._heap, (place, job))

    def discard(self, job: Job) -> None:
        if self.places.pop(job, None) and not self.places:
            self._heap.clear()

    def first(self) -> Job:
        while self.places.get(self._heap[0][1]) != self._heap[0][0]:
            heapq.heappop(self._heap)
        return self._heap[0][1]


class Agenda:
    def __init__(self, state: CampusState, transfers: Transfers) -> None:
        self._state = state
        self._transfers = transfers
        self._still, self._others = _Lane(), _Lane()
        self.leaving: dict[Job, None] = {}  # those among them that are giving up their slots
        self._credit = STILL_TO_ONE_RUNNING  # of the first, until the second has a turn

    def __bool__(self) -> bool:
        return bool(self._still.places or self._others.places)

    @property
    def is_pressing(self) -> bool:
        """Whether the next job stands still, holds a link or has used up its slack."""
        if self._still.places or not self._others.places:
            return bool(self._still.places)
        return self._others.places[self._others.first()][1] <= self._state.clock.now

    def has_unplaced(self) -> bool:
        """Of the jobs that are filed here or are about to be."""
        unfiled = (job for job in self._state.dirty if not job.run.candidate)
        return any(not job.run.candidate for job in self._still.places) or any(
            map(self._stands_still, unfiled)
        )

    def unheard(self) -> set[Job]:
        """Jobs that have yet to be found running, and whose runners have not called. They may be lost."""
        state = self._state
        if not state.detector.awaits_stragglers(-inf):
            return set()
        unseen = (job for job in (*self._others.places, *state.dirty) if job.run.phase is RunPhase.WAITING)
        return {job for job in unseen if (runner := state.runner_of(job)) and not runner.in_touch}

    def file(self, job: Job) -> None:
        now, candidate = self._state.clock.now, job.run.candidate
        if job.run.leaves_for:
            self.leaving[job] = None
        if candidate and candidate.asked_at:
            self._still.file(job, _Tier.STARTING, now)
        elif not self._stands_still(job):
            self._others.file(job, _Tier.OTHER, now + self._slack(job))
        elif job.is_restore:
            self._still.file(job, _Tier.RESTORE, now - BEGUN_SECONDS * self._holds_links(job))
        else:
            self._still.file(job, _Tier.NEW, now)

    def takes_timer(self, job: Job) -> bool:
        """Of one that queues for a link or a slot. Those that are given one must not wait behind it."""
        is_queued = job.run.phase is RunPhase.WAITING or self._transfers.of(job)
        if not is_queued or self._holds_links(job):
            return False
        self._others.file(job, _Tier.OTHER, self._state.clock.now + self._state.tuning.recheck_seconds)
        return True

    def pop(self) -> Job:
        if self._still.places and (self._credit > 0 or not self._others.places):
            job = self._still.first()
            self._credit -= STILL_TO_ONE_RUNNING if self._still.places[job][0] is _Tier.NEW else 1
        else:
            job, self._credit = self._others.first(), STILL_TO_ONE_RUNNING
        self.discard(job)
        return job

    def discard(self, job: Job) -> None:
        self.leaving.pop(job, None)
        self._still.discard(job)
        self._others.discard(job)

    def _stands_still(self, job: Job) -> bool:
        runner = self._state.runner_of(job)
        if runner and not runner.run and self._state.detector.is_in_grace():
            return False  # its runner has yet to find us
        if runner is None or runner.state is not HostState.READY or job.run.phase is RunPhase.RESCUING:
            return True
        instance = job.instance_on(runner)  # a host that is back may have it parked
        return runner.has_told_of(job.id) if instance is None else instance.ending is not None

    def _slack(self, job: Job) -> float:
        """Saves that have set out are finished before more are begun. After a failover, oldest first."""
        state = self._state
        # The end of the grace period has every job looked at again, with as much slack as a capture.
        is_held_up = job.record.saved and state.detector.was_in_grace_within(LONGEST_SLACK_SECONDS)
        if is_held_up and (runner := state.runner_of(job)):
            instance = job.instance_on(runner)
            if instance and instance.proposal:
                return min(0.0, job.run.capture_of(instance.proposal).at - state.clock.now)
        if self._holds_links(job):
            return 0.0
        interval = job.pace.draft_interval or job.pace.interval or job.spec.checkpoint_every
        return min(interval / 4, LONGEST_SLACK_SECONDS) if interval else LONGEST_SLACK_SECONDS

    def _holds_links(self, job: Job) -> bool:
        return any(each.rate > self._state.tuning.trickle_rate for each in self._transfers.of(job).values())
