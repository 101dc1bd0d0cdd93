"""Keeps the records of finished jobs in the vault, so that etcd does not grow with them.

A cold file is one immutable blob of records. One write replaces them with a pointer, once every broker has
the file. A later write to such a key also marks its cold record void. In time one write puts back the rest of
such a file, and lets it go. So each key is in one file at most, and there is no crash case. Whoever reads or
writes through `ColdTerm` sees none of this. See journal/leader-at-scale.md.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from math import inf
from operator import itemgetter
from typing import NoReturn, Protocol, TypeAlias

import msgspec

from tidepool.broker.ledger.interface import LedgerDamaged, Record, Term, Writes, read_all
from tidepool.broker.tasks import until
from tidepool.files import blobs
from tidepool.model.errors import TidepoolError

FILE_BYTES, FILE_RECORDS = 1 << 20, 4_000  # a file is full at either
ROUND_SECONDS = 5.0
THAW_SECONDS = 30.0  # so that removing old jobs one by one does not rewrite a file for each
KEPT_SECONDS = 600.0  # after a file is let go, for a backup that has just read its pointer
KEYS_A_TURN, TURN_SECONDS = 1_000, 0.1
LIVE_KEYS_A_SECOND = 2_000  # looking at them again is mostly in vain, so rounds are rarer in a large pool
READS_AT_ONCE = 8

_POINTER, _VOID = "cold/", "void/"
_FORMAT, _PLAIN, _WITH_FILES = "format", b"1", b"2"  # so that nothing takes a part of the ledger for all

Read: TypeAlias = Callable[[str], Awaitable[bytes]]  # a file's blob, by the file's name
_decode = msgspec.msgpack.Decoder(list[Record]).decode

log = logging.getLogger(__name__)


class FileUnreadable(LedgerDamaged):
    """The fault is the vault's, and not etcd's."""


class Store(Protocol):
    """A file's name is the ledger's sequence when it was made, a hyphen, and its blob's digest."""

    async def read(self, name: str) -> bytes: ...

    async def write(self, name: str, blob: bytes) -> None:
        """Returns once every broker has synced it."""

    def is_wanted(self) -> bool:
        """If not, the term keeps no copy of what it has written, and makes no files."""

    def is_ready(self) -> bool:
        """Whether every broker is there."""


class Leader(Protocol):
    def is_believed(self) -> bool: ...

    def is_dormant(self, key: str) -> bool:
        """Whether that record is unlikely to change again. Being wrong costs only time."""

    def ask_for_a_write(self) -> None: ...

    def sequence(self) -> int: ...


def without_files(records: Iterable[Record]) -> list[Record]:
    """The records that are in the ledger itself."""
    return [
        (key, _PLAIN if (key, value) == (_FORMAT, _WITH_FILES) else value)
        for key, value in records
        if not key.startswith((_POINTER, _VOID))
    ]


def files_in(records: list[Record]) -> set[str]:
    return set(_named(records, _POINTER))


async def whole(records: list[Record], read: Read) -> list[Record]:
    """As the ledger would be without cold files."""
    return await asyncio.to_thread(_merged, records, await _read_files(records, read))


async def readable_part(records: list[Record], read: Read) -> tuple[list[Record], int]:
    """Also the sequence of the latest file that `read` did not find, or else 0."""
    files, lost_until = dict[str, list[Record]](), 0
    for name in _named(records, _POINTER):
        try:
            files[name] = await _read_file(read, name)
        except TidepoolError:
            lost_until = max(lost_until, int(name.partition("-")[0]))
    return _merged(records, files), lost_until


