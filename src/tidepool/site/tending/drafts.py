"""Between saves that a thin link keeps far apart, keeps a job's work on a neighbour in its runner's lab.

A draft is not saved, and no job resumes from one. If the runner is lost, the draft is first saved like any
other checkpoint. Each capture becomes a save instead of a draft once one is due and its links have room, so
saves do not grow old in a queue.
"""

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import InstanceReport
from tidepool.model.job import Proposal
from tidepool.model.site_messages import Draft
from tidepool.policy.rationing import Worth
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.neighbours import Neighbours

BACKLOG_WEIGHT = 0.1  # of the interval more, for each of its deltas that a link owes to others
LONGEST_DELAY = 0.8  # of the interval
HOPS = 2


class Drafts:
    def __init__(self, desk: Desk, neighbours: Neighbours) -> None:
        self._desk = desk
        self._neighbours = neighbours

    def will_do(self, job: Job, proposal: Proposal, runner: Host) -> bool:
        """Whether that capture need not be saved."""
        staying = runner.state is HostState.READY and job.moving_since is None and proposal.end is None
        if not (job.draft_interval and staying and job.route):
            return False
        owed = max(link.owed_bytes for link in job.route) / max(1, proposal.delta_size)
        due = self._desk.tuning.earliest_save + min(BACKLOG_WEIGHT * owed, LONGEST_DELAY)
        return job.captured_at - job.safe_at < due * job.interval

    def keep(self, job: Job, proposal: Proposal, runner: Host) -> None:
        """Get the proposal to the neighbour, which serves it if the runner is lost before it is saved."""
        if not job.draft_interval:
            return
        neighbour = self._neighbours.pass_on(job, proposal.checkpoint, runner, Worth.SAVE)
        if neighbour is None:
            job.is_drafting = False
        elif job.is_drafting and neighbour.has_copy(job.id, proposal.checkpoint):
            self._desk.change(job, Draft(proposal.checkpoint))

    def recall(self, job: Job, instance: InstanceReport) -> None:
        """Take over a draft that an earlier controller made."""
        if job.draft is None and instance.draft and instance.draft.checkpoint == job.record.draft:
            job.draft, job.drafted_at = instance.draft, job.time_of(instance.draft)

    def drop_if_gone(self, job: Job) -> None:
        """A draft that is being saved, and has no copy left, would hold up every later checkpoint."""
        if job.is_saving_draft and not self._is_in_reach(job):
            job.proposal = None

    def save_if_overdue(self, job: Job) -> None:
        """The next safe point may be hours away, and a draft may never reach a neighbour."""
        desk = self._desk
        if not (job.is_drafting if job.proposal else self._is_in_reach(job)):
            return
        latest = desk.tuning.earliest_save + LONGEST_DELAY
        at = job.safe_at + latest * job.interval + 2 * job.draft_interval
        if desk.now < at:
            desk.wake(job, at)
        elif job.proposal:
            job.is_drafting = False
        else:
            job.propose_draft()

    def rescue(self, job: Job) -> None:
        """The runner is gone. Its draft is to be saved, if that is quicker than doing the work again."""
        desk = self._desk
        if job.draft is None or (job.proposal and desk.sources(job, job.proposal.checkpoint)):
            return
        thinnest = min((link.budget for link in job.route), default=0)
        if HOPS * job.draft.delta_size < thinnest * (job.drafted_at - job.safe_at):
            job.propose_draft()

    def _is_in_reach(self, job: Job) -> bool:
        return job.draft is not None and bool(self._desk.sources(job, job.draft.checkpoint))
