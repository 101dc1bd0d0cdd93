"""What the leader needs of a ledger. Keys and values mean nothing here."""

from collections.abc import AsyncIterator, Iterable, Iterator, Mapping
from typing import NoReturn, Protocol, TypeAlias

Record: TypeAlias = tuple[str, bytes]
Writes: TypeAlias = Mapping[str, bytes | None]  # None deletes

# A write is full once it has passed either of these.
WRITE_RECORDS = 1_000
WRITE_BYTES = 1 << 20


class TermLost(Exception):
    """The term is over, or may be. A write that raised this was applied whole or not at all."""


class LedgerDamaged(Exception):
    """What was read is not what was written."""


class Term(Protocol):
    """The sole right to write. Every method raises `TermLost` once another term has begun."""

    id: str
    gather_seconds: float  # how long it is worth waiting for more callers to share a commit

    async def write(self, writes: Writes) -> None:
        """Apply all of these once, durably. One call at a time; none after a failure."""

    async def stage(self, writes: Writes) -> bool:
        """As `write`, but it is sure to make durable only what was staged before. True if these are too."""

    async def settle(self) -> None:
        """Make durable what was staged. It does not confirm the term."""

    async def confirm(self) -> None:
        """Return only if no later term had begun when this was called. It also does as `settle`."""

    def pages(self) -> AsyncIterator[list[Record]]:
        """Every record, in the order of the keys."""

    async def hold(self) -> NoReturn:
        """Keep rivals from taking over, for as long as this runs."""


class Ledger(Protocol):
    async def vacancy(self) -> None:
        """Wait until nobody seems to hold the term. Being wrong costs time, never safety."""

    async def take(self) -> Term:
        """Begin a new term, and so end the last one. Raises `TermLost` if a rival was quicker."""


def decode_key(key: bytes) -> str:
    try:
        return key.decode()
    except UnicodeDecodeError:
        raise LedgerDamaged("a key is not text") from None


async def read_all(term: Term) -> list[Record]:
    return [record async for page in term.pages() for record in page]


def split_writes(records: Iterable[Record]) -> Iterator[Writes]:
    """For copying a ledger, where the writes need not be one."""
    writes: dict[str, bytes] = {}
    size = 0
    for key, value in records:
        writes[key] = value
        size += len(value)
        if len(writes) >= WRITE_RECORDS or size >= WRITE_BYTES:
            yield writes
            writes, size = {}, 0
    if writes:
        yield writes
