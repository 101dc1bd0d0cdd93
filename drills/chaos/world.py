"""One imitated pool: the product's cores in their shells, with the network and the oracle between them."""

from collections import Counter
from collections.abc import Callable
from itertools import count
from random import Random
from typing import Any, TypeVar

from drills.chaos.broker import UNAVAILABLE, Broker, Ledger
from drills.chaos.controller import Controller
from drills.chaos.describe import describe
from drills.chaos.layout import MIDNIGHT, Layout
from drills.chaos.machine import Machine
from drills.chaos.network import End, Network
from drills.chaos.oracle import Oracle
from drills.chaos.process import Process, Reply
from drills.chaos.traffic import Traffic
from drills.chaos.vault import NOTARY, Vault
from drills.simulator.clock import Clock
from tidepool.broker.core import BrokerCore
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import JobOrder, JobReport
from tidepool.model.site_messages import Change, FromCampus, ToCampus
from tidepool.model.views import Member, Role, UserRequest

T = TypeVar("T")

USERS = ("ada", "bob")
CLIENTS = "clients"
CALL_PATIENCE_SECONDS = 3.0


class World:
    def __init__(self, layout: Layout, seed: int = 0, trace: Callable[[str], None] | None = None) -> None:
        self.layout = layout
        self.random = Random(seed)
        self.clock = Clock()
        self.reached: Counter[str] = Counter()
        self.wall_errors: dict[str, float] = {}
        self.repeat_share = 0.0  # of the orders and reports about jobs
        self.jobs_linger = True
        self.on_change: Callable[[Change], object] = lambda change: None
        self._trace = trace
        self._ids = count(1)
        self.traffic = Traffic(self.clock, self.note)
        self.network = Network(self.clock, self.random, self._overhear)
        self.vault = Vault()
        self.oracle = Oracle(self)
        self.ledger = Ledger(self.oracle.written)
        self._found_pool()
        self.brokers = {name: Broker(self, name) for name in self._broker_names}
        self.controllers = {f"{each}-site": Controller(self, f"{each}-site") for each in layout.campuses}
        self.machines = {desktop.name: Machine(self, desktop, desktop.name) for desktop in layout.desktops}
        self.clients = self.new_process(CLIENTS)
        for machine in self.machines.values():
            machine.start()

    @property
    def leader(self) -> BrokerCore | None:
        """The core of the broker that really leads."""
        for broker in self.brokers.values():
            if broker.process.alive and broker.reign and broker.reign.term == self.ledger.term:
                return None if broker.reign.is_over else broker.reign.core
        return None

    def run(self, seconds: float) -> None:
        self.clock.run(self.clock.now + seconds, lambda: None)

    def run_until(self, done: Callable[[], object], seconds: float, step: float = 0.25) -> bool:
        deadline = self.clock.now + seconds
        while not done():
            if self.clock.now >= deadline:
                return False
            self.run(step)
        return True

    def new_id(self, kind: str) -> str:
        return f"{kind}{next(self._ids)}"

    def new_process(self, node: str) -> Process:
        return Process(self.clock, node, self.random.choice((0.0, 100.0, 1e6)))

    def wall(self, node: str) -> float:
        return MIDNIGHT + self.clock.now + self.wall_errors.get(node, 0.0)

    def log(self, *words: object) -> None:
        if self._trace:
            self._trace(f"{self.clock.now:9.3f} {' '.join(map(describe, words))}")

    def note(self, event: str, *details: object) -> None:
        """Counts something that the faults are meant to bring about."""
        self.reached[event] += 1
        if details:
            self.log(f"** {event}:", *details)

    def send(self, end: End, message: object) -> None:
        """Between a host and a controller. An order may come again much later, as from another campus."""
        end.send(message)
        if self.repeat_share and self.random.random() < self.repeat_share:
            if isinstance(message, JobReport):
                end.send(message)
            elif isinstance(message, JobOrder):
                self.note("an order was repeated late")
                end.process.after(self.random.uniform(0, 2) ** 3, end.send, message)

    def ask(self, process: Process, use: Callable[[BrokerCore], T]) -> Reply[T | TidepoolError]:
        """One request to any broker that believes that it leads. The request or its answer may be lost."""
        reply: Reply[T | TidepoolError] = Reply()
        network, here = self.network, process.node
        leaders = [broker for broker in self.brokers.values() if broker.reign and broker.process.alive]
        if not leaders:
            process.after(0.1, reply.give, UNAVAILABLE)
            return reply
        broker = self.random.choice(leaders)

        def answer(result: Any) -> None:
            if network.passes(broker.name, here):
                process.after(network.delay(broker.name, here), reply.give, result)

        if broker.reign and network.passes(here, broker.name):
            broker.process.after(network.delay(here, broker.name), broker.reign.call, use, answer)
        process.after(CALL_PATIENCE_SECONDS, reply.give, UNAVAILABLE)
        return reply

    def _overhear(self, sender: str, receiver: str, message: object) -> None:
        for item in message.items if isinstance(message, FromCampus | ToCampus) else (message,):
            self.log(sender, "->", receiver, item)
            self.traffic.overhear(sender, item)
            self.oracle.overhear(receiver, item)
            if isinstance(item, Change):
                self.on_change(item)

    @property
    def _broker_names(self) -> list[str]:
        return [f"broker{number}" for number in range(1, self.layout.brokers + 1)]

    def _found_pool(self) -> None:
        layout = self.layout
        core = BrokerCore((), "founding", NOTARY, now=0.0, wall=MIDNIGHT)
        for user in USERS:
            core.accounts.set_user(UserRequest(user))
        core.members.apply_plans(layout.plans)
        for name in self._broker_names:
            core.members.add(Member(name, Role.BROKER, layout.campuses[0], address=name))
        for campus in layout.campuses:
            core.members.add(Member(f"{campus}-site", Role.SITE, campus))
        for desktop in layout.desktops:
            core.members.add(Member(desktop.name, Role.HOST, desktop.campus, desktop.lab))
        for batch in core.drain():
            self.ledger.write(self.ledger.term, batch)
