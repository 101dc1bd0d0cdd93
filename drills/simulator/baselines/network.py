"""Flows that share links fairly, a step at a time. Restores go before saves.

A flow begins and ends at its own moment within a step; only the sharing is worked out for the whole step.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from drills.scenario import Scenario
from drills.simulator.wires import Wire, Wires

Floats: TypeAlias = NDArray[np.float64]
Indices: TypeAlias = NDArray[np.intp]

NO_WIRE = 0  # pads a route
ROUTE_LENGTH = 6
SAVE_LANES = 2  # of each slot, with one more for its fetch
FETCH_LANE = 2
_BOUNDLESS = 1e30
_SHARING_ROUNDS = 6
_FULL = 0.005  # a wire with less than this share of its budget left


class Network:
    """A place is a host's name, or a campus's name for its server."""

    def __init__(self, scenario: Scenario, wires: Wires, server_rate: float, slots: int) -> None:
        self._wires = wires
        self._campus_of = {node.name: node.campus for node in scenario.nodes() if node.lab}
        self._named = {wire.name: wire for wire in wires.uplinks}
        self._servers = {
            campus.name: [Wire(f"{campus.name} server {way}", server_rate, 1.0) for way in ("out", "in")]
            for campus in scenario.campuses
        }
        self._shared = [Wire("", _BOUNDLESS, 1.0), *wires.labs, *wires.uplinks]
        self._shared += [wire for pair in self._servers.values() for wire in pair]
        own = {host: [wires.between(host, None)[0], wires.between(None, host)[0]] for host in self._campus_of}
        every = self._shared + [wire for pair in own.values() for wire in pair]
        self._number = {wire: number for number, wire in enumerate(every)}
        self._own = {host: [self._number[wire] for wire in pair] for host, pair in own.items()}
        self.shared = len(self._shared)  # the wires numbered below this serve more than one host
        self.budgets = np.array([wire.budget for wire in every])
        self.budgets[self.shared :] = self.budgets[self.shared :].clip(max=scenario.disk_rate)
        self._open = self.budgets.copy()
        self._carried = np.zeros(self.shared)
        self._worst = np.zeros(self.shared)
        # By slot and lane.
        self.routes: Indices = np.zeros((slots, SAVE_LANES + 1, ROUTE_LENGTH), np.intp)
        self.left: Floats = np.zeros((slots, SAVE_LANES + 1))
        self.begins: Floats = np.zeros((slots, SAVE_LANES + 1))

    def connect(self, slot: int, lane: int, source: str, target: str) -> None:
        numbers = [self._number[wire] for wire in self._between(source, target)]
        self.routes[slot, lane] = numbers + [NO_WIRE] * (ROUTE_LENGTH - len(numbers))

    def switch(self, host: str, *, on: bool) -> None:
        """The flows of a host that is off stand still."""
        for number in self._own[host]:
            self._open[number] = self.budgets[number] * on

    def queued(self) -> Floats:
        """The bytes that each shared wire has yet to carry."""
        flows = np.flatnonzero(self.left > 0)
        return self._summed(self.routes.reshape(-1, ROUTE_LENGTH)[flows], self.left.ravel()[flows])

    def advance(self, start: float, end: float) -> tuple[Indices, Indices, Floats]:
        """Returns the slot, lane and time of each flow that has ended."""
        left, begins = self.left.ravel(), self.begins.ravel()
        flows = np.flatnonzero(left > 0)
        flows = flows[begins[flows] < end]
        slots, lanes = np.divmod(flows, SAVE_LANES + 1)
        if not len(flows):
            return slots, lanes, np.empty(0)
        routes, since, size = self.routes[slots, lanes], begins[flows].clip(min=start), left[flows]
        speeds = self._open[routes].min(axis=1)
        wanted = np.minimum(size, speeds * (end - since))
        room, moved = self._open * (end - start), np.zeros(len(flows))
        for turn in (lanes == FETCH_LANE, lanes != FETCH_LANE):
            if turn.any():
                moved[turn] = fair_shares(routes[turn], wanted[turn], room)
        carried = self._summed(routes, moved)
        self._carried += carried
        np.maximum(self._worst, carried / (end - start), out=self._worst)
        done = size - moved < 1
        left[flows] = np.where(done, 0.0, size - moved)
        return slots[done], lanes[done], since[done] + size[done] / speeds[done]

    def write_meters(self) -> None:
        for wire, carried, worst in zip(self._shared, self._carried, self._worst, strict=True):
            wire.carried, wire.worst = float(carried), float(worst / wire.budget)

    def _summed(self, routes: Indices, amounts: Floats) -> Floats:
        numbers = np.where(routes < self.shared, routes, NO_WIRE).ravel()
        return np.bincount(numbers, amounts.repeat(ROUTE_LENGTH), self.shared).astype(float, copy=False)

    def _between(self, source: str, target: str) -> list[Wire]:
        if target in self._servers:
            return [*self._wires.between(source, None)[:2], self._servers[target][1]]
        if source not in self._servers:
            return self._wires.between(source, target)
        campus, inward = self._campus_of[target], self._wires.between(None, target)[:2]
        uplinks = [] if source == campus else [self._named[f"{source} out"], self._named[f"{campus} in"]]
        return [self._servers[source][0], *uplinks, *inward]


def fair_shares(routes: Indices, wanted: Floats, room: Floats) -> Floats:
    """Splits each wire's room evenly, then offers round what some could not use. Takes it out of `room`."""
    wires, routes = _renumbered(routes, len(room))
    free, given = room[wires], np.zeros(len(wanted))
    full, hungry = free * _FULL, np.arange(len(wanted))
    for _ in range(_SHARING_ROUNDS):
        crossed = routes[hungry]
        shares = free / np.maximum(np.bincount(crossed.ravel(), minlength=len(free)), 1)
        missing = wanted[hungry] - given[hungry]
        more = np.minimum(missing, shares[crossed].min(axis=1))
        given[hungry] += more
        free -= np.bincount(crossed.ravel(), more.repeat(ROUTE_LENGTH), len(free))
        hungry = hungry[(more < missing) & (free > full)[crossed].all(axis=1)]
        if not len(hungry):
            break
    room[wires] = np.maximum(free, 0.0)
    return given


def _renumbered(routes: Indices, count: int) -> tuple[Indices, Indices]:
    """The wires in use, and the routes as positions among them. It is np.unique without the sort."""
    used = np.zeros(count, bool)
    used[routes] = True
    wires, positions = np.flatnonzero(used), np.empty(count, np.intp)
    positions[wires] = np.arange(len(wires))
    return wires, positions[routes]
