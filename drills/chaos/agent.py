"""One run of a host's agent: passes events to its core, and the core's effects to its parts."""

from contextlib import suppress
from math import inf
from typing import assert_never

from msgspec.structs import replace

from drills.chaos.disk import Key, added
from drills.chaos.exports import Exports
from drills.chaos.hardware import Hardware
from drills.chaos.link import Link
from drills.chaos.peers import Peers
from drills.chaos.process import sleep
from drills.chaos.program import Lines
from drills.chaos.servers import Servers
from drills.chaos.shell import Shell
from drills.chaos.verdict import require
from drills.chaos.worker import Worker
from tidepool.broker.vault.questions import WriteForJob
from tidepool.host.core import effects, events
from tidepool.host.parking import Note
from tidepool.host.servers.memory import WRITE_EVERY_SECONDS
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import (
    AskTail,
    Export,
    Holding,
    Inspect,
    JobOrder,
    News,
    Prepare,
    SetResultRate,
    ShareInputs,
    Stocked,
    Transfer,
    TransferFailed,
    Vitals,
    WakeHosts,
)
from tidepool.model.ids import JobId


class Agent(Shell):
    def __init__(self, world: Servers, machine: Hardware) -> None:
        super().__init__(world, machine)
        self.workers: dict[str, Worker] = {}
        self._alarm_at = inf
        self.peers = Peers(self)
        self.link = Link(self)
        self.peers.report = self.link.send
        self._exports = Exports(self, self.link.send)
        self.process.spawn(self._keep_written)
        for job in dict.fromkeys(job for job, _ in self.unchecked):
            self.tell(events.Checking(job, 0))
            self.process.after(world.random.choice((0.5, 5.0, 30.0)), self._check, job)
        for job, (note, unsent) in list(self.disk.notes.items()):
            if (job, note.proposal.checkpoint) in self.disk.written:
                world.note("a parked job was found")
                self.tell(events.Parked(job, note.parked, ahead=note.ahead))
                if unsent:
                    self.process.spawn(self._hand_in, job, note, unsent)
            else:
                del self.disk.notes[job]

    @property
    def executing(self) -> int:
        return sum(worker.run.is_executing for worker in self.workers.values())

    def obey(self, order: JobOrder) -> None:
        if isinstance(order, Prepare | Transfer):
            lineage = self.world.oracle.lineage
            lineage.receiving(order.job, self.machine.desktop.campus, self.machine.node)
            if order.rendezvous and (relay := order.rendezvous.relay):
                lineage.receiving(order.job, relay.removesuffix("-site"), f"the relay of {relay}")
        if isinstance(order, News | Prepare) and order.record:
            self.world.oracle.shown(order.record)
        if isinstance(order, Prepare) and not order.stock_seconds:
            self.world.oracle.ordered(self.machine, order)
        if isinstance(order, News):
            self.witness(order.stamp)
            if order.ahead:
                self.world.oracle.told_ahead(order.ahead.record)
            for worker in self._workers_of(order.job):
                worker.hear_news(is_alone=order.is_alone and not self.is_old)
        if isinstance(order, Prepare) and order.stock_seconds:
            self.process.spawn(self._stock, order)
        elif isinstance(order, Export):
            self._exports.obey(order)
        elif not isinstance(order, ShareInputs | SetResultRate | AskTail | Inspect | WakeHosts):
            self.tell(order)
        if isinstance(order, News) and not order.is_alone and (epoch := self.core.epoch_of(order.job)):
            for worker in self._workers_of(order.job):
                worker.hand_in_output(epoch)

    def _workers_of(self, job: str) -> list[Worker]:
        return [worker for worker in self.workers.values() if worker.run.job == job]

    def tell(self, event: events.Event) -> None:
        self.core.paused_seconds = self.process.slept_seconds
        if isinstance(event, events.MemoryWanted) or (isinstance(event, events.Lending) and not event.saves):
            self.machine.cleared_at = self.world.clock.now
        for effect in self.core.handle(event, self.process.now):
            self._do(effect)
        if isinstance(event, events.Lending) and not event.lending:
            for worker in self.workers.values():
                worker.halt_if_standing()
            require(not self.executing, "the owner", f"{self.machine.node} runs a job after a reclaim")
        if isinstance(event, events.MemoryWanted):
            halted = (each for each in self.workers.values() if each.is_halted and not each.is_spilled)
            kept = [each.run.job for each in halted if not each.run.fate]
            require(not kept, "the owner", f"{self.machine.node} keeps {kept} in memory that is wanted")
        if isinstance(event, events.Lending) and not event.lending and self.in_memory:
            self.process.after(0.1, self._give_up_drafts)
        if (moment := self.core.next_wake) < self._alarm_at:
            self._alarm_at = moment
            self.process.after(max(moment - self.process.now, 0.001), self._wake, moment)

    def _do(self, effect: effects.Effect) -> None:
        match effect:
            case Holding() | Vitals() | TransferFailed():
                if isinstance(effect, Holding) and effect.instance and effect.instance.proposal:
                    proposed = effect.instance.proposal.checkpoint
                    self.world.oracle.proposing(effect.job, proposed.epoch, proposed.number)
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
                key = (effect.job, effect.checkpoint)
                self.world.oracle.work.deleting(self.machine, key)
                if not self.in_memory.pop(key, None) or key in self.disk.written:  # else it was no vouch
                    self.world.oracle.dropping(self.machine, key)
                self.disk.written.pop(key, None)
            case effects.VerifyCopy():
                self.process.after(0.1, self.read, (effect.job, effect.checkpoint))
            case effects.Unpark():
                noted = self.disk.notes.get(effect.job)
                if noted and noted[0].proposal.checkpoint == effect.checkpoint:
                    del self.disk.notes[effect.job]
            case effects.PersistCopy():
                if effect.parked and (proposal := effect.parked.proposal):
                    ahead = self.core.ahead_of(effect.job)
                    note = Note(proposal, proposal.output, effect.parked.follows, ahead)
                    self.disk.notes[effect.job] = note, ()
                self.process.spawn(self._persist, (effect.job, effect.checkpoint))
            case effects.HandIn():
                self.process.spawn(self._hand_in_carried, (effect.job, effect.checkpoint))
            case _:
                assert_never(effect)

    async def _stock(self, order: Prepare) -> None:
        await sleep(self.world.random.choice((0.1, 2.0, order.stock_seconds + 1)))
        self.world.note("software was stocked" if not self.disk.is_full else "stocking failed")
        self.link.send(Stocked(order.job, not self.disk.is_full))

    def _check(self, job: JobId) -> None:
        copies, beside = [], 0
        for key in self.unchecked:
            if key[0] == job and key in self.disk.synced and (state := self.disk.verify(key)):
                copies.append(events.Copy(key[1], state.size, added(state.size, beside)))
                beside = state.size
        self.world.note("copies were checked after the greeting")
        self.tell(events.Checked(job, tuple(copies)))

    async def _hand_in(self, job: JobId, note: Note, unsent: Lines) -> None:
        proposal = note.proposal
        try:
            await self.ask_vault(
                WriteForJob(self.machine.desktop.name, job, proposal.checkpoint.epoch).put_to
            )
        except TidepoolError:
            return self.tell(events.Unparked(job, proposal.checkpoint))
        self.world.note("a parked job's output was uploaded after the boot")
        receipts = (*proposal.receipts, self.world.vault.append(job, note.uploaded.stdout, unsent))
        return self.tell(
            events.Parked(job, replace(note.parked, proposal=replace(proposal, receipts=receipts)))
        )

    async def _hand_in_carried(self, key: Key) -> None:
        job, receipts = key[0], []
        with suppress(TidepoolError):
            question = WriteForJob(self.machine.desktop.name, job, key[1].epoch, is_output=True)
            await self.ask_vault(question.put_to)
            if state := self.in_memory.get(key) or self.read(key):
                receipts = [self.world.vault.append(job, *each) for each in state.carried]
        self.tell(events.HandedIn(job, tuple(receipts)))

    async def _persist(self, key: Key) -> None:
        require(key not in self.bases, "P1", f"{self.machine.node} cannot persist {key}")
        await sleep(self.world.random.choice((0.01, 0.5, 5.0)))
        state = self.in_memory.get(key)
        copy = await self.keep(key, state) if state and self.has_room_for(key[0], state.size) else None
        self.world.note("a draft was persisted" if copy else "a draft could not be persisted")
        self.tell(events.Persisted(*key, copy))

    def _give_up_drafts(self) -> None:
        """As if they were large. A runner's own captures go only with its directory."""
        staying = {worker.run.job for worker in self.workers.values()}
        for key in [key for key in self.in_memory if key[0] not in staying]:
            del self.in_memory[key]
            self.world.note("a reclaim took a draft's memory")
            self.tell(events.CopyDamaged(*key))

    def _wake(self, moment: float) -> None:
        if moment == self._alarm_at:
            self._alarm_at = inf
            self.world.traffic.count(f"{self.machine.node}'s timer")
            self.tell(events.Wake())

    async def _keep_written(self) -> None:
        while True:
            await sleep(WRITE_EVERY_SECONDS)
            self.disk.known = self.known
