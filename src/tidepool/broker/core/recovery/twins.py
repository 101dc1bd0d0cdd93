"""What a given-up broker had committed of a job that has another history here comes back as a new job.

One id cannot have two outputs, and either may have been read. The twin's files stay where they are.
"""

from collections.abc import Callable, Iterator

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.task_sets import set_of, to_bitmap
from tidepool.broker.core.schema import Submission, Table
from tidepool.model.ids import JobId
from tidepool.model.job import FINAL_STATES, Head, JobRecord, JobState, Stream
from tidepool.model.reasons import Reason
from tidepool.model.views import InstanceView

_encode = msgspec.msgpack.encode
_decode_history = msgspec.msgpack.Decoder(list[InstanceView]).decode


def leads_to(record: JobRecord, history: bytes | None, later: JobRecord, later_history: bytes | None) -> bool:
    """Whether its output is known to be the start of the other's, as when one instance committed both."""
    edges = {Head(), *(head for gap in later.gaps for head in (gap.before, gap.after))}
    if all(record.output.head(each) in (*edges, later.output.head(each)) for each in Stream):
        return True
    if not (history and later_history and record.saved) or record.saved.output:
        return False
    saved, last = record.saved.checkpoint, later.checkpoint
    if any(record.output.head(each).length > later.output.head(each).length for each in Stream):
        return False
    starts = [(each.host, each.started_at) for each in _decode_history(history) if each.epoch == saved.epoch]
    reached = last.number if last and last.epoch == saved.epoch else 0
    return any(
        (each.host, each.started_at) in starts and max(reached, each.saved_checkpoint) >= saved.number
        for each in _decode_history(later_history)
        if each.epoch == saved.epoch
    )


def starts_in(history: bytes | None) -> set[tuple[int, str, float]]:
    return {
        (each.epoch, each.host, each.started_at) for each in (_decode_history(history) if history else ())
    }


def name_of(record: JobRecord) -> str:
    """In the table of twins. Two disks with the same history make one twin."""
    return f"{record.files_under}/{blake3(_encode((record.output, record.results))).hexdigest(16)}"


def rows_of_twin(
    number: int,
    submission: Submission,
    records: dict[int, JobRecord],
    rows: dict[str, bytes],
    keep: Callable[[JobRecord, JobId], dict[str, bytes | None]],
) -> Iterator[dict[str, bytes | None]]:
    """It is over, and stands for no other job. Its own row comes last. `keep` gives it a checkpoint."""
    spec = submission.spec
    only = to_bitmap(set_of(records), spec.array) if spec.array else None
    origins = {task: origin for task, origin in submission.origins.items() if task in records}
    twin = replace(submission, key=None, only=only, origins=origins, rerun_of=None, reruns=(), sweep=None)
    family = Family.of(number, replace(twin, is_waiting=False, held_for=None))
    for task, record in records.items():
        job, has_ended = family.job_id(task), record.state in FINAL_STATES
        why = f"this is job {record.id} as it was on a broker that had been given up"
        why += f": {record.reason}" if has_ended and record.reason else ""
        state = record.state if has_ended else JobState.CANCELLED
        new = transitions.closed(record, state, why, code=record.reason_code)
        if not has_ended:
            new = replace(new, reason_code=Reason.LEDGER_RECOVERED)
        new = replace(
            new, id=job, twin_of=record.files_under, saved=None, holders=(), former_holders=(), export=None
        )
        if kept := keep(record, job):
            new = replace(new, saved=record.saved)
        yield kept | {
            Table.JOB.key(job): _encode(new),
            Table.HISTORY.key(job): rows.get(Table.HISTORY.key(record.id)),
            Table.TWIN.key(name_of(record)): _encode(job),
        }
    yield {Table.SUBMISSION.key(str(number)): _encode(family.submission)}
