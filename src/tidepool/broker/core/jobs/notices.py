"""Decides which messages `notify` owes, and keeps each in the ledger until a server has taken it.

What is owed follows from a submission's state and its `told`, so any leader finds the same. A message is
deleted only after it was sent, so a failover may repeat one, under the same id, and loses none.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.transitions import is_stuck
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import ONLY, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.access import Act
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.notices import TEST, Channel, Destinations, Notice, NotifyView, check_destinations
from tidepool.model.spec import NOTIFY_END, NOTIFY_HELD

KEPT_SECONDS = 7 * 86_400.0
FIRST_WAIT_SECONDS, LONGEST_WAIT_SECONDS = 2.0, 900.0  # before a message that failed is tried again
MAX_WAITING_PER_USER = 10_000
_ENDS = (JobState.FAILED, JobState.CANCELLED, JobState.SUCCEEDED)  # an array has the first that any job has


class Delivery(NamedTuple):
    key: str
    notice: Notice
    address: str  # for mail


@dataclass
class _Waiting:
    notice: Notice
    failures: int = 0
    next_try: float = 0.0


class Notices:
    def __init__(
        self, ledger: LedgerRows, outbox: Outbox, audit: Audit, accounts: Accounts, jobs: Jobs, clock: Clock
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._accounts = accounts
        self._jobs = jobs
        self._clock = clock
        self.destinations = ledger.row(Table.NOTIFY, ONLY, Destinations) or Destinations()
        self._waiting: dict[Channel, dict[str, _Waiting]] = {channel: {} for channel in Channel}
        self._of_user: Counter[UserName] = Counter()
        self._troubles: dict[Channel, str] = {}
        for key, notice in ledger.rows(Table.NOTICE, Notice):
            self._keep(Channel(key.rpartition("/")[2]), key, notice)

    def view(self) -> NotifyView:
        return NotifyView(self.destinations.without_secrets(), self._of_user.total(), dict(self._troubles))

    def set_destinations(self, destinations: Destinations) -> NotifyView:
        check_destinations(destinations)
        if destinations != self.destinations:
            self.destinations, self._troubles = destinations, {}
            shown = destinations.without_secrets()
            self._outbox.boundary()
            self._outbox.put(Table.NOTIFY.key(ONLY), destinations)
            self._audit.record(Act.POOL_NOTIFY, "", f"{shown.smtp} {shown.webhook}".strip() or "off")
            for channel, waiting in self._waiting.items():
                for key, each in list(waiting.items()):
                    each.failures, each.next_try = 0, 0.0
                    if not (destinations.smtp if channel is Channel.MAIL else destinations.webhook):
                        self._drop(channel, key)
        return self.view()

    def can_reach(self, user: UserName) -> bool:
        return bool(self._channels_of(user))

    def require_deliverable(self, user: UserName, *, is_optional: bool) -> None:
        if not is_optional:
            self._require_channel(user)
        if self._of_user[user] >= MAX_WAITING_PER_USER:
            raise TidepoolError(
                Code.OVERLOADED,
                f"{self._of_user[user]:,} of your messages have not been sent yet, which is the limit. "
                "Try again later, or leave out `notify`.",
            )

    def test(self, user: UserName) -> dict[Channel, Delivery]:
        self._require_channel(self._accounts.get(user).name)
        notice = Notice(f"{TEST}.{self._clock.wall:.3f}", TEST, user, self._clock.wall, "Tidepool: a test")
        return {channel: Delivery("", notice, self._address_of(user)) for channel in self._channels_of(user)}

    def review(self) -> None:
        """Call it before jobs are packed, since a new leader looks only at those that are not."""
        while self._jobs.to_tell:
            _, family = self._jobs.to_tell.popitem()
            submission, is_kept = family.submission, self._jobs.families.get(str(family.number)) is family
            due = tuple(event for event in (NOTIFY_END, NOTIFY_HELD) if self._is_due(family, event))
            if due == submission.told:
                continue
            self._outbox.boundary()
            for event in due:
                if event not in submission.told:
                    notice = self._notice(family, event)
                    for channel in self._channels_of(submission.user):
                        self._keep(channel, key := f"{family.number}/{event}/{channel}", notice)
                        self._outbox.put(Table.NOTICE.key(key), notice)
            if is_kept:
                self._jobs.amend(family, replace(submission, told=due))

    def due(self, channel: Channel, most: int) -> list[Delivery]:
        waiting = self._waiting[channel].items()
        ready = ((key, each.notice) for key, each in waiting if each.next_try <= self._clock.now)
        return [Delivery(key, notice, self._address_of(notice.user)) for key, notice in islice(ready, most)]

    def settle(self, channel: Channel, outcomes: Iterable[tuple[Delivery, str]]) -> None:
        """Each comes with why it failed, or with nothing if it was sent."""
        self._troubles.pop(channel, None)
        waiting = self._waiting[channel]
        for (key, notice, _), trouble in outcomes:
            if trouble:
                self._troubles[channel] = trouble
            if key not in waiting or waiting[key].notice != notice:  # a later hold has taken its place
                continue
            if not trouble or self._clock.wall > notice.at + KEPT_SECONDS:
                self._drop(channel, key)
                continue
            each = waiting[key] = waiting.pop(key)  # last, so that it keeps no other waiting
            wait = FIRST_WAIT_SECONDS * 2 ** min(each.failures, 16)
            each.failures, each.next_try = (
                each.failures + 1,
                self._clock.now + min(wait, LONGEST_WAIT_SECONDS),
            )

    def _require_channel(self, user: UserName) -> None:
        if self.can_reach(user):
            return
        why, command = "it has no mail server or webhook", "notify set"
        if self.destinations.smtp:
            why, command = f"it has no mail address for {user}", f"user {user} --mail ADDRESS"
        raise TidepoolError(
            Code.INVALID,
            f"This pool cannot send the message: {why}. Leave out `notify`, give --notify none, or ask an "
            f"administrator to run `tidepool {command}`.",
        )

    def _channels_of(self, user: UserName) -> list[Channel]:
        by_mail = bool(self.destinations.smtp and self._address_of(user))
        return [Channel.MAIL] * by_mail + [Channel.WEBHOOK] * bool(self.destinations.webhook)

    def _address_of(self, user: UserName) -> str:
        domain = self.destinations.domain
        return self._accounts.get(user).mail or (user if "@" in user else domain and f"{user}@{domain}")

    def _is_due(self, family: Family, event: str) -> bool:
        if event not in family.submission.spec.notify:
            return False
        if event == NOTIFY_END:
            return FINAL_STATES.issuperset(family.counts)
        return family.stuck > 0 or self._stuck_of_rest(family) is not None

    def _stuck_of_rest(self, family: Family) -> JobRecord | None:
        is_held = family.rest_count and family.submission.rest is JobState.HELD
        record = self._jobs.record(family, family.next_of_rest()) if is_held else None
        return record if record and is_stuck(record) else None

    def _notice(self, family: Family, event: str) -> Notice:
        submission, job = family.submission, str(family.number)
        counts = {each: count for each in JobState if (count := family.counts.get(each))}
        records = (each for each in family.records.values() if isinstance(each, JobRecord))
        example: JobRecord | None
        if event == NOTIFY_HELD:
            state, example = JobState.HELD, self._stuck_of_rest(family) or next(filter(is_stuck, records))
        else:
            state = next(each for each in _ENDS if each in counts)
            example = next((each for each in records if each.state is state and each.reason), None)
        text = f"Tidepool: job {job} " + ("is held" if state is JobState.HELD else state)
        if family.is_array:
            tally = ", ".join(f"{count:,} {each}" for each, count in counts.items())
            text = f"Tidepool: array {job} {'has held jobs' if event == NOTIFY_HELD else 'is over'}: {tally}"
        at = self._clock.wall
        notice = Notice(f"{job}.{event}.{at:.3f}", event, submission.user, at, text, job, state)
        notice = replace(notice, counts=counts if family.is_array else None)
        if submission.spec.campuses:  # a reason may quote its files, and a mail server is on no campus
            return notice
        notice = replace(notice, name=submission.spec.name)
        if example:
            return replace(notice, reason=example.reason, example=example.id if family.is_array else "")
        return notice

    def _keep(self, channel: Channel, key: str, notice: Notice) -> None:
        self._of_user[notice.user] += key not in self._waiting[channel]
        self._waiting[channel][key] = _Waiting(notice)

    def _drop(self, channel: Channel, key: str) -> None:
        self._of_user[self._waiting[channel].pop(key).notice.user] -= 1
        self._outbox.boundary()
        self._outbox.delete(Table.NOTICE.key(key))
