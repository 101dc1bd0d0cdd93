"""The captures from which a lost job could go on, and the one rule by which any of them is given up.

An origin is kept unless doing its work again is quicker than reaching it (rule 17). Only the time counts in
which the job could have been running from its save, so a wait for a slot costs no origin.
"""

from collections.abc import Iterator
from itertools import chain, islice
from math import inf
from typing import NamedTuple

from tidepool.model.host_messages import InstanceReport
from tidepool.model.job import Cause, Proposal
from tidepool.model.line import left_out, placements_of
from tidepool.site.copies.facts import awaits_base, can_be_sent
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.save import Capture
from tidepool.site.copies.saving import find_draft, next_proposal
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job
from tidepool.site.links.transfers import Shipment
from tidepool.site.placement.disk import disk_that_no_host_lends
from tidepool.site.seals import opened_capture
from tidepool.site.state import CampusState

# A job that was stopped in good order is to repeat nothing, even if that takes somewhat longer.
LAST_CAPTURE_WAIT_SECONDS = 300.0  # which a busy owner may hold it up for
RECLAIMED_COPY_SECONDS = 20.0


class Origin(NamedTuple):
    capture: Capture
    allowed: float  # the seconds that a copy of it may take, since doing its work again would
    is_in_reach: bool
    is_worth_reaching: bool  # if not, it is used only where it is at hand

    def is_outlasted_by(self, shipment: Shipment) -> bool:
        return max(shipment.least_seconds, shipment.crawl_seconds) > self.allowed


def origins_of(state: CampusState, keeper: Keeper, job: Job, lost: Host) -> list[Origin]:
    """What the top of the job's line has left, the furthest first. The saved checkpoint comes after them."""
    if has_revoked_host(state, job) or len(list(islice(_other_labs(state, job, lost), 2))) < 2:
        return []  # it would never count
    if job.record.saved and job.record.saved.end:
        return []
    instance = job.instance_of(job.record.runner, lost) if job.record.runner else None
    find_draft(state, job, instance)
    last = left_behind(job, instance) if instance and lost.in_touch else None
    prepared = job.run.candidate.draft if job.run.candidate else None
    _recall_sealed(state, job)
    known = (
        *job.save.recalled.values(),
        last and job.run.capture_of(last),
        prepared,
        job.save.latest,
        *job.save.captures,
    )
    captures = {each.proposal.checkpoint: each for each in known if each}
    origins = [
        _weighed(state, keeper, job, capture, lost)
        for checkpoint, capture in captures.items()
        if checkpoint.epoch == job.record.epoch
        and (checkpoint in job.record.drafts or checkpoint.number >= job.record.next_number)
        and not disk_that_no_host_lends(job, capture.proposal, state)
    ]
    return sorted(origins, key=lambda each: -each.capture.proposal.checkpoint.number)


def _recall_sealed(state: CampusState, job: Job) -> None:
    """The captures whose copies set out under an earlier controller, or before a trial that is gone."""
    for host in state.present.get(job.id, ()):
        for shown in host.holdings[job.id].sealed:
            if shown not in job.save.recalled and (found := opened_capture(shown, job.id, state.line_key)):
                job.save.recall(shown, Capture(found[0], min(found[1] - state.wall_offset, state.clock.now)))


def has_revoked_host(state: CampusState, job: Job) -> bool:
    """In its line. No ledger then adopts a trial that started from a draft."""
    line = (*placements_of(job.recorded), *left_out(job.recorded))
    return any(host.is_revoked for host in state.named(each.host for each in line))


def _weighed(state: CampusState, keeper: Keeper, job: Job, capture: Capture, lost: Host) -> Origin:
    work, checkpoint, saved = job.work_in(capture), capture.proposal.checkpoint, job.record.checkpoint
    is_in_reach = can_be_sent(state, job, capture, lost) or bool(keepers_of(state, job, capture))
    if saved and not state.holders(job, saved):
        return Origin(capture, inf, is_in_reach, True)  # there is nothing to do it again from
    least_copy, least_wait = _allowances(job, lost)
    allowed = max(work, least_copy, state.tuning.retry_seconds)
    route = job.way_to_holders or [link.outward for link in lost.links[:2]]  # a new controller has none
    seconds = capture.proposal.delta_size / min(link.budget for link in route)
    if is_walled_in(state, job) or not (job.save.capture or job.run.candidate):
        least_wait = 0.0  # nothing is on its way
    patience = max(work, least_wait, state.tuning.recheck_seconds)
    wanted = job.save.holders if job.save.capture else []
    has_arrived = any(job.is_prepared_on(host) or host in wanted for host in state.holders(job, checkpoint))
    if has_arrived or keeper.seconds_left(job, checkpoint) < allowed:  # the time so far is spent either way
        seconds, patience = 0.0, patience + allowed
    is_slow = seconds > allowed or state.clock.reached(job.save.held_back.reaches(patience))
    return Origin(capture, allowed, is_in_reach, not (is_slow or checkpoint in job.save.forgone))


