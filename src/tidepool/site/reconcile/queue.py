"""The jobs of this campus that wait for a slot. Restores go first (rule 13), each kind oldest first."""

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
        waiter.claims_slot = not (last and last.outcome.cause is Cause.NO_ROOM) and health.has_untried_host(
            job
        )
        return waiter.since

    def leave(self, job: Job) -> None:
        self._waiters.pop(job, None)

    def in_order(self) -> list[Job]:
        return sorted(self._waiters, key=lambda job: not job.is_restore)

    def claims(self) -> list[Job]:
        """Those that will take a slot when one comes free."""
        return [job for job, waiter in self._waiters.items() if waiter.claims_slot]

    def patience(self, job: Job) -> float:
        """How long the last in line would wait for a slot here, and so how long a move elsewhere may take."""
        state = self._state
        if not (job.is_restore or state.health.last_failure(job)):
            return 0.0
        freed, now = state.fleet.slots_freed_at, state.clock.now
        between_slots = (now - freed[0]) / len(freed) if freed else inf
        waited = now - self._waiters[job].since if job in self._waiters else 0.0
        return max(between_slots * (len(self._waiters) + 1), waited, state.tuning.quick_move_seconds)
