"""A change is carried out at most once, and never after a later one, however late a copy of it comes.

- A caller makes one change at a time, and numbers them. The ledger keeps the last number with its answer, so
  a copy gets that answer, and an earlier change is refused.
- A change names a position of the ledger that its caller was given. It is not carried out if its subject has
  been changed since. A caller that still waits sends it again with a new position; one that has gone cannot.
  For a change with no name, the broker that received it supplies the position at which its connection
  opened. Only the changes that came on that connection itself are known to have been sent before it.
"""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Collection
from typing import NamedTuple, TypeAlias, TypeVar

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import LastChange, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.problem import Problem

KEPT_SECONDS = 3600.0
KEPT_BYTES_A_USER = 1 << 20
ROW_BYTES = 128  # besides its answer
FORGOTTEN_AT_ONCE = 40  # for age and for room each, so that a step stays within one write
MAX_MARKS = 50_000
FORGOTTEN_COUNTER = "forgotten"  # the position of the latest change that was forgotten for its age
WHOLE, _ANY_PART = "", "*"

T = TypeVar("T")
Subject: TypeAlias = tuple[str, str]  # a thing, and one part of it or WHOLE


class ChangeId(NamedTuple):
    caller: str
    number: int
    position: int | None


class _Mark(NamedTuple):
    position: int
    connection: str  # of a change with no name
    foreign: int  # the position of the last change that did not come on it

    def last_but_on(self, connection: str) -> int:
        return self.foreign if connection and connection == self.connection else self.position


_UNMARKED = _Mark(0, "", 0)


class NeedsPositionError(TidepoolError):
    def __init__(self, least: int) -> None:
        super().__init__(
            Code.UNAVAILABLE, "Nothing was changed. Repeat the request, best with the position given."
        )
        self.least = least  # position that would have done


class ForgottenError(TidepoolError):
    def __init__(self) -> None:
        super().__init__(
            Code.UNAVAILABLE, "This request is so old that the pool no longer knows if it was carried out."
        )


