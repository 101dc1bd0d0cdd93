"""An administrator's acceptance of a ledger that has lost writes (rule 15). It runs while no broker leads.

The lost writes may have issued ids, generations, epochs and versions, so each of these skips far ahead.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts.storage import LOST_JOBS, LOST_UPLOADS, UPLOAD_COUNTER
from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.outbox import REVOCATION_COUNTER
from tidepool.broker.core.schema import (
    MAX_REPORTED_BYTES,
    ONLY,
    Floors,
    Halt,
    LedgerRows,
    SkippedNumbers,
    Submission,
    Table,
)
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import submission_of
from tidepool.model.job import EPOCHS_PER_ERA, FINAL_STATES, SEQUENCES_PER_ERA, JobRecord, JobState
from tidepool.model.reasons import Reason

# Each recovery opens an era. The era is read off the highest sequence seen, a witness's included, so it rises
# even if the ledger has lost an earlier recovery too.
NUMBERS_PER_ERA = 10**9
# Each counter, and the name under which the numbers that it passes over are noted.
LOST = {SUBMISSION_COUNTER: LOST_JOBS, UPLOAD_COUNTER: LOST_UPLOADS, REVOCATION_COUNTER: "lost-revocation"}
RECORDS_PER_BATCH = (900 << 10) // MAX_REPORTED_BYTES


def recover(
    pairs: Iterable[tuple[str, bytes]], *, even_if_running: bool = False
) -> list[dict[str, bytes | None]]:
    """Batches to commit in order. Only the last lifts the halt, so a recovery can be repeated."""
    ledger = LedgerRows(pairs)
    halt = ledger.row(Table.HALT, ONLY, Halt)
    if halt is None and not even_if_running:
        raise TidepoolError(Code.CONFLICT, "The broker has not halted, so there is nothing to recover.")
    shown = halt.shown_sequence if halt else 0
    sequences = (sequence for _, sequence in ledger.rows(Table.TERM, int))
    era = max(shown, ledger.floors().sequence, *sequences) // SEQUENCES_PER_ERA + 1
    floors = Floors(
        era * SEQUENCES_PER_ERA, era * NUMBERS_PER_ERA, era * EPOCHS_PER_ERA, era * NUMBERS_PER_ERA
    )
    rows = _job_rows(ledger, floors)
    batches = [
        dict(rows[start : start + RECORDS_PER_BATCH]) for start in range(0, len(rows), RECORDS_PER_BATCH)
    ]
    return [*batches, _last_batch(ledger, floors, era)]


def _job_rows(ledger: LedgerRows, floors: Floors) -> list[tuple[str, bytes | None]]:
    rows: list[tuple[str, bytes | None]] = []
    decode = msgspec.msgpack.Decoder(JobRecord | None).decode
    for job, value in ledger.raw(Table.JOB).items():
        record: JobRecord | None = decode(value)
        if record and not record.is_settled:
            if record.state is not JobState.HELD and record.state not in FINAL_STATES:
                submission = ledger.row(Table.SUBMISSION, submission_of(job), Submission)
                is_waiting = submission and submission.is_waiting
                state = JobState.QUEUED if is_waiting else transitions.waiting_state(record)
                record = transitions.closed(
                    record, state, transitions.RECOVERED, code=Reason.LEDGER_RECOVERED
                )
            record = replace(record, version=floors.version, last_epoch=floors.epoch)
            rows.append((Table.JOB.key(job), msgspec.msgpack.encode(record)))
    return rows


def _last_batch(ledger: LedgerRows, floors: Floors, era: int) -> dict[str, bytes | None]:
    batch = {Table.HALT.key(ONLY): None, Table.FLOORS.key(ONLY): msgspec.msgpack.encode(floors)}
    skipped, step = SkippedNumbers(ledger), era * NUMBERS_PER_ERA
    for counter, lost in LOST.items():
        last = ledger.row(Table.COUNTER, counter, int) or 0
        # Revocations are compared by age, so those of a later era are higher, whichever ledger it began from.
        new = max(last, step) if counter == REVOCATION_COUNTER else last + step
        batch[Table.COUNTER.key(counter)] = msgspec.msgpack.encode(new)
        batch.update(skipped.widen(counter, last, new))
        batch.update(skipped.add(lost, last, new))
    return batch
