"""Joins the core to the world: events go in through `tell`, and each effect goes to the part that does it."""

import asyncio
import logging
import threading
from collections.abc import Callable, Coroutine
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, assert_never
from weakref import WeakValueDictionary

import aiohttp
from msgspec.structs import replace

from tidepool.checkpoint.store import CopyStore
from tidepool.drivers.exit import offered_features
from tidepool.drivers.interface import Runtime
from tidepool.host.carried import upload_carried
from tidepool.host.clock import WakingClock
from tidepool.host.core import HostCore, effects, events
from tidepool.host.inputs.cache import Inputs
from tidepool.host.inputs.kept import KeptBundles
from tidepool.host.inputs.shared_inputs import SharedInputs
from tidepool.host.inspection.inspector import Inspector
from tidepool.host.instance.uploads import Uploads
from tidepool.host.instance.worker import Worker
from tidepool.host.instance.workplace import Services, Workplace
from tidepool.host.lending.status import Status
from tidepool.host.lending.throttle import Throttle
from tidepool.host.lending.vacating import put_owner_first
from tidepool.host.lending.waking import Caller, own_cards
from tidepool.host.mishaps import CoreFailed, Mishaps
from tidepool.host.parking import Note, Parking
from tidepool.host.peers.copies import HostPeers
from tidepool.host.peers.meetings import Meetings
from tidepool.host.servers.exports import Exports
from tidepool.host.servers.link import ControllerLink
from tidepool.host.servers.memory import Memory
from tidepool.host.servers.vault import VaultClient
from tidepool.host.store_adapter import StoreAdapter
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import (
    HANDS_IN,
    OVERLAPS,
    STOCKING,
    Abort,
    AskTail,
    Due,
    Export,
    Hello,
    Holding,
    Inspect,
    JobOrder,
    News,
    Prepare,
    SetResultRate,
    ShareInputs,
    Stocked,
    Tail,
    TransferFailed,
    Vitals,
    WakeHosts,
    Welcome,
)
from tidepool.model.ids import Address, JobId, Ticket
from tidepool.model.job import FINAL_STATES
from tidepool.model.line import SKIPS, TRIALS
from tidepool.node.service import ask_systemd_for_time
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

INPUTS_SHARE_OF_DISK = 10  # the cache of inputs that are not in use takes at most a tenth
ASK_IF_REMOVED_SECONDS = 15.0
LEAVE_LOOK_SECONDS = 0.05
CLEAN_UP_SECONDS = 30.0


