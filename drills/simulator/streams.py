"""Bytes on their way over wires, at rates that their senders were told."""

from collections.abc import Callable
from math import inf

from drills.simulator.clock import Clock
from drills.simulator.wires import Wire


class Load:
    """So many bytes, which any number of streams carry together."""

    def __init__(self, clock: Clock, size: float, arrived: Callable[[], object]) -> None:
        self.clock = clock
        self.has_arrived = False
        self._arrived: Callable[[], object] | None = arrived
        self._moving: list[Stream] = []
        self._left = size
        self._rate = 0.0
        self._since = clock.now
        self._turn = 0

    def repace(self, stream: "Stream") -> None:
        now = self.clock.now
        if stream in self._moving:
            self._moving.remove(stream)
        if stream.rate:
            self._moving.append(stream)
        self._left -= self._rate * (now - self._since)
        self._rate, self._since = 0.0, now
        for each in self._moving:
            self._rate += each.rate
        self._turn += 1
        if self._rate and not self.has_arrived:
            self.clock.after(max(0.0, self._left) / self._rate, self._finish, self._turn)

    def _finish(self, turn: int) -> None:
        if turn == self._turn and (arrived := self._arrived):
            self.has_arrived, self._arrived = True, None
            while self._moving:
                self._moving[-1].pace(0)
            arrived()


class Stream:
    def __init__(self, load: Load, wires: list[Wire]) -> None:
        self.rate = 0.0
        self._load = load
        self._wires = wires

    def pace(self, rate: float | None) -> None:
        """No faster than the wires allow, which is all that None asks. 0 stops it."""
        wanted = 0.0 if self._load.has_arrived else inf if rate is None else rate
        if wanted == self.rate:
            return
        if wanted:
            for wire in self._wires:
                wanted = min(wanted, max(wire.capacity - wire.rate + self.rate, wire.capacity / 20))
        for wire in self._wires:
            wire.change(wanted - self.rate, self._load.clock.now)
        self.rate = wanted
        self._load.repace(self)
