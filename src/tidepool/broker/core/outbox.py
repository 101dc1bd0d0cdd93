"""Store, then speak: collects writes and the messages that must wait for them, and cuts them into batches.

It also keeps the ledger's sequence, and so can tell whether a stamp is one that the ledger lacks (rule 15).
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import TypeAlias

import msgspec

from tidepool.broker.core.schema import (
    FORMAT_KEY,
    LEAST_SKIP,
    ONLY,
    Doubt,
    Halt,
    LedgerRows,
    SkippedNumbers,
    Table,
)
from tidepool.broker.core.settings import Clock
from tidepool.broker.signer import Signer
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.host_messages import Inspected, Tail
from tidepool.model.ids import CampusName, JobId, submission_of
from tidepool.model.job import SEQUENCES_PER_ERA, Stamp
from tidepool.model.revocations import KEPT_REVOCATIONS, Revocation, Revoked
from tidepool.model.site_messages import CampusOrder, Roster, ToCampus, ToSite, Witness

LinkId: TypeAlias = int  # one connection of one controller

# A batch is cut at the first boundary past either of these. No step between two boundaries writes more than
# 100 keys or 512 KiB, so a batch stays within what etcd takes in one transaction.
CUT_AT_WRITES = 400
CUT_AT_BYTES = 500 << 10
REVOCATION_COUNTER = "withdrawal"
_NEVER_LOGGED = "unlogged-revocation"  # among the skipped numbers
_FORGONE_COUNTER = "forgone"  # an administrator has gone on without any lost revocations up to this one

_encode = msgspec.msgpack.Encoder().encode


@dataclass
class Batch:
    """Commit `writes` as one guarded write, where None deletes, and only then act on the rest."""

    writes: dict[str, bytes | None] = field(default_factory=dict)
    messages: list[tuple[LinkId, ToSite]] = field(default_factory=list)
    closes: list[LinkId] = field(default_factory=list)
    changed: set[JobId] = field(default_factory=set)  # jobs and their arrays; "17.*" for all of 17's tasks
    tails: list[Tail | Inspected] = field(default_factory=list)  # runners' answers to questions


@dataclass
class _Parcel:
    campus: CampusName
    generation: int
    items: list[CampusOrder]


_Post: TypeAlias = Roster | _Parcel | tuple[Revocation, ...]


def last_revocation_in(ledger: LedgerRows) -> int:
    """That it has logged or forgone. Its counter may have skipped far past that."""
    forgone = ledger.row(Table.COUNTER, _FORGONE_COUNTER, int) or 0
    return max([forgone, *map(int, ledger.raw(Table.REVOCATION))])


class Outbox:
    def __init__(self, ledger: LedgerRows, term: str, signer: Signer, clock: Clock) -> None:
        self._clock = clock
        self.term = term
        self._signer = signer
        self._terms = dict(ledger.rows(Table.TERM, int))
        self._counters = dict(ledger.rows(Table.COUNTER, int))
        self.floors = ledger.floors()
        self.skipped = SkippedNumbers(ledger)
        self.halt = ledger.row(Table.HALT, ONLY, Halt)
        self.doubt = ledger.row(Table.DOUBT, ONLY, Doubt) or Doubt()
        self.revocations = {each.number: each for _, each in ledger.rows(Table.REVOCATION, Revocation)}
        self.last_revocation = last_revocation_in(ledger)
        self._has_skipped_revocations = False
        self._is_unvouched = bool(ledger.raw(Table.UNVOUCHED))
        self.witnesses: set[LinkId] = set()  # the controllers that keep them
        self.is_repeating = False
        # For a change that knows its answer in its first write, and that another leader may finish.
        self.answer_early: Callable[[object], None] | None = None
        self.before_cut: Callable[[], None] | None = None  # called once, to add to the batch that is ending
        self.routes: dict[CampusName, tuple[LinkId, int]] = {}  # to each served campus, with its generation
        self._sequence = max(self.floors.sequence, *self._terms.values(), 0)
        self._sealed: list[Batch] = []
        self._begin_batch()
        self.began_empty = ledger.is_empty
        if ledger.is_empty:
            self.put_encoded(FORMAT_KEY, str(Format.LEDGER.version).encode())
        if not self.halt:
            self.touch()  # no stamp may name a term the ledger lacks

    def put(self, key: str, value: object) -> None:
        self.put_encoded(key, _encode(value))

    def put_encoded(self, key: str, value: bytes) -> None:
        self._batch.writes[key] = value
        self._bytes += len(key) + len(value)

    def touch(self) -> None:
        self.put(Table.TERM.key(self.term), self._sequence + 1)

    def delete(self, key: str) -> None:
        self._batch.writes[key] = None
        self._bytes += len(key)

    def last_issued(self, counter: str) -> int:
        return self._counters.get(counter, 0)

    def issue(self, counter: str) -> int:
        number = self._counters[counter] = self.last_issued(counter) + 1
        self.put(Table.COUNTER.key(counter), number)
        return number

    def skip(self, counter: str, count: int) -> None:
        self._counters[counter] = self.last_issued(counter) + count
        self.put(Table.COUNTER.key(counter), self._counters[counter])

    def skip_lost(self, counter: str) -> None:
        """Past the numbers that lost writes may have used, even if they skipped too."""
        before = self.last_issued(counter)
        self.skip(counter, LEAST_SKIP + int(self.stamp().mac, 16) % LEAST_SKIP)  # as random as the term
        for key, row in self.skipped.widen(counter, before, self.last_issued(counter)).items():
            self.put_encoded(key, row)

    def note_unvouched(self) -> None:
        """Ids skip only with the next job, since a ledger that has changed cannot give way."""
        self._is_unvouched = True
        self.put(Table.UNVOUCHED.key(ONLY), True)

    def skip_if_unvouched(self, counter: str) -> None:
        if self._is_unvouched:
            self._is_unvouched = False
            self.delete(Table.UNVOUCHED.key(ONLY))
            self.skip_lost(counter)

    def log_revocation(self, kind: Revoked, name: str) -> None:
        """Logs a cancellation or a revocation, which controllers are sent as soon as it is durable."""
        if self.is_repeating:
            return
        if (self.doubt.unwitnessed or self.doubt.copied) and not self._has_skipped_revocations:
            self._has_skipped_revocations = True
            self.skip_lost(REVOCATION_COUNTER)
        self._log(self._signer.revocation(self.issue(REVOCATION_COUNTER), kind, name, self.last_revocation))

    def lacks_revocation(self, number: int) -> bool:
        """As against having logged, forgotten or forgone it."""
        if number in self.revocations or number <= self.last_issued(_FORGONE_COUNTER):
            return False
        is_recent = len(self.revocations) < KEPT_REVOCATIONS or number > min(self.revocations)
        return is_recent or self.skipped.has(_NEVER_LOGGED, number)

    def forgo_revocations(self) -> None:
        """The next one follows a number that nobody has, so the gap shows to any older ledger too."""
        self.last_revocation = self.issue(REVOCATION_COUNTER)
        self.skip(_FORGONE_COUNTER, self.last_revocation - self.last_issued(_FORGONE_COUNTER))

    @contextmanager
    def repeating(self, revocation: Revocation) -> Iterator[None]:
        """For carrying out one that the ledger has lost. It keeps its number, and is logged once done."""
        with self.unlogged():
            yield
        self.boundary()
        self.skip(REVOCATION_COUNTER, max(0, revocation.number - self.last_issued(REVOCATION_COUNTER)))
        self._log(revocation)

    @contextmanager
    def unlogged(self) -> Iterator[None]:
        self.is_repeating = True
        try:
            yield
        finally:
            self.is_repeating = False

    def add_witness(self, link: LinkId, has: tuple[Revocation, ...]) -> None:
        self.witnesses.add(link)
        known = set(has)
        if lacking := tuple(each for each in self.revocations.values() if each not in known):
            self._post.append((link, lacking))

    def _log(self, revocation: Revocation) -> None:
        self.revocations[revocation.number] = revocation
        self.last_revocation = max(self.last_revocation, revocation.number)
        self.put(Table.REVOCATION.key(str(revocation.number)), revocation)
        self._post += [(link, (revocation,)) for link in sorted(self.witnesses)]
        if len(self.revocations) > KEPT_REVOCATIONS:
            self._forget_oldest_revocation()

    def _forget_oldest_revocation(self) -> None:
        """The gaps in the log are kept, so that a lost one cannot pass for a forgotten one."""
        oldest = self.revocations.pop(min(self.revocations))
        self.delete(Table.REVOCATION.key(str(oldest.number)))
        gaps = self.skipped.add(_NEVER_LOGGED, oldest.number, min(self.revocations) - 1)
        if not oldest.after and not self.skipped.has(_NEVER_LOGGED, oldest.number - 1):  # the very first
            gaps |= self.skipped.add(_NEVER_LOGGED, 0, oldest.number - 1)
        for key, row in gaps.items():
            self.put_encoded(key, row)

    def note_change(self, job: JobId, *, of_state: bool = True) -> None:
        """An array shows only its jobs' states."""
        self._batch.changed.add(job)
        if of_state:
            self._batch.changed.add(submission_of(job))

    def send(self, campus: CampusName, order: CampusOrder) -> None:
        """Dropped if no controller serves the campus: the next one starts from the whole state."""
        parcel = self._parcels.get(campus)
        if parcel is None:
            if campus not in self.routes:
                return
            link, generation = self.routes[campus]
            parcel = self._parcels[campus] = _Parcel(campus, generation, [])
            self._post.append((link, parcel))
        parcel.items.append(order)

    def send_roster(self, link: LinkId, roster: Roster) -> None:
        self._parcels.clear()  # what follows must come after the roster, and by the new routes
        self._post.append((link, roster))

    def hand_over(self, tail: Tail | Inspected) -> None:
        self._batch.tails.append(tail)

    def close(self, link: LinkId) -> None:
        self._batch.closes.append(link)

    def boundary(self) -> None:
        """Call before each step that writes, where the ledger would be consistent if it ended here."""
        if len(self._batch.writes) >= CUT_AT_WRITES or self._bytes >= CUT_AT_BYTES:
            self._seal()

    def cut(self) -> None:
        """A boundary before a step that needs a whole batch."""
        if self._batch.writes:
            self._seal()

    def drain(self) -> list[Batch]:
        batch = self._batch
        if batch.writes or self._post or batch.closes or batch.tails or batch.changed:
            self._seal()
        batches, self._sealed = self._sealed, []
        return batches

    @property
    def position(self) -> int:
        """Of the write that makes durable all that has been decided so far."""
        return self._sequence + bool(self._batch.writes)

    @property
    def next_position(self) -> int:
        """Of the write that takes what is put now."""
        return self._sequence + 1

    def stamp(self) -> Stamp:
        return self._signer.stamp(self.position, self.term)

    def witness(self, stamp: Stamp) -> None:
        """Halts the broker for good if the stamp is genuine and the ledger lacks its write."""
        if (
            stamp.sequence > self.floors.sequence
            and self.lacks_write(stamp)
            and self._signer.made_stamp(stamp)
        ):
            evidence = f"it was shown write {stamp.sequence} of term {stamp.term}, which the ledger lacks"
            self.stop(stamp.sequence, evidence)

    def lacks_write(self, stamp: Stamp) -> bool:
        return stamp.sequence > self._terms.get(stamp.term, 0)

    def lost_last(self, stamp: Stamp) -> bool:
        """Whether its write was lost in the latest recovery, and not in one that the ledger went on from."""
        earlier = (each for each in self._terms.values() if each < self.floors.sequence)
        last_era = max(earlier, default=0) // SEQUENCES_PER_ERA
        return self.lacks_write(stamp) and stamp.sequence // SEQUENCES_PER_ERA >= last_era

    @property
    def has_recovered(self) -> bool:
        return self.floors.sequence > 0

    def stop(self, shown_sequence: int, evidence: str) -> None:
        if self.halt:
            return
        self.halt = Halt(
            shown_sequence,
            f"The broker has stopped, because its ledger has lost writes: {evidence}. It may be on an old, "
            "restored or wiped disk. Put the newest ledger back, or accept the loss by running "
            "`tidepool broker recover DIR` on a broker.",
        )
        self.put(Table.HALT.key(ONLY), self.halt)
        self._post.clear()
        self._parcels.clear()
        self.routes.clear()

    def require_running(self) -> None:
        if self.halt:
            raise TidepoolError(Code.UNAVAILABLE, self.halt.message)

    def refuse_if(self, is_doubtful: object) -> None:
        if is_doubtful:
            raise TidepoolError(Code.UNAVAILABLE, self.doubt.explain())

    def _seal(self) -> None:
        if last_writes := self.before_cut:
            self.before_cut = None
            last_writes()
        batch = self._batch
        if self._post:
            stamp = self.stamp()
            batch.messages = [(link, _stamped(item, stamp, self._clock.wall)) for link, item in self._post]
        if batch.writes:
            self._sequence = self._terms[self.term] = self._sequence + 1
            self.put(Table.TERM.key(self.term), self._sequence)
        self._sealed.append(batch)
        self._begin_batch()

    def _begin_batch(self) -> None:
        self._batch = Batch()
        self._bytes = 0
        self._post: list[tuple[LinkId, _Post]] = []
        self._parcels: dict[CampusName, _Parcel] = {}


def _stamped(item: _Post, stamp: Stamp, wall: float) -> ToSite:
    if isinstance(item, Roster):
        return item
    if isinstance(item, tuple):
        return Witness(stamp, item)
    return ToCampus(item.campus, item.generation, stamp, tuple(item.items), wall)
