"""Which hosts can connect to each other, and through which relay the others go. See journal/relays.md.

It is learnt from transfers. One that finds no way counts only against its two hosts, since either may have
died. If a relay then joins them, both were alive, and that is taken to hold for their labs and campuses too,
unless hosts of those places have connected directly.

Until then, two hosts of which neither seems able to dial the other are presumed to need a relay. Now and then
one of their transfers, for which no job stands still, tries the direct way.
"""

from collections import Counter
from collections.abc import Hashable
from functools import lru_cache
from math import inf
from random import Random
from typing import NamedTuple, TypeAlias

from tidepool.model.campuses import Campuses, allows
from tidepool.model.host_messages import Rendezvous
from tidepool.model.ids import Address, CampusName, LabName
from tidepool.policy.links import Link, path
from tidepool.site.clock import Clock
from tidepool.site.fleet import Fleet, Host, Lab
from tidepool.site.tokens import Tokens

MEMORY_SECONDS = 1800.0  # then the direct way is tried again, which costs a transfer two seconds
RELAY_MEMORY_SECONDS = 30.0
MANY_BREAKS = 3
TRY_SECONDS = 10.0  # between direct tries for a pair of places, while it is not known how they end

_Pair: TypeAlias = frozenset[Hashable]
_End: TypeAlias = tuple[LabName, bool]


class Relay(NamedTuple):
    address: Address
    campus: CampusName  # on which it stands
    link: Link


class Way(NamedTuple):
    source: Host
    target: Host
    relay: Relay | None
    campuses: Campuses = ()  # of its job, and so of any relay that it may use


