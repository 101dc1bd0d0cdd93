"""Keeps an array to its `max_running`, by letting only so many of its waiting jobs into the queue."""

import bisect
from typing import Generic

from tidepool.model.ids import UserName
from tidepool.policy.fair_share import FairQueue, Kind


class Throttle(Generic[Kind]):
    """The first `room` of the array's places stand in the queue. The others are known only here.

    Each dispatch lowers `room` before the next is chosen, so the place that stands for many jobs is safe.
    """

    def __init__(self, queue: FairQueue[Kind], user: UserName) -> None:
        self._queue, self._user = queue, user
        self._places: list[int] = []  # in order
        self._kinds: dict[int, Kind] = {}
        self._shown = 0

    def __bool__(self) -> bool:
        return bool(self._places)

    def add(self, kind: Kind, place: int) -> None:
        at = bisect.bisect_left(self._places, place)
        self._places.insert(at, place)
        self._kinds[place] = kind
        if at < self._shown:
            self._queue.add(self._user, kind, place)
            self._shown += 1

    def discard(self, place: int) -> None:
        if place not in self._kinds:
            return
        at, kind = bisect.bisect_left(self._places, place), self._kinds.pop(place)
        del self._places[at]
        if at < self._shown:
            self._queue.discard(self._user, kind, place)
            self._shown -= 1

    def allow(self, room: int) -> bool:
        """Call after each change. Says whether the queue has grown."""
        before, self._shown = self._shown, max(0, min(room, len(self._places)))
        for place in self._places[self._shown : before]:
            self._queue.discard(self._user, self._kinds[place], place)
        for place in self._places[before : self._shown]:
            self._queue.add(self._user, self._kinds[place], place)
        return self._shown > before
