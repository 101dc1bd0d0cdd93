"""What a `Note` does to a record. A controller works that out as the leader does, so it need not be told."""

from msgspec.structs import replace

from tidepool.model.job import JobRecord, JobState
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Note

MAX_REASON_CHARACTERS = 1_000
MAX_CODE = 64


def can_be_said(record: JobRecord, state: JobState) -> bool:
    if state is JobState.QUEUED:
        return record.saved is None
    if state is JobState.RUNNING:
        return record.runner is not None
    if state is JobState.FINISHING:
        return record.runner is not None or _has_saved_its_end(record)
    return state in (JobState.RESTORING, JobState.STRANDED)


def with_note(record: JobRecord, note: Note, wall: float) -> JobRecord:
    """It leaves the version alone, and all that is saved, committed or granted."""
    seeks_host = note.state in (JobState.RESTORING, JobState.STRANDED) and note.code != Reason.RESUMING
    is_lost = record.runner is not None and (note.lost_seconds is not None or seeks_host)
    lost_at, trials = wall - note.age - (note.lost_seconds or 0.0), record.trials
    if trials:
        top_lost_at = None if note.code == Reason.ON_TRIAL else trials[-1].lost_at or lost_at
        trials = (*trials[:-1], replace(trials[-1], lost_at=top_lost_at))
    has_ended = note.state is JobState.RUNNING and _has_saved_its_end(record)
    return replace(
        record,
        state=JobState.FINISHING if has_ended else note.state,
        reason=note.reason[:MAX_REASON_CHARACTERS],
        reason_code=note.code[:MAX_CODE],
        lost_at=(record.lost_at or lost_at) if is_lost else None,
        is_cut_off=note.is_cut_off and is_lost,
        trials=trials,
    )


def must_be_written(old: JobRecord, noted: JobRecord) -> bool:
    """Usage, history and the work at risk go by these. A new leader is told the words again."""
    lasting = (old.state, old.lost_at, old.is_cut_off, old.trials)
    return lasting != (noted.state, noted.lost_at, noted.is_cut_off, noted.trials)


def as_noted(record: JobRecord, noted: JobRecord) -> JobRecord:
    """With what the notes in `noted` say of the job as a whole."""
    return replace(
        record,
        state=noted.state,
        reason=noted.reason,
        reason_code=noted.reason_code,
        lost_at=noted.lost_at,
        is_cut_off=noted.is_cut_off,
    )


def _has_saved_its_end(record: JobRecord) -> bool:
    return record.saved is not None and record.saved.end is not None
