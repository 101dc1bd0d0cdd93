"""Learns when many hosts leave at once, as they do when classes change, and expects it to happen again."""

from bisect import insort
from collections import deque
from math import inf

RUSH_SECONDS = 8.0  # losses this close together are one rush
RUSH_SHARE = 0.01  # of the pool's hosts
RUSH_LEAST_HOSTS = 10
NOTICE_SECONDS = 3.0  # a loss is heard of about this long after it happened
APART_SECONDS = 120.0
REPEATS = (3600, 2 * 3600, 24 * 3600, 48 * 3600, 7 * 24 * 3600)


class Rushes:
    def __init__(self) -> None:
        self._losses: deque[float] = deque()
        self._last = -inf
        self._expected: list[float] = []

    def lost_host(self, pool_size: int, now: float) -> None:
        losses = self._losses
        losses.append(now)
        while losses[0] < now - RUSH_SECONDS:
            losses.popleft()
        if len(losses) >= max(RUSH_LEAST_HOSTS, RUSH_SHARE * pool_size) and now > self._last + APART_SECONDS:
            self._last = now
            began = losses[len(losses) // 2] - NOTICE_SECONDS
            for repeat in REPEATS:
                self.expect(began + repeat)

    def expect(self, at: float) -> None:
        insort(self._expected, at)

    def next_after(self, now: float) -> float:
        while self._expected and self._expected[0] < now:
            del self._expected[0]
        return self._expected[0] if self._expected else inf
