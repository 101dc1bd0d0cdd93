"""Who gets the next free slot: the waiting group with the fewest slots for its shares, and likewise its user.

A user in no group stands beside the groups. Among equals it is whoever was served longest ago, so a newcomer
goes first. Each user has one line for each kind of job, so that a kind that fits nowhere costs one question
and blocks nothing behind it.
"""

import heapq
from collections.abc import Callable, Collection, Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, TypeAlias, TypeVar

from tidepool.model.ids import GroupName, UserName
from tidepool.model.spec import Resources

Kind = TypeVar("Kind", bound=Hashable)
_Rank: TypeAlias = tuple[float, int, str]


def slots_for(needs: Resources) -> int:
    """What a job counts as: its cores, or its memory in jobs of the default size if that is more."""
    return max(needs.cores, round(needs.memory / Resources().memory))


class _Line:
    """Places in order, lowest first. One that leaves stays in the heap until it comes to the front."""

    def __init__(self) -> None:
        self.places: set[int] = set()
        self._heap: list[int] = []

    def add(self, places: Collection[int]) -> None:
        self.places.update(places)
        for place in places:
            heapq.heappush(self._heap, place)
        if len(self._heap) > 2 * len(self.places):
            self._heap = sorted(self.places)

    def first(self) -> int:
        while self._heap[0] not in self.places:
            heapq.heappop(self._heap)
        return self._heap[0]


@dataclass(eq=False)
class _Standing:
    """Of a user or a group."""

    name: str
    shares: int = 1
    slots: int = 0
    last_served: int = 0
    group: "_Standing | None" = None

    @property
    def party(self) -> "_Standing":
        """In which it competes with the whole pool."""
        return self.group or self

    def rank(self, more_slots: int = 0) -> _Rank:
        return (self.slots + more_slots) / self.shares, self.last_served, self.name


