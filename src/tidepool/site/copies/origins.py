"""The draft from which a lost job is to go on."""

from itertools import islice

from tidepool.model.line import MOST_TRIALS, trials_of
from tidepool.site.copies.facts import can_be_sent
from tidepool.site.copies.rescue import LEAST_HALTED_SECONDS, is_quicker_than_redoing, left_behind
from tidepool.site.copies.save import Capture
from tidepool.site.copies.saving import find_draft
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState


def newest_draft(state: CampusState, job: Job, lost: Host) -> Capture | None:
    """The lost instance's latest capture that is in reach, unless doing its work again is quicker."""
    if not state.line_key or lost.is_revoked or len(trials_of(job.recorded)) >= MOST_TRIALS:
        return None
    instance = job.instance_of(job.record.runner, lost) if job.record.runner else None
    find_draft(state, job, instance)
    last = left_behind(job, instance) if instance and lost.in_touch else None
    candidate = job.run.candidate
    for capture in (last and job.run.capture_of(last), *job.save.captures):
        if capture and can_be_sent(state, job, capture, lost):
            keepers = keepers_of(state, job, capture)
            if job.run.is_draft_late and not state.is_alone:  # a rescue will do, but for its own host
                keepers = [host for host in keepers if host is lost]
            is_at_hand = any(job.has_slot_on(host) or job.is_prepared_on(host) for host in keepers)
            if is_at_hand or (not job.run.is_draft_late and is_quicker_than_redoing(job, capture, lost)):
                return capture
    # The candidate has all of it by now, whatever has become of the others who had.
    return (
        candidate.draft if candidate and candidate.draft and keepers_of(state, job, candidate.draft) else None
    )


def awaits_trial(state: CampusState, job: Job, lost: Host) -> bool:
    """Whether a draft that cannot be saved is kept for a trial, for as long as a rescue is awaited.

    On a host that is lent, the lost instance is in the way. That is borne only for a draft with output
    that nothing but a trial would upload.
    """
    draft = newest_draft(state, job, lost) if job.run.may_try(state.is_alone) else None
    if draft is None or (lost.state.is_lent and not draft.proposal.carries_output):
        return False
    patience = max(job.work_in(draft), LEAST_HALTED_SECONDS * job.is_halted_on(lost))
    return not state.clock.reached(job.save.runner_went(state.clock.now) + patience)


def could_be_saved_from(state: CampusState, job: Job, host: Host) -> bool:
    """Whether two labs have other hosts, even if they are away for now. The lost one may never return."""
    lost = state.runner_of(job)

    def could_hold(other: Host) -> bool:
        is_gone = other.is_revoked or other.drained or (other is lost and not other.takes_more)
        return other is not host and not is_gone and other.keeps_copies and job.may_use(other)

    labs = (lab for lab in state.fleet.labs.values() if any(map(could_hold, lab.hosts)))
    return len(list(islice(labs, 2))) == 2


def keepers_of(state: CampusState, job: Job, draft: Capture) -> list[Host]:
    """The hosts that could start from it."""
    checkpoint = draft.proposal.checkpoint
    if job.recorded.has_outlived(checkpoint) or checkpoint == job.record.checkpoint:
        return []
    return [host for host in state.sources(job, checkpoint) if not job.only_lends(host, checkpoint)]
