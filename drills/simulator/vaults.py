"""Inputs, results and their copies between brokers, at the shares of the uplinks that the leader gives."""

from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from math import inf
from typing import TypeAlias

from drills.simulator.clock import Clock
from drills.simulator.streams import Load, Stream
from drills.simulator.wires import Wire, Wires
from tidepool.broker.core.placement.uplinks import ASK_SECONDS, Shares, Way

Ask: TypeAlias = Callable[[str, tuple[Way, ...], tuple[Way, ...]], Shares]
Done: TypeAlias = Callable[[], object]


class Vault:
    """It divides each of its shares evenly among the flows that cross there."""

    def __init__(self, name: str, campus: str, clock: Clock, wires: Wires, ask: Ask) -> None:
        self.name = name
        self.campus = campus
        self.clock = clock
        self.wires = wires
        self._ask = ask
        self._flows: dict[Flow, None] = {}
        self._rates: dict[Way, int] = {}
        self._claimed: tuple[Way, ...] = ()
        self._full: set[Way] = set()
        self._is_asking = False

    def flow(self, host: str, size: int, arrived: Done, *, inward: bool) -> "Flow":
        """Into the host, or out of it."""
        wires = self.wires.between(None, host) if inward else self.wires.between(host, None)
        return Flow(self, self._ways(self.wires.campus_of[host], inward), wires, size, arrived)

    def copy(self, peer: "Vault", size: int, arrived: Done) -> "Flow":
        wires = self.wires.between_campuses(self.campus, peer.campus)
        return Flow(self, self._ways(peer.campus, True), wires, size, arrived)

    def change(self, flow: "Flow") -> None:
        if flow.wanted:
            self._flows[flow] = None
        else:
            self._flows.pop(flow, None)
        if flow.wanted and not all(way in self._claimed for way in flow.ways):
            self._claim()
        self._divide()
        if not self._is_asking:
            self._is_asking = True
            self.clock.after(ASK_SECONDS, self._ask_again)

    def _ways(self, campus: str, sending: bool) -> tuple[Way, ...]:
        return () if campus == self.campus else (Way(campus, sending), Way(self.campus, not sending))

    def _ask_again(self) -> None:
        if self._claim():
            self._divide()
        self._is_asking = bool(self._flows)
        if self._is_asking:
            self.clock.after(ASK_SECONDS, self._ask_again)

    def _claim(self) -> bool:
        """Whether its shares have changed."""
        self._claimed = tuple({way: None for flow in self._flows for way in flow.ways})
        waiting = tuple(way for way in self._claimed if way in self._full)
        before, self._rates = self._rates, dict(self._ask(self.name, self._claimed, waiting).rates)
        return any(before.get(way) != self._rates[way] for way in self._claimed)

    def _divide(self) -> None:
        """The most constrained go first, and leave the rest to the others."""
        left = {way: float(rate) for way, rate in self._rates.items()}
        users = Counter(way for flow in self._flows for way in flow.ways)

        def fair(flow: Flow) -> float:
            return min([flow.wanted, *(left[way] / users[way] for way in flow.ways)])

        for flow in sorted(self._flows, key=fair):
            rate = fair(flow)
            for way in flow.ways:
                left[way] -= rate
                users[way] -= 1
            flow.allow(rate)
        self._full = {way for way in users if left[way] < 1}


class Flow:
    def __init__(
        self, vault: Vault, ways: tuple[Way, ...], wires: list[Wire], size: int, arrived: Done
    ) -> None:
        self.ways = ways
        self.wanted = 0.0
        self._vault = vault
        self._arrived = arrived
        self._allowed = 0.0
        self._stream: Stream | None = Stream(Load(vault.clock, size, self._finish), wires)

    def pace(self, rate: float | None) -> None:
        """As `Stream.pace`."""
        if self._stream:
            self.wanted = inf if rate is None else rate
            if not (self.ways and self.wanted):
                self.allow(self.wanted)
            if self.ways:
                self._vault.change(self)

    def allow(self, rate: float) -> None:
        if self._stream and rate != self._allowed:
            self._allowed = rate
            self._stream.pace(rate)

    def _finish(self) -> None:
        self.pace(0)
        self._stream = None
        self._arrived()


class Upload:
    """Each part is copied as it comes. Once a majority has all, it is stored, and the last copy hurries."""

    def __init__(self, vault: Vault, peers: list[Vault], host: str, size: int, stored: Done) -> None:
        self._stored: Done | None = stored
        self._has_arrived = False
        self._copies_wanted = (len(peers) + 1) // 2
        self._flows = [vault.flow(host, size, self._arrived, inward=False)]
        self._flows += [vault.copy(peer, size, self._copied) for peer in peers]

    def pace(self, rate: float | None) -> None:
        if self._stored:
            for flow in self._flows:
                flow.pace(rate)

    def _arrived(self) -> None:
        self._has_arrived = True
        self._settle()

    def _copied(self) -> None:
        self._copies_wanted -= 1
        self._settle()

    def _settle(self) -> None:
        if (stored := self._stored) and self._has_arrived and self._copies_wanted <= 0:
            self.pace(None)
            self._stored, self._flows = None, []
            stored()


class Vaults:
    def __init__(self, clock: Clock, wires: Wires, ask: Ask) -> None:
        self._wires = wires
        self._all = {name: Vault(name, wires.campus_of[name], clock, wires, ask) for name in wires.brokers}
        self._uncopied: dict[Vault, deque[int]] = {}

    def download(self, host: str, size: int, arrived: Done) -> Flow:
        return self._all[self._wires.broker_of[host]].flow(host, size, arrived, inward=True)

    def upload(self, host: str, size: int, stored: Done) -> Upload:
        vault = self._all[self._wires.broker_of[host]]
        return Upload(vault, [peer for peer in self._all.values() if peer is not vault], host, size, stored)

    def take_inputs(self, size: int) -> None:
        """A user's reach the first broker at once. Their copies take the links, but no job waits for them."""
        first, *peers = self._all.values()
        for peer in peers:
            queue = self._uncopied.setdefault(peer, deque())
            queue.append(size)
            if len(queue) == 1:
                self._copy_next(first, peer)

    def _copy_next(self, source: Vault, peer: Vault) -> None:
        source.copy(peer, self._uncopied[peer][0], partial(self._copied, source, peer)).pace(None)

    def _copied(self, source: Vault, peer: Vault) -> None:
        self._uncopied[peer].popleft()
        if self._uncopied[peer]:
            self._copy_next(source, peer)
