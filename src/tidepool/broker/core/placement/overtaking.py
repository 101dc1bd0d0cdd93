"""The lines that have missed their turns in one round, and what the jobs that overtake them owe to those.

Each line is sorted out once, so that a round's work is not its lines times its jobs (rule 21).
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain

from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.reservations import Claimant, Reservations
from tidepool.model.fleet import Offer
from tidepool.model.ids import CampusName, HostName, UserName
from tidepool.policy.fair_share import FairQueue

MOST_RESERVING = 8  # users in a round, since each has every host compared
MOST_TRIES = 64  # to reserve, likewise. Those who are owed the most come first.
MOST_LOOKS = 10_000  # at a line to sort it out, and again at a user's lines by all of a round's jobs
MOST_OFFERS, MOST_OFFERS_A_USER = 40_000, 10_000  # that lines are compared with. Her oldest come first.


class Overtaking:
    def __init__(
        self,
        queue: FairQueue[Demand],
        directory: Directory,
        reservations: Reservations,
        open_to: Callable[[Demand], list[CampusName]],
        may_fit: Callable[[Demand], bool],
        has_room: Callable[[HostName, Demand], bool],
    ) -> None:
        self._queue = queue
        self._directory = directory
        self._reservations = reservations
        self._open_to = open_to
        self._may_fit = may_fit
        self._has_room = has_room  # beside the jobs that are on their way there
        self._users: defaultdict[Demand, set[UserName]] = defaultdict(set)
        # Those that lack only room, by their user and the offers on which they could gather it.
        self._claims: dict[tuple[UserName, frozenset[Offer]], deque[Demand]] = {}
        self._offers: dict[tuple[Demand, tuple[CampusName, ...]], set[Offer]] = {}  # that suit a job's like
        self._compared, self._compared_in_all = Counter[UserName](), 0
        self._counted = self._sorted = self._served = self._tries = self._looks = 0

    def has_passed_another(self, user: UserName, demand: Demand) -> bool:
        """Another user's job of that kind."""
        for other, kind in self._queue.passed_over[self._counted :]:
            self._users[kind].add(other)
            self._counted += 1
        return any(other != user for other in self._users.get(demand, ()))

    def reserve_ahead_of(self, user: UserName, rival: Demand) -> bool:
        """That user's job is about to overtake them. False if no host was kept."""
        if self._is_spent:
            return False
        self._looks += len(self._claims)
        served = self._served
        for other, offers in chain(list(self._claims), self._sort_out()):
            is_owed, demands = partial(self._is_ahead, other, user), self._claims[other, offers]
            while demands and not self._is_spent and is_owed() and any(map(rival.met_by, offers)):
                self._tries += 1
                claimant, campuses = Claimant(other, demands[0]), self._open_to(demands[0])
                self._served += self._reservations.reserve(claimant, campuses, is_owed)
                if is_owed():  # so it can have no more in this round
                    demands.popleft()
            if self._is_spent:
                break
        return self._served > served

    @property
    def _is_spent(self) -> bool:
        return self._served >= MOST_RESERVING or self._tries >= MOST_TRIES or self._looks >= MOST_LOOKS

    def _sort_out(self) -> Iterator[tuple[UserName, frozenset[Offer]]]:
        """Only as many as are asked for, since each is compared with every offer."""
        for user, demand in self._queue.passed_over[self._sorted : MOST_LOOKS]:
            self._sorted += 1
            if self._compared[user] >= MOST_OFFERS_A_USER or self._compared_in_all >= MOST_OFFERS:
                continue
            names = tuple(self._open_to(demand))
            campuses, compared = [self._directory.campuses[name] for name in names], 0
            if (key := (demand.at_any_size, names)) not in self._offers:
                free = set[Offer]().union(*(hosts.free for hosts in campuses))
                self._offers[key], compared = set(filter(demand.suited_by, free)), len(free)
            offers = frozenset(filter(demand.met_by, self._offers[key]))
            self._compared[user] += (compared := compared + len(self._offers[key]))
            self._compared_in_all += compared
            shown = (host for hosts in campuses for host, _ in hosts.hosts_for(demand))
            rooms = (host for host in shown if self._has_room(host, demand))
            if offers and not (self._may_fit(demand) and next(rooms, None)):
                self._claims.setdefault((user, offers), deque()).append(demand)
                yield user, offers

    def _is_ahead(self, user: UserName, other: UserName) -> bool:
        """One's own older jobs are too."""
        return self._queue.rank(user) <= self._queue.rank(other)
