"""A folder that was restored, and used with no controller, may be a rehearsal's or the real pool's.

Nothing in it says which. So it is only merged, which adds what it has and deletes nothing on its word.
Its cancellations of older jobs wait for the controllers, which may know. See journal/bugs/11044-*.
"""

from msgspec import json
from msgspec.msgpack import encode
from msgspec.structs import replace

from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.recovery import cancellations
from tidepool.broker.core.schema import ONLY, Appointment, Dataset, Doubt, LedgerRows, Table
from tidepool.broker.ledger.interface import Record
from tidepool.model.ids import JobId, submission_of
from tidepool.model.revocations import Revocation, Revoked


def awaits_a_controller(records: list[Record]) -> bool:
    """Since it was restored or recovered."""
    rows = LedgerRows(records)
    generations = (each.generation for _, each in rows.rows(Table.POSTING, Appointment))
    return bool(floor := rows.floors().generation) and all(each <= floor for each in generations)


def may_be_a_rehearsal(records: list[Record], backup: list[Record]) -> bool:
    rows = LedgerRows(records)
    is_restored_since = rows.floors().skip and rows.floors().sequence > LedgerRows(backup).floors().sequence
    was_used = not (rows.row(Table.DOUBT, ONLY, Doubt) or Doubt()).review or _own_cancellations(rows)
    return bool(is_restored_since and was_used and awaits_a_controller(records))


def without_cancellations(records: list[Record], ours: list[Record]) -> tuple[list[Record], list[JobId]]:
    """Without all word of the jobs of `ours` that it has cancelled, and then those jobs."""
    rows, ledger = LedgerRows(records), dict(records)
    here, there = StoredJobs(LedgerRows(ours)), StoredJobs(rows)
    jobs = {key: job for key, job in _own_cancellations(rows).items() if here.submission(_number(job))}
    numbers = set(map(_number, jobs.values()))
    for volume in set(filter(None, map(there.volume_of_single, numbers))):
        del ledger[volume.key]
        ledger.update(rows_in(volume))
    for key in (*jobs, *(Table.SUBMISSION.key(str(number)) for number in numbers)):
        ledger.pop(key, None)
    return list(ledger.items()), list(jobs.values())


def withdrawn_datasets(records: list[Record]) -> list[str]:
    """Since its restore. That word is followed, as it may be real, and to share again is easy."""
    rows = LedgerRows(records)
    own = (each for _, each in rows.rows(Table.REVOCATION, Revocation) if each.number > rows.floors().version)
    datasets = (json.decode(each.name, type=Dataset) for each in own if each.is_of_a_dataset)
    return sorted({each.full_name for each in datasets if not each.group})


def with_unsure_cancellations(records: list[Record], jobs: dict[JobId, float]) -> list[Record]:
    """For the review of a ledger that has just been recovered."""
    doubt = LedgerRows(records).row(Table.DOUBT, ONLY, Doubt)
    assert doubt and doubt.review
    review = replace(doubt.review, unsure=doubt.review.unsure | jobs)
    return list((dict(records) | {Table.DOUBT.key(ONLY): encode(replace(doubt, review=review))}).items())


def _own_cancellations(rows: LedgerRows) -> dict[str, JobId]:
    """Those since its restore, by their keys. Revocations' numbers have the same floor as versions."""
    return {
        Table.REVOCATION.key(name): cancellations.parse(each.name)[1]
        for name, each in rows.rows(Table.REVOCATION, Revocation)
        if each.kind is Revoked.JOB and each.number > rows.floors().version
    }


def _number(job: JobId) -> int:
    return int(submission_of(job))
