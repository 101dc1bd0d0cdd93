"""Saves what got out before a runner went, for as long as that is quicker than doing the work again."""

from math import inf

from tidepool.model.host_messages import InstanceReport
from tidepool.model.job import JobState, Proposal
from tidepool.model.reasons import Reason
from tidepool.site.copies.facts import can_be_sent, with_receipts
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.save import HOLDERS, Capture
from tidepool.site.copies.saving import find_draft, next_proposal
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.services.detector import Verdict
from tidepool.site.state import CampusState

LEAST_HALTED_SECONDS = 300.0  # for a last capture with little work in it, which a busy owner may hold up
BRIEF_COPY_SECONDS = 20.0  # a longer copy of such a capture must be quicker than doing its work again


def rescue(state: CampusState, keeper: Keeper, job: Job, runner: Host) -> bool:
    """True while a restore should wait for the rescue."""
    save = job.save
    if state.is_alone:
        return False
    if runner.is_revoked:  # the ledger takes nothing more of its work
        save.give_up()
        return False
    if not save.capture and any(each.target is runner for each in keeper.to_holders(job)):
        return False  # an earlier try found no holders, and another would only undo that repair
    restore_has_begun = job.run.candidate is not None and job.run.candidate.draft is None
    instance = job.instance_of(job.record.runner, runner) if job.record.runner else None
    find_draft(state, job, instance)
    last = left_behind(job, instance) if instance and runner.in_touch else None
    if last and not (save.capture and save.capture.proposal.checkpoint == last.checkpoint):
        newer = job.run.capture_of(last)
        if can_be_sent(state, job, newer, runner) or (state.detector.is_in_grace() and not save.capture):
            save.begin_save(newer)
    for draft in filter(None, (save.draft, save.earlier_draft)):
        if not restore_has_begun and _is_worth_rescuing(state, job, draft, runner):
            save.begin_save(draft)
    if (capture := save.capture) is None:
        return False
    since = save.runner_went(state.clock.now if runner.in_touch else runner.since)
    is_in_grace = state.detector.is_in_grace()
    is_halted = job.is_halted_on(runner)
    is_parked = job.id in runner.holdings and runner.holdings[job.id].parked is not None
    patience = max(job.work_in(capture), LEAST_HALTED_SECONDS * (is_halted or is_parked))
    is_late = restore_has_begun or state.clock.reached(since + patience)
    has_hope = can_be_sent(state, job, capture, runner) or is_in_grace
    has_hope &= with_receipts(job, capture.proposal, runner) is not None
    if is_late or not (has_hope and keeper.save(job, capture, runner)):
        if not is_late and is_in_grace and _awaits_hosts(state, job, capture):
            return True
        save.give_up()  # a runner that returns lists it again
        return False
    longest = max(job.work_in(capture), BRIEF_COPY_SECONDS) if is_halted else inf
    if any(
        each.crawl_seconds > state.tuning.quick_move_seconds or each.least_seconds > longest
        for each in keeper.to_holders(job)
    ):
        keeper.withdraw(job)  # no quicker holder was found
        save.give_up_rescue()
        return False
    if is_halted:
        note_halted(state, job, runner)
    elif save.is_of_draft or state.detector.verdict(runner) is not Verdict.UNKNOWN:
        why = f"Its work since the last save is being rescued from {runner.lab.name}."
        state.note(job, JobState.RESTORING, Reason.RESCUING, why)
    return True


def note_halted(state: CampusState, job: Job, runner: Host) -> None:
    why = f"It has been stopped on {runner.name}, since {runner.reason}, and moves once it is saved."
    state.note(job, JobState.RESTORING, Reason.SAVING_AFTER_RECLAIM, why)


def left_behind(job: Job, instance: InstanceReport) -> Proposal | None:
    """The last capture of an instance that has ended. One of its end is of no use once that is handed in."""
    proposal, ending = next_proposal(job, instance), instance.ending
    is_needless = proposal and ending and proposal.end and proposal.end.cause is ending.outcome.cause
    return None if is_needless else proposal


def _is_worth_rescuing(state: CampusState, job: Job, draft: Capture, runner: Host) -> bool:
    """A draft is, if no newer capture got out and saving it is quicker than doing its work again."""
    newer = job.save.capture
    if newer and state.sources(job, newer.proposal.checkpoint):
        return False
    return is_quicker_than_redoing(job, draft, runner, HOLDERS)


def is_quicker_than_redoing(job: Job, draft: Capture, runner: Host, copies: int = 1) -> bool:
    route = job.way_to_holders or [link.outward for link in runner.links[:2]]  # a new controller has none
    return copies * draft.proposal.delta_size < min(link.budget for link in route) * job.work_in(draft)


def _awaits_hosts(state: CampusState, job: Job, capture: Capture) -> bool:
    """Unless all who had the capture were seen to go, hosts that are yet to call may make it savable."""
    had = [h for h in state.present.get(job.id, ()) if h.can_send(job.id, capture.proposal.checkpoint)]
    return any(host.in_touch for host in had) or not had
