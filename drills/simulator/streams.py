"""Bytes on their way over wires, at a rate that their sender was told."""

from collections.abc import Callable
from math import inf

from drills.simulator.clock import Clock
from drills.simulator.wires import Wire


class Stream:
    def __init__(self, clock: Clock, wires: list[Wire], size: float, arrived: Callable[[], object]) -> None:
        self._clock = clock
        self._wires = wires
        self._arrived = arrived
        self._left = size
        self._rate = 0.0
        self._since = clock.now
        self._turn = 0
        self._arrived_already = False

    def pace(self, rate: float | None) -> None:
        """No faster than the wires allow, which is all that None asks. 0 stops it."""
        if self._arrived_already:
            return
        now = self._clock.now
        if now > self._since:
            self._left -= self._rate * (now - self._since)
        rate = inf if rate is None else rate
        if rate:
            for wire in self._wires:
                rate = min(rate, max(wire.capacity - wire.rate + self._rate, wire.capacity / 20))
        for wire in self._wires:
            wire.change(rate - self._rate, now)
        self._rate, self._since = rate, now
        self._turn += 1
        if rate:
            self._clock.after(max(0.0, self._left) / rate, self._finish, self._turn)

    def _finish(self, turn: int) -> None:
        if turn == self._turn:
            self.pace(0)
            self._arrived_already = True
            self._arrived()
