"""Takes a runner's proposals and sees each through, as a draft or a save, even once the runner has gone."""

from tidepool.model.host_messages import InstanceReport
from tidepool.model.job import JobState, Placement, Proposal
from tidepool.model.reasons import Reason
from tidepool.policy.links import Link
from tidepool.policy.rationing import Worth
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.copies import Copies
from tidepool.site.tending.drafts import Drafts
from tidepool.site.tending.neighbours import Neighbours
from tidepool.site.tending.targets import Targets

NO_SECOND_LAB = (
    "Its latest work is not saved and is at risk: no two hosts in different labs, other than its own host, "
    "can hold a copy."
)


class Saving:
    def __init__(self, desk: Desk, targets: Targets, copies: Copies, neighbours: Neighbours) -> None:
        self._desk = desk
        self._targets = targets
        self._copies = copies
        self._drafts = Drafts(desk, neighbours)

    def take(self, job: Job, placement: Placement, runner: Host, instance: InstanceReport) -> None:
        """Settle what `job.proposal` is, from a healthy runner's report."""
        job.lost_at = None
        self._drafts.recall(job, instance)
        self._drafts.drop_if_gone(job)
        self._take_proposal(job, placement, runner, instance)
        self._drafts.save_if_overdue(job)

    def advance(self, job: Job, proposal: Proposal, runner: Host) -> bool:
        """False if it is to be saved, and that cannot be done now."""
        self._drafts.keep(job, proposal, runner)
        return job.is_drafting or self._copies.save(job, proposal, runner)

    def finish(self, job: Job, runner: Host) -> bool:
        """Save what got out before the runner went, while that is quicker than the work. True meanwhile."""
        desk = self._desk
        restore_has_begun = job.attempt is not None or job.record.trial is not None
        if not restore_has_begun:
            self._drafts.rescue(job)
        if job.proposal is None:
            return False
        if job.lost_at is None:
            job.lost_at = desk.now if runner.in_touch else runner.since
        is_late = restore_has_begun or desk.now >= job.lost_at + (job.captured_at - job.safe_at)
        if is_late or not self._copies.save(job, job.proposal, runner, Worth.RESTORE):
            job.proposal = None  # a runner that returns lists it again
            return False
        desk.wake(job, desk.now + RETRY_SECONDS)
        if job.is_saving_draft:
            reason = f"Its work since the last save is being rescued from {runner.lab.name}."
            desk.note(job, JobState.RESTORING, Reason.RESCUING, reason)
        return True

    def _take_proposal(self, job: Job, placement: Placement, runner: Host, instance: InstanceReport) -> None:
        proposal = instance.proposal
        if proposal is None or job.proposal is not None:
            return
        checkpoint, record = proposal.checkpoint, job.record
        if checkpoint.epoch != placement.epoch or checkpoint.number != record.next_number:
            return
        job.proposal = proposal
        job.captured_at = job.time_of(proposal)
        job.is_drafting = self._drafts.will_do(job, proposal, runner)
        if record.saved:  # a first capture copies everything, and says nothing of those to come
            known = proposal.pause_seconds if job.pause_seconds is None else job.pause_seconds
            job.pause_seconds = (known + proposal.pause_seconds) / 2
        if record.saved and not job.is_drafting:
            job.delta_size = proposal.delta_size
            self._targets.weigh(job, runner)


def why_unsaved(job: Job, runner: Host, trouble: str, desk: Desk) -> tuple[str, str]:
    """What a running job's owner is told about its saves. Nothing, if they go as asked."""
    if trouble:
        why = f"Its latest work is at risk, as {runner.name} cannot save it. {trouble[:200]}"
        return Reason.CAPTURE_FAILED, why
    if unreachable := why_unreachable(job, desk, 2):
        return unreachable
    asked = job.spec.checkpoint_every
    if job.slowed_by and asked and job.interval > 1.2 * asked:
        return Reason.SAVES_SLOWED, f"Saves are later than asked, because {_limit_of(job.slowed_by, desk)}."
    return Reason.NONE, ""


def why_unreachable(job: Job, desk: Desk, at_least: int) -> tuple[str, str] | None:
    """One host that does not answer may have just gone. Several point to a firewall."""
    silent = list(desk.health.unreachable(job).items())
    if len(silent) < at_least:
        return None
    tries = "; ".join(
        f"{peer.name} in {peer.lab.name} cannot connect to {host.name} in {host.lab.name} at {host.address}"
        for host, peer in silent[:2]
    )
    return Reason.PEERS_UNREACHABLE, (
        f"Its latest work is not saved and is at risk: {tries}. "
        "If a firewall stands between the labs, open the hosts' TCP ports in it."
    )


def _limit_of(link: Link, desk: Desk) -> str:
    host = desk.fleet.hosts.get(link.name)
    if host and link is host.wear:
        return f"the owner of {link.name} limits what is written to it"
    return f"the link of {link.name} is at its budget"
