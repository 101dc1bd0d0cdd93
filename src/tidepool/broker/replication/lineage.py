"""Whether one ledger has another's writes, and when one that was set aside must be taken back. No I/O.

A ledger in doubt takes no jobs. So one that halted in doubt may give way to any that went on from the last
write at which it was believed. So may one that was believed, if it has only kept its books since it was
founded. Each such change adds a believed write, so none is ever undone.
"""

from collections.abc import Iterable, Mapping
from typing import TypeAlias

import msgspec

from tidepool.broker.core.accounts.audit import pages_to_add
from tidepool.broker.core.schema import ONLY, Appointment, Doubt, LedgerRows, Table
from tidepool.broker.ledger.checksum import KEY, Checksum, terms, with_checksum
from tidepool.broker.ledger.cold import files_in, without_files
from tidepool.broker.ledger.interface import Record

HALT = Table.HALT.key(ONLY)
_BELIEVED = "believed"  # it means nothing once the ledger has been witnessed
_FOUNDED = "founded"  # a write, and a hash of the ledger's substance as it was then
# What a leader writes by itself, with no user and no job. Any other record is substance.
_BOOKS = {KEY, _BELIEVED, _FOUNDED, Table.TERM, Table.HALT, Table.DOUBT, Table.POSTING, Table.ATTENDANCE}
_BOOKS |= {Table.OFFER, Table.CARDS, Table.LEVEL}
_BOOKS |= {Table.TAB, Table.USAGE, Table.GIVEN_UP, Table.AUDIT, Table.UNVOUCHED, Table.JOINS}

Write: TypeAlias = tuple[str, int]  # the key of its term, and its sequence


def last_write(records: Iterable[Record]) -> Write:
    return max(terms(records).items(), key=lambda each: each[1], default=("", 0))


def has(records: Iterable[Record], write: Write) -> bool:
    return terms(records).get(write[0], 0) >= write[1]


def parted_at(one: Iterable[Record], other: Iterable[Record]) -> int:
    """The sequence of the last write that both have."""
    ours, theirs = terms(one), terms(other)
    return max((min(ours[term], theirs[term]) for term in ours.keys() & theirs.keys()), default=0)


def last_believed(records: Mapping[str, bytes]) -> Write:
    doubt = records.get(Table.DOUBT.key(ONLY))
    if doubt and msgspec.msgpack.decode(doubt, type=Doubt).unwitnessed and _BELIEVED in records:
        return msgspec.msgpack.decode(records[_BELIEVED], type=tuple[str, int])
    return last_write(records.items())


def before_doubt(records: list[Record], *, is_from_sqlite: bool) -> dict[str, bytes]:
    """To write with a new generation's copy. A lone broker doubts its ledger without keeping this up."""
    believed = last_write(records) if is_from_sqlite else last_believed(dict(records))
    return {_BELIEVED: msgspec.msgpack.encode(believed)} if records else {}


def note_substance(records: list[Record], founded: Iterable[Record]) -> dict[str, bytes]:
    """Likewise, given that copy. One that has gained nothing since an earlier founding counts from that."""
    return _substance_at(_idle_since(records) or last_write(records), founded) if records else {}


def halted_after(records: list[Record]) -> Write | None:
    """The write that another ledger must have, to take its place."""
    if HALT not in (held := dict(records)):
        return None
    return min(filter(None, (last_believed(held), _idle_since(records))), key=lambda write: write[1])


def is_idle(records: list[Record]) -> bool:
    """Whether it has only kept its books since it was founded."""
    return _idle_since(records) is not None


def has_diverged(records: list[Record], other: list[Record]) -> bool:
    """Whether it has taken work that the other lacks. Then it cannot give way, but can take in its jobs."""
    return (idle_since := _idle_since(records)) is None or not has(other, idle_since)


def supersedes(newer: list[Record], records: list[Record]) -> bool:
    if (needed := halted_after(records)) is None or not has(newer, needed):
        return False
    # Once it was believed, it may have had cold files deleted that it knew nothing of.
    has_files = has(newer, last_believed(dict(records))) or files_in(newer) <= files_in(records)
    return has_files and not has(records, last_believed(dict(newer)))


def give_way(records: list[Record], newer: list[Record]) -> list[Record]:
    """A ledger in doubt does take revocations, and those were acknowledged."""
    taken, tables = dict(newer), (Table.REVOCATION.key(""), Table.OWED.key(""))
    for key, value in records:
        if key.startswith(tables) and Table.REVOCATION.key(number := key.partition("/")[2]) not in taken:
            taken[Table.OWED.key(number)] = value
    taken |= pages_to_add(LedgerRows(without_files(newer)), LedgerRows(without_files(records)))
    if (idle_since := _idle_since(records)) and has(newer, idle_since):
        taken |= _promises(records, taken)
    return with_checksum((taken | _substance_at(last_write(newer), taken.items())).items())


def _promises(idle: list[Record], taken: Mapping[str, bytes]) -> dict[str, bytes]:
    """Its stamps prove no loss, so they must not halt its successor. Hosts remember its appointments."""
    ours = terms(taken.items())
    kept = {key: msgspec.msgpack.encode(last) for key, last in terms(idle).items() if last > ours.get(key, 0)}
    appointment = msgspec.msgpack.Decoder(Appointment).decode
    for key, value in idle:
        if key.startswith(Table.POSTING.key("")) and (
            appointment(value).generation >= appointment(taken.get(key, value)).generation
        ):
            kept[key] = value
    return kept


def _idle_since(records: list[Record]) -> Write | None:
    if noted := dict(records).get(_FOUNDED):
        write, substance = msgspec.msgpack.decode(noted, type=tuple[Write, bytes])
        if substance == _substance(records):
            return write
    return None


def _substance_at(write: Write, records: Iterable[Record]) -> dict[str, bytes]:
    return {_FOUNDED: msgspec.msgpack.encode((write, _substance(records)))}


def _substance(records: Iterable[Record]) -> bytes:
    return Checksum(each for each in records if each[0].partition("/")[0] not in _BOOKS).encode()
