"""What a ledger must hear from others before it is believed, since a disk cannot show that it is the latest.

| After | Until | Refused meanwhile |
|---|---|---|
| Any start from disk | Its controllers and most of its hosts have shown their stamps | Changes to jobs |
| A start from a copy of a folder | An administrator has it recovered | Everything |
| A restore or a recovery | Every controller has shown the revocations it lost | All but a new admin token |
| A restore with no old ledger | Each administrator's old client has shown its stamp | Older tokens |
"""

from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts.datasets import Datasets
from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.accounts.storage import SERIES_COUNTER, UPLOAD_COUNTER
from tidepool.broker.core.accounts.tokens import Tokens
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.control import Control
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.outbox import REVOCATION_COUNTER, Outbox, last_revocation_in
from tidepool.broker.core.recovery.acceptance import NUMBERS_PER_ERA
from tidepool.broker.core.recovery.lost_saves import LostSaves
from tidepool.broker.core.recovery.unheard_hosts import UnheardHosts
from tidepool.broker.core.recovery.witnesses import Witnesses
from tidepool.broker.core.schema import LEAST_SKIP, ONLY, Doubt, Halt, LedgerRows, Review, Sweep, Table
from tidepool.broker.core.settings import Clock
from tidepool.broker.signer import Signer
from tidepool.model.access import hash_token
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo
from tidepool.model.ids import CampusName, HostName
from tidepool.model.job import SEQUENCES_PER_ERA, JobState, Stamp
from tidepool.model.revocations import EVERYONE, KEPT_REVOCATIONS, Revocation, Revoked, names_a_dataset
from tidepool.model.site_messages import SiteHello
from tidepool.model.views import Member, Role, UserRequest

OTHER_CONTROLLERS_SECONDS = 1.5  # once one has been heard
OTHER_HOSTS_SECONDS = 3.0
MAY_BE_CANCELLED = (
    "the pool went back to an earlier ledger, and this job may have been cancelled since. If it is still "
    "wanted, run `tidepool release`, but not while hosts are off: they may have a later save of it."
)
SAW_A_RECOVERY = (
    "This client has used a restored or recovered copy of the pool, of which this broker knows nothing. "
    "If that was a rehearsal, delete the hidden `.stamp` file beside the client file. If not, this broker "
    "is on an old disk: tell its administrator."
)
_KEY = Table.DOUBT.key(ONLY)
_COUNTERS = (SUBMISSION_COUNTER, UPLOAD_COUNTER, REVOCATION_COUNTER)


def after_cold_start(records: list[tuple[str, bytes]], *, copied: bool) -> dict[str, bytes]:
    """To write with a new generation's copy of that ledger."""
    ledger = LedgerRows(records)
    if ledger.is_empty:
        return {}
    doubt = ledger.row(Table.DOUBT, ONLY, Doubt) or Doubt()
    doubt = replace(doubt, unwitnessed=True, copied=copied or doubt.copied)
    return {_KEY: msgspec.msgpack.encode(doubt)}


def past_lost_numbers(records: list[tuple[str, bytes]], chance: int) -> dict[str, bytes]:
    """Likewise, if brokers that were given up may have issued the next ones."""
    ledger, skip = LedgerRows(records), LEAST_SKIP + chance % LEAST_SKIP
    writes = {}
    for counter in _COUNTERS:
        last = ledger.row(Table.COUNTER, counter, int) or 0
        for key in (Table.COUNTER.key(counter), Table.SKIPPED.key(f"{counter}/{last + 1}")):
            writes[key] = msgspec.msgpack.encode(last + skip)
    return writes | past_lost_files(chance)


def past_lost_files(chance: int) -> dict[str, bytes]:
    """Voids the receipts that hosts have, if a disk is gone whose word alone was enough for one."""
    return {Table.COUNTER.key(SERIES_COUNTER): msgspec.msgpack.encode(1 + chance % 10**9)}


