"""Virtual time."""

import heapq
from collections.abc import Callable
from itertools import count
from typing import Any


class Clock:
    def __init__(self, now: float = 0.0) -> None:
        self.now = now
        self._agenda: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._order = count()

    def at(self, when: float, action: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._agenda, (max(when, self.now), next(self._order), action, arguments))

    def after(self, seconds: float, action: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._agenda, (self.now + seconds, next(self._order), action, arguments))

    def run(self, until: float, after_each_moment: Callable[[], object]) -> None:
        agenda = self._agenda
        while agenda and agenda[0][0] <= until:
            self.now = agenda[0][0]
            while agenda and agenda[0][0] == self.now:
                _, _, action, arguments = heapq.heappop(agenda)
                action(*arguments)
            after_each_moment()
        self.now = until
