"""The brokers' part of each uplink: bookings for their ledger and forwarding, and what is left for vaults."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from math import exp, inf
from typing import NamedTuple

from msgspec import Struct

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.placement.assignments import Assignments
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.settings import Clock
from tidepool.model.ids import CampusName
from tidepool.model.views import Role
from tidepool.policy.links import (
    left_for_vaults,
    messages_to_book,
    rate_for_forwarding,
    rate_for_ledger,
    rate_for_vaults,
)

ASK_SECONDS = 0.25  # how often a vault asks for its shares while it uses any
CLAIM_SECONDS = 4 * ASK_SECONDS
HELD_BACK_SECONDS = 2 * ASK_SECONDS  # before a rate is booked for vaults, and again before they may use it
CATCH_UP_LEASE_SECONDS = 3.0
AVERAGE_SECONDS = 2.0  # over which the rate of forwarded bytes is taken
HOLD_SECONDS = 3.0  # a booking rises at once, and falls when it has been too high for this long


class Way(NamedTuple):
    """One direction of a campus's uplink."""

    campus: CampusName
    inward: bool


class Shares(Struct, frozen=True):
    rates: tuple[tuple[Way, int], ...]  # bytes a second that the asking vault may move
    campuses: dict[str, CampusName]  # of the brokers


@dataclass
class _Forwarding:
    rate: float = 0.0  # a moving average
    booked: int = 0
    needed_at: float = -inf  # when all of that last was


@dataclass
class _Wait:
    """Of vaults, for their share of one way."""

    since: float
    until: float = inf
    booked: int = 0
    booked_at: float = -inf
    needed_at: float = -inf  # when checkpoints last left them less


class UplinkDivider:
    def __init__(
        self, members: Members, assignments: Assignments, dispatcher: Dispatcher, clock: Clock
    ) -> None:
        self._members = members
        self._assignments = assignments
        self._dispatcher = dispatcher
        self._clock = clock
        self._claims: dict[str, tuple[float, tuple[Way, ...]]] = {}
        self._catch_up: dict[Way, int] = {}
        self._catch_up_until = -inf
        self._forwarding: dict[Way, _Forwarding] = {}
        self._waits: dict[Way, _Wait] = {}
        self._counted_at = clock.now

    def book_forwarded(self, leader: str, counts: Mapping[str, tuple[int, int]]) -> None:
        """Has the controllers keep free what followers' requests and their answers take, as none may wait.

        Likewise for controllers' own messages, on an uplink that sets nothing aside for them.
        `counts` are those bytes since the last call, by node. Call it several times a second.
        """
        now, campuses = self._clock.now, self._campuses() if counts else {}
        seconds, self._counted_at = now - self._counted_at, now
        kept = exp(-seconds / AVERAGE_SECONDS)
        crossed: Counter[Way] = Counter()
        sites = {member.name: member.campus for member in self._members.of_role(Role.SITE)} if counts else {}
        for node, (asked, answered) in counts.items():
            if (here := campuses.get(leader)) and (
                there := campuses.get(node) or sites.get(node, here)
            ) != here:
                for campus, out, back in ((there, asked, answered), (here, answered, asked)):
                    for way, count in ((Way(campus, False), out), (Way(campus, True), back)):
                        plan = self._members.plan(campus)
                        if count := count if node in campuses else messages_to_book(plan, count, seconds):
                            crossed[way] += count
        for way in crossed.keys() | self._forwarding.keys():
            each = self._forwarding.setdefault(way, _Forwarding())
            each.rate = each.rate * kept + crossed[way] / AVERAGE_SECONDS
            needed = rate_for_forwarding(self._members.plan(way.campus), each.rate)
            if needed >= each.booked or now >= each.needed_at + HOLD_SECONDS:
                each.booked, each.needed_at = needed, now
        self._reserve()

    def tick(self) -> None:
        if self._waits:
            self._reserve()

    def book_catch_up(self, broker: str) -> int:
        """Has the controllers keep a rate free, from each other broker's campus to that one's. 0 for none."""
        campuses = self._campuses()
        if (home := campuses.get(broker)) is None or not (others := set(campuses.values()) - {home}):
            return 0
        rate = min(rate_for_ledger(self._members.plan(campus)) for campus in campuses.values())
        self._catch_up_until = self._clock.now + CATCH_UP_LEASE_SECONDS
        self._catch_up = {Way(home, True): rate} | {Way(other, False): rate for other in others}
        self._reserve()
        return rate

    def share(self, broker: str, using: tuple[Way, ...], waiting: tuple[Way, ...] = ()) -> Shares:
        """The vaults that use a way get equal parts. One that does not is told the part that it would get."""
        now = self._clock.now
        for way in waiting:
            self._waits.setdefault(way, _Wait(now)).until = now + CLAIM_SECONDS
        self._reserve()
        campuses = self._campuses()
        self._claims[broker] = (self._clock.now, using)
        rivals: Counter[Way] = Counter()
        for name in campuses.keys() - {broker}:
            at, ways = self._claims.get(name, (-inf, ()))
            rivals.update(ways if self._clock.now < at + CLAIM_SECONDS else ())
        rates = []
        for campus in sorted({*campuses.values(), *(plan.name for plan in self._assignments.plans())}):
            for way in (Way(campus, False), Way(campus, True)):
                wait = self._waits.get(way)
                booked = wait.booked if wait and now >= wait.booked_at + HELD_BACK_SECONDS else 0
                left = left_for_vaults(self._members.plan(campus), self._granted(way), booked)
                rates.append((way, int(left / (1 + rivals[way]))))
        return Shares(tuple(rates), campuses)

    def _reserve(self) -> None:
        rates = Counter({way: each.booked for way, each in self._forwarding.items() if each.booked})
        if self._clock.now <= self._catch_up_until:
            rates.update(self._catch_up)
        self._book_for_vaults(rates)
        self._assignments.reserve(
            {campus: (rates[Way(campus, False)], rates[Way(campus, True)]) for campus, _ in rates}
        )

    def _book_for_vaults(self, rates: Counter[Way]) -> None:
        """Jobs stand still for inputs and results, of which the far campus's controller knows nothing."""
        now = self._clock.now
        self._waits = {way: wait for way, wait in self._waits.items() if now < wait.until}
        for way, wait in self._waits.items():
            is_known = now >= wait.booked_at + CLAIM_SECONDS  # what its controller has made of the last rate
            if is_known and wait.until >= wait.since + HELD_BACK_SECONDS + CLAIM_SECONDS:
                plan = self._members.plan(way.campus)
                rate = rate_for_vaults(plan, rates[way])
                others = max(0, self._granted(way) - wait.booked)
                if left_for_vaults(plan, others) < left_for_vaults(plan, others + rate, rate):
                    wait.needed_at = now
                rate *= now < wait.needed_at + HOLD_SECONDS
                if rate != wait.booked:
                    wait.booked, wait.booked_at = rate, now
            if wait.booked:
                rates[way] += wait.booked

    def _granted(self, way: Way) -> int:
        intake = self._dispatcher.intakes.get(way.campus)
        return intake.load.uplink_granted[way.inward] if intake else 0

    def _campuses(self) -> dict[str, CampusName]:
        return {member.name: member.campus for member in self._members.of_role(Role.BROKER)}
