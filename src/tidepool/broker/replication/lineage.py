"""Whether one ledger has another's writes, and when one that was set aside must be taken back. No I/O.

A ledger in doubt takes no jobs. So one that halted in doubt may give way to any that went on from the last
write at which it was believed. Each such change adds a believed write, so none is ever undone.
"""

from collections.abc import Iterable, Mapping
from typing import TypeAlias

import msgspec

from tidepool.broker.core.schema import ONLY, Doubt, Table
from tidepool.broker.ledger.checksum import terms, with_checksum
from tidepool.broker.ledger.interface import Record

HALT = Table.HALT.key(ONLY)
_BELIEVED = "believed"  # it means nothing once the ledger has been witnessed

Write: TypeAlias = tuple[str, int]  # the key of its term, and its sequence


def last_write(records: Iterable[Record]) -> Write:
    return max(terms(records).items(), key=lambda each: each[1], default=("", 0))


def has(records: Iterable[Record], write: Write) -> bool:
    return terms(records).get(write[0], 0) >= write[1]


def last_believed(records: Mapping[str, bytes]) -> Write:
    doubt = records.get(Table.DOUBT.key(ONLY))
    if doubt and msgspec.msgpack.decode(doubt, type=Doubt).unwitnessed and _BELIEVED in records:
        return msgspec.msgpack.decode(records[_BELIEVED], type=tuple[str, int])
    return last_write(records.items())


def before_doubt(records: list[Record], *, is_from_sqlite: bool) -> dict[str, bytes]:
    """To write with a new generation's copy. A lone broker doubts its ledger without keeping this up."""
    believed = last_write(records) if is_from_sqlite else last_believed(dict(records))
    return {_BELIEVED: msgspec.msgpack.encode(believed)} if records else {}


def halted_after(records: list[Record]) -> Write | None:
    return last_believed(held) if HALT in (held := dict(records)) else None


def supersedes(newer: list[Record], records: list[Record]) -> bool:
    believed = halted_after(records)
    return believed is not None and has(newer, believed) and not has(records, last_believed(dict(newer)))


def give_way(records: list[Record], newer: list[Record]) -> list[Record]:
    """A ledger in doubt does take revocations, and those were acknowledged."""
    taken, tables = dict(newer), (Table.WITHDRAWAL.key(""), Table.OWED.key(""))
    for key, value in records:
        if key.startswith(tables) and Table.WITHDRAWAL.key(number := key.partition("/")[2]) not in taken:
            taken[Table.OWED.key(number)] = value
    return with_checksum(taken.items())
