"""Every enrolled host as its controller last described it, indexed for "would this job fit there?".

Only offers and cards are durable, so that hosts which are off can still be planned with, and woken.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import LedgerRows, Submission, Table, is_oversized
from tidepool.model.campuses import Campuses, allows
from tidepool.model.flavours import Flavour
from tidepool.model.fleet import HostInfo, HostState, Offer, Room
from tidepool.model.hardware import Cards
from tidepool.model.ids import CampusName, HostName, LabName
from tidepool.model.spec import Resources
from tidepool.model.views import Member

Counted = TypeVar("Counted")

MAX_REMEMBERED_MISFITS = 10_000
DATA_STEP_BYTES = 64 << 20


class Demand(Struct, frozen=True, cache_hash=True):
    """All of a job that decides where it can run."""

    needs: Resources
    architecture: str
    runtime: str
    labels: tuple[str, ...]
    flavour: Flavour | None = None
    features: tuple[str, ...] = ()
    data_disk: int = 0  # rounded up, since a user's queue has room for only so many different demands
    home: CampusName | None = None  # of a released job with a checkpoint, which only that campus can start
    campuses: Campuses = ()

    @classmethod
    def of(cls, submission: Submission, needs: Resources) -> "Demand":
        spec = submission.spec
        data_disk = submission.data_disk + -submission.data_disk % DATA_STEP_BYTES
        asked = spec.architecture, spec.runtime, spec.labels, spec.flavour, submission.features
        return cls(needs, *asked, data_disk, campuses=spec.campuses)

    @property
    def at_any_size(self) -> "Demand":
        """The same offers suit all demands that have this in common."""
        return replace(self, needs=Resources(), data_disk=0)

    def suited_by(self, offer: Offer) -> bool:
        return offer.can_run(self)

    def met_by(self, offer: Offer) -> bool:
        has_disk = self.needs.disk + self.data_disk <= offer.total.disk
        return has_disk and self.needs.within(offer.total) and self.suited_by(offer)

    def fits_but_for_disk(self, room: Room) -> bool:
        return (
            room.slots > 0 and self.needs.cores <= room.free.cores and self.needs.memory <= room.free.memory
        )

    def has_disk_in(self, room: Room) -> bool:
        """A released job's own copy may be what takes the disk, and its campus allows for that."""
        return self.home is not None or self.needs.disk + self.data_disk <= room.free.disk

    def left_of(self, room: Room) -> Room:
        needs, free = self.needs, room.free
        disk = free.disk - needs.disk - self.data_disk
        return Room(room.slots - 1, Resources(free.memory - needs.memory, disk, free.cores - needs.cores))


@dataclass
class CampusHosts:
    labs: set[LabName] = field(default_factory=set)
    census: Counter[tuple[Offer | None, HostState, bool]] = field(default_factory=Counter)  # last: is drained
    slots: int = 0  # of ready hosts
    free_slots: int = 0
    free: dict[Offer, dict[HostName, Room]] = field(default_factory=dict)  # unreserved, with a free slot
    misfits: set[Demand] = field(default_factory=set)  # known to fit none of those
    lent_hosts: Counter[LabName] = field(default_factory=Counter)  # ready, and not drained
    lent_slots: Counter[LabName] = field(default_factory=Counter)

    def hosts_for(self, demand: Demand) -> Iterator[tuple[HostName, Room]]:
        """Those that have the cores and the memory for such a job now."""
        if demand in self.misfits:
            return
        found = False
        for offer, rooms in self.free.items():
            if demand.met_by(offer):
                for name, room in rooms.items():
                    if demand.fits_but_for_disk(room):
                        found = True
                        yield name, room
        if not found:
            if len(self.misfits) >= MAX_REMEMBERED_MISFITS:
                self.misfits.clear()
            self.misfits.add(demand)

    def count(self, line: HostInfo, change: int, is_drained: bool) -> None:
        """All but its room."""
        tally(self.census, (line.offer, line.state, is_drained), change)
        if line.state is HostState.READY and line.offer and line.room:
            self.slots += change * line.offer.slots
            if not is_drained:
                tally(self.lent_hosts, line.lab, change)
                tally(self.lent_slots, line.lab, change * line.offer.slots)

    def count_room(self, line: HostInfo, change: int, is_open: bool) -> None:
        offer, room = line.offer, line.room
        if line.state is not HostState.READY or offer is None or room is None or room.slots <= 0:
            return
        self.free_slots += change * room.slots
        if line.is_promised or not is_open:
            return
        if change > 0:
            self.free.setdefault(offer, {})[line.name] = room
            if self.misfits:
                self.misfits -= {d for d in self.misfits if d.fits_but_for_disk(room) and d.met_by(offer)}
        else:
            del self.free[offer][line.name]
            if not self.free[offer]:
                del self.free[offer]