class Callers:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, clock: Clock) -> None:
        self._outbox = outbox
        self._clock = clock
        self._last: defaultdict[UserName, OrderedDict[str, LastChange]] = defaultdict(OrderedDict)
        self._heard_at: OrderedDict[tuple[UserName, str], float] = OrderedDict()  # both have the oldest first
        self._bytes: Counter[UserName] = Counter()
        self._crowded_out: Counter[UserName] = Counter()
        # Where each subject last changed. Forgetting these costs a caller only a new position.
        self._marks: OrderedDict[Subject, _Mark] = OrderedDict()
        self._oldest_mark = outbox.position
        self._marked = 0
        self.soon_forgotten = 0  # marks before this position
        for name, last in sorted(ledger.rows(Table.CALLER, LastChange), key=lambda row: row[1].position):
            user, _, caller = name.partition("/")
            self._remember(user, caller, last)
            self._crowded_out[user] = max(self._crowded_out[user], last.crowded_out)

    @property
    def position(self) -> int:
        return self._outbox.position

    def once(
        self,
        user: UserName,
        change: ChangeId,
        fingerprint: bytes,
        subjects: Collection[Subject],
        step: Callable[[], bytes],
    ) -> bytes | Problem:
        """The answer of `step`, now or as before. A refusal stands too, or a copy could overturn it."""
        last = self._last[user].get(change.caller)
        if last and last.number >= change.number:
            if (last.number, last.fingerprint) != (change.number, fingerprint):
                raise TidepoolError(
                    Code.CONFLICT, f"This caller has made another change, numbered {last.number}."
                )
            return last.refusal or last.answer
        forgotten = max(self._crowded_out[user], self._outbox.last_issued(FORGOTTEN_COUNTER))
        if not last and change.position is not None and change.position < forgotten:
            raise ForgottenError
        self._require_unchanged(subjects, change.position)
        answer, refusal = b"", None

        def record(answer: bytes, refusal: Problem | None = None) -> None:
            self._record(user, change.caller, LastChange(change.number, fingerprint, 0, answer, refusal))

        self._outbox.answer_early = lambda early: record(msgspec.msgpack.encode(early))
        try:
            answer = step()
        except TidepoolError as error:
            if error.code is Code.UNAVAILABLE:
                raise
            refusal = Problem.of(error)
        finally:
            self._outbox.answer_early = None
        record(answer, refusal)
        self.note_change(subjects)
        return refusal or answer

    def in_order(
        self,
        sent_after: int | None,
        fingerprint: bytes,
        subjects: Collection[Subject],
        step: Callable[[], T],
        connection: str = "",
    ) -> T:
        """For a change with no name. It may follow a copy of itself, since a repeat does no harm."""
        if not subjects:
            return step()
        itself = (fingerprint.hex(), WHOLE)
        since = max(sent_after or 0, self._marks.get(itself, _UNMARKED).position)
        self._require_unchanged(subjects, since, connection)
        answer = step()
        self._outbox.touch()  # so that its caller's next change is dated after it
        self.note_change([*subjects, itself], connection)
        return answer

    def note_change(self, subjects: Collection[Subject], connection: str = "") -> None:
        for thing, part in subjects:
            for subject in ((thing, part), (thing, _ANY_PART)):
                foreign = self._marks.get(subject, _UNMARKED).last_but_on(connection)
                self._marks[subject] = _Mark(self._outbox.next_position, connection, foreign)
                self._marks.move_to_end(subject)
                self._marked += 1
                if self._marked >= MAX_MARKS // 4:
                    self._marked, self.soon_forgotten = 0, self._outbox.next_position
        while len(self._marks) > MAX_MARKS:
            self._oldest_mark = self._marks.popitem(last=False)[1].position

    def _require_unchanged(
        self, subjects: Collection[Subject], since: int | None, connection: str = ""
    ) -> None:
        changed = self._oldest_mark
        for thing, part in subjects:
            for rival in (_ANY_PART,) if part == WHOLE else (part, WHOLE):
                changed = max(changed, self._marks.get((thing, rival), _UNMARKED).last_but_on(connection))
        if since is None or not changed <= since <= self.position:
            if changed > self.position:  # by a request that wrote nothing
                self._outbox.touch()
            raise NeedsPositionError(changed)

    def _record(self, user: UserName, caller: str, last: LastChange) -> None:
        """With no boundary, so that it is in the same write as what comes before it."""
        self._forget_old()
        self._discard(user, caller)
        others = self._last[user]
        for _ in range(FORGOTTEN_AT_ONCE):
            if not others or self._bytes[user] + _weight(last) <= KEPT_BYTES_A_USER:
                break
            self._crowded_out[user] = self._forget(user, next(iter(others)))
        last = replace(last, position=self._outbox.next_position, crowded_out=self._crowded_out[user])
        self._remember(user, caller, last)
        self._outbox.put(Table.CALLER.key(f"{user}/{caller}"), last)

    def _forget_old(self) -> None:
        for _ in range(min(len(self._heard_at), FORGOTTEN_AT_ONCE)):
            whose, heard_at = next(iter(self._heard_at.items()))
            if self._clock.now < heard_at + KEPT_SECONDS:
                return
            rise = self._forget(*whose) - self._outbox.last_issued(FORGOTTEN_COUNTER)
            self._outbox.skip(FORGOTTEN_COUNTER, max(0, rise))

    def _forget(self, user: UserName, caller: str) -> int:
        position = self._last[user][caller].position
        self._discard(user, caller)
        self._outbox.delete(Table.CALLER.key(f"{user}/{caller}"))
        return position

    def _remember(self, user: UserName, caller: str, last: LastChange) -> None:
        self._last[user][caller] = last
        self._heard_at[user, caller] = self._clock.now
        self._bytes[user] += _weight(last)

    def _discard(self, user: UserName, caller: str) -> None:
        if last := self._last[user].pop(caller, None):
            del self._heard_at[user, caller]
            self._bytes[user] -= _weight(last)


def _weight(last: LastChange) -> int:
    return ROW_BYTES + len(last.answer) + (len(last.refusal.message) if last.refusal else 0)
