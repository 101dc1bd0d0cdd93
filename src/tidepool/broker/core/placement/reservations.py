"""Keeps hosts for queued jobs whose turn has come, and that smaller ones would otherwise overtake for ever.

Only the queue knows shares, so only it keeps cores and memory for a queued job. A reservation counts towards
its user's share as the job would. It binds only other queued jobs: restores go first anywhere (rule 13).
All of this is soft state, and a new leader finds the same hosts again, as they are the emptiest.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from math import log2
from typing import NamedTuple

from tidepool.broker.core.jobs.family import REST, split_place
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.settings import Clock
from tidepool.model.fleet import HostState, Offer, Room
from tidepool.model.ids import CampusName, HostName, UserName, task_of
from tidepool.model.spec import Resources
from tidepool.policy.fair_share import FairQueue, slots_for

# A host that is kept stands half idle on average. See journal/fair-share.md.
RESERVED_SHARE, LEAST_RESERVED = 0.15, 4
FIRST_DOUBLING_SECONDS = 60.0


class Claimant(NamedTuple):
    user: UserName
    demand: Demand


@dataclass
class _Claim:
    since: float  # when it began, or last had a job started
    hosts: list[HostName] = field(default_factory=list)


class Reservations:
    def __init__(self, jobs: Jobs, queue: FairQueue[Demand], directory: Directory, clock: Clock) -> None:
        self._jobs = jobs
        self._queue = queue
        self._directory = directory
        self._clock = clock
        self._claims: dict[Claimant, _Claim] = {}

    def claimants(self) -> list[Claimant]:
        awake = (each for each in self._claims if each.user not in self._queue.resting)
        return sorted(awake, key=lambda each: self._queue.rank(each.user))

    def hosts_of(self, claimant: Claimant) -> list[HostName]:
        return self._claims[claimant].hosts if claimant in self._claims else []

    def tempting(self, demand: Demand, campus: CampusName) -> tuple[HostName, ...]:
        """The reserved hosts of that campus on which such a job would fit."""
        lines = (
            each
            for host in self._directory.reserved
            if (each := self._directory.lines[host]).campus == campus
        )
        return tuple(line.name for line in lines if line.room and demand.fits_but_for_disk(line.room))

    def review(self, served: Iterable[CampusName]) -> bool:
        """Gives up the hosts that are gone or no longer needed, and says whether there were any."""
        before = len(self._directory.reserved)
        for claimant, claim in list(self._claims.items()):
            for host in list(claim.hosts):
                line = self._directory.lines[host]
                is_lent = line.state is HostState.READY and not self._directory.is_drained(line)
                if not (
                    is_lent and line.campus in served and line.offer and claimant.demand.met_by(line.offer)
                ):
                    self._release(claimant, host)
            while claim.hosts and not self._may_keep(claimant, len(claim.hosts)):
                self._release(claimant, self._furthest(claimant))
        return len(self._directory.reserved) < before

    def settle(self, claimant: Claimant, host: HostName) -> None:
        """One of its jobs is going to that host, which need not be one that was kept."""
        claim = self._claims[claimant]
        claim.since = self._clock.now
        self._release(claimant, host if host in claim.hosts else self._furthest(claimant))

    def reserve(self, claimant: Claimant, campuses: list[CampusName], is_owed: Callable[[], bool]) -> bool:
        """Keeps the hosts on which its jobs should fit soonest, while `is_owed`. False if it kept none."""
        nearest, has_kept = self._nearest(claimant, campuses), False
        while is_owed() and self._may_keep(claimant, len(self.hosts_of(claimant)) + 1):
            is_full = len(self._directory.reserved) >= self._most_hosts()
            if (giver := self._giver(claimant) if is_full else claimant) is None:
                break
            if (host := next(nearest, None)) is None:
                break
            if is_full:
                self._release(giver, self._furthest(giver))
            self._claims.setdefault(claimant, _Claim(self._clock.now)).hosts.append(host)
            self._directory.set_reserved(host, True)
            self._queue.count_slots(claimant.user, slots_for(claimant.demand.needs))
            has_kept = True
        return has_kept

    def _release(self, claimant: Claimant, host: HostName) -> None:
        self._claims[claimant].hosts.remove(host)
        if not self._claims[claimant].hosts:
            del self._claims[claimant]
        self._directory.set_reserved(host, False)
        self._queue.count_slots(claimant.user, -slots_for(claimant.demand.needs))

    def _most_hosts(self) -> int:
        lent = sum(campus.lent_hosts.total() for campus in self._directory.campuses.values())
        return max(LEAST_RESERVED, int(RESERVED_SHARE * lent))

    def _may_keep(self, claimant: Claimant, hosts: int) -> bool:
        """One for each waiting job. Jobs there may run for days, so one more whenever the wait doubles."""
        waited = self._clock.now - self._claims[claimant].since if claimant in self._claims else 0.0
        covered = int(log2(1 + waited / FIRST_DOUBLING_SECONDS))
        for place in self._queue.places(*claimant):
            number, task = split_place(place)
            family = self._jobs.families.get(str(number))
            covered += min(family.rest_count, family.room) if family and task == REST else 1
            if covered >= hosts:
                return True
        return False

    def _giver(self, taker: Claimant) -> Claimant | None:
        """Who must give up a host, once no more may be kept. It is left no further behind than the taker."""
        giver = max(self._claims, key=lambda each: self._queue.rank(each.user))
        given, taken = slots_for(giver.demand.needs), slots_for(taker.demand.needs)
        return giver if self._queue.stays_ahead(giver.user, given, taker.user, taken) else None

    def _furthest(self, claimant: Claimant) -> HostName:
        def wait_on(host: HostName) -> float:
            line = self._directory.lines[host]
            return _wait(claimant.demand.needs, line.offer, line.room) if line.offer and line.room else 1e9

        return max(self._claims[claimant].hosts, key=wait_on)

    def _nearest(self, claimant: Claimant, campuses: list[CampusName]) -> Iterator[HostName]:
        """Not a host that its like fill, since the end of one of those leaves a whole place anyway."""
        demand, alike = claimant.demand, self._running_alike(claimant, campuses)
        waits = [
            (_wait(demand.needs, offer, room), host)
            for campus in campuses
            for offer, rooms in self._directory.campuses[campus].free.items()
            if demand.met_by(offer)
            for host, room in rooms.items()
            if not demand.fits_but_for_disk(room)  # or a job is on its way there
            if not alike[host] or alike[host] < _most_on(demand.needs, offer)
        ]
        yield from (host for _, host in sorted(waits))

    def _running_alike(self, claimant: Claimant, campuses: list[CampusName]) -> Counter[HostName]:
        records = (
            self._jobs.record(family, task_of(job))
            for campus in campuses
            for job, family in self._jobs.on_campus[campus].items()
            if family.submission.user == claimant.user
        )
        needs = claimant.demand.needs
        return Counter(each.runner.host for each in records if each and each.runner and each.needs == needs)


def _most_on(needs: Resources, offer: Offer) -> int:
    return min(offer.slots, offer.total.cores // needs.cores, offer.total.memory // needs.memory)


def _wait(needs: Resources, offer: Offer, room: Room) -> float:
    """By what factor the host's load must shrink. Jobs end at random, so the wait is as its logarithm."""
    total, usual = offer.total, Resources()
    return max(
        (total.cores - room.free.cores + usual.cores / 2) / (total.cores - needs.cores + usual.cores / 2),
        (total.memory - room.free.memory + usual.memory / 2)
        / (total.memory - needs.memory + usual.memory / 2),
    )
