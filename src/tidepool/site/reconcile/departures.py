"""Jobs that leave shared cores take their slots at once, and set out a few at a time.

When a lab returns, hundreds have somewhere to go. Those that wait run and save as usual, and a restore may
take their slots.
"""

from tidepool.site.copies.gates import Gates
from tidepool.site.job import Job
from tidepool.site.state import CampusState


class Departures:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._gates = Gates(state, state.tuning.least_moves, adds_to_backlog=False)

    def holds_back(self, job: Job) -> bool:
        """Of one that has a slot for its move."""
        run, target = job.run, job.run.move_target
        if run.seeks_cores and run.move_after is None and target and not target.has_base(job.id):
            if self._gates.link_of(job) is not target.lab.link.inward:
                self._gates.leave(job)
                self._gates.join(job, target.lab.link.inward, self._state.clock.now)
            return self._gates.holds_back(job)
        return False

    def follow(self, job: Job) -> None:
        """After each look. The next may set out once its whole copy has arrived."""
        if self._gates.link_of(job):
            target = job.run.next_host if job.run.seeks_cores else None
            is_elsewhere = self._gates.holds_back(job) and job.run.move_after is not None
            if target is None or target.has_base(job.id) or is_elsewhere:
                self._gates.leave(job)

    def forget(self, job: Job) -> None:
        self._gates.leave(job)
