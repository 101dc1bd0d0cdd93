"""A pool's brokers and controllers, with the oracle that watches them: all that a host has to do with."""

from collections.abc import Callable
from typing import Any, TypeVar

from drills.chaos.broker import UNAVAILABLE, Broker
from drills.chaos.controller import Controller
from drills.chaos.layout import MIDNIGHT, Layout
from drills.chaos.oracle import Oracle
from drills.chaos.process import Process, Reply
from drills.chaos.stage import Stage
from drills.chaos.vault import SIGNER
from tidepool.broker.core import Batch, BrokerCore
from tidepool.model.errors import TidepoolError
from tidepool.model.site_messages import Change, FromCampus, ToCampus
from tidepool.model.views import Member, Role, UserRequest

T = TypeVar("T")

USERS = ("ada", "bob")
CALL_PATIENCE_SECONDS = 3.0


class Servers(Stage):
    def __init__(self, layout: Layout, seed: int, trace: Callable[[str], None] | None) -> None:
        super().__init__(layout, seed, trace)
        self.on_change: Callable[[Change], object] = lambda change: None
        self.on_message: Callable[[str, str, object], object] = lambda sender, receiver, item: None
        self.oracle = Oracle(self)
        self._found_pool()
        self.brokers = {name: Broker(self, name) for name in self._broker_names}
        self.controllers = {
            f"{each}-site": Controller(self, f"{each}-site", self.brokers) for each in layout.campuses
        }

    @property
    def leader(self) -> BrokerCore | None:
        """The core of the broker that really leads."""
        for broker in self.brokers.values():
            if broker.process.alive and broker.commit_loop and broker.commit_loop.term == self.ledger.term:
                return None if broker.commit_loop.is_over else broker.commit_loop.core
        return None

    def ask(self, process: Process, use: Callable[[BrokerCore], T]) -> Reply[T | TidepoolError]:
        """One request to any broker that believes that it leads. The request or its answer may be lost."""
        reply: Reply[T | TidepoolError] = Reply()
        network, here = self.network, process.node
        leaders = [broker for broker in self.brokers.values() if broker.commit_loop and broker.process.alive]
        if not leaders:
            process.after(0.1, reply.give, UNAVAILABLE)
            return reply
        broker = self.random.choice(leaders)

        def answer(result: Any) -> None:
            if network.passes(broker.name, here):
                process.after(network.delay(broker.name, here), reply.give, result)

        if broker.commit_loop and network.passes(here, broker.name):
            broker.process.after(network.delay(here, broker.name), broker.commit_loop.call, use, answer)
        process.after(CALL_PATIENCE_SECONDS, reply.give, UNAVAILABLE)
        return reply

    def _note_write(self, batch: Batch) -> None:
        self.oracle.written(batch)

    def _overhear(self, sender: str, receiver: str, message: object) -> None:
        for item in message.items if isinstance(message, FromCampus | ToCampus) else (message,):
            self.log(sender, "->", receiver, item)
            self.traffic.overhear(sender, receiver, item)
            self.oracle.overhear(receiver, item)
            self.on_message(sender, receiver, item)
            if isinstance(item, Change):
                self.on_change(item)

    @property
    def _broker_names(self) -> list[str]:
        return [f"broker{number}" for number in range(1, self.layout.brokers + 1)]

    def _found_pool(self) -> None:
        layout = self.layout
        core = BrokerCore((), "founding", SIGNER, now=0.0, wall=MIDNIGHT)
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