def review_of(
    records: list[tuple[str, bytes]], *, is_logged: bool, is_after_halt: bool = False, seen: int | None = None
) -> dict[str, bytes]:
    """To write with the recovery of that ledger. Releases before 0.4.0 logged no revocations.

    `seen` is a write that controllers had time to hear of, if they may not have heard of the last.
    """
    ledger = LedgerRows(records)
    sequence = max((each for _, each in ledger.rows(Table.TERM, int)), default=0)
    sequence = sequence if seen is None else min(sequence, seen)
    if halt := ledger.row(Table.HALT, ONLY, Halt):  # its own last writes may be ones that nobody saw
        sequence = min(sequence, halt.shown_sequence)
    earlier = ledger.row(Table.DOUBT, ONLY, Doubt) or Doubt()
    review = earlier.review or Review(
        last_revocation_in(ledger), sequence if is_logged else None, skipped=_skipped_in(ledger)
    )
    members = (each for _, each in ledger.rows(Table.MEMBER, Member) if not each.revoked)
    awaited = tuple(sorted(each.name for each in members if each.role is Role.SITE))
    # What controllers told an unfinished review was of the era before, and they may have heard more since.
    review = replace(review, heard=(), awaited=awaited, is_covered=False, wants_admin=False, listed=())
    review = replace(review, is_after_halt=is_after_halt, has_new_token=False)
    return {_KEY: msgspec.msgpack.encode(Doubt(review=review))}


def _skipped_in(ledger: LedgerRows) -> tuple[int, ...]:
    """A revocation of an earlier release follows the counter, even where that had skipped."""
    logged = [each for _, each in ledger.rows(Table.REVOCATION, Revocation)]
    followed = {each.after for each in logged if not each.named_before}
    followed.add(ledger.row(Table.COUNTER, REVOCATION_COUNTER, int) or 0)
    return tuple(sorted(followed.difference(each.number for each in logged)))


@dataclass
class _RollCall:
    """Of the members of one role. Once one has answered, the rest have only so long."""

    patience: float
    heard: set[str] = field(default_factory=set)
    ends_at: float = inf

    def hear(self, names: Iterable[str], now: float) -> None:
        self.heard.update(names)
        self.ends_at = min(self.ends_at, now + self.patience)

    def is_over(self, enrolled: set[str], now: float) -> bool:
        """Never for want of members, since an old ledger may be from before any had joined."""
        return now >= self.ends_at or (bool(self.heard) and enrolled <= self.heard)


