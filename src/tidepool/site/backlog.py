"""What a campus puts off while it has more to do than time for. See journal/leader-at-scale.md.

A save takes many steps. If each waited behind every other job, thousands would be begun and few finished.
After a failover there is news of every job, and only those with a capture in hand are waiting.
"""

from collections import OrderedDict
from math import inf

from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.model.job import JobState
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.transfers import Transfers
from tidepool.site.placement.scoring import is_closing
from tidepool.site.state import CampusState

SOON_SECONDS = 30.0  # a job that is captured so often cannot wait for its next order
_AT_WORK = (
    RunPhase.RUNNING,
    RunPhase.GRACE,
    RunPhase.WAITING,
)  # a job that was taken over begins in the last two


class Backlog:
    """Jobs that run undisturbed, in the order in which they were put off."""

    def __init__(self, state: CampusState, transfers: Transfers) -> None:
        self._transfers = transfers
        self._state = state
        self._jobs: OrderedDict[Job, None] = OrderedDict()
        self._resting: OrderedDict[Job, None] = OrderedDict()  # saved, and not to be captured soon

    def __len__(self) -> int:
        return len(self._jobs) + len(self._resting)

    @property
    def is_pressing(self) -> bool:
        return bool(self._jobs)

    def takes_timer(self, job: Job) -> bool:
        if self._undisturbed(job) is None:
            return False
        self._jobs[job] = None
        return True

    def takes_news(self, job: Job) -> bool:
        """Of one for which no save waits. A first save that has not begun costs most, and waits too."""
        state, record, save = self._state, job.record, job.save
        if save.capture or self._transfers.of(job):
            return False
        runner = state.runner_of(job)
        if runner and not runner.run and record.state is JobState.RUNNING and state.detector.is_in_grace():
            self._jobs[job] = None  # its runner has yet to find us, and until then there is nothing to do
            return True
        if (instance := self._undisturbed(job)) is None or instance.uploading:
            return False
        if instance.proposal:
            return not (save.holders or record.saved) and self.takes_timer(job)
        interval = job.pace.draft_interval or job.pace.interval or job.spec.checkpoint_every or inf
        if record.saved is None or interval <= SOON_SECONDS or not self._needs_no_repair(job):
            return False
        if instance.due_in is None:  # it has no order for its next capture
            self._jobs[job] = None
        else:
            self._jobs.pop(job, None)
            self._resting[job] = None
        return True

    def pop(self) -> Job:
        return (self._jobs or self._resting).popitem(last=False)[0]

    def discard(self, job: Job) -> None:
        self._jobs.pop(job, None)
        self._resting.pop(job, None)

    def _needs_no_repair(self, job: Job) -> bool:
        state, record = self._state, job.record
        return state.detector.is_in_grace() or all(
            self._stays(host) and host.has_copy(job.id, record.checkpoint)
            for host in state.named(record.holders)
        )

    def _stays(self, host: Host) -> bool:
        return host.takes_more and not is_closing(self._state, host.lab)

    def _undisturbed(self, job: Job) -> InstanceReport | None:
        """Its instance, unless it is ending, moving, wanted by its user or may lose a host."""
        record, run, runner = job.record, job.run, self._state.runner_of(job)
        if (
            not (runner and record.runner)
            or record.state is not JobState.RUNNING
            or run.phase not in _AT_WORK
        ):
            return None
        if job.save.is_rescue or record.export or record.pending_save or job.trial or run.candidate:
            return None
        if not (self._stays(runner) and all(map(self._stays, job.save.holders))):
            return None
        instance = job.instance_of(record.runner, runner)
        if instance is None or instance.phase is not Phase.RUNNING:
            return None
        run.note_runner(runner, True, self._state.clock.now)  # as reconciling it would have
        proposal = instance.proposal
        return None if proposal and (proposal.end or proposal.must_be_saved) else instance
