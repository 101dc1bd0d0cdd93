"""Keeps a job's checkpoints on hosts in different labs: spreads new ones, commits them and repairs losses."""

from msgspec.structs import replace

from tidepool.model.fleet import HostState
from tidepool.model.job import Checkpoint, Proposal, beyond
from tidepool.model.site_messages import Save, SetHolders
from tidepool.policy.rationing import Worth
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.targets import Targets
from tidepool.site.transfers import Transfers

MOST_HOLDERS = 6  # keeps a job's record small


def spans_two_labs(hosts: list[Host]) -> bool:
    return any(host.lab is not hosts[0].lab for host in hosts)


def _counted(job: Job, sources: list[Host], runner: Host | None) -> list[Host]:
    """Neither the runner's copy nor its neighbour's is one of the two (rule 3)."""
    own_lab = runner.lab if runner else None
    return [
        host for host in sources if host.lab is not own_lab or (host in job.targets and host is not runner)
    ]


def _is_first_hop(sources: list[Host], runner: Host | None) -> bool:
    """The bytes leave the runner's lab once, and the first holder passes them on."""
    return runner is not None and all(host.lab is runner.lab for host in sources)


class Copies:
    def __init__(self, desk: Desk, targets: Targets, transfers: Transfers) -> None:
        self._desk = desk
        self._targets = targets
        self._transfers = transfers

    def save(self, job: Job, proposal: Proposal, runner: Host, worth: Worth = Worth.SAVE) -> bool:
        """Bring the proposal nearer to being saved. False if that cannot be done now."""
        desk = self._desk
        sources = desk.sources(job, proposal.checkpoint)
        vouched = _counted(job, sources, runner)
        if spans_two_labs(vouched):
            if proposal.receipts:  # a draft may have been saved since it was captured
                proposal = replace(proposal, receipts=beyond(job.record.output, proposal.receipts))
            holders = tuple(host.name for host in vouched[:MOST_HOLDERS])
            age = max(0.0, desk.now - job.captured_at)
            sent_at = None if desk.leader_offset is None else desk.now + desk.leader_offset
            desk.change(job, Save(proposal, holders, age, sent_at))
            return True
        if not sources:
            return False
        self._targets.choose(job, runner)
        self._spread(job, proposal.checkpoint, sources, runner, worth)
        return len(job.targets) >= 2

    def repair(self, job: Job, checkpoint: Checkpoint, runner: Host | None) -> None:
        """Keep the saved checkpoint on enough hosts besides the one that runs the job, or is about to."""
        desk = self._desk
        sources = desk.sources(job, checkpoint)
        if not sources:
            return
        if desk.unsettled:
            desk.wake(job, desk.doubts.settled_at)
            return
        self._targets.choose(job, runner)
        enough = spans_two_labs(_counted(job, sources, runner))
        self._spread(job, checkpoint, sources, runner, Worth.SPARE if enough else Worth.REPAIR)
        if not job.changing:
            self._record_holders(job, checkpoint, sources, runner)

    def is_gone(self, job: Job, host: Host, checkpoint: Checkpoint) -> bool:
        """Whether the host is known not to have that copy, as against being out of touch."""
        if host.state is HostState.REVOKED:
            return True
        if (job.id, checkpoint) in host.rival_copies:
            return False  # the agent that we hear may be the clone, on an old disk
        return host.has_told_of(job.id) and not host.has_copy(job.id, checkpoint)

    def _spread(
        self, job: Job, checkpoint: Checkpoint, sources: list[Host], runner: Host | None, worth: Worth
    ) -> None:
        desk = self._desk
        for target in job.targets:
            if target in sources or not target.in_touch:
                continue
            if not self._transfers.ship(job, checkpoint, sources, target, worth):
                desk.wake(job, desk.now + RETRY_SECONDS)
            elif _is_first_hop(sources, runner):
                return

    def _record_holders(
        self, job: Job, checkpoint: Checkpoint, sources: list[Host], runner: Host | None
    ) -> None:
        desk, record = self._desk, job.record
        running = record.runner.host if record.runner else None
        # A drained host may have been called empty. If its copy is needed, it is still found.
        sources = [host for host in sources if not host.drained or host.name in record.holders] or sources
        holders = [host for host in sources if host.name != running]
        staying = [host for host in _counted(job, holders, runner) if not host.drained]
        if spans_two_labs(staying):
            holders = [host for host in holders if host in staying or host is runner]
        if not spans_two_labs([host for host in holders if host is not runner]):
            listed = desk.named(record.holders)
            holders += [h for h in listed if h not in holders and not self.is_gone(job, h, checkpoint)]
        if not spans_two_labs(holders):
            holders += [host for host in sources if host not in holders]
        holders.sort(key=lambda host: host not in job.targets)
        names = tuple(host.name for host in holders[:MOST_HOLDERS])
        if set(names) != set(record.holders):
            desk.change(job, SetHolders(checkpoint, names))