class LedgerTrust:
    def __init__(
        self,
        outbox: Outbox,
        tokens: Tokens,
        accounts: Accounts,
        members: Members,
        datasets: Datasets,
        control: Control,
        witnesses: Witnesses,
        unheard: UnheardHosts,
        lost_saves: LostSaves,
        signer: Signer,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._tokens = tokens
        self._accounts = accounts
        self._members = members
        self._datasets = datasets
        self._control = control
        self._witnesses = witnesses
        self._unheard = unheard
        self._lost_saves = lost_saves
        self._signer = signer
        self._clock = clock
        self._controllers = _RollCall(OTHER_CONTROLLERS_SECONDS)
        self._hosts = _RollCall(OTHER_HOSTS_SECONDS)
        self._callers: set[str] = set()  # controllers, with a stamp or without
        self._hosts_heard: Counter[CampusName] = Counter()

    @property
    def is_grave(self) -> bool:
        """Then no controller is given a campus or a stamp."""
        return self._outbox.doubt.copied or self._outbox.doubt.review is not None

    @property
    def is_copy(self) -> bool:
        return self._outbox.doubt.copied

    @property
    def is_unwitnessed(self) -> bool:
        return self._outbox.doubt.unwitnessed

    @property
    def has_recovered(self) -> bool:
        return self._outbox.has_recovered

    @property
    def last_revocation(self) -> int:
        return self._outbox.last_revocation

    def explain(self) -> str:
        return self._outbox.doubt.explain()

    def require_belief(self) -> None:
        """Before a user's change is acknowledged, which an old ledger would lose when it is found out."""
        self._outbox.refuse_if(self._outbox.doubt.unwitnessed)

    def require_heard(self, host: HostName) -> None:
        """Before a vault takes its output. A receipt from an old disk would outlive that disk's removal."""
        self._outbox.refuse_if(self.is_grave or (self.is_unwitnessed and host not in self._hosts.heard))

    def begin(self, *, copied: bool) -> None:
        """The ledger has just been read from a lone broker's disk."""
        doubt, is_read = self._outbox.doubt, not self._outbox.began_empty
        self._settle(replace(doubt, unwitnessed=is_read, copied=copied or doubt.copied))

    def void_receipts(self) -> None:
        """As `past_lost_files`."""
        self._outbox.skip_lost(SERIES_COUNTER)

    def repeat_owed(self, ledger: LedgerRows) -> None:
        owed = sorted((each for _, each in ledger.rows(Table.OWED, Revocation)), key=lambda w: w.number)
        self.repeat_lost(owed)
        for each in owed:
            self._outbox.delete(Table.OWED.key(str(each.number)))

    def witness(self, stamp: Stamp | None) -> None:
        if stamp:
            self._outbox.witness(stamp)

    def refuse_other_recovery(self, stamp: Stamp) -> None:
        """A client can see both a pool and a rehearsal of its restore, so this must not halt either."""
        is_later = stamp.sequence // SEQUENCES_PER_ERA > self._outbox.floors.sequence // SEQUENCES_PER_ERA
        if is_later and not self._outbox.halt and self._signer.made_stamp(stamp):
            raise TidepoolError(Code.CONFLICT, SAW_A_RECOVERY)

    def witness_brokers(self, names: Iterable[str]) -> None:
        for name in names:
            if self._members.get(name) is None:
                self._outbox.stop(0, f"it has no record of the broker {name}")

    def witness_mirror(self, name: str, sequence: int) -> None:
        self._outbox.stop(sequence, f"the mirror on {name} has write {sequence}, which the ledger lacks")

    def hear(self, name: str, hello: SiteHello) -> None:
        """Of a controller whose stamp has not halted the broker."""
        self.issue_admin_token()
        stamp = hello.stamp if hello.stamp and self._signer.made_stamp(hello.stamp) else None
        self._controllers.hear([name] if stamp else [], self._clock.now)
        self._callers.add(name)
        if not self._enrolled(Role.HOST):  # any that it has no record of get the same time to call
            self._hosts.hear([], self._clock.now)
        has_all = False
        if hello.revocations is not None and self._outbox.has_recovered:
            genuine = sorted(filter(self._signer.made_revocation, hello.revocations), key=lambda w: w.number)
            has_all = len(genuine) == len(hello.revocations) and self._has_no_gap(genuine)
            self.repeat_lost(genuine)
        doubt = self._outbox.doubt
        if doubt.unwitnessed and hello.is_new:
            doubt = replace(doubt, restarted=tuple(sorted({*doubt.restarted, name})))
        if doubt.unwitnessed and hello.was_away:
            doubt = replace(doubt, away=tuple(sorted({*doubt.away, name})))
        if doubt.review:
            review = _reviewed(doubt.review, name, stamp, has_all, hello)
            if member := self._members.get(name):
                until = max(hello.listed_until, review.lists_until.get(member.campus, 0.0))
                review = replace(review, lists_until=review.lists_until | {member.campus: until})
            if stamp and self._outbox.lacks_write(stamp):
                review = replace(review, saw_lost_write=True)
            lacks_list = hello.was_away if hello.lacks_list is None else hello.lacks_list
            if name not in doubt.review.heard and (lacks_list or not self._saw_the_end(review, stamp)):
                review = replace(review, lacks_saves=True, lacks_lists=True)
            elif name not in doubt.review.heard and hello.was_away:
                review = replace(review, lacks_saves=True)
            if (
                member
                and name not in doubt.review.heard
                and not lacks_list
                and self._saw_the_end(review, stamp)
            ):
                review = replace(review, listed=(*review.listed, member.campus))
            doubt = replace(doubt, review=review)
        self._settle(doubt)

    def _saw_the_end(self, review: Review, stamp: Stamp | None) -> bool:
        """Whether a controller that kept running took its jobs from the ledger that was lost."""
        if stamp is None or review.sequence is None or stamp.sequence < review.sequence:
            return False
        if review.is_after_halt and not self._outbox.lacks_write(stamp):
            return False  # the old disk has served it, and so replaced its list
        return stamp.sequence // SEQUENCES_PER_ERA == review.sequence // SEQUENCES_PER_ERA

    def issue_admin_token(self) -> None:
        """Once for each review. Any administrator that the ledger knows may have been revoked since."""
        if (review := self._outbox.doubt.review) and not review.has_new_token and not self._outbox.halt:
            self._accounts.demote_admin_tokens()
            self._settle(replace(self._outbox.doubt, review=replace(review, has_new_token=True)))

    def suspend_tokens(self) -> None:
        self._accounts.suspend_tokens()
        self._members.suspend_join_tokens()

    def revoke_all_tokens(self) -> None:
        """All but the review's own. Logging thousands would push the lost revocations out of the log."""
        with self._outbox.unlogged():
            self._revoke_all_tokens()
        self._outbox.log_revocation(Revoked.USER_TOKENS, EVERYONE)

    def _revoke_all_tokens(self) -> None:
        for user in self._accounts.names():
            self._accounts.revoke(user)
        self._members.revoke_join_tokens()

    def hear_client(self, token: str, stamp: Stamp | None, last_revocation: int) -> None:
        """An administrator's word is kept until the controllers have said whether that token was revoked."""
        if self._accounts.may_report_revocations(token):
            self.hear_administrator(stamp, last_revocation, may_end=self._accounts.may_end_review(token))
        elif self._accounts.belongs_to_an_administrator(token) and self._is_from_before_recovery(stamp):
            digest, number = hash_token(token), self._within_lost_eras(last_revocation)
            doubt = self._outbox.doubt
            if (review := doubt.review) and number > review.shown_early.get(digest, 0):
                review = replace(review, shown_early=review.shown_early | {digest: number})
                self._settle(replace(doubt, review=review))
        if self._accounts.belongs_to_an_administrator(token) and self._is_from_before_recovery(stamp):
            self._tokens.note_heard(hash_token(token))
        self._end_suspension()

    def _end_suspension(self) -> None:
        if not (self.is_grave or self._outbox.halt):
            self._tokens.reinstate()

    def _within_lost_eras(self, number: int) -> int:
        """A client's count is not signed. One `accept` must answer any that it could name."""
        return min(number, self._outbox.floors.sequence // SEQUENCES_PER_ERA * NUMBERS_PER_ERA)

    def _is_from_before_recovery(self, stamp: Stamp | None) -> bool:
        return bool(
            stamp and stamp.sequence < self._outbox.floors.sequence and self._signer.made_stamp(stamp)
        )

    def _with_what_was_shown_early(self, review: Review) -> Review:
        for digest, number in review.shown_early.items():
            if self._accounts.is_an_administrators(digest) and self._outbox.lacks_revocation(number):
                review = replace(review, shown_by_admin=max(number, review.shown_by_admin or 0))
        return replace(review, shown_early={})

    def hear_administrator(self, stamp: Stamp | None, last_revocation: int, *, may_end: bool = True) -> None:
        """A client is the one witness of what it revoked while no controller listened."""
        doubt = self._outbox.doubt
        number, review = last_revocation if self._is_from_before_recovery(stamp) else 0, doubt.review
        number = self._within_lost_eras(number)
        if not review and self._outbox.lacks_revocation(number):
            heard = tuple(sorted(self._enrolled(Role.SITE)))
            is_restored = self._outbox.floors.skip > 0  # and so has not reinstated any older token
            has_new_token = is_restored and self._accounts.rescue_token is not None
            review = Review(self.last_revocation, None, heard, has_new_token=has_new_token)
        if review and (may_end or self._outbox.lacks_revocation(number)):
            number = max(number, review.shown_by_admin or 0)
            self._settle(replace(doubt, review=replace(review, shown_by_admin=number)))

    def hear_hosts(self, campus: CampusName, lines: Iterable[HostInfo]) -> None:
        """A controller passes on a host's stamp before it reports that host."""
        self._unheard.hear(names := [each.name for each in lines if each.state.in_touch])
        if self._outbox.doubt.unwitnessed and names:
            self._hosts_heard[campus] += len(set(names) - self._hosts.heard)
            self._hosts.hear(names, self._clock.now)
        self._witnesses.record([campus])

    def hear_notes(self, campus: CampusName, host: HostName, since: int) -> None:
        self._unheard.hear_notes(campus, host, since)

    def note_old_ledger(self) -> None:
        if review := self._outbox.doubt.review:
            self._settle(replace(self._outbox.doubt, review=replace(review, has_old_ledger=True)))

    def tick(self) -> None:
        if self._outbox.doubt.unwitnessed or self._outbox.doubt.review:
            self._settle(self._outbox.doubt)
        if self._outbox.doubt.review:
            self.issue_admin_token()
            self._accounts.keep_an_admin()
        self._end_suspension()
        self._unheard.tick()
        self._witnesses.record(self._outbox.routes)

    def accept(self) -> None:
        """An administrator's word. What no witness has ruled out is guarded against."""
        self.issue_admin_token()
        doubt = self._outbox.doubt
        if not self._outbox.halt:
            self._tokens.reinstate(even_if_unheard=True)
        if doubt == Doubt() or self._outbox.halt:
            return
        self._outbox.boundary()
        if not doubt.review:  # whose beginning has an entry
            self._accounts.note_acceptance()
        shown = (doubt.review and doubt.review.shown_by_admin) or 0
        self._outbox.skip(REVOCATION_COUNTER, max(0, shown - self._outbox.last_issued(REVOCATION_COUNTER)))
        for counter in _COUNTERS:
            self._outbox.skip_lost(counter)
        if doubt.review:
            self._settle_unsure(doubt.review)
        if doubt.review and not doubt.review.is_covered:
            self._control.sweep_all(Sweep(JobState.HELD, reason=MAY_BE_CANCELLED))
            self._outbox.forgo_revocations()
            self._members.revoke_unused_server_tokens()
        elif doubt.review and (doubt.review.lacks_saves or doubt.review.awaited):
            self._unheard.hold_jobs(doubt.review)
        self._settle(Doubt())

    def accept_recovered(self) -> None:
        """It may well be a copy, but the recovery has allowed for all that it lacks, except revocations."""
        self._settle(Doubt(review=self._outbox.doubt.review))

    def _enrolled(self, role: Role) -> set[str]:
        return {each.name for each in self._members.of_role(role) if not each.revoked}

    def _settle(self, doubt: Doubt) -> None:
        """Stores what is left of it."""
        controllers = self._enrolled(Role.SITE)
        if doubt.unwitnessed:
            doubt = self._call_roll(doubt, controllers)
        if review := doubt.review:
            awaited = tuple(sorted(controllers.difference(review.heard)))
            if not awaited:
                review = self._with_what_was_shown_early(review)
            if not awaited and self._outbox.lacks_revocation(review.shown_by_admin or 0):
                review = replace(review, is_covered=False)
            if set(review.awaited).difference(controllers, review.heard):  # revoked before it was heard
                review = replace(review, lacks_saves=True, lacks_lists=True)
            # Only a client may know that a machine was revoked, and hosts get nothing during a review.
            wants_admin = review.wants_admin or self._tokens.awaits_a_client
            is_heard = review.shown_by_admin is not None or not wants_admin
            is_over = review.is_covered and is_heard and not awaited
            if is_over and not self._outbox.halt:
                self._conclude(review)
            doubt = replace(doubt, review=None if is_over else replace(review, awaited=awaited))
        if doubt != self._outbox.doubt and not self._outbox.halt:
            self._outbox.boundary()
            self._outbox.doubt = doubt
            if doubt == Doubt():
                self._outbox.delete(_KEY)
            else:
                self._outbox.put(_KEY, doubt)

    def _settle_unsure(self, review: Review) -> None:
        """A save needs a broker, and a real restore needs all stopped. So a later save shows a rehearsal."""
        last_save = max(review.lists_until.values(), default=0.0)
        for name in (name for name, restored_at in review.unsure.items() if last_save <= restored_at):
            if names_a_dataset(name):
                self._datasets.tighten_again(name)
                self._outbox.log_revocation(Revoked.USER_TOKENS, name)
            else:
                self._control.sweep(name, Sweep(JobState.HELD, reason=MAY_BE_CANCELLED))

    def _conclude(self, review: Review) -> None:
        self._settle_unsure(review)
        if not review.lacks_lists:
            self._lost_saves.hold_unlisted(
                review.lists_until, are_current=not review.lacks_saves, saw_lost_write=review.saw_lost_write
            )
        if review.lacks_saves:
            self._unheard.hold_jobs(review)
        if review.is_after_halt and not review.wants_admin:  # a running controller had every revocation
            self._accounts.reinstate_admin_tokens()

    def _call_roll(self, doubt: Doubt, controllers: set[str]) -> Doubt:
        """Those that the ledger knew to be in touch must answer. Any others are given a moment."""
        now, survivors = self._clock.now, self._callers.difference(doubt.restarted)
        absent = self._witnesses.missing_controllers(self._callers)
        hosts = self._witnesses.missing_hosts(self._hosts_heard, survivors)
        if (
            not (absent or hosts)
            and self._controllers.is_over(controllers, now)
            and (survivors or self._hosts.is_over(self._enrolled(Role.HOST), now))
        ):
            if self._witnesses.has_served and not survivors.difference(doubt.away) and not self._outbox.halt:
                self._outbox.note_unvouched()  # a rollback of every disk looks like a power cut
            return Doubt(copied=doubt.copied, review=doubt.review)
        return replace(doubt, missing_controllers=absent, missing_hosts=hosts)

    def _has_no_gap(self, shown: list[Revocation]) -> bool:
        """Whether they lead back to those that the ledger had when its review began."""
        review = self._outbox.doubt.review
        if not review or (len(shown) >= KEPT_REVOCATIONS and shown[0].number > review.last_revocation):
            return False
        before = {each.after for each in shown}.difference((each.number for each in shown), review.skipped)
        return not any(
            each > review.last_revocation or self._outbox.lacks_revocation(each) for each in before
        )

    def repeat_lost(self, genuine: list[Revocation]) -> None:
        """However late a controller shows them."""
        logged = self._outbox.revocations
        forgotten_below = min(logged) if len(logged) >= KEPT_REVOCATIONS else 0
        members = (each for each in (*logged.values(), *genuine) if each.kind is Revoked.MEMBER)
        ordered = sorted(members, key=lambda each: each.number)
        last = {each.name.partition(" ")[0]: each for each in ordered}
        # A revocation shuts out every key of that name, and a replacement every earlier one.
        overtaken = set(ordered).difference(last.values())
        for revocation in genuine:
            if revocation.number > forgotten_below and revocation.number not in logged:
                with self._outbox.repeating(revocation), suppress(TidepoolError):
                    if revocation not in overtaken:
                        self._repeat(revocation)

    def _repeat(self, revocation: Revocation) -> None:
        name = revocation.name
        match revocation.kind:
            case Revoked.JOB:
                self._control.cancel_again(name)
            case Revoked.MEMBER if " " in name:
                self._members.replace_again(name)
            case Revoked.MEMBER:
                self._members.revoke(name)
            case Revoked.TOKEN if " " in name:
                name, campus, lab = name.split()
                if self._members.get(name) is None:
                    self._members.add(Member(name, Role.HOST, campus, lab))
            case Revoked.TOKEN if "/" in name:
                campus, _, name = name.partition("/")
                if self._members.get(name) is None:
                    self._members.add(Member(name, Role.SITE, campus))
            case Revoked.TOKEN:
                self._members.revoke_join_digest(name)
                self._accounts.revoke_digest(name)
            case Revoked.USER_TOKENS if name == EVERYONE:
                if self._outbox.doubt.review:  # later, it would leave no administrator
                    self._revoke_all_tokens()
            case Revoked.USER_TOKENS if revocation.is_of_a_dataset:
                self._datasets.tighten_again(name)
            case Revoked.USER_TOKENS:
                self._accounts.revoke(name)
            case Revoked.ADMIN_ROLE:
                self._accounts.set_user(UserRequest(self._accounts.get(name).name, admin=False))


def _reviewed(review: Review, name: str, stamp: Stamp | None, has_all: bool, hello: SiteHello) -> Review:
    """A stamp that a host showed it says nothing of the revocations that a controller has."""
    own = hello.own_sequence
    was_there = review.sequence is not None and stamp and min(stamp.sequence, own) >= review.sequence
    if has_all and was_there:
        wants_admin = hello.was_away and (review.wants_admin or not review.is_covered)
        review = replace(review, is_covered=True, wants_admin=wants_admin)
    return replace(review, heard=tuple(sorted({*review.heard, name})))
