"""A controller without a broker keeps each job's line itself, in a copy of the record that is ahead.

Hosts keep that copy and list it in their reports, so any later controller can hand it to the ledger. It is
sealed, or a host could name itself as any lost job's trial. See journal/trials.md.
"""

import hmac

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.model import line
from tidepool.model.host_messages import Ahead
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
        return line.with_trial(record, trial, action.draft, wall - action.draft_age)
    return line.without_top(record)


def sealed(record: JobRecord, key: str) -> Ahead:
    encoded = msgspec.msgpack.encode(record)
    return Ahead(encoded, _mac(encoded, key))


def is_sealed(ahead: Ahead, key: str) -> bool:
    return bool(key) and hmac.compare_digest(ahead.mac.encode(), _mac(ahead.encoded, key).encode())


def _mac(encoded: bytes, key: str) -> str:
    return blake3(encoded, key=blake3(key.encode()).digest()).hexdigest(16)
