"""Who gets the next free slot: the waiting user with the fewest slots for their shares.

Among equals it is whoever was served longest ago, so a newcomer goes first. Each user has one line for each
kind of job, so that a kind that fits nowhere costs one question and blocks nothing behind it.
"""

import heapq
from collections.abc import Callable, Collection, Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

from tidepool.model.ids import UserName
from tidepool.model.spec import Resources

Kind = TypeVar("Kind", bound=Hashable)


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


@dataclass
class _Standing:
    shares: int = 1
    slots: int = 0
    last_served: int = 0


class FairQueue(Generic[Kind]):
    """A place is any number that orders one user's jobs. It stays in line until it is discarded."""

    def __init__(self) -> None:
        self._lines: dict[UserName, dict[Kind, _Line]] = {}
        self._standings: dict[UserName, _Standing] = {}
        self._served = 0
        self.passed_over: dict[
            tuple[UserName, Kind], None
        ] = {}  # lines that have missed a turn in this round

    @property
    def users_waiting(self) -> int:
        return len(self._lines)

    def kinds(self, user: UserName) -> Collection[Kind]:
        return self._lines.get(user, {})

    def places(self, user: UserName, kind: Kind) -> Collection[int]:
        return self._lines[user][kind].places if kind in self.kinds(user) else ()

    def first(self, user: UserName, kind: Kind) -> int:
        return self._lines[user][kind].first()

    def rank(self, user: UserName, more_slots: int = 0) -> tuple[float, int, UserName]:
        """The lowest has the next turn."""
        standing = self._standing(user)
        return (standing.slots + more_slots) / standing.shares, standing.last_served, user

    def note_served(self, user: UserName) -> None:
        self._served += 1
        self._standing(user).last_served = self._served

    def slots(self, user: UserName) -> int:
        return self._standing(user).slots

    def set_shares(self, user: UserName, shares: int) -> None:
        self._standing(user).shares = shares

    def count_slots(self, user: UserName, change: int) -> None:
        self._standing(user).slots += change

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

    def turns(self, fits: Callable[[Kind], bool]) -> Iterator[tuple[Kind, int]]:
        """Yields whose turn it is. The caller counts the slot before it asks for the next.

        A kind that has not fitted is taken not to fit for the rest of this round.
        """
        users = [self.rank(user) for user in self._lines]
        heapq.heapify(users)
        misfits: set[Kind] = set()
        self.passed_over = {}
        while users:
            user = heapq.heappop(users)[-1]
            turn = self._oldest_that_fits(user, fits, misfits)
            if turn:
                self.note_served(user)
                yield turn
                heapq.heappush(users, self.rank(user))

    def _oldest_that_fits(
        self, user: UserName, fits: Callable[[Kind], bool], misfits: set[Kind]
    ) -> tuple[Kind, int] | None:
        lines = self._lines.get(user, {})
        fronts = [(kind, line.first()) for kind, line in lines.items()]
        for kind, place in sorted(fronts, key=lambda front: front[1]):
            if kind not in misfits and fits(kind):
                return kind, place
            misfits.add(kind)
            self.passed_over[user, kind] = None
        return None

    def _standing(self, user: UserName) -> _Standing:
        if user not in self._standings:
            self._standings[user] = _Standing()
        return self._standings[user]
