"""How a job's record changes when its epoch is closed or it is let go again. Each raises the version by one.

A job with a saved checkpoint always keeps its campus, so that its copies are repaired even while it is held.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from tidepool.broker.core.jobs.family import raised
from tidepool.model.ids import HostName, JobId, submission_of
from tidepool.model.job import JobRecord, JobState, SaveRequest
from tidepool.model.line import seen_by
from tidepool.model.notes import MAX_REASON_CHARACTERS
from tidepool.model.reasons import Reason
from tidepool.model.views import ReleaseRequest

HELD_BY_OWNER = "held by its owner"
CANCELLED_BY_OWNER = "cancelled by its owner"
RECOVERED = "the ledger was recovered after losing writes"
MAX_FORMER_HOLDERS = 16


def clipped(text: str) -> str:
    return text[:MAX_REASON_CHARACTERS]


def dependency_failed(job: JobId) -> str:
    others = f", if it needs no other such job. `tidepool rerun {submission_of(job)}` takes them all"
    advice = f"It goes on by itself after `tidepool rerun {job}`{others * ('.' in job)}."
    return f"it needs {job}, which failed or was cancelled. {advice}"


def read_lost_results(read: Sequence[JobId]) -> str:
    parents = ", ".join(read[:5]) + " and others" * bool(read[5:])
    return (
        f"the pool went back to an earlier ledger, without results that this job read from {parents}. "
        "Run `tidepool release` to go on from its checkpoint once they have been made again. If they may "
        "differ, cancel it and run `tidepool rerun`."
    )


def total_seconds(record: JobRecord, reported: float) -> float:
    """The job's run time once its runner is gone: at least what that runner had at its last save."""
    runner, saved = record.runner, record.saved
    if runner is None:
        return record.ran_seconds
    at_save = saved.ran_seconds if saved and saved.checkpoint.epoch == runner.epoch else 0.0
    return record.ran_seconds + max(at_save, reported)


def former_holders(record: JobRecord, leaving: Iterable[HostName]) -> tuple[HostName, ...]:
    """A host that was replaced while it was away keeps its copy, which may yet be the last one (rule 8)."""
    if record.saved is None:
        return ()
    return tuple(dict.fromkeys((*leaving, *record.former_holders)))[:MAX_FORMER_HOLDERS]


def closed(
    record: JobRecord, state: JobState, reason: str, ran_seconds: float = 0.0, *, code: str = ""
) -> JobRecord:
    return replace(
        record,
        version=record.version + 1,
        state=state,
        reason=clipped(reason),
        reason_code=code,
        lost_at=None,
        is_cut_off=False,
        started_at=None,
        runner=None,
        trial=None,
        trials=(),
        draft=None,
        drafted_at=None,
        draft_proposal=None,
        skipped=None,
        save_request=unmet(record.save_request) if state is not JobState.SUCCEEDED else None,
        ran_seconds=total_seconds(record, ran_seconds),
        former_holders=former_holders(record, [record.runner.host] if record.runner else []),
    )


def adopted(record: JobRecord) -> JobRecord:
    """Its top trial is the runner, and every other instance is closed. The version stays."""
    assert record.trial is not None
    former = former_holders(record, [record.runner.host] if record.runner else [])
    return replace(
        seen_by(record, record.trial.epoch),
        state=JobState.FINISHING if record.saved and record.saved.end else JobState.RUNNING,
        reason="",
        reason_code="",
        lost_at=None,
        is_cut_off=False,
        former_holders=former,
        has_lost_end=False,
        salvaged_end=None,
    )


def unmet(request: SaveRequest | None) -> SaveRequest | None:
    return request and SaveRequest(request.version, has_failed=True)


def asked_to_save(record: JobRecord, hold: str = "") -> JobRecord:
    """A repeat joins the request in hand, or frequent requests would keep each other from being met."""
    if (pending := record.pending_save) and (pending.hold or not hold):
        return record
    version = record.version + 1
    return replace(record, version=version, save_request=SaveRequest(version, hold))


def has_unsaved_work(record: JobRecord) -> bool:
    return bool(record.runner or record.trial) and not (record.saved and record.saved.end)


def waiting_state(record: JobRecord) -> JobState:
    """The state of a job that should be running and has no runner."""
    if record.saved is None:
        return JobState.QUEUED
    return JobState.FINISHING if record.saved.end else JobState.RESTORING


def by_hand(state: JobState, by_admin: bool) -> str:
    """The reason for a hold or a cancellation."""
    if by_admin:
        return f"{state} by an administrator"
    return HELD_BY_OWNER if state is JobState.HELD else CANCELLED_BY_OWNER


def is_stuck(record: JobRecord) -> bool:
    """It is held, and not by its owner, who therefore may not know."""
    return record.state is JobState.HELD and record.reason != HELD_BY_OWNER


def _with_salvaged_end(record: JobRecord) -> JobRecord:
    """It was released, but stops again before anything has replaced that output."""
    if not (record.salvaged_end and record.saved):
        return record
    (output, gaps), saved = record.salvaged_end, replace(record.saved, output=record.output)
    return replace(record, saved=saved, output=output, gaps=gaps, salvaged_end=None)


def held(record: JobRecord, reason: str, *, code: str) -> JobRecord:
    stopped = closed(_with_salvaged_end(record), JobState.HELD, reason, code=code)
    return stopped if record.saved else replace(stopped, campus=None)


def cancelled(record: JobRecord, by_admin: bool = False) -> JobRecord:
    reason = by_hand(JobState.CANCELLED, by_admin)
    record = _with_salvaged_end(record)
    record = replace(record, has_lost_end=record.may_lack_end)
    return closed(record, JobState.CANCELLED, reason, code=Reason.CANCELLED_BY_OWNER)


def released(record: JobRecord, limits: ReleaseRequest) -> JobRecord:
    if record.save_request and record.pending_hold:  # it has not stopped yet, and need not
        return replace(record, version=record.version + 1, save_request=replace(record.save_request, hold=""))
    if record.has_lost_end and record.saved and (output := record.saved.output):  # it goes on from there
        gaps = tuple(gap for gap in record.gaps if gap.after.length <= output.head(gap.stream).length)
        saved, end = replace(record.saved, output=None), (record.output, record.gaps)
        record = replace(record, saved=saved, output=output, gaps=gaps, salvaged_end=end)
    needs, time_limit = raised(record.needs, record.time_limit, limits)
    state = JobState.FINISHING if record.saved and record.saved.end else JobState.QUEUED  # that takes no slot
    return replace(closed(record, state, ""), needs=needs, time_limit=time_limit, faults=())
