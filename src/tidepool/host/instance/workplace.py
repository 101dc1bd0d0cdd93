"""Where one instance lives, and what all of a host's instances share."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import dataclass
from pathlib import Path

from tidepool.checkpoint.virtual_files import VirtualFiles
from tidepool.drivers.interface import Launch, LookFolder, Runtime, StateFolder, Use, traits_of
from tidepool.host.core import events
from tidepool.host.inputs.cache import Inputs, Mounts
from tidepool.host.instance.output import Spool
from tidepool.host.instance.uploads import Uploads
from tidepool.host.mishaps import Mishaps
from tidepool.host.parking import Parking
from tidepool.host.servers.vault import VaultClient
from tidepool.host.store_adapter import StoreAdapter
from tidepool.host.tasks import Spawn, Tell
from tidepool.model.host_messages import Prepare
from tidepool.model.ids import Ticket, task_of
from tidepool.model.job import ResourceUse, Stream
from tidepool.tasks import in_thread


@dataclass(frozen=True)
class Services:
    work: Path
    runtime: Runtime
    adapter: StoreAdapter
    inputs: Inputs
    vault: VaultClient
    spawn: Spawn
    tell: Tell
    on_damage: Callable[[str], None]
    mishaps: Mishaps
    parking: Parking
    is_alone: Callable[[], bool] = lambda: False  # no controller has served the host for some time


class Workplace:
    def __init__(self, services: Services, ticket: Ticket, order: Prepare) -> None:
        self.services = services
        self.job = order.job
        self.ticket = ticket
        self.order = order
        self.traits = traits_of(order.spec)
        self.folder = services.work / ticket
        self.directory = self.folder / "state"
        self.memory_room = 0
        self.halted_at: float | None = None  # when the host's owner came back
        self._in_memory: StateFolder | None = None
        self.use = Use()
        self.looks = LookFolder()
        self.scratch = self.folder / "scratch"
        self.uploads = Uploads(
            lambda size: services.tell(events.Uploading(order.job, ticket, size)),
            services.is_alone,
            order.lone_rate,
        )
        receipts = order.draft.receipts if order.draft else ()
        self.spool = Spool(
            order.job,
            self.folder,
            order.record.output,
            services.vault,
            services.on_damage,
            self.uploads,
            receipts,
        )
        # Whoever reads the directory may briefly change its modes, which another reader must not see.
        self.reading = asyncio.Lock()
        self.mounts = Mounts(None, {})
        self._checked_reads = ""
        self.borrowed = AsyncExitStack()  # given back when the instance is removed
        self.virtual_files: VirtualFiles | None = None
        self.is_given_up = threading.Event()  # ends a wait for its copy
        self.restoring = AsyncExitStack()  # keeps the virtual files readable
        self.borrowed.push_async_exit(self.restoring)

    @property
    def origin(self) -> int:
        """The number of the checkpoint that it starts from, or 0."""
        origin = self.order.record.checkpoint or self.order.spec.resume
        return origin.number if origin else 0

    @property
    def has_ended(self) -> bool:
        """Whether that holds the job's end, so that nothing is to run."""
        saved, resume = self.order.record.saved, self.order.spec.resume
        return bool(saved.end if saved else resume and resume.is_end)

    async def make_directory(self, memory_room: int) -> None:
        """Makes it in memory if the core has set some aside, and no write there can be refused."""
        await in_thread(self.folder.mkdir, parents=True)
        most = self.order.record.needs.disk + self.order.spec.extra_disk
        if memory_room and (folder := self.services.runtime.folder_in_memory(self.order.spec, most)):
            self._in_memory = folder
            self.borrowed.push_async_callback(self.free_directory)
            self.directory, self.memory_room = folder.directory, memory_room
        else:
            await in_thread(self.directory.mkdir)

    async def free_directory(self) -> None:
        """If it is in memory."""
        folder, self._in_memory = self._in_memory, None
        if folder:
            await in_thread(folder.remove)

    def require_intact(self) -> None:
        """Call after reading the directory or hearing of the job's end, and before believing either."""
        if self._in_memory:
            self._in_memory.require_intact()

    async def require_sound_mounts(self, reads: str = "") -> None:
        """Damage stays, so what is sound now was sound for all that the job has done. It may take long.

        `reads` is as in `Frozen`. QEMU reads only through the page cache.
        """
        on_disk = not self.traits.has_guest and (not reads or reads != self._checked_reads)
        await self.services.inputs.require_intact(
            self.job, self.mounts, on_disk=on_disk, pids=self.use.own_pids
        )
        self._checked_reads = reads

    def used(self) -> ResourceUse:
        """A VM's memory and drive are files here, which say nothing of what its guest uses."""
        cpu = (self.order.record.use or ResourceUse()).cpu_seconds + self.use.cpu_seconds
        own = self.use.peak_memory, self.use.peak_disk
        peaks = (0, self.use.guests_peak_disk) if self.traits.has_guest else own
        return ResourceUse(*peaks, round(cpu, 2), round(self.use.saving_seconds, 3))

    def launch(self, epoch: int) -> Launch:
        record = self.order.record
        return Launch(
            job=self.job,
            task=task_of(self.job),
            epoch=epoch,
            checkpoint=self.origin,
            spec=self.order.spec,
            limits=record.needs,
            directory=self.directory,
            scratch=self.scratch,
            stdout=self.spool.path(Stream.STDOUT),
            stderr=self.spool.path(Stream.STDERR),
            software=self.mounts.software,
            data=self.mounts.data,
            container=self.mounts.container,
            mounted_excess=self.mounts.excess,
            use=self.use,
            looks=self.looks,
            memory_room=self.memory_room,
            virtual_files=self.virtual_files,
        )
