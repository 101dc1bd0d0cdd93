"""What a campus puts off while it has more to do than time for. See journal/leader-at-scale.md.

A save takes many steps. If each waited behind every other job, thousands would be begun and few finished.
"""

from collections import OrderedDict

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.site.job import Job, RunPhase
from tidepool.site.placement.scoring import is_closing
from tidepool.site.state import CampusState


class Backlog:
    """Jobs that run undisturbed, in the order in which they were put off."""

    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._jobs: OrderedDict[Job, None] = OrderedDict()

    def __len__(self) -> int:
        return len(self._jobs)

    def takes_timer(self, job: Job) -> bool:
        if self._undisturbed(job) is None:
            return False
        self._jobs[job] = None
        return True

    def takes_first_save(self, job: Job) -> bool:
        """One that has not begun. It costs most, since its holders must be chosen."""
        if job.save.holders or job.save.capture or job.record.saved:
            return False
        instance = self._undisturbed(job)
        return instance is not None and instance.proposal is not None and self.takes_timer(job)

    def pop(self) -> Job:
        return self._jobs.popitem(last=False)[0]

    def discard(self, job: Job) -> None:
        self._jobs.pop(job, None)

    def _undisturbed(self, job: Job) -> InstanceReport | None:
        """Its instance, unless it is ending, moving, wanted by its user or may lose a host."""
        state, record = self._state, job.record
        runner = state.runner_of(job)
        if not (runner and record.runner) or job.run.phase is not RunPhase.RUNNING:
            return None
        if job.save.is_rescue or record.export or record.pending_save:
            return None
        for host in (runner, *job.save.holders):
            if host.state is not HostState.READY or host.drained or is_closing(state, host.lab):
                return None
        instance = job.instance_of(record.runner, runner)
        if instance is None or instance.phase is not Phase.RUNNING:
            return None
        return None if instance.proposal and instance.proposal.end else instance
