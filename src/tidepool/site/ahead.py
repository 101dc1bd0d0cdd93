"""A controller without a broker keeps each job's line itself, in a copy of the record that is ahead.

Hosts keep that copy and list it in their reports, so any later controller can hand it to the ledger. It is
sealed, or a host could name itself as any lost job's trial. See journal/trials.md.
"""

from msgspec.structs import replace

from tidepool.model import line
from tidepool.model.job import JobRecord, Placement
from tidepool.model.site_messages import Action, Claim, Note, Skip


def needs_no_ledger(action: Action) -> bool:
    return (
        isinstance(action, Skip)
        or (isinstance(action, Claim) and action.on_trial)
        or (isinstance(action, Note) and action.void_trial)
    )


def changed(record: JobRecord, action: Action, author: int, wall: float) -> JobRecord:
    """As the ledger would have changed its line."""
    if isinstance(action, Skip) and action.keeps_draft:
        return line.with_skipped(record, action.checkpoint)
    if isinstance(action, Skip):
        at = None if action.age is None else wall - action.age
        return line.with_draft(record, action.checkpoint, at, action.proposal)
    if isinstance(action, Claim):
        epoch = line.next_lent_epoch(record, author)
        assert epoch is not None, record.id
        trial = replace(action.trial(Placement(action.host, action.ticket, epoch)), started_at=wall)
        return line.with_trial(record, trial, action.draft, wall - action.draft_age, action.keeps_draft)
    return line.without_top(record)
