"""The jobs of this campus that wait for a slot. Restores go first (rule 13)."""

from dataclasses import dataclass
from math import inf

from tidepool.model.job import Cause
from tidepool.site.job import Job
from tidepool.site.state import CampusState


@dataclass(slots=True)
class _Waiter:
    since: float
    claims_slot: bool = True


class SlotQueue:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._waiters: dict[Job, _Waiter] = {}

    def join(self, job: Job) -> float:
        """Returns when it first did."""
        health = self._state.health
        waiter = self._waiters.setdefault(job, _Waiter(self._state.clock.now))
        last = health.last_failure(job)
        # One that hosts refuse must not keep their slots from the jobs behind it.
        is_refused = last is not None and last.outcome.cause is Cause.NO_ROOM
        waiter.claims_slot = not is_refused and health.has_untried_host(job)
        return waiter.since

    def leave(self, job: Job) -> None:
        self._waiters.pop(job, None)

    def in_order(self) -> list[Job]:
        return sorted(self._waiters, key=lambda job: (not job.is_restore, -self.urgency(job)))

    def claims(self) -> list[Job]:
        """Those that will take a slot when one comes free."""
        return [job for job, waiter in self._waiters.items() if waiter.claims_slot]

    def urgency(self, job: Job) -> float:
        """Its wait as a share of its life, so that short jobs do not lose most and no job starves."""
        record, tuning = job.record, self._state.tuning
        waited = self._state.clock.now - self._waiters[job].since
        life = record.ran_seconds + (record.saved.ran_seconds if record.saved and record.runner else 0.0)
        return (waited + tuning.recheck_seconds) / (life + tuning.shortest_life_seconds)

    def wait_of_last(self, waiting: int) -> float:
        """If so many wait for this campus's slots."""
        freed = self._state.fleet.slots_freed_at
        return waiting * (self._state.clock.now - freed[0]) / len(freed) if freed else inf

    def patience(self, job: Job) -> float:
        """How long its copy may take to reach a free slot on another campus."""
        state = self._state
        if not (job.is_restore or state.health.last_failure(job)):
            return 0.0
        waited = state.clock.now - self._waiters[job].since if job in self._waiters else 0.0
        return max(self.wait_of_last(len(self._waiters) + 1), waited, state.tuning.quick_move_seconds)
