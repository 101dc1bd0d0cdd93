"""One checksum over the whole ledger, rewritten by every write. Neither etcd nor SQLite checks what it reads.

It is the sum of a hash of each record. So a write adjusts it by the records that it touches, and it shows a
record that has changed, vanished or come back. Releases before 0.4.0 do not keep it up. Their terms are known
by their ids, and after one of those the ledger is taken as it is found.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import NoReturn

import msgspec
from blake3 import blake3

from tidepool.broker.ledger.interface import LedgerDamaged, Record, Term, Writes, read_all

KEY = "checksum"
_TERMS = "term/"  # every leader adds one such record, which holds its last sequence
_UNCHECKED_TERM_KEY_LENGTH = len(_TERMS) + 16
_MODULUS = 1 << 128


class Checksum:
    def __init__(self, records: Iterable[Record]) -> None:
        hashes = [(key, _hash(key, value)) for key, value in records if key != KEY]
        self._hashes = dict(hashes)
        self._sum = sum(each for _, each in hashes)  # a record that is read twice counts twice
        self._terms = sum(key.startswith(_TERMS) for key in self._hashes)

    def apply(self, writes: Writes) -> None:
        for key, value in writes.items():
            if key.startswith(_TERMS):
                self._terms += (value is not None) - (key in self._hashes)
            self._sum -= self._hashes.pop(key, 0)
            if value is not None:
                self._hashes[key] = _hash(key, value)
                self._sum += self._hashes[key]

    def encode(self) -> bytes:
        return (self._sum % _MODULUS).to_bytes(16) + self._terms.to_bytes(8)


def verify(records: Sequence[Record]) -> Checksum:
    """Raises `LedgerDamaged`."""
    checksum = Checksum(records)
    stored = next((value for key, value in records if key == KEY), None)
    if stored != checksum.encode() and not _was_left_by_an_older_release(records, stored):
        raise LedgerDamaged("its records do not match their checksum")
    return checksum


def with_checksum(records: Iterable[Record]) -> list[Record]:
    """For records that were verified, and have been changed outside a term."""
    others = [record for record in records if record[0] != KEY]
    return [*others, (KEY, Checksum(others).encode())]


def position(records: Iterable[Record]) -> int:
    """The sequence of the last write."""
    return max(terms(records).values(), default=0)


def last_term_was_checked(records: Iterable[Record]) -> bool:
    last = terms(records)
    return bool(last) and len(max(last, key=last.__getitem__)) != _UNCHECKED_TERM_KEY_LENGTH


def checked_id(term: str) -> str:
    return f"{term}-checked"


class CheckedTerm:
    """Verifies what it reads, and keeps the checksum up. Read through it before writing through it."""

    def __init__(self, term: Term, verify: Callable[[list[Record]], Checksum] = verify) -> None:
        self._verify = verify
        self.id = checked_id(term.id)
        self.gather_seconds = term.gather_seconds
        self._term = term
        self._checksum: Checksum

    async def pages(self) -> AsyncIterator[list[Record]]:
        records = await read_all(self._term)
        self._checksum = await asyncio.to_thread(self._verify, records)
        yield [record for record in records if record[0] != KEY]

    async def write(self, writes: Writes) -> None:
        await self._term.write(self._summed(writes))

    async def stage(self, writes: Writes) -> bool:
        return await self._term.stage(self._summed(writes))

    async def settle(self) -> None:
        await self._term.settle()

    async def confirm(self) -> None:
        await self._term.confirm()

    async def hold(self) -> NoReturn:
        await self._term.hold()

    def _summed(self, writes: Writes) -> Writes:
        self._checksum.apply(writes)
        return {**writes, KEY: self._checksum.encode()}


def _hash(key: str, value: bytes) -> int:
    name = key.encode()
    return int.from_bytes(blake3(len(name).to_bytes(4) + name + value).digest(16))


def terms(records: Iterable[Record]) -> dict[str, int]:
    """The last sequence of each, by its key."""
    try:
        return {k: msgspec.msgpack.decode(v, type=int) for k, v in records if k.startswith(_TERMS)}
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise LedgerDamaged("a term's record cannot be read") from None


def _was_left_by_an_older_release(records: Sequence[Record], stored: bytes | None) -> bool:
    keys = terms(records)
    if stored is None:
        return all(len(key) == _UNCHECKED_TERM_KEY_LENGTH for key in keys)
    return len(keys) > int.from_bytes(stored[16:]) and not last_term_was_checked(records)
