"""The audit log. An entry is in the same write as what it records, so neither is durable without the other.

Entries are stored in compressed pages. Only the last page changes, so the others go to cold files.
See journal/users-and-audit.md.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from itertools import islice

import msgspec
import zstandard
from msgspec import Struct

from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.access import THE_POOL, AuditEntry, AuditPage, AuditQuery
from tidepool.model.ids import JobId, TokenId, UserName, submission_of
from tidepool.model.lru import LruCache

PAGE_ENTRIES = 100
KEPT_BYTES = 8 << 20
PAGES_AN_ANSWER = 100  # that are searched
MAX_DETAIL_CHARACTERS = 300
REREAD_SECONDS = 3600.0  # within which one entry stands for all of a token's like reads of a job or an array
READS_REMEMBERED = 10_000


class Stored(Struct, frozen=True, array_like=True):
    at: float
    actor: str
    token: TokenId
    action: str
    subject: str
    user: UserName
    detail: str
    term: str  # with the next, the ledger's write that it is in
    sequence: int


_decode = msgspec.msgpack.Decoder(list[Stored]).decode


class Audit:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, clock: Clock) -> None:
        self._outbox = outbox
        self._clock = clock
        self._pages = _pages_in(ledger)
        self._bytes = sum(map(len, self._pages.values()))
        self._last = max(self._pages, default=0)
        self._entries = _unpacked(self._pages[self._last]) if self._pages else []  # of the last page
        self._read_at = LruCache[tuple[TokenId, str, JobId], float](READS_REMEMBERED)
        self.actor, self._token = THE_POOL, ""

    @contextmanager
    def acting(self, actor: str, token: TokenId) -> Iterator[None]:
        before = self.actor, self._token
        self.actor, self._token = actor, token
        try:
            yield
        finally:
            self.actor, self._token = before

    def record(self, action: str, subject: str, detail: str = "", user: UserName = "") -> None:
        """Call it with no boundary since the write that it records."""
        if len(self._entries) >= PAGE_ENTRIES:
            self._last, self._entries = self._last + 1, []
        what = action, subject, user, detail[:MAX_DETAIL_CHARACTERS]
        write = self._outbox.term, self._outbox.next_position
        self._entries.append(Stored(round(self._clock.wall, 3), self.actor, self._token, *what, *write))
        page = _packed(self._entries)
        self._bytes += len(page) - len(self._pages.get(self._last, b""))
        self._pages[self._last] = page
        self._outbox.put(_key(self._last), page)
        if self._bytes > KEPT_BYTES:
            oldest = next(iter(self._pages))
            self._bytes -= len(self._pages.pop(oldest))
            self._outbox.delete(_key(oldest))

    @contextmanager
    def recording(self, record: Callable[[], None], *, only_if_cut: bool = False) -> Iterator[None]:
        """For a step that may take many writes. Its entry goes in the first, as any leader may finish it."""
        self._outbox.boundary()
        self._outbox.before_cut = record
        try:
            yield
            if self._outbox.before_cut is not None and not only_if_cut:
                record()
        finally:
            self._outbox.before_cut = None

    def record_read(self, action: str, job: JobId, owner: UserName) -> None:
        """An array's jobs count as the array."""
        read = (self._token, action, submission_of(job))
        if (last := self._read_at.get(read)) is None or self._clock.now >= last + REREAD_SECONDS:
            self._read_at.put(read, self._clock.now)
            self._outbox.boundary()
            self.record(action, submission_of(job), user=owner)

    def is_finished(self, page: str) -> bool:
        return int(page) < self._last

    def page(self, query: AuditQuery) -> AuditPage:
        found: list[AuditEntry] = []
        before = (self._last + 1) * PAGE_ENTRIES if query.after is None else query.after
        pages = (page for page in reversed(self._pages) if page * PAGE_ENTRIES < before)
        for page in islice(pages, PAGES_AN_ANSWER):
            entries = list(enumerate(_unpacked(self._pages[page]), start=page * PAGE_ENTRIES))
            for number, entry in reversed(entries):
                if number < before and _matches(entry, query):
                    if len(found) == query.limit:
                        return AuditPage(tuple(found), found[-1].number)
                    found.append(AuditEntry(number, *msgspec.structs.astuple(entry)[:-2]))
            before = page * PAGE_ENTRIES
        return AuditPage(tuple(found), None if next(pages, None) is None else before)


def entries_lacking(ours: LedgerRows, theirs: LedgerRows) -> list[Stored]:
    terms = dict(ours.rows(Table.TERM, int))
    entries = (entry for page in _pages_in(theirs).values() for entry in _unpacked(page))
    lacking = dict.fromkeys(entry for entry in entries if entry.sequence > terms.get(entry.term, 0))
    for entry in (entry for page in _pages_in(ours).values() for entry in _unpacked(page)) if lacking else ():
        lacking.pop(entry, None)
    return list(lacking)


def pages_to_add(ours: LedgerRows, theirs: LedgerRows) -> Mapping[str, bytes]:
    """Of the entries that a ledger which was set aside has, and the one that goes on lacks."""
    added, first = entries_lacking(ours, theirs), max(_pages_in(ours), default=0) + 1
    return {
        _key(page): msgspec.msgpack.encode(_packed(added[start : start + PAGE_ENTRIES]))
        for page, start in enumerate(range(0, len(added), PAGE_ENTRIES), start=first)
    }


def _matches(entry: Stored, query: AuditQuery) -> bool:
    return (
        query.user in (None, entry.actor, entry.user, entry.subject)
        and query.action in (None, entry.action, entry.action.partition(".")[0])
        and entry.at >= (query.since or 0)
    )


def _pages_in(ledger: LedgerRows) -> dict[int, bytes]:
    return {int(number): page for number, page in ledger.rows(Table.AUDIT, bytes)}


def _key(page: int) -> str:
    return Table.AUDIT.key(str(page))


def _packed(entries: list[Stored]) -> bytes:
    return bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(entries))))


def _unpacked(page: bytes) -> list[Stored]:
    return _decode(zstandard.decompress(page))