class Agent:
    def __init__(
        self,
        core: HostCore,
        store: CopyStore,
        runtime: Runtime,
        memory: Memory,
        work: Path,
        brokers: tuple[Address, ...],
        http: aiohttp.ClientSession,
        to_vault: aiohttp.ClientSession,
        meetings: Meetings,
        group: asyncio.TaskGroup,
        on_damage: Callable[[str], None],
        mishaps: Mishaps,
        caller: Caller,
    ) -> None:
        self._caller = caller
        self.port = 0
        self.meetings = meetings
        self.advertise: Address | None = None
        self.link = ControllerLink(http, memory, brokers, self)
        self.adapter = StoreAdapter(store, self.spawn, self.tell, core.has_any_of, mishaps)
        self.adapter.before_drop = self._note_saves
        self._mishaps = mishaps
        self._parking = Parking(work.parent, store, core.ahead_of)
        self._core = core
        self._clock = WakingClock()
        self._memory = memory
        self._group = group
        self._throttle = throttle = Throttle(core.offer.network_rate)
        vault = VaultClient(to_vault, self.link.brokers, throttle=throttle, near=self.link.near_brokers)
        self._vault, self.vault_line = vault, vault.line
        self._shared = SharedInputs(meetings, self.spawn, throttle, self.link.send, mishaps)
        kept = KeptBundles(self._parking.folder)
        self._inputs = Inputs(
            work / "inputs", vault, self.spawn, on_damage, core.offer.total.disk, self._shared, kept
        )
        self._peers = HostPeers(meetings, self.adapter, self.spawn, self.tell, throttle, self.link.send)
        self._services = Services(
            work,
            runtime,
            self.adapter,
            self._inputs,
            vault,
            self.spawn,
            self.tell,
            on_damage,
            mishaps,
            self._parking,
            self.link.is_alone,
        )
        self._exports = Exports(
            work / "exports", self.adapter, vault, self.spawn, self.link.send, core.would_write
        )
        self._inspector = Inspector(self._runner, self.spawn, self.link.send, mishaps)
        self._workers: dict[Ticket, Worker] = {}
        self._stocking: WeakValueDictionary[JobId, asyncio.Task[None]] = WeakValueDictionary()
        self._handing_in: WeakValueDictionary[JobId, asyncio.Task[None]] = WeakValueDictionary()
        self._uploads: WeakValueDictionary[JobId, Uploads] = WeakValueDictionary()
        self._tasks: set[asyncio.Task[None]] = set()
        self._alarm: asyncio.Task[None] | None = None
        self._alarm_at = inf
        self._vacated: threading.Event | None = None  # while it has jobs after a reclaim
        self._over = False
        self.spawn(self._clock.keep_ticking())
        self.spawn(self._keep_asking_if_removed())
        self.spawn(self.adapter.memory.keep_watch())
        self.spawn(vault.line.keep_watch(lambda is_cut_off: self.tell(events.CutOff(is_cut_off))))
        mishaps.on_count = lambda count: self.tell(events.Erred(count))
        mishaps.on_count(mishaps.count)
        core.on_error = lambda job, error: self.spawn(self._count_error(job, error))

    @property
    def is_busy(self) -> bool:
        return self._core.is_busy

    @property
    def must_stay_awake(self) -> bool:
        return self._core.is_working or self._caller.is_on_watch

    @property
    def has_jobs(self) -> bool:
        return self._core.instances > 0

    def status(self, written: int, in_cgroups: bool) -> Status:
        core, used = self._core, self.adapter.store.used()
        status = Status(core.reason, core.instances, used, self.link.is_connected, written, in_cgroups)
        return replace(status, unsafe=core.offer.unsafe, vacating=core.vacating)

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._group.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._forget)
        return task

    def hello(self) -> Hello:
        self.vault_line.doubt()
        known = self._memory.known
        hello = self._core.hello(
            self.port, known.generation, known.stamp or self._memory.first_stamp, self._now()
        )
        return replace(
            hello,
            offer=replace(
                hello.offer,
                can_inspect=True,
                can_wake=True,
                features=(*offered_features(), TRIALS, SKIPS, OVERLAPS, HANDS_IN, *hello.offer.features),
            ),
            holdings=tuple(map(self._with_row, hello.holdings)),
            advertise=self.advertise,
            cards=own_cards(),
        )

    def obey(self, order: JobOrder) -> None:
        if isinstance(order, News):
            self._memory.witness(order.stamp)
            for worker in self._workers_of(order.job):
                worker.place.spool.let_carry(order.is_alone)
        if isinstance(order, News) and order.record is None:
            asked = self._inputs.latest_users()
            self._inputs.forget(order.job)
            self._ask_if_removed(self._inputs.latest_users() - asked)
        if isinstance(order, Due):
            for worker in self._workers_of(order.job):
                worker.most_output = order.most_output
        if isinstance(order, Prepare):
            self._shared.visit(order)
        if isinstance(order, ShareInputs):
            self._inputs.permit(order)
        elif isinstance(order, SetResultRate):
            for worker in self._workers_of(order.job):
                worker.place.uploads.set_rate(order.rate)
            if uploads := self._uploads.get(order.job):
                uploads.set_rate(order.rate)
        elif isinstance(order, Prepare) and order.stock_seconds:
            self._stocking[order.job] = self.spawn(self._stock(order))
        elif isinstance(order, Abort) and order.id == STOCKING:
            if stocking := self._stocking.get(order.job):
                stocking.cancel()
        elif isinstance(order, Export):
            self._exports.obey(order)
        elif isinstance(order, AskTail):
            self.spawn(self._send_tail(order))
        elif isinstance(order, Inspect):
            self._inspector.obey(order)
        elif isinstance(order, WakeHosts):
            self.spawn(self._caller.obey(order))
        else:
            self.tell(order)

    def welcomed(self, welcome: Welcome) -> None:
        self.tell(events.Welcomed(welcome.can_save, welcome.is_erased))

    def stand_down(self) -> None:
        for worker in self._workers.values():
            log.warning("Job %s: stopping it, because this host was revoked", worker.place.job)
        self.tell(events.Revoked())

    def tell(self, event: events.Event) -> None:
        if self._over:
            return
        try:
            for effect in self._core.handle(event, self._now()):
                self._do(effect)
        except Exception as error:
            raise CoreFailed(f"It could not handle {type(event).__name__}") from error
        if isinstance(event, News) and event.record:
            self.adapter.drop_outlived(event.job, event.record)
            for worker in () if event.is_alone else self._workers_of(event.job):
                is_owed = worker.place.spool.carried or self._core.owes_receipts(event.job)
                if is_owed and (epoch := self._core.epoch_of(event.job)):
                    worker.hand_in_output(epoch)
        if isinstance(event, News) and (event.record is None or event.record.state in FINAL_STATES):
            self.adapter.tidy(
                event.job, is_settled=event.record.is_settled if event.record else not event.may_return
            )
        if isinstance(event, News | events.TransferEnded) and not self._memory.has_noted(self._core.saves()):
            self.spawn(self._note_saves())
        if isinstance(event, events.Damaged):  # whoever found it may go on reading for a long time
            for job, checkpoint in self._core.copies():
                if not self.adapter.will_keep(job, checkpoint):
                    self.tell(events.CopyDamaged(job, checkpoint))
        if isinstance(event, events.Lending):
            self.link.set_present(event.serving)
        if self._vacated or isinstance(event, events.Lending):
            self._follow_vacating()
        if not isinstance(event, events.SafePoint):
            self._divide_disk()
        self._set_alarm()

    async def recall_parked(self) -> None:
        """Before its first greeting, or an older checkpoint might be restored."""
        for job, note in (await in_thread(self._parking.recall)).items():
            self.tell(events.Parked(job, note.parked, ahead=note.ahead))
            if note.parked.proposal is None:
                self._handing_in[job] = self.spawn(self._hand_in(job, note))

    async def stop(self, going: events.Going = events.Going.STOP) -> None:
        """Parks the jobs, kills them, says that they are lost, and ends every task (rule 12)."""
        log.info("Stopping%s", "" if going is events.Going.STOP else f" for a {going}")
        self.tell(events.Leaving(going))
        asked_at = -inf
        while not (self._over or self._core.may_leave(self._now(), is_heard=self.link.may_be_heard)):
            if self._now() >= asked_at + 1.0:
                asked_at = self._now()
                ask_systemd_for_time(CLEAN_UP_SECONDS)
            await asyncio.sleep(LEAVE_LOOK_SECONDS)
        await self._inputs.keep_for_parked()
        self.tell(events.Shutdown())
        if not self._over:
            self._over = True
            for ticket, worker in self._workers.items():
                worker.do(effects.Remove(worker.place.job, ticket))
            await asyncio.sleep(0)  # so that every removal has begun, and will be finished
            await self.link.close()
        for task in self._tasks:
            task.cancel()

    def _workers_of(self, job: JobId) -> list[Worker]:
        return [worker for worker in self._workers.values() if worker.place.job == job]

    def _with_row(self, holding: Holding) -> Holding:
        worker = self._workers.get(holding.instance.ticket) if holding.instance else None
        return replace(holding, row=worker.place.order.row) if worker else holding

    def _runner(self, job: JobId, epoch: int) -> Workplace | None:
        worker = self._workers.get(self._core.ticket_of(job, epoch) or "")
        return worker.place if worker else None

    def _now(self) -> float:
        now = self._clock.now()
        self._core.paused_seconds = self._clock.paused_seconds
        return now

    def _do(self, effect: effects.Effect) -> None:
        match effect:
            case Holding():
                self.link.send(self._with_row(effect))
            case Vitals() | TransferFailed():
                self.link.send(effect)
            case effects.MakeCandidate():
                worker = Worker(Workplace(self._services, effect.ticket, effect.order))
                self._workers[effect.ticket] = worker
                worker.do(effect)
            case effects.Remove():
                self._workers.pop(effect.ticket).do(effect)
            case effects.InstanceEffect():
                self._workers[effect.ticket].do(effect)
            case effects.SendCopy() | effects.ReceiveCopy():
                self._peers.begin(effect.order, sending=isinstance(effect, effects.SendCopy))
            case effects.SetRate():
                self._peers.set_rate(effect.job, effect.id, effect.rate)
            case effects.CancelTransfer():
                self._peers.cancel(effect.job, effect.id)
            case effects.DropCopy():
                self.adapter.drop(effect.job, effect.checkpoint)
            case effects.PersistCopy():
                self.spawn(self._persist(effect))
            case effects.HandIn():
                self.spawn(self._hand_in_carried(effect))
            case effects.Unpark():
                if handing_in := self._handing_in.pop(effect.job, None):
                    handing_in.cancel()
                self.spawn(in_thread(self._parking.forget, effect.job, effect.checkpoint))
            case effects.VerifyCopy():
                self.spawn(self.adapter.verify(effect.job, effect.checkpoint))
            case _:
                assert_never(effect)

    def _divide_disk(self) -> None:
        lent, store = self._core.offer.total.disk, self.adapter.store
        (set_aside, spare), exported = self._core.spare_disk, self._exports.disk_bytes
        beyond = self.adapter.memory.overflow_bytes - set_aside
        store.set_limit(max(self._core.store_bytes - exported - max(beyond, 0), 0))
        self.adapter.overflow_room = max(spare - exported, 0) - beyond  # dead space gives way
        self.adapter.memory.limit_overflow(self.adapter.overflow_room)
        self.adapter.is_crowded = self._core.is_crowded
        self.adapter.memory.most_for_drafts = self._core.draft_bytes
        self.adapter.memory.divide(self._core.saving_bytes)
        self._inputs.trim(lent // INPUTS_SHARE_OF_DISK, store.room() // 2, self._core.has_any_of)

    def _set_alarm(self) -> None:
        moment = self._core.next_wake
        if moment < self._alarm_at:  # an alarm that rings too early is harmless, and is then set again
            if self._alarm:
                self._alarm.cancel()
            self._alarm_at, self._alarm = moment, self.spawn(self._wake(moment))

    def _follow_vacating(self) -> None:
        if self._core.vacating and not self._vacated:
            self._vacated, give_back = threading.Event(), partial(self.tell, events.MemoryWanted())
            self.spawn(put_owner_first(self._vacated, give_back, self._throttle.up))
        elif self._vacated and not self._core.vacating:
            self._vacated.set()
            self._vacated = None

    async def _count_error(self, job: JobId, error: Exception) -> None:
        with self._mishaps.containing(job, "deciding for its instance"):
            raise error

    async def _wake(self, moment: float) -> None:
        await asyncio.sleep(max(moment - self._clock.now(), 0.001))
        self._alarm_at, self._alarm = inf, None
        self.tell(events.Wake())

    async def _keep_asking_if_removed(self) -> None:
        """Only this host knows what its cache has, so nobody would tell it unasked."""
        while True:
            await asyncio.sleep(ASK_IF_REMOVED_SECONDS)
            self._ask_if_removed(self._inputs.latest_users() | self._inputs.some_makers())
            self._ask_if_removed(set(self.adapter.store.jobs()))  # for remains, and copies that are in doubt
            self._divide_disk()

    def _ask_if_removed(self, jobs: set[JobId]) -> None:
        for job in jobs:
            if self.link.is_connected and not self._core.has_any_of(job):
                self.link.send(self._core.empty_holding(job))

    async def _note_saves(self) -> None:
        """A recovered ledger gets back only a save that is noted and still here, so the note goes first."""
        if not self._memory.has_noted(self._core.saves()):
            await self._memory.write(self._core.saves)

    async def _hand_in(self, job: JobId, note: Note) -> None:
        with self._mishaps.containing(job, "uploading its output"):
            self.tell(await self._parking.hand_in(job, note, self._vault, self._uploads_of(job)))

    async def _hand_in_carried(self, order: effects.HandIn) -> None:
        job, store, uploads, receipts = order.job, self.adapter.store, self._uploads_of(order.job), []
        with self._mishaps.containing(job, "uploading its output"):
            try:
                receipts = await upload_carried(store, self._vault, job, order.checkpoint, uploads)
            except (TidepoolError, OSError) as error:
                log.info("Job %s: the output that its copy carries was not uploaded: %s", job, error)
        self.tell(events.HandedIn(job, tuple(receipts)))

    def _uploads_of(self, job: JobId) -> Uploads:
        """Of its copies' output."""
        fresh = Uploads(lambda size: self.tell(events.HandingIn(job, size)), self.link.is_alone)
        return self._uploads.setdefault(job, fresh)

    async def _persist(self, order: effects.PersistCopy) -> None:
        if order.parked and not await in_thread(self._parking.note, order.job, order.parked):
            self.tell(events.Persisted(order.job, order.checkpoint, None))  # the next run would not know it
        else:
            await self.adapter.persist(order.job, order.checkpoint)

    async def _stock(self, order: Prepare) -> None:
        arrived = False
        with self._mishaps.containing(order.job, "fetching its software and data"):
            try:
                if self._core.would_write(order.spec.extra_disk):
                    async with asyncio.timeout(order.stock_seconds), self._inputs.mounts(order):
                        arrived = True
            except (TidepoolError, OSError) as error:
                log.info("Job %s: its software and data were not fetched ahead: %r", order.job, error)
        self.link.send(Stocked(order.job, arrived))

    async def _send_tail(self, question: AskTail) -> None:
        offset, data = question.after, b""
        if place := self._runner(question.job, question.epoch):
            with self._mishaps.containing(question.job, "reading its output"):
                offset, data = await in_thread(place.spool.tail, question.stream, question.after)
        self.link.send(Tail(question.job, question.id, offset, data))

    def _forget(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self._over = (
                True  # what jobs share has failed: the group is ending the process, and its sandboxes with it
            )
