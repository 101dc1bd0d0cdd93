"""One run of a host's shell around `HostCore`."""

from collections.abc import Callable
from math import inf
from typing import TYPE_CHECKING, assert_never

from msgspec.structs import replace

from drills.chaos.disk import SHARING, Key
from drills.chaos.link import Link
from drills.chaos.peers import Peers
from drills.chaos.process import sleep
from drills.chaos.program import State
from drills.chaos.worker import Worker
from tidepool.host.core import HostCore, effects, events
from tidepool.host.memory import WRITE_EVERY_SECONDS
from tidepool.model.host_messages import (
    AskTail,
    Drain,
    Holding,
    JobOrder,
    News,
    Prepare,
    ShareInputs,
    Stocked,
    TransferFailed,
    Vitals,
)
from tidepool.model.job import Stamp

if TYPE_CHECKING:
    from drills.chaos.machine import Machine
    from drills.chaos.world import World


class Agent:
    def __init__(self, world: "World", machine: "Machine") -> None:
        self.world = world
        self.machine = machine
        self.disk = disk = machine.disk
        self.known = disk.known
        self.process = world.new_process(machine.node)
        self.jobs = world.new_process(machine.node)  # which a pause of the agent may leave running
        self.workers: dict[str, Worker] = {}
        self._alarm_at = inf
        left = [(key, state) for key in list(disk.written) if (state := disk.verify(key))]
        disk.sync()
        copies = [(job, events.Copy(checkpoint, state.size, 0)) for (job, checkpoint), state in left]
        desktop = machine.desktop
        self.core = HostCore(desktop.name, world.new_id("run"), desktop.offer, self.process.now, copies)
        self.peers = Peers(self)
        self.link = Link(self)
        self.process.spawn(self._keep_written)

    def obey(self, order: JobOrder) -> None:
        if isinstance(order, News | Prepare) and order.record:
            self.world.oracle.shown(order.record)
        if isinstance(order, News):
            self.witness(order.stamp)
        if isinstance(order, Prepare) and order.stock_seconds:
            self.process.spawn(self._stock, order)
        elif not isinstance(order, ShareInputs | Drain | AskTail):
            self.tell(order)

    def witness(self, stamp: Stamp | None) -> None:
        if stamp and (self.known.stamp is None or stamp.sequence > self.known.stamp.sequence):
            self.known = replace(self.known, stamp=stamp)

    def tell(self, event: events.Event) -> None:
        for effect in self.core.handle(event, self.process.now):
            self._do(effect)
        if (moment := self.core.next_wake) < self._alarm_at:
            self._alarm_at = moment
            self.process.after(max(moment - self.process.now, 0.001), self._wake, moment)

    def read(self, key: Key) -> State | None:
        """Any reader may find a copy rotten, and the core is then told."""
        was_there = key in self.disk.written
        state = self.disk.verify(key)
        if was_there and state is None:
            self.world.note("a rotten copy was found", self.machine.node, key)
            self.tell(events.CopyDamaged(*key))
        return state

    def has_room_for(self, job: str, size: int, counts: Callable[[Key], bool] = lambda key: True) -> bool:
        """As the store judges it. Each copy of a job after its first shares most of its blocks."""
        used, jobs = 0, set()
        kept = [(key[0], state.size) for key, state in self.disk.written.items() if counts(key)]
        for each, whole in [*kept, (job, size)]:
            used += whole // SHARING if each in jobs else whole
            jobs.add(each)
        return not self.disk.is_full and used <= self.core.offer.total.disk - self.core.instance_bytes

    async def keep(self, key: Key, state: State) -> events.Copy | None:
        """None if the copy was deleted before it was synced."""
        self.disk.written[key] = state
        await sleep(self.world.random.uniform(0.001, 0.2))
        self.disk.sync()
        return events.Copy(key[1], state.size, state.size // SHARING) if key in self.disk.written else None

    def _do(self, effect: effects.Effect) -> None:
        match effect:
            case Holding() | Vitals() | TransferFailed():
                self.link.send(effect)
            case effects.MakeCandidate():
                self.workers[effect.ticket] = Worker(self, effect)
            case effects.Remove():
                self.workers.pop(effect.ticket).remove()
            case effects.InstanceEffect():
                self.workers[effect.ticket].do(effect)
            case effects.SendCopy() | effects.ReceiveCopy():
                self.peers.begin(effect.order, sending=isinstance(effect, effects.SendCopy))
            case effects.SetRate():
                self.peers.set_rate(effect.id, effect.rate)
            case effects.CancelTransfer():
                self.peers.cancel(effect.id)
            case effects.DropCopy():
                self.world.oracle.dropping(self.machine, (effect.job, effect.checkpoint))
                self.disk.written.pop((effect.job, effect.checkpoint), None)
            case effects.VerifyCopy():
                self.process.after(0.1, self.read, (effect.job, effect.checkpoint))
            case effects.KeepStandby():
                self.process.after(self.world.random.choice((0.01, 0.5, 5.0)), self._keep_standby, effect)
            case effects.DropStandby():
                pass  # a standby is never what a candidate depends on
            case _:
                assert_never(effect)

    async def _stock(self, order: Prepare) -> None:
        await sleep(self.world.random.choice((0.1, 2.0, order.stock_seconds + 1)))
        self.world.note("software was stocked" if not self.disk.is_full else "stocking failed")
        self.link.send(Stocked(order.job, not self.disk.is_full))

    def _keep_standby(self, effect: effects.KeepStandby) -> None:
        kept = self.read((effect.job, effect.checkpoint)) and not self.disk.is_full
        self.world.note("a standby was kept" if kept else "a standby failed", self.machine.node, effect.job)
        self.tell(events.StandbyKept(effect.job, effect.checkpoint if kept else None))

    def _wake(self, moment: float) -> None:
        if moment == self._alarm_at:
            self._alarm_at = inf
            self.world.traffic.count(f"{self.machine.node}'s timer")
            self.tell(events.Wake())

    async def _keep_written(self) -> None:
        while True:
            await sleep(WRITE_EVERY_SECONDS)
            self.disk.known = self.known
