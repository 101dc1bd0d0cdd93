"""A ledger that lacks some of its files is merged, even into one that it went on from.

Its unfinished jobs then have no other history, only a longer one, so their records replace the older ones.
"""

from msgspec.msgpack import encode

from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.ledger.interface import Record
from tidepool.broker.replication.lineage import has, last_write
from tidepool.model.job import FINAL_STATES, JobRecord


def later_saves(ours: list[Record], theirs: list[Record]) -> dict[str, bytes | None]:
    """The writes. A job that depends on more than its record and history is left to the merge."""
    our_rows, their_rows = LedgerRows(ours), LedgerRows(theirs)
    has_merged_more = our_rows.raw(Table.MERGED).keys() - their_rows.raw(Table.MERGED).keys()
    if has_merged_more or our_rows.floors() != their_rows.floors() or not has(theirs, last_write(ours)):
        return {}
    here, there, writes = StoredJobs(our_rows), StoredJobs(their_rows), dict[str, bytes | None]()
    members = set(our_rows.raw(Table.MEMBER))
    for number in there.numbers():
        volume = here.volume_of_single(number)
        if (volume and volume.state in FINAL_STATES) or not (our := here.family(number)):
            continue
        if our.submission.is_waiting:
            continue
        rows = here.rows(number) | there.rows(number)
        for task, later in there.records(number).items():
            if not (isinstance(later, JobRecord) and later.saved) or later.state in FINAL_STATES:
                continue
            if our.state_of(task) in (None, *FINAL_STATES) or later == our.records.get(task):
                continue
            if later.export or Table.KEPT.key(later.id) in rows or not members.issuperset(later.holders):
                continue
            if volume and volume.key not in writes:
                writes |= {volume.key: None, **dict(rows_in(volume))}
            history = Table.HISTORY.key(later.id)
            writes |= {Table.JOB.key(later.id): encode(later), history: rows.get(history)}
    return writes
