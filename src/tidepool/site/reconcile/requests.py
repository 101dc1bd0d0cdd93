"""Answers a save that a job's owner has asked for. A hold waits for it, so every wait ends.

A request that fails costs no work: the job goes on as it would have, on trial or not.
"""

from math import inf

from tidepool.model.host_messages import InstanceReport, Phase
from tidepool.model.line import placements_of
from tidepool.model.site_messages import SaveAnswer
from tidepool.model.spec import VM
from tidepool.policy.freshness import RECENT_SECONDS
from tidepool.site.copies.save import HOLDERS, Asked
from tidepool.site.copies.saving import Saving
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.services.detector import Verdict
from tidepool.site.state import CampusState

LEAST_SECONDS = 2.0
CLOCKS_SECONDS = 0.05  # by which ours may have gained on a host's since its last report
TROUBLE_SECONDS = 10.0  # what declines a snapshot often lasts a moment
CAPTURE_SECONDS = 120.0
SLOW_SNAPSHOT = "A snapshot has been under way"  # as hosts begin that trouble, which says that one will come
SMALL_FILES_BYTES_A_SECOND, MOST_SEEKING_SECONDS = 100e3, 1800.0


def follow_request(state: CampusState, job: Job) -> None:
    request, save, now = job.record.pending_save, job.save, state.clock.now
    if request is None or state.is_alone:
        save.follow_request(None)
    elif save.asked is None or save.asked.version != request.version:
        ran = 0.0 if job.run.started_at is None else min(now - job.run.started_at, job.run.ran_at_most)
        save.follow_request(Asked(request.version, now, job.unsaved_seconds(now), job.record.epoch, ran))
    elif not job.record.pending_hold:  # a release keeps the request
        save.asked.stop(-inf)


def answers(state: CampusState, saving: Saving, job: Job, host: Host, instance: InstanceReport) -> bool:
    """For an instance that is at work. Once it is overdue, its latest draft is the best that can be saved."""
    asked = job.save.asked
    if asked is None:
        return False
    if _is_met(job, asked):
        return not _awaits_stop(state, job, asked, host, instance) and answer(state, job)
    if job.trial and job.run.only_drafts:
        below = state.named(each.host for each in placements_of(job.recorded)[:-1])
        return not any(awaits_host(state, job, each) for each in below) and answer(state, job)
    if not is_overdue(job, asked, instance.trouble, state):
        return False
    return not (asked.try_draft() and saving.save_draft(job, host)) and answer(state, job)


def _awaits_stop(state: CampusState, job: Job, asked: Asked, host: Host, instance: InstanceReport) -> bool:
    """A held job would repeat what it did while a slow save was sent, so it is stopped at one more capture.

    Not at the first, since only a job that runs on can be captured again if a save goes wrong.
    """
    now, is_at_work = state.clock.now, instance.phase is Phase.RUNNING
    if asked.stops_since == -inf:
        is_old = now > job.save.safe_at + state.tuning.fresh_seconds and not instance.stays_stopped
        if job.record.pending_hold and is_old and is_at_work and host.knows_skips:
            asked.stop(now)
    is_wanted = is_at_work and asked.stops_since >= job.save.saved_at
    if is_wanted and not (job.spec.snapshots or job.spec.runtime == VM or instance.stays_stopped):
        # Its next safe point may be far off, and all that it does until then may be in vain too.
        patience = min(asked.stops_since - job.save.safe_at, RECENT_SECONDS)
        is_wanted = not state.clock.reached(asked.stops_since + patience)
    return is_wanted and not is_overdue(job, asked, instance.trouble, state)


def answer_for_lost(state: CampusState, job: Job, lost: Host, *, has_work: bool) -> None:
    """`has_work`: a later capture than the saved one is being resumed from, saved or awaited."""
    asked = job.save.asked
    if asked is None or state.detector.verdict(lost) is Verdict.UNKNOWN or job in state.dirty:
        return
    if is_overdue(job, asked, "", state, is_in_hand=True) if has_work else not awaits_host(state, job, lost):
        answer(state, job)


def awaits_host(state: CampusState, job: Job, lost: Host) -> bool:
    """A hold closes the epoch, so it waits for a silent host as long as a takeover would."""
    asked = job.save.asked
    if not (asked and job.record.pending_hold) or state.detector.verdict(lost) is not Verdict.SUSPECT:
        return False
    at_risk = max(asked.at_risk, job.trial.behind if job.trial else 0.0)
    patience = min(state.tuning.trial_seconds(at_risk), max(at_risk, LEAST_SECONDS))
    return not state.clock.reached(lost.since + patience)


def answer(state: CampusState, job: Job) -> bool:
    """With how things stand now. False if nothing was asked."""
    if (asked := job.save.asked) and not job.changing:
        state.change(job, SaveAnswer(_is_met(job, asked)))
    return asked is not None


def _is_met(job: Job, asked: Asked) -> bool:
    saved = job.record.saved
    if saved is None or job.trial:
        return False
    # Its date is a guess from reports, and its running time is a fact.
    is_older = (
        saved.checkpoint.epoch == asked.epoch and saved.ran_seconds < asked.ran_seconds - CLOCKS_SECONDS
    )
    is_all = (
        saved.checkpoint.epoch == job.record.epoch
        and saved.ran_seconds >= job.run.ran_at_most - CLOCKS_SECONDS
    )
    return (
        saved.end is not None
        or is_all
        or (not is_older and job.save.saved_at > asked.at <= job.unsaved_since)
    )


def is_overdue(job: Job, asked: Asked, trouble: str, state: CampusState, *, is_in_hand: bool = False) -> bool:
    """Where nothing says that a save will come, it is awaited for no longer than the work that it is for."""
    is_in_hand |= job.save.capture is not None
    is_troubled = bool(trouble) and not trouble.startswith(SLOW_SNAPSHOT) and not is_in_hand
    has_holders = not job.has_nowhere_to_save or state.detector.is_any_due()
    asked.follow(
        state.clock.now, is_troubled=is_troubled, has_holders=len(job.save.holders) == HOLDERS and has_holders
    )
    began = max(asked.at, asked.stops_since)
    brief = min(max(asked.at_risk, LEAST_SECONDS), TROUBLE_SECONDS)
    # Holders that it has had, or that are restarting, are worth the whole wait.
    if not (has_holders or asked.has_had_holders) and state.clock.reached(asked.at + brief):
        return True
    if is_in_hand or job.spec.snapshots or job.spec.runtime == VM:
        checked = sum(bundle.size for bundle in job.spec.mounted)  # before a capture counts
        allowed = CAPTURE_SECONDS + (job.size + checked) / state.tuning.slowest_disk
        allowed += min(checked / SMALL_FILES_BYTES_A_SECOND, MOST_SEEKING_SECONDS)
        allowed += asked.at_risk if is_in_hand else 0.0
    else:
        allowed = min(max(asked.at_risk, LEAST_SECONDS), CAPTURE_SECONDS)
    is_late = state.clock.reached(asked.troubled_since + brief) or state.clock.reached(began + allowed)
    return is_late and not state.detector.are_many_due()
