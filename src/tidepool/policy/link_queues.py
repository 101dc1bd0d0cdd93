"""Where transfers wait for links.

Those of one band that need the same links form a line, and the line waits at the link that stopped its first.
So when a link eases, only the firsts of its lines are looked at, however many stand behind them.
"""

import heapq
from collections.abc import Hashable, Iterator
from itertools import count
from typing import Generic, TypeAlias, TypeVar

from tidepool.policy.links import Link

Band: TypeAlias = tuple[int, int]  # lower goes first
Rank: TypeAlias = tuple[Band, float, int]
T = TypeVar("T")


class Line(Generic[T]):
    __slots__ = ("band", "heap", "key", "link", "members", "number")

    def __init__(self, band: Band, key: Hashable, link: Link) -> None:
        self.band, self.key, self.link = band, key, link
        self.members: dict[T, int] = {}  # with the numbers of their entries; any other entry is stale
        self.heap: list[tuple[Rank, int, T]] = []
        self.number = -1  # likewise, of its own entry at the link


class LinkQueues(Generic[T]):
    def __init__(self) -> None:
        self._lines: dict[tuple[Band, Hashable], Line[T]] = {}
        self._at: dict[Link, dict[Band, list[tuple[Rank, int, Line[T]]]]] = {}
        self._numbers = count()

    def links(self) -> list[Link]:
        return [link for link, bands in self._at.items() if bands]

    def join(self, item: T, rank: Rank, key: Hashable, link: Link) -> Line[T]:
        """A line that is there already stays where it waits."""
        if (line := self._lines.get((rank[0], key))) is None:
            self._lines[rank[0], key] = line = Line(rank[0], key, link)
        line.members[item] = number = next(self._numbers)
        heapq.heappush(line.heap, (rank, number, item))
        if line.heap[0][1] == number:
            self.move(line, line.link)
        return line

    def leave(self, item: T, line: Line[T]) -> bool:
        """Whether it was the first of its line."""
        heap = line.heap
        was_first = line.members.pop(item) == heap[0][1]
        while heap and line.members.get(heap[0][2]) != heap[0][1]:
            heapq.heappop(heap)
        if not heap:
            del self._lines[line.band, line.key]
            line.number = -1
        elif was_first:
            self.move(line, line.link)
        return was_first

    def move(self, line: Line[T], link: Link) -> None:
        line.link, line.number = link, next(self._numbers)
        queue = self._at.setdefault(link, {}).setdefault(line.band, [])
        heapq.heappush(queue, (line.heap[0][0], line.number, line))

    def first(self, link: Link, band: Band) -> T | None:
        queue = self._at[link].get(band)
        while queue and queue[0][2].number != queue[0][1]:
            heapq.heappop(queue)
        if not queue:
            self._at[link].pop(band, None)
        return queue[0][2].heap[0][2] if queue else None

    def has_other_band(self, link: Link, band: Band) -> bool:
        """Or had, when it was last looked at."""
        bands = self._at.get(link, ())
        return len(bands) > (band in bands)

    def firsts(self, link: Link) -> Iterator[T]:
        """Of each band that waits there."""
        for band in list(self._at.get(link, ())):
            if (first := self.first(link, band)) is not None:
                yield first
