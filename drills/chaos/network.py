"""Connections that keep their order and lose messages only by breaking. Paths stall one way or both."""

from collections import Counter, deque
from collections.abc import Callable
from random import Random
from typing import Any, Protocol

import msgspec

from drills.chaos.process import Process, sleep
from drills.simulator.clock import Clock
from tidepool.model.host_messages import Beat

RETRANSMIT_SECONDS = 0.4
_CLOSED = object()
_encode = msgspec.msgpack.Encoder().encode


class Server(Protocol):
    process: Process

    def accept(self, end: "End") -> None: ...


class Network:
    def __init__(self, clock: Clock, random: Random, overhear: Callable[[str, str, Any], None]) -> None:
        self.clock = clock
        self.random = random
        self.overhear = overhear
        self.blocked: Counter[tuple[str, str]] = Counter()
        self.unpowered: set[str] = set()
        self.slow: dict[str, float] = {}  # the longest delay of a node's messages
        self.held_until: dict[tuple[str, str], float] = {}  # by sender and receiver
        self.stalled_at: dict[tuple[str, str], float] = {}  # when a fault last held a path up
        self.ends: dict[End, None] = {}

    def passes(self, sender: str, receiver: str) -> bool:
        is_blocked = (sender, receiver) in self.blocked
        if is_blocked or sender in self.slow or receiver in self.slow:
            self.stalled_at[sender, receiver] = self.clock.now
        return not is_blocked and receiver not in self.unpowered

    def joins(self, one: str, other: str) -> bool:
        return self.passes(one, other) and self.passes(other, one)

    def delay(self, sender: str, receiver: str) -> float:
        longest = self.slow.get(sender) or self.slow.get(receiver) or 0.02
        return 0.0005 + longest * self.random.random() ** 3

    async def dial(
        self, process: Process, server: Server, patience: float, up: Any, down: Any
    ) -> "End | None":
        """`up` and `down` decode what each end receives. A paused server never finishes its handshake."""
        here, there = process.node, server.process.node
        await sleep(2 * self.delay(here, there))
        if not self.joins(here, there) or server.process.paused:
            await sleep(patience)
            return None
        if not server.process.alive:
            return None
        near, far = End(self, process, down), End(self, server.process, up)
        near.peer, far.peer = far, near
        server.accept(far)
        return near


class End:
    peer: "End"

    def __init__(self, network: Network, process: Process, decode: Callable[[bytes], Any]) -> None:
        self.process = process
        self.is_open = True
        self.on_message: Callable[[Any], object] = lambda message: None
        self.on_close: Callable[[], object] = lambda: None
        self._network = network
        self._decode = decode
        self._unsent: deque[object] = deque()
        process.on_kill[self] = self.abort
        network.ends[self] = None

    def send(self, message: object) -> None:
        if not self.is_open:
            return
        if not isinstance(message, Beat):
            self._network.overhear(self.process.node, self.peer.process.node, message)
            message = self.peer._decode(_encode(message))
        self._queue(message)

    def close(self) -> None:
        """What has been sent still arrives, if the path lets it."""
        if self.is_open:
            self._queue(_CLOSED)
            self._shut()

    def abort(self) -> None:
        """Any tail of what has been sent may be lost."""
        if self.is_open:
            for _ in range(self._network.random.randint(0, max(0, len(self._unsent) - 1))):
                self._unsent.pop()
            if len(self._unsent) == 1 and self._network.random.random() < 0.5:
                self._unsent[0] = _CLOSED
            self.close()

    def _shut(self) -> None:
        if self.is_open:
            self.is_open = False
            del self.process.on_kill[self], self._network.ends[self]
            self.process.after(0.0, lambda: self.on_close())

    def _queue(self, item: object) -> None:
        self._unsent.append(item)
        if len(self._unsent) == 1:
            network = self._network
            network.clock.after(network.delay(self.process.node, self.peer.process.node), self._deliver)

    def _deliver(self) -> None:
        network, peer, here = self._network, self.peer, self.process.node
        if here in network.unpowered:
            return
        if not network.passes(here, peer.process.node):
            if self.is_open or network.random.random() < 0.98:  # the kernel gives a closed socket up
                network.clock.after(RETRANSMIT_SECONDS, self._deliver)
            return
        if network.held_until.get((here, peer.process.node), 0.0) > network.clock.now:
            network.clock.after(RETRANSMIT_SECONDS, self._deliver)
            return
        if not peer.process.alive:
            self.process.run(self._shut)
            return
        peer.process.run(peer._receive, self._unsent.popleft())
        if self._unsent:
            in_one_frame = network.random.random() < 0.8
            network.clock.after(
                0.0 if in_one_frame else network.delay(here, peer.process.node), self._deliver
            )

    def _receive(self, item: object) -> None:
        if item is _CLOSED:
            self._shut()
        elif self.is_open:
            self.on_message(item)
