"""Replays where jobs ran and which hosts were lent, to say when there was room for a job of each size."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Size(NamedTuple):
    slots: int
    cores: int
    memory: int


class Lent(NamedTuple):
    at: float
    host: str
    is_so: bool


class Seat(NamedTuple):
    at: float
    host: str | None  # None while the job has lost its host


class Places:
    """A `Room`. An eligible job that is on no host claims one place, unless it fits nowhere."""

    def __init__(
        self, hosts: dict[str, Size], lent: list[Lent], sizes: Sequence[Size], seats: Sequence[list[Seat]]
    ) -> None:
        self._kinds = sorted(set(sizes))
        self._sizes = sizes
        self._free = dict(hosts)
        self._absent: set[str] = set()
        self._lent = lent[::-1]
        moves = [(seat.at, job, seat.host) for job, own in enumerate(seats) for seat in own]
        self._moves = sorted(moves, key=lambda move: move[0])[::-1]
        self._host_of: dict[int, str] = {}
        self._claims: set[int] = set()
        self._homeless: Counter[Size] = Counter()
        self._fitting: dict[Size, NDArray[np.int64]] = {}
        self._places = np.zeros(len(self._kinds), np.int64)  # for each kind of job, if it had them all
        for host in hosts:
            self._count(host, 1)

    def changes(self) -> Iterable[float]:
        return [each.at for each in self._lent] + [move[0] for move in self._moves]

    def advance(self, now: float) -> None:
        while self._lent and self._lent[-1].at <= now:
            _, host, is_lent = self._lent.pop()
            self._count(host, -1)
            (self._absent.discard if is_lent else self._absent.add)(host)
            self._count(host, 1)
        while self._moves and self._moves[-1][0] <= now:
            _, job, seat = self._moves.pop()
            self._move(job, seat)

    def suits(self, job: int) -> bool:
        places = dict(zip(self._kinds, self._places.tolist(), strict=True))
        claimed = sum(min(count, places[size]) for size, count in self._homeless.items())
        return bool(places[self._sizes[job]] > claimed)

    def claim(self, job: int) -> None:
        self._claims.add(job)
        self._homeless[self._sizes[job]] += job not in self._host_of

    def release(self, job: int) -> None:
        self._move(job, None)
        self._claims.remove(job)
        self._homeless[self._sizes[job]] -= 1

    def _move(self, job: int, host: str | None) -> None:
        if old := self._host_of.pop(job, None):
            self._take(old, job, -1)
        if host:
            self._host_of[job] = host
            self._take(host, job, 1)

    def _take(self, host: str, job: int, sign: int) -> None:
        size, free = self._sizes[job], self._free[host]
        self._homeless[size] -= sign * (job in self._claims)
        self._count(host, -1)
        self._free[host] = Size(
            free.slots - sign * size.slots, free.cores - sign * size.cores, free.memory - sign * size.memory
        )
        self._count(host, 1)

    def _count(self, host: str, sign: int) -> None:
        if host in self._absent:
            return
        free = self._free[host]
        if free not in self._fitting:
            fits = (min(a // max(b, 1) for a, b in zip(free, kind, strict=True)) for kind in self._kinds)
            self._fitting[free] = np.array([max(0, each) for each in fits], np.int64)
        self._places += sign * self._fitting[free]
