"""What the parts of a host's agent share: its core, its processes and its disk."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import partial
from typing import cast

from msgspec.structs import replace

from drills.chaos.disk import Key, added, is_intact, stored
from drills.chaos.hardware import Hardware
from drills.chaos.old_hosts import OldCore
from drills.chaos.process import sleep
from drills.chaos.program import State
from drills.chaos.servers import Servers
from tidepool.broker.core import BrokerCore
from tidepool.broker.vault.questions import Answer
from tidepool.host.core import HostCore, events
from tidepool.host.servers.retry import PASSING_CODES, RETRY_SECONDS
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import JobOrder
from tidepool.model.job import Checkpoint, Stamp


class Shell(ABC):
    def __init__(self, world: Servers, machine: Hardware) -> None:
        self.world = world
        self.machine = machine
        self.disk = disk = machine.disk
        self.known = disk.known
        self.process = world.new_process(machine.node)
        self.jobs = world.new_process(machine.node)  # which a pause of the agent may leave running
        self.in_memory = machine.in_memory
        self.bases: dict[Key, Checkpoint] = {}  # of the captures that it holds only a delta of
        self.is_old = machine.desktop.is_old
        checks_late = machine.checks_late and not self.is_old
        self.unchecked = [key for key in disk.written if checks_late and key[0] not in disk.notes]
        early = [key for key in disk.written if key not in self.unchecked]
        left = [(key, state) for key in early if (state := disk.verify(key))]
        disk.sync()
        copies, sizes = [], dict[str, int]()
        for (job, checkpoint), state in left:
            copies.append((job, events.Copy(checkpoint, state.size, added(state.size, sizes.get(job, 0)))))
            sizes[job] = state.size
        desktop, run, now = machine.desktop, world.new_id("run"), self.process.now
        make = OldCore if self.is_old else partial(HostCore, sees_signals=desktop.sees_signals)
        self.core = cast(HostCore, make(desktop.name, run, desktop.offer, now, copies))

    @abstractmethod
    def obey(self, order: JobOrder) -> None: ...

    @abstractmethod
    def tell(self, event: events.Event) -> None: ...

    @property
    @abstractmethod
    def executing(self) -> int:
        """How many instances' commands really run."""

    def witness(self, stamp: Stamp | None) -> None:
        if stamp and (self.known.stamp is None or stamp.sequence > self.known.stamp.sequence):
            self.known = replace(self.known, stamp=stamp)

    async def ask_vault(self, question: Callable[[BrokerCore], Answer]) -> Answer:
        while isinstance(answer := await self.world.ask(self.process, question), TidepoolError):
            if answer.code not in PASSING_CODES:
                raise answer
            await sleep(RETRY_SECONDS)
        return answer

    def read(self, key: Key) -> State | None:
        """Any reader may find a copy rotten, and the core is then told."""
        was_there = key in self.disk.written
        state = self.disk.verify(key)
        if was_there and state is None:
            self.world.note("a rotten copy was found", self.machine.node, key)
            self.tell(events.CopyDamaged(*key))
        return state

    def can_serve(self, key: Key, target: "Shell") -> bool:
        base = self.bases.get(key) if key not in self.disk.written else None
        has = [each for job, each in (*target.disk.written, *target.in_memory) if job == key[0]]
        return base is None or any(
            each == base or (each.epoch == key[1].epoch and each.number > base.number) for each in has
        )

    def hold(self, key: Key, state: State, until_saved: bool = False) -> events.Copy:
        self.in_memory[key] = state
        return events.Copy(key[1], 0, 0, in_memory=True, until_saved=until_saved)

    def has_room_for(self, job: str, size: int, counts: Callable[[Key], bool] = lambda key: True) -> bool:
        """As the store judges it. Each copy of a job after its first shares most of its blocks."""
        kept = [(key[0], state.size) for key, state in self.disk.written.items() if counts(key)]
        used = stored([*kept, (job, size)])
        return not self.disk.is_full and used <= self.core.offer.total.disk - self.core.instance_bytes

    async def keep(self, key: Key, state: State) -> events.Copy | None:
        """None if the copy was deleted before it was synced, or builds on one that is found rotten."""
        older = [each for each in self.disk.written if each[0] == key[0] and self.world.copies_share_rot]
        if not self.reads_back_whole(older):
            return None
        if not all(is_intact(each[1], self.disk.written[each]) for each in older):
            self.world.oracle.sharing_rot(self.machine, key)
        beside = max(
            (each.size for at, each in self.disk.written.items() if at[0] == key[0] and at != key), default=0
        )
        self.disk.written[key] = state
        await sleep(self.world.random.uniform(0.001, 0.2))
        self.disk.sync()
        self.in_memory.pop(key, None)
        return (
            events.Copy(key[1], state.size, added(state.size, beside)) if key in self.disk.written else None
        )

    def reads_back_whole(self, older: list[Key]) -> bool:
        """As the store does. False if that finds rot."""
        return None not in [self.read(key) for key in older]