class Directory:
    def __init__(
        self, ledger: LedgerRows, outbox: Outbox, hosts: Iterable[Member], drained: Iterable[str] = ()
    ) -> None:
        self._outbox = outbox
        self._drained = frozenset(drained)
        self.lines: dict[HostName, HostInfo] = {}
        self.campuses: dict[CampusName, CampusHosts] = {}
        self.offers: Counter[Offer] = Counter()  # of unrevoked hosts
        self.freed: set[HostName] = set()  # where a slot has come free, since dispatch last emptied this
        self.core_shares: dict[HostName, float] = {}  # of the hosts whose jobs share cores
        self.reserved: dict[HostName, None] = {}  # see reservations.py
        self._oversized: set[HostName] = set()  # their last offers, which later lines leave out
        offers = {name: _shared(offer) for name, offer in ledger.rows(Table.OFFER, Offer)}
        cards = dict(ledger.rows(Table.CARDS, tuple[str, ...]))
        for host in hosts:
            self.enrol(host, offers.get(host.name), cards.get(host.name, ()))

    def enrol(self, host: Member, offer: Offer | None = None, cards: Cards = ()) -> HostInfo:
        """Takes in a new host, a replacement or a revocation."""
        line = self.lines.get(host.name)
        if line is None or host.revoked or line.enrolment != host.enrolment:
            state = HostState.REVOKED if host.revoked else HostState.AWAY
            offer, cards = (line.offer, line.cards) if line else (offer, cards)
            line = HostInfo(
                host.name,
                host.campus,
                host.lab or "",
                state,
                offer=offer,
                enrolment=host.enrolment,
                cards=cards,
            )
        self.campuses.setdefault(line.campus, CampusHosts()).labs.add(line.lab)
        self._set(line)
        return line

    def report(self, campus: CampusName, line: HostInfo) -> HostInfo | None:
        """Takes in a controller's line, and returns it as corrected, or None if it is refused."""
        known = self.lines.get(line.name)
        if known is None or known.campus != campus or HostState.REVOKED in (known.state, line.state):
            return None
        offer = known.offer
        if line.offer and line.offer != offer:
            if is_oversized(line.offer):
                self._oversized.add(line.name)
                return None
            self._outbox.boundary()
            self._outbox.put(Table.OFFER.key(line.name), offer := _shared(line.offer))
        if line.offer:
            self._oversized.discard(line.name)
        elif line.name in self._oversized:
            return None
        if line.cards and line.cards != known.cards:
            self._outbox.boundary()
            self._outbox.put(Table.CARDS.key(line.name), line.cards)
        cards = line.cards or known.cards
        line = replace(
            line, campus=campus, lab=known.lab, offer=offer, enrolment=known.enrolment, cards=cards
        )
        self._set(line)
        return line

    def offers_on(self, campuses: Campuses) -> Counter[Offer]:
        """As `offers`, for a job that is bound to those."""
        if not campuses:
            return self.offers
        offers: Counter[Offer] = Counter()
        for name, hosts in self.campuses.items():
            for (offer, state, _), count in hosts.census.items() if allows(campuses, name) else ():
                if offer and state is not HostState.REVOKED:
                    offers[offer] += count
        return offers

    def usable(self, host: HostName) -> HostInfo | None:
        """The host's line, if it is enrolled and not revoked."""
        line = self.lines.get(host)
        return line if line and line.state is not HostState.REVOKED else None

    def set_drained(self, names: Iterable[str]) -> None:
        """`names` are all the labs and hosts that are drained from now on."""
        drained = frozenset(names)
        changed = drained ^ self._drained
        lines = [line for line in self.lines.values() if line.name in changed or line.lab in changed]
        for line in lines:
            self._count(line, -1)
        self._drained = drained
        for line in lines:
            self._count(line, +1)

    def set_reserved(self, host: HostName, is_reserved: bool) -> None:
        self._count_room(self.lines[host], -1)
        if is_reserved:
            self.reserved[host] = None
        else:
            del self.reserved[host]
        self._count_room(self.lines[host], +1)

    def _set(self, line: HostInfo) -> None:
        old, count = self.lines.get(line.name), self._count
        if old:
            if old.state is line.state and old.offer is line.offer and old.room and line.room:
                count = self._count_room
            count(old, -1)
            if _free_slots(line) > _free_slots(old):
                self.freed.add(line.name)
        self.lines[line.name] = line
        if 0 < line.core_share < 1:
            self.core_shares[line.name] = line.core_share
        else:
            self.core_shares.pop(line.name, None)
        count(line, +1)

    def is_drained(self, line: HostInfo) -> bool:
        return line.name in self._drained or line.lab in self._drained

    def _count(self, line: HostInfo, change: int) -> None:
        self.campuses[line.campus].count(line, change, self.is_drained(line))
        self._count_room(line, change)
        if line.offer and line.state is not HostState.REVOKED:
            tally(self.offers, line.offer, change)

    def _count_room(self, line: HostInfo, change: int) -> None:
        is_open = not (self.is_drained(line) or line.name in self.reserved)
        self.campuses[line.campus].count_room(line, change, is_open)


@lru_cache(1024)
def _shared(offer: Offer) -> Offer:
    """A lab's hosts mostly offer the same, and an object is quickly compared with itself."""
    return offer


def _free_slots(line: HostInfo) -> int:
    return line.room.slots if line.room and line.state is HostState.READY else 0


def tally(counter: Counter[Counted], key: Counted, change: int) -> None:
    if count := counter.get(key, 0) + change:
        counter[key] = count
    else:
        counter.pop(key, None)