class FairQueue(Generic[Kind]):
    """A place is any number that orders one user's jobs. It stays in line until it is discarded."""

    def __init__(self) -> None:
        self._lines: dict[UserName, dict[Kind, _Line]] = {}
        self._standings: dict[UserName, _Standing] = {}
        self._groups: dict[GroupName, _Standing] = {}
        self._served = 0
        self.resting: set[UserName] = set()  # they keep their places, and get no turn
        self.passed_over: list[tuple[UserName, Kind]] = []  # lines that have missed a turn in this round

    @property
    def users_waiting(self) -> int:
        return len(self._lines)

    def lines(self) -> Iterator[tuple[UserName, Kind, Collection[int]]]:
        return ((user, kind, line.places) for user, own in self._lines.items() for kind, line in own.items())

    def kinds(self, user: UserName) -> Collection[Kind]:
        return self._lines.get(user, {})

    def places(self, user: UserName, kind: Kind) -> Collection[int]:
        return self._lines[user][kind].places if kind in self.kinds(user) else ()

    def first(self, user: UserName, kind: Kind) -> int:
        return self._lines[user][kind].first()

    def front(self, user: UserName) -> int | None:
        """The lowest of all that user's places."""
        return min((line.first() for line in self._lines.get(user, {}).values()), default=None)

    def rank(self, user: UserName) -> tuple[_Rank, _Rank]:
        """The lowest has the next turn."""
        standing = self._standing(user)
        return standing.party.rank(), standing.rank()

    def stays_ahead(self, giver: UserName, given: int, taker: UserName, taken: int) -> bool:
        """Whether the giver would still have more for their shares, after each had so many slots."""
        one, other = self._standing(giver), self._standing(taker)
        if one.party is not other.party:
            one, other = one.party, other.party
        return one.rank(-given) > other.rank(taken)

    def fair_parts(self, users: Collection[UserName]) -> dict[UserName, float]:
        """Of the pool, if just these want all that they can get."""
        parties = self._parties(users)
        whole = sum(party.shares for party in parties)
        parts: dict[UserName, float] = {}
        for party, members in parties.items():
            each_share = party.shares / whole / sum(each.shares for each in members)
            parts |= {each.name: each.shares * each_share for each in members}
        return parts

    def note_served(self, user: UserName) -> None:
        self._served += 1
        standing = self._standing(user)
        standing.last_served = standing.party.last_served = self._served

    def slots(self, user: UserName) -> int:
        return self._standing(user).slots

    def set_shares(self, user: UserName, shares: int, group: GroupName = "") -> None:
        standing, slots = self._standing(user), self.slots(user)
        self.count_slots(user, -slots)
        standing.shares, standing.group = shares, self._group(group) if group else None
        self.count_slots(user, slots)

    def set_group_shares(self, group: GroupName, shares: int) -> None:
        self._group(group).shares = shares

    def count_slots(self, user: UserName, change: int) -> None:
        standing = self._standing(user)
        standing.slots += change
        if standing.group:
            standing.group.slots += change

    def add(self, user: UserName, kind: Kind, *places: int) -> None:
        lines = self._lines.setdefault(user, {})
        if kind not in lines:
            lines[kind] = _Line()
        lines[kind].add(places)

    def discard(self, user: UserName, kind: Kind, place: int) -> None:
        lines = self._lines.get(user, {})
        if kind not in lines:
            return
        lines[kind].places.discard(place)
        if not lines[kind].places:
            del lines[kind]
            if not lines:
                del self._lines[user]

    def turns(
        self, fits: Callable[[Kind], bool], defers: Callable[[UserName, Kind], bool] = lambda *_: False
    ) -> Iterator[tuple[Kind, int]]:
        """Yields whose turn it is. The caller counts the slot before it asks for the next.

        A kind that has not fitted is taken not to fit for the rest of this round. `defers` is for one user.
        So a round asks once about each line that it passes.
        """
        members = {
            party: sorted(each.rank() for each in users)
            for party, users in self._parties(self._lines.keys() - self.resting).items()
        }
        parties = sorted((party.rank(), party) for party in members)  # a sorted list is a heap
        misfits: set[Kind] = set()
        fronts: dict[UserName, list[tuple[int, int, Kind]]] = {}
        self.passed_over.clear()
        while parties:
            _, party = heapq.heappop(parties)
            user = heapq.heappop(members[party])[-1]
            if user not in fronts:
                lines = enumerate(self._lines.get(user, {}).items())
                fronts[user] = sorted((line.first(), index, kind) for index, (kind, line) in lines)
            if turn := self._first_that_fits(user, fronts[user], fits, defers, misfits):
                self.note_served(user)
                yield turn
                heapq.heappush(members[party], self._standing(user).rank())
            if members[party]:
                heapq.heappush(parties, (party.rank(), party))

    def _parties(self, users: Collection[UserName]) -> dict[_Standing, list[_Standing]]:
        parties: dict[_Standing, list[_Standing]] = {}
        for standing in map(self._standing, users):
            parties.setdefault(standing.party, []).append(standing)
        return parties

    def _first_that_fits(
        self,
        user: UserName,
        fronts: list[tuple[int, int, Kind]],
        fits: Callable[[Kind], bool],
        defers: Callable[[UserName, Kind], bool],
        misfits: set[Kind],
    ) -> tuple[Kind, int] | None:
        """`fronts` is a heap of the user's lines, as they were when last seen."""
        lines = self._lines.get(user, {})
        while fronts:
            place, index, kind = fronts[0]
            if (line := lines.get(kind)) and line.first() != place:
                heapq.heapreplace(fronts, (line.first(), index, kind))
                continue
            if line and (kind in misfits or not fits(kind)):
                misfits.add(kind)
                self.passed_over.append((user, kind))
            elif line and not defers(user, kind):
                return kind, place
            heapq.heappop(fronts)
        return None

    def _standing(self, user: UserName) -> _Standing:
        if user not in self._standings:
            self._standings[user] = _Standing(user)
        return self._standings[user]

    def _group(self, group: GroupName) -> _Standing:
        return self._groups.setdefault(group, _Standing(f"/{group}"))  # which no user is called
