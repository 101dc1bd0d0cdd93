"""What the end of an instance means for its job (rule 12, and "Ends and limits" in docs/jobs.md)."""

from collections.abc import Sequence
from enum import Enum, auto

from msgspec.structs import replace

from tidepool.model.growth import size_passed
from tidepool.model.ids import HostName
from tidepool.model.job import Cause, Ending, JobRecord, Outcome, ResourceUse
from tidepool.model.reasons import ON_ORDER, Reason
from tidepool.model.site_messages import End
from tidepool.model.units import format_duration, format_size

OWN_FAILURES = (Cause.EXITED, Cause.MISSING_RESULT, Cause.KILLED, Cause.CANNOT_START)  # or a host's
MAX_FAULTS = 3  # kills, or else failed starts, with no save between them
SLOW_START_SECONDS = 10.0
ROUNDING_SECONDS = 0.5  # between a host's sum of the time that a job has run, and the ledger's
RAISED_LIMIT = Outcome(
    Cause.LOST, detail="its host stopped it at a limit that had been raised", detail_code=Reason.RESIZED
)


class Verdict(Enum):
    SUCCEED = auto()
    FAIL = auto()
    RETRY = auto()
    HOLD = auto()
    BLAME_HOST = auto()
    RESTORE = auto()


def is_under_time_limit(
    record: JobRecord, outcome: Outcome | None, ran_seconds: float, use: ResourceUse | None
) -> bool:
    """Whether its host stopped it at a limit that an edit had raised (rule 20)."""
    if outcome is None or outcome.cause is not Cause.TIME_LIMIT or (record.saved and record.saved.end):
        return False
    ran = record.ran_seconds + ran_seconds - (record.use or ResourceUse()).joined(use).shared_seconds
    return record.time_limit is None or ran + ROUNDING_SECONDS < record.time_limit


def by_the_ledger(record: JobRecord, end: End) -> End:
    """A limit that is no longer the job's only cost it an instance."""
    outcome, use = end.ending.outcome, end.ending.use
    is_within = (size := size_passed(outcome)) and 0 < outcome.used <= getattr(record.needs, size)
    if is_within or is_under_time_limit(record, outcome, end.ran_seconds, use):
        return replace(end, ending=Ending(RAISED_LIMIT, use=use))
    return end


def judge(
    record: JobRecord, end: End, retries: int, host: HostName, killed_on: Sequence[HostName]
) -> Verdict:
    outcome = end.ending.outcome
    end_is_saved = record.saved is not None and record.saved.end is not None
    failure = Verdict.RETRY if record.failures < retries and not end_is_saved else Verdict.FAIL
    if outcome.is_of_leftovers:
        return Verdict.FAIL
    if end.doubted and outcome.cause in OWN_FAILURES and not end_is_saved and not outcome.is_success:
        return Verdict.BLAME_HOST
    match outcome.cause:
        case Cause.EXITED:
            return Verdict.SUCCEED if outcome.exit_code == 0 else failure
        case Cause.MISSING_RESULT | Cause.TIME_LIMIT | Cause.BAD_INPUTS:
            return Verdict.FAIL
        case Cause.MEMORY_LIMIT | Cause.DISK_LIMIT | Cause.TOO_LARGE | Cause.OVER_QUOTA:
            return Verdict.HOLD
        case Cause.KILLED | Cause.CANNOT_START:
            is_kill = outcome.cause is Cause.KILLED
            killed_elsewhere = is_kill and any(other != host for other in killed_on)
            failed_starts = record.failed_starts if record.faults else ()
            repeats = killed_elsewhere or len(killed_on if is_kill else failed_starts) + 1 >= MAX_FAULTS
            return failure if repeats or end.last_resort else Verdict.BLAME_HOST
        case Cause.LOST | Cause.HOST_FAULT | Cause.NO_ROOM | Cause.BAD_COPY | Cause.CANNOT_RESTORE:
            return Verdict.RESTORE


def seconds_to_get_past(end: End, record: JobRecord) -> float:
    """For the next instance. An exit may follow a step, or a time since the start. A kill follows neither."""
    outcome = end.ending.outcome
    # A failed start must not keep in mind a kill that the next save would have cleared.
    follows_kill = outcome.is_failed_start and bool(record.faults) and not record.faults_until
    return 0.0 if outcome.cause is Cause.KILLED or follows_kill else 2 * end.ran_seconds + SLOW_START_SECONDS


def describe(outcome: Outcome, record: JobRecord) -> str:
    words = _words(outcome, record)
    return f"{words}: {outcome.detail}" if outcome.detail else words


def remedy(outcome: Outcome, record: JobRecord) -> str:
    """For a cause that holds the job. The vault's refusals bring their own, which may not be a quota."""
    cause = outcome.cause
    if cause is Cause.OVER_QUOTA:
        first = "Then" if outcome.detail else "Remove old jobs or ask for a larger quota, then"
        return f"{first} run `tidepool release {record.id}`."
    if cause is Cause.TOO_LARGE:
        return "That limit cannot be raised. Have the job keep fewer or smaller files, and submit it again."
    flag = "--memory" if cause is Cause.MEMORY_LIMIT else "--disk"
    return f"Give it more with `tidepool release {record.id} {flag} SIZE`."


def _words(outcome: Outcome, record: JobRecord) -> str:
    match outcome.cause:
        case Cause.EXITED if outcome.is_of_leftovers:
            return "its command left processes running"
        case Cause.EXITED:
            return f"exited with code {outcome.shown_code}"
        case Cause.MISSING_RESULT:
            return "a declared result is missing"
        case Cause.BAD_INPUTS:
            return "it could not be given its inputs"
        case Cause.TIME_LIMIT:
            return f"reached its time limit of {format_duration(record.time_limit or 0)}"
        case Cause.MEMORY_LIMIT:
            return f"passed its memory limit of {format_size(record.needs.memory)}"
        case Cause.DISK_LIMIT:
            return f"passed its disk limit of {format_size(record.needs.disk)}"
        case Cause.TOO_LARGE:
            return "its files passed a limit of the pool"
        case Cause.OVER_QUOTA:
            return "its files were refused" if outcome.detail else "passed its owner's quota"
        case Cause.KILLED:
            return "was killed"
        case Cause.CANNOT_START:
            return "could not start"
        case Cause.LOST if outcome.detail_code == ON_ORDER:
            return "was stopped"
        case Cause.LOST if outcome.detail_code == Reason.RESIZED:
            return "was moved"
        case Cause.LOST if outcome.signal_after or outcome.footprint:
            return "was started again"
        case Cause.LOST:
            return "lost its host"
        case Cause.HOST_FAULT:
            return "its host had a fault"
        case Cause.NO_ROOM:
            return "its host had no room"
        case Cause.BAD_COPY:
            return "its copy of the checkpoint failed verification"
        case Cause.CANNOT_RESTORE:
            return "its snapshot could not be restored"
