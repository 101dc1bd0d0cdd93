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
        self.passed_over: set[Kind] = set()  # of the users who have missed their turns in this round

    @property
    def users_waiting(self) -> int:
        return len(self._lines)

    def kinds(self, user: UserName) -> Collection[Kind]:
        return self._lines.get(user, {})

    def all_kinds(self) -> Iterator[Kind]:
        return (kind for lines in self._lines.values() for kind in lines)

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
        users = [self._rank(user) for user in self._lines]
        heapq.heapify(users)
        misfits: set[Kind] = set()
        self.passed_over = set()
        while users:
            user = heapq.heappop(users)[-1]
            turn = self._oldest_that_fits(user, fits, misfits)
            if turn:
                self._served += 1
                self._standing(user).last_served = self._served
                yield turn
                heapq.heappush(users, self._rank(user))
            else:
                self.passed_over.update(self.kinds(user))

    def _oldest_that_fits(
        self, user: UserName, fits: Callable[[Kind], bool], misfits: set[Kind]
    ) -> tuple[Kind, int] | None:
        lines = self._lines.get(user, {})
        fronts = [(kind, line.first()) for kind, line in lines.items() if kind not in misfits]
        for kind, place in sorted(fronts, key=lambda front: front[1]):
            if fits(kind):
                return kind, place
            misfits.add(kind)
        return None

    def _rank(self, user: UserName) -> tuple[float, int, UserName]:
        standing = self._standing(user)
        return standing.slots / standing.shares, standing.last_served, user

    def _standing(self, user: UserName) -> _Standing:
        if user not in self._standings:
            self._standings[user] = _Standing()
        return self._standings[user]