class ColdTerm:
    """Read through it before writing through it."""

    def __init__(self, term: Term, store: Store) -> None:
        self.id, self.gather_seconds = term.id, term.gather_seconds
        self.settle, self.confirm = term.settle, term.confirm
        self._term = term
        self._store = store
        self._is_wanted = store.is_wanted()
        self._hot: dict[str, bytes] = {}
        self._file_of: dict[str, str] = {}
        self._sizes: Counter[str] = Counter()  # of each file, in records
        self._void: set[str] = set()
        self._kept_until: dict[str, float] = {}  # files with no pointer, on their way in or out
        self._others_kept_until = time.monotonic() + KEPT_SECONDS  # the last term may just have let them go
        self._step: Callable[[], Writes] | None = None  # for the next write to take along
        self._thawed_at = -inf
        self._live_keys = 0  # in the last round

    async def pages(self) -> AsyncIterator[list[Record]]:
        records = await read_all(self._term)
        try:
            files = await _read_files(records, self._store.read)
        except TidepoolError as error:
            raise FileUnreadable(f"Part of the ledger cannot be read from the vault. {error}") from None
        self._hot = dict(without_files(records)) if self._is_wanted else {}
        self._void = set(_named(records, _VOID))
        self._file_of = {key: name for name, file in files.items() for key, _ in file}
        self._sizes = Counter(self._file_of.values())
        yield _merged(records, files)

    async def write(self, writes: Writes) -> None:
        await self._term.write(self._translated(writes))

    async def stage(self, writes: Writes) -> bool:
        return await self._term.stage(self._translated(writes))

    async def hold(self) -> NoReturn:
        await self._term.hold()

    def has_let_go(self, name: str, sequence: int) -> bool:
        """Once true it stays true. A file from after `sequence` may be of a newer ledger than this."""
        kept_until = inf if name in self._sizes else self._kept_until.get(name, self._others_kept_until)
        return time.monotonic() >= kept_until and int(name.partition("-")[0]) < sequence

    async def keep_tending(self, leader: Leader) -> NoReturn:
        while True:
            await asyncio.sleep(max(ROUND_SECONDS, self._live_keys / LIVE_KEYS_A_SECOND))
            try:
                if leader.is_believed():
                    await self.tend(leader)
            except TidepoolError as error:
                log.warning("Finished jobs' records stay where they are for now: %s", error)

    async def tend(self, leader: Leader) -> None:
        self._kept_until = {name: end for name, end in self._kept_until.items() if end > time.monotonic()}
        voids = Counter(self._file_of[key] for key in self._void)
        for name, count in voids.most_common():
            if count == self._sizes[name] or time.monotonic() > self._thawed_at + THAW_SECONDS:
                self._thawed_at = self._thawed_at if count == self._sizes[name] else time.monotonic()
                await self._take(leader, partial(self._thaw, name, await _read_file(self._store.read, name)))
        async for records in self._full_files(leader):
            digest, blob = await asyncio.to_thread(blobs.encode, msgspec.msgpack.encode(records))
            self._kept_until[name := f"{leader.sequence()}-{digest}"] = inf
            try:
                await self._store.write(name, blob)
                await self._take(leader, partial(self._freeze, name, records))
            finally:
                self._kept_until[name] = time.monotonic() + KEPT_SECONDS

    async def _full_files(self, leader: Leader) -> AsyncIterator[list[Record]]:
        records, size, self._live_keys = list[Record](), 0, 0
        keys = list(self._hot) if self._is_wanted and self._store.is_ready() else []
        for count, key in enumerate(keys, start=1):
            if count % KEYS_A_TURN == 0:
                await asyncio.sleep(TURN_SECONDS)
            if key in self._hot and key not in self._file_of and leader.is_dormant(key):
                records.append((key, self._hot[key]))
                size += len(self._hot[key])
            else:
                self._live_keys += 1
            if size >= FILE_BYTES or len(records) >= FILE_RECORDS:
                yield records
                records, size = [], 0

    async def _take(self, leader: Leader, step: Callable[[], Writes]) -> None:
        leader.ask_for_a_write()
        self._step = step
        await until(lambda: self._step is None)

    def _translated(self, writes: Writes) -> Writes:
        step, self._step = self._step, None
        translated = {**(step() if step else {}), **writes}
        for key, value in writes.items():
            if value is None:
                self._hot.pop(key, None)
            elif self._is_wanted:
                self._hot[key] = value
            if key in self._file_of and key not in self._void:
                self._void.add(key)
                translated[_VOID + key] = b"1"
        return translated

    def _freeze(self, name: str, records: list[Record]) -> Writes:
        writes: dict[str, bytes | None] = {_POINTER + name: b"1", _FORMAT: _WITH_FILES}
        self._sizes[name] = len(records)
        for key, value in records:
            self._file_of[key] = name
            if self._hot.get(key) == value:
                del self._hot[key]
                writes[key] = None
            else:  # it changed while the file was on its way
                self._void.add(key)
                writes[_VOID + key] = b"1"
        return writes

    def _thaw(self, name: str, records: list[Record]) -> Writes:
        writes: dict[str, bytes | None] = {_POINTER + name: None}
        del self._sizes[name]
        self._kept_until[name] = time.monotonic() + KEPT_SECONDS
        for key, value in records:
            del self._file_of[key]
            if key in self._void:
                self._void.remove(key)
                writes[_VOID + key] = None
            else:
                writes[key] = self._hot[key] = value
        return writes


def _named(records: list[Record], prefix: str) -> list[str]:
    return [key.removeprefix(prefix) for key, _ in records if key.startswith(prefix)]


def _merged(records: list[Record], files: dict[str, list[Record]]) -> list[Record]:
    void = set(_named(records, _VOID))
    cold = [each for file in files.values() for each in file if each[0] not in void]
    return sorted(without_files(records) + cold, key=itemgetter(0))


async def _read_files(records: list[Record], read: Read) -> dict[str, list[Record]]:
    names, files = _named(records, _POINTER), dict[str, list[Record]]()
    for start in range(0, len(names), READS_AT_ONCE):
        some = names[start : start + READS_AT_ONCE]
        files.update(zip(some, await asyncio.gather(*(_read_file(read, name) for name in some)), strict=True))
    return files


async def _read_file(read: Read, name: str) -> list[Record]:
    return _decode(await asyncio.to_thread(blobs.decode, name.partition("-")[2], await read(name)))