def _allowances(job: Job, lost: Host) -> tuple[float, float]:
    """The seconds that a copy and a wait may take, however little work is at stake."""
    holding = lost.holdings.get(job.id)
    if holding and holding.parked:
        return LAST_CAPTURE_WAIT_SECONDS, LAST_CAPTURE_WAIT_SECONDS
    instance = holding.instance if holding else None
    is_reclaimed = instance and instance.stays_stopped and instance.ending
    if is_reclaimed and job.record.pending_hold:  # so no restore waits for it
        return LAST_CAPTURE_WAIT_SECONDS, LAST_CAPTURE_WAIT_SECONDS
    if job.is_halted_on(lost) or (is_reclaimed and is_reclaimed.outcome.cause is Cause.LOST):
        return RECLAIMED_COPY_SECONDS, LAST_CAPTURE_WAIT_SECONDS
    return 0.0, 0.0


def is_walled_in(state: CampusState, job: Job) -> bool:
    """A copy of it has lately found no way to its target, even by a relay, and no save has got out since."""
    at = job.run.unreached_at
    return at > job.save.saved_at and not state.clock.reached(at + state.tuning.stay_seconds)


def left_behind(job: Job, instance: InstanceReport) -> Proposal | None:
    """The last capture of an instance that has ended. One of its end is of no use once that is handed in."""
    proposal, ending = next_proposal(job, instance), instance.ending
    is_needless = proposal and ending and proposal.end and proposal.end.cause is ending.outcome.cause
    return None if is_needless else proposal


def may_be_unheard(state: CampusState, job: Job, origin: Origin) -> bool:
    """A controller that has just started may yet be told of it, unless all who had it were seen to go."""
    checkpoint = origin.capture.proposal.checkpoint
    if origin.is_in_reach or not state.detector.is_in_grace():
        return not origin.is_in_reach and awaits_base(state, job, origin.capture)
    had = [host for host in state.present.get(job.id, ()) if host.can_send(job.id, checkpoint)]
    return any(host.in_touch for host in had) or not had


def paused_holders(state: CampusState, job: Job) -> list[Host]:
    """Those that have not long been silent, and may be about to speak."""
    silent = (host for host in state.named(job.record.holders) if not (host.in_touch or host.is_known_gone))
    return [host for host in silent if not state.clock.reached(host.since + LAST_CAPTURE_WAIT_SECONDS)]


def could_be_saved_from(state: CampusState, job: Job, host: Host) -> bool:
    """Whether two labs have other hosts, and are not both erased at each boot."""
    labs = _other_labs(state, job, host)
    two = list(islice(labs, 2))
    return len(two) == 2 and any(not lab.is_frail for lab in chain(two, labs))


def _other_labs(state: CampusState, job: Job, host: Host) -> Iterator[Lab]:
    """Even if their hosts are away for now. The lost one may never return."""
    lost = state.runner_of(job)

    def could_hold(other: Host) -> bool:
        is_emptied = other.drained and other.name not in job.record.holders
        is_gone = other.is_revoked or is_emptied or (other is lost and not other.takes_more)
        return other is not host and not is_gone and other.keeps_copies and job.may_use(other)

    return (lab for lab in state.fleet.labs.values() if any(map(could_hold, lab.hosts)))


def keepers_of(state: CampusState, job: Job, draft: Capture) -> list[Host]:
    """The hosts that could start from it."""
    checkpoint = draft.proposal.checkpoint
    if job.recorded.has_outlived(checkpoint) or checkpoint == job.record.checkpoint:
        return []
    return [host for host in state.sources(job, checkpoint) if not job.only_lends(host, checkpoint)]
