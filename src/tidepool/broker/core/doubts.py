"""What a ledger must hear from others before it is believed, since a disk cannot show that it is the latest.

| After | Until | Refused meanwhile |
|---|---|---|
| Any start from disk | Controllers have shown their stamps | New jobs |
| A start from a copy of a folder | An administrator accepts it | Everything |
| A restore or a recovery | Every controller has shown the withdrawals it lost | All but the administrator |
"""

from collections.abc import Iterable
from contextlib import suppress
from math import inf

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts import Accounts
from tidepool.broker.core.control import Control
from tidepool.broker.core.jobs import SUBMISSION_COUNTER
from tidepool.broker.core.members import Members
from tidepool.broker.core.outbox import WITHDRAWAL_COUNTER, Outbox
from tidepool.broker.core.schema import ONLY, Doubt, Halt, Review, Snapshot, Table
from tidepool.broker.core.settings import Clock
from tidepool.broker.core.storage import UPLOAD_COUNTER
from tidepool.broker.notary import Notary
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Stamp
from tidepool.model.site_messages import SiteHello
from tidepool.model.views import Role, UserRequest
from tidepool.model.withdrawals import Withdrawal, Withdrawn

OTHER_WITNESSES_SECONDS = 1.5  # once one controller has been heard
LEAST_SKIP = 10**6
MAY_BE_CANCELLED = (
    "the pool went back to an earlier ledger, and this job may have been cancelled since. "
    "If it is still wanted, run `tidepool release`."
)
_KEY = Table.DOUBT.key(ONLY)


def after_cold_start(records: list[tuple[str, bytes]], *, copied: bool) -> list[tuple[str, bytes]]:
    snapshot = Snapshot(records)
    if snapshot.is_empty:
        return records
    doubt = snapshot.row(Table.DOUBT, ONLY, Doubt) or Doubt()
    doubt = replace(doubt, unwitnessed=True, copied=copied or doubt.copied)
    return list((dict(records) | {_KEY: msgspec.msgpack.encode(doubt)}).items())


def review_of(records: list[tuple[str, bytes]], *, is_logged: bool) -> dict[str, bytes]:
    """To write with the recovery of that ledger. Releases before 0.4.0 logged no withdrawals."""
    snapshot = Snapshot(records)
    sequence = max((each for _, each in snapshot.rows(Table.TERM, int)), default=0)
    if halt := snapshot.row(Table.HALT, ONLY, Halt):  # its own last writes may be ones that nobody saw
        sequence = min(sequence, halt.shown_sequence)
    last = snapshot.row(Table.COUNTER, WITHDRAWAL_COUNTER, int) or 0
    earlier = snapshot.row(Table.DOUBT, ONLY, Doubt) or Doubt()
    review = earlier.review or Review(last, sequence if is_logged else None)
    return {_KEY: msgspec.msgpack.encode(Doubt(review=review))}


class Doubts:
    def __init__(
        self,
        outbox: Outbox,
        accounts: Accounts,
        members: Members,
        control: Control,
        notary: Notary,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._accounts = accounts
        self._members = members
        self._control = control
        self._notary = notary
        self._clock = clock
        self._heard: set[str] = set()
        self._believe_at = inf

    @property
    def is_grave(self) -> bool:
        """Then no controller is given a campus or a stamp."""
        return self._outbox.doubt.copied or self._outbox.doubt.review is not None

    def explain(self) -> str:
        return self._outbox.doubt.explain()

    def begin(self, *, copied: bool) -> None:
        """The ledger has just been read from a lone broker's disk."""
        doubt = self._outbox.doubt
        self._settle(replace(doubt, unwitnessed=True, copied=copied or doubt.copied))

    def witness(self, stamp: Stamp | None) -> None:
        if stamp:
            self._outbox.witness(stamp)

    def witness_brokers(self, names: Iterable[str]) -> None:
        for name in names:
            if self._members.get(name) is None:
                self._outbox.stop(0, f"it has no record of the broker {name}")

    def hear(self, name: str, hello: SiteHello) -> None:
        """Of a controller whose stamp has not halted the broker."""
        stamp = hello.stamp if hello.stamp and self._notary.made_stamp(hello.stamp) else None
        if stamp:
            self._heard.add(name)
        self._believe_at = min(self._believe_at, self._clock.now + OTHER_WITNESSES_SECONDS)
        doubt = self._outbox.doubt
        if doubt.review:
            doubt = replace(doubt, review=self._reviewed(doubt.review, name, stamp, hello.withdrawals))
        self._settle(doubt)

    def tick(self) -> None:
        if self._outbox.doubt.unwitnessed or self._outbox.doubt.review:
            self._settle(self._outbox.doubt)

    def accept(self) -> None:
        """An administrator's word. What no witness has ruled out is guarded against."""
        doubt = self._outbox.doubt
        if doubt == Doubt() or self._outbox.halt:
            return
        self._outbox.boundary()
        chance = int(self._outbox.stamp().seal, 16)  # as random as the term
        for counter in (SUBMISSION_COUNTER, UPLOAD_COUNTER, WITHDRAWAL_COUNTER):
            self._outbox.skip(counter, LEAST_SKIP + chance % LEAST_SKIP)
        if doubt.review and not doubt.review.is_covered:
            self._control.hold_all(MAY_BE_CANCELLED)
        self._settle(Doubt())

    def _settle(self, doubt: Doubt) -> None:
        """Stores what is left of it."""
        controllers = {each.name for each in self._members.of_role(Role.SITE) if not each.revoked}
        if controllers <= self._heard or self._clock.now >= self._believe_at:
            doubt = replace(doubt, unwitnessed=False)
        if review := doubt.review:
            awaited = tuple(sorted(controllers.difference(review.heard)))
            is_over = review.is_covered and not awaited
            doubt = replace(doubt, review=None if is_over else replace(review, awaited=awaited))
        if doubt != self._outbox.doubt and not self._outbox.halt:
            self._outbox.boundary()
            self._outbox.doubt = doubt
            if doubt == Doubt():
                self._outbox.delete(_KEY)
            else:
                self._outbox.put(_KEY, doubt)

    def _reviewed(
        self, review: Review, name: str, stamp: Stamp | None, shown: Iterable[Withdrawal] | None
    ) -> Review:
        later = (each for each in shown or () if each.number > review.last_withdrawal)
        lost = sorted(filter(self._notary.made_withdrawal, later), key=lambda each: each.number)
        for withdrawal in lost:
            if withdrawal.number not in self._outbox.withdrawals:
                with self._outbox.repeating(withdrawal), suppress(TidepoolError):
                    self._repeat(withdrawal)
        has_no_gap = not lost or lost[-1].number - review.last_withdrawal == len(lost)
        was_there = review.sequence is not None and stamp is not None and stamp.sequence >= review.sequence
        is_covered = review.is_covered or (shown is not None and has_no_gap and was_there)
        return replace(review, heard=tuple(sorted({*review.heard, name})), is_covered=is_covered)

    def _repeat(self, withdrawal: Withdrawal) -> None:
        name = withdrawal.name
        match withdrawal.kind:
            case Withdrawn.JOB:
                user, _, job = name.partition("/")
                self._control.cancel(user, job)
            case Withdrawn.MEMBER:
                self._members.revoke(name)
            case Withdrawn.JOIN_TOKEN:
                self._members.revoke_join_digest(name)
            case Withdrawn.USER_TOKENS:
                self._accounts.revoke(name)
            case Withdrawn.ADMIN_ROLE:
                self._accounts.set_user(UserRequest(self._accounts.get(name).name, admin=False))
