"""A folder that was restored, and used with no controller, may be a rehearsal's or the real pool's.

Nothing in it says which. So it is only merged, which adds what it has and deletes nothing on its word.
Its withdrawals of jobs and datasets wait for the controllers, which may know. See journal/bugs/11044-*.
"""

from pathlib import Path

from msgspec import json
from msgspec.msgpack import encode

from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.recovery import cancellations
from tidepool.broker.core.schema import ONLY, Appointment, Dataset, Doubt, LedgerRows, Table
from tidepool.broker.ledger.interface import Record
from tidepool.model.ids import JobId, submission_of
from tidepool.model.revocations import Revocation, Revoked, names_a_dataset


def awaits_a_controller(records: list[Record]) -> bool:
    """Since it was restored or recovered."""
    rows = LedgerRows(records)
    generations = (each.generation for _, each in rows.rows(Table.POSTING, Appointment))
    return bool(floor := rows.floors().generation) and all(each <= floor for each in generations)


def may_be_a_rehearsal(records: list[Record], backup: list[Record]) -> bool:
    rows = LedgerRows(records)
    is_another_restore = rows.floors().skip and rows.floors() != LedgerRows(backup).floors()
    was_used = not (rows.row(Table.DOUBT, ONLY, Doubt) or Doubt()).review or _own_cancellations(rows)
    return bool(is_another_restore and was_used and awaits_a_controller(records))


def without_withdrawals(records: list[Record], ours: list[Record]) -> tuple[list[Record], list[str]]:
    """Without all word of the datasets, and the jobs of `ours`, that it has withdrawn. And then those."""
    rows, ledger = LedgerRows(records), dict(records)
    here, there = StoredJobs(LedgerRows(ours)), StoredJobs(rows)
    jobs = {key: job for key, job in _own_cancellations(rows).items() if here.submission(_number(job))}
    datasets = {key: each.name for key, each in _own_revocations(rows).items() if each.is_of_a_dataset}
    numbers = set(map(_number, jobs.values()))
    for volume in set(filter(None, map(there.volume_of_single, numbers))):
        del ledger[volume.key]
        ledger.update(rows_in(volume))
    for key in (*jobs, *datasets, *(Table.SUBMISSION.key(str(number)) for number in numbers)):
        ledger.pop(key, None)
    return list(ledger.items()), [*jobs.values(), *datasets.values()]


def without_replacements(records: list[Record], ours: list[Record]) -> tuple[list[Record], list[str]]:
    """The datasets that it has put in the place of ours get other names, which are returned too."""
    rows, here, ledger, names = LedgerRows(records), LedgerRows(ours), dict(records), []
    for name, new in rows.rows(Table.DATASET, Dataset):
        old = here.row(Table.DATASET, name, Dataset)
        if old and old.number != new.number > rows.floors().version:
            del ledger[new.key]
            if new.bundle != old.bundle:
                aside = new.tightened(old).aside
                ledger[aside.key] = encode(aside)
                names.append(f"{name} as {aside.name}")
    return list(ledger.items()), names


def unsure_in(records: list[Record]) -> dict[str, float]:
    """What its own review has yet to settle."""
    review = (LedgerRows(records).row(Table.DOUBT, ONLY, Doubt) or Doubt()).review
    return review.unsure if review else {}


def warning_about(folder: Path, withdrawn: list[str]) -> str:
    jobs = [each for each in withdrawn if not names_a_dataset(each)]
    datasets = {json.decode(each, type=Dataset).full_name for each in withdrawn if names_a_dataset(each)}
    return (
        f"No controller has served {folder}, so it may be from a rehearsal. Unless the pool ran on after it, "
        "the jobs that were cancelled there are held, and the datasets that were withdrawn there stay so: "
        f"{', '.join([*jobs, *sorted(datasets)])}."
    )


def _own_revocations(rows: LedgerRows) -> dict[str, Revocation]:
    """Those since its restore, by their keys. Their numbers have the same floor as versions."""
    logged = rows.rows(Table.REVOCATION, Revocation)
    return {Table.REVOCATION.key(name): each for name, each in logged if each.number > rows.floors().version}


def _own_cancellations(rows: LedgerRows) -> dict[str, JobId]:
    own = _own_revocations(rows).items()
    return {key: cancellations.parse(each.name)[1] for key, each in own if each.kind is Revoked.JOB}


def _number(job: JobId) -> int:
    return int(submission_of(job))