class Reach:
    def __init__(self, clock: Clock, fleet: Fleet, random: Random) -> None:
        self.is_behind_nat: dict[CampusName, bool] = {}  # as its controller's port is forwarded
        self.walled: set[Lab] = set()  # two of its hosts that we cannot dial could not dial each other
        self.relay_share = 1.0  # of our own controller's
        self._clock = clock
        self._fleet = fleet
        self._tokens = Tokens(random, clock.now)
        self._relays: dict[CampusName, Relay] = {}  # of the controller that serves each campus
        self._failed_at: dict[_Pair, dict[Relay | None, float]] = {}  # by hosts
        self._direct_at: dict[_Pair, float] = {}  # by places
        self._blocked_at: dict[_Pair, float] = {}
        self._breaks = Counter[_Pair]()  # of direct transfers, since one arrived
        self._tried_at: dict[_Pair, float] = {}
        self._relayed_at: dict[tuple[LabName, CampusName], float] = {}

    def set_relay(self, served: CampusName, address: Address, stands_on: CampusName | None) -> bool:
        """`stands_on` is None if that controller has no relay, or has not said yet. True if this is news."""
        known = self._relays.get(served)
        if known and known.address == address:
            return False
        self._relays.pop(served, None)
        if stands_on:
            same = (each for each in self._relays.values() if each.address == address)
            link = Link(f"the relay on {stands_on}", self._fleet.server_budget(stands_on))
            self._relays[served] = next(same, Relay(address, stands_on, link))
        return known is not None

    def refit(self) -> None:
        for relay in self._relays.values():
            share = self.relay_share if relay is self.own_relay else 1.0
            relay.link.budget = self._fleet.server_budget(relay.campus) * share

    @property
    def own_relay(self) -> Relay | None:
        return self._relays.get(self._fleet.campus)

    def way(self, source: Host, target: Host, campuses: Campuses, *, may_try: bool = False) -> Way:
        """The likeliest that has not failed, or else the one that failed longest ago."""
        direct, is_doubted = Way(source, target, None, campuses), self._is_doubted(source, target)
        if not (is_doubted or self._failed_at or self._blocked_at) or not (
            relays := self._relays_for(direct)
        ):
            return direct
        places = _places(source, target)
        if (is_blocked := self._is_blocked(places)) is None:
            may_try = may_try and self._clock.now >= self._tried_at.get(places[-1], -inf) + TRY_SECONDS
            is_blocked = is_doubted and not may_try
        failures = self._failed_at.get(frozenset((source, target)), {})
        choices = [*relays, None] if is_blocked else [None, *relays]
        best = min(choices, key=lambda each: failures.get(each, -inf)) if failures else choices[0]
        return Way(source, target, best, campuses) if best else direct

    def as_ordered(self, source: Host, target: Host, rendezvous: Rendezvous | None) -> Way:
        named = (each for each in self._relays.values() if rendezvous and each.address == rendezvous.relay)
        return Way(source, target, next(named, None))

    def links(self, way: Way) -> list[Link]:
        source, target, relay, _ = way
        if relay is None:
            return path(source, target)
        (own, lab, out), (its_own, its_lab, into) = source.links, target.links
        middle = self._fleet.uplink_of(relay.campus)
        there = [] if out is middle else [out.outward, middle.inward]
        onward = [] if into is middle else [middle.outward, into.inward]
        return [own.outward, its_own.inward, lab.outward, its_lab.inward, *there, relay.link, *onward]

    def path(self, source: Host, target: Host) -> list[Link]:
        return self.links(self.way(source, target, ()))

    def rendezvous(self, way: Way) -> Rendezvous:
        if way.relay is None and self._is_doubted(way.source, way.target):
            self._tried_at[_places(way.source, way.target)[-1]] = self._clock.now
        return Rendezvous(self._tokens.new(), way.relay.address if way.relay else None)

    def has_lost_relay(self, way: Way) -> bool:
        return way.relay is not None and way.relay not in self._relays_for(way)

    def is_untried(self, source: Host, target: Host) -> bool:
        return self._is_blocked(_places(source, target)) is None

    def failed(self, way: Way) -> bool:
        """Nothing answered. True if there is another way to try."""
        failures = self._failed_at.setdefault(frozenset((way.source, way.target)), {})
        failures[way.relay] = self._clock.now
        if (
            way.relay is None
            and way.source.lab is way.target.lab
            and self._is_doubted(way.source, way.target)
        ):
            self.walled.add(way.source.lab)
        return any(each not in failures for each in (None, *self._relays_for(way)))

    def broke(self, way: Way) -> None:
        """A firewall may cut connections only once they carry data. Then none ever gets through."""
        if way.relay is None:
            self._breaks[labs := _places(way.source, way.target)[0]] += 1
            if self._breaks[labs] >= MANY_BREAKS:
                self.failed(way)

    def worked(self, way: Way) -> None:
        source, target, relay, _ = way
        now, failures = self._clock.now, self._failed_at.get(frozenset((source, target)), {})
        failures.pop(relay, None)
        if relay is None:
            del self._breaks[_places(source, target)[0]]
            self._direct_at.update(dict.fromkeys(_places(source, target), now))
            if source.lab is target.lab:
                self.walled.discard(source.lab)
            return
        self.note_relayed(way)
        if None in failures:
            self._blocked_at.update(dict.fromkeys(_places(source, target), failures[None]))

    def note_relayed(self, way: Way) -> None:
        for end, other in ((way.source, way.target), (way.target, way.source)) if way.relay else ():
            if end.local:
                self._relayed_at[end.lab.name, other.lab.campus] = self._clock.now

    def relayed(self) -> dict[LabName, tuple[CampusName, ...]]:
        """See `NetworkReport`."""
        found: dict[LabName, tuple[CampusName, ...]] = {}
        for lab, campus in sorted(self._relayed_at):
            found[lab] = (*found.get(lab, ()), campus)
        return found

    def expire(self) -> None:
        now = self._clock.now
        self._direct_at, self._blocked_at = (
            {pair: at for pair, at in known.items() if now < at + MEMORY_SECONDS}
            for known in (self._direct_at, self._blocked_at)
        )
        self._relayed_at = {pair: at for pair, at in self._relayed_at.items() if now < at + MEMORY_SECONDS}
        for pair, failures in list(self._failed_at.items()):
            for relay, at in list(failures.items()):
                if now >= at + (RELAY_MEMORY_SECONDS if relay else MEMORY_SECONDS):
                    del failures[relay]
            if not failures:
                del self._failed_at[pair]

    def _relays_for(self, way: Way) -> list[Relay]:
        """Only a controller that passes the order to one of the two can grant it. Our own comes first."""
        source, target = way.source, way.target
        if source.lab.campus == target.lab.campus:
            own = self._relays.get(source.lab.campus)
            return [own] if own and allows(way.campuses, own.campus) else []
        ends = (source, target) if source.local else (target, source)
        relays = dict.fromkeys(filter(None, (self._relays.get(end.lab.campus) for end in ends)))
        return [each for each in relays if allows(way.campuses, each.campus)]

    def _is_blocked(self, places: tuple[_Pair, ...]) -> bool | None:
        for pair in places:
            if pair in self._direct_at or pair in self._blocked_at:
                return pair not in self._direct_at
        return None

    def _is_doubted(self, one: Host, other: Host) -> bool:
        is_far = one.lab.campus != other.lab.campus
        return self._seems_closed(one, is_far) and self._seems_closed(other, is_far)

    def _seems_closed(self, host: Host, from_afar: bool) -> bool:
        """A deputy's failure to dial it says nothing of its neighbours'."""
        campus = host.lab.campus
        if from_afar:
            return host.address is None or self.is_behind_nat.get(campus, False)
        return host.address is None and campus in self._relays and self._relays[campus].campus == campus


def _places(one: Host, other: Host) -> tuple[_Pair, ...]:
    """The nearer first. The hosts of a place that their controller cannot dial count as a place apart."""
    ends = (one.lab.name, one.address is None), (other.lab.name, other.address is None)
    return _pairs(*ends, one.lab.campus, other.lab.campus)


@lru_cache(1 << 14)
def _pairs(one: _End, other: _End, campus: CampusName, other_campus: CampusName) -> tuple[_Pair, ...]:
    (lab, is_closed), (other_lab, is_other_closed) = one, other
    labs = frozenset((one, other))
    if campus != other_campus or (is_closed and is_other_closed and lab != other_lab):
        return labs, frozenset(((campus, is_closed), (other_campus, is_other_closed)))
    return (labs,)
