"""The brokers' part of each uplink: a booking for a ledger that catches up, and what is left for vaults."""

from collections import Counter
from math import inf
from typing import NamedTuple

from msgspec import Struct

from tidepool.broker.core.assignments import Assignments
from tidepool.broker.core.dispatch import Dispatcher
from tidepool.broker.core.members import Members
from tidepool.broker.core.settings import Clock
from tidepool.model.ids import CampusName
from tidepool.model.views import Role
from tidepool.policy.links import left_for_vaults, rate_for_ledger

ASK_SECONDS = 0.25  # how often a vault asks for its shares while it uses any
CLAIM_SECONDS = 4 * ASK_SECONDS
CATCH_UP_LEASE_SECONDS = 3.0


class Way(NamedTuple):
    """One direction of a campus's uplink."""

    campus: CampusName
    inward: bool


class Shares(Struct, frozen=True):
    rates: tuple[tuple[Way, int], ...]  # bytes a second that the asking vault may move
    campuses: dict[str, CampusName]  # of the brokers


class UplinkDivider:
    def __init__(
        self, members: Members, assignments: Assignments, dispatcher: Dispatcher, clock: Clock
    ) -> None:
        self._members = members
        self._assignments = assignments
        self._dispatcher = dispatcher
        self._clock = clock
        self._claims: dict[str, tuple[float, tuple[Way, ...]]] = {}
        self._catch_up_until = -inf

    def book_catch_up(self, broker: str) -> int:
        """Has the controllers keep a rate free, from each other broker's campus to that one's. 0 for none."""
        campuses = self._campuses()
        if (home := campuses.get(broker)) is None or not (others := set(campuses.values()) - {home}):
            return 0
        rate = min(rate_for_ledger(self._members.plan(campus)) for campus in campuses.values())
        self._catch_up_until = self._clock.now + CATCH_UP_LEASE_SECONDS
        self._assignments.reserve({home: (0, rate)} | dict.fromkeys(others, (rate, 0)))
        return rate

    def share(self, broker: str, using: tuple[Way, ...]) -> Shares:
        """The vaults that use a way get equal parts. One that does not is told the part that it would get."""
        if self._clock.now > self._catch_up_until:
            self._assignments.reserve({})
        campuses = self._campuses()
        self._claims[broker] = (self._clock.now, using)
        rivals: Counter[Way] = Counter()
        for name in campuses.keys() - {broker}:
            at, ways = self._claims.get(name, (-inf, ()))
            rivals.update(ways if self._clock.now < at + CLAIM_SECONDS else ())
        rates = []
        for campus in sorted({*campuses.values(), *(plan.name for plan in self._assignments.plans())}):
            intake = self._dispatcher.intakes.get(campus)
            taken = intake.load.uplink_granted if intake else (0, 0)
            for way in (Way(campus, False), Way(campus, True)):
                left = left_for_vaults(self._members.plan(campus), taken[way.inward])
                rates.append((way, int(left / (1 + rivals[way]))))
        return Shares(tuple(rates), campuses)

    def _campuses(self) -> dict[str, CampusName]:
        return {member.name: member.campus for member in self._members.of_role(Role.BROKER)}
