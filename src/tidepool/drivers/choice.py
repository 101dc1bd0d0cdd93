"""All of a host's runtimes behind one interface. Each job gets the one that it names."""

import os
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from pathlib import Path

from msgspec.structs import replace

from tidepool.checkpoint.capture.tracker import Capture
from tidepool.checkpoint.errors import SpoiltFiles
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import Pieces
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import (
    CaptureOrder,
    Launch,
    OutputPositions,
    Restored,
    Runtime,
    Sandbox,
    Source,
    StateFolder,
)
from tidepool.drivers.sandbox import memory_folders
from tidepool.drivers.sandbox.guards.host_disk import FASTEST_MEMORY_FILL_BYTES_A_SECOND, HostDisk
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.drivers.vm.runtime import VmRuntime
from tidepool.files.cursor import Place
from tidepool.model.flavours import Vms
from tidepool.model.fleet import Offer
from tidepool.model.spec import VM, JobSpec
from tidepool.tasks import in_thread


class Runtimes:
    """Implements `Runtime`. Whatever is read from a job's directory counts once the disk has been asked."""

    def __init__(self, vms: Vms, disk: HostDisk) -> None:
        self._disk = disk
        self._shared_memory = HostDisk(memory_folders.ROOT, fill_rate=FASTEST_MEMORY_FILL_BYTES_A_SECOND)
        self._vms = vms
        self._process = ProcessRuntime()
        self._snapshots = SnapshotRuntime()
        self._vm = VmRuntime(kvm=vms is Vms.KVM and not os.environ.get("TIDEPOOL_NO_KVM"))

    @property
    def kvm_problem(self) -> str:
        return self._vm.kvm_problem

    async def added_to(self, offer: Offer, folder: Path) -> Offer:
        """The offer, with the virtual machines that this host can run."""
        flavours = () if self._vms is Vms.OFF else await self._vm.flavours(folder)
        return replace(offer, runtimes=(*offer.runtimes, VM), flavours=flavours) if flavours else offer

    async def probe(self, folder: Path) -> None:
        await self._process.probe(folder)

    def folder_in_memory(self, spec: JobSpec, size: int) -> StateFolder | None:
        return self._for(spec).folder_in_memory(spec, size)

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        await in_thread(self._disk.begin, directory)
        await self._for(spec).lay_inputs(spec, directory, unpack)

    async def restore(self, spec: JobSpec, directory: Path, source: Source) -> Restored:
        await in_thread(self._disk.begin, directory)
        return await self._for(spec).restore(spec, directory, source)

    def capture(
        self, launch: Launch, still: OutputPositions, order: CaptureOrder
    ) -> tuple[Capture, Mapping[str, Pieces]]:
        return self._for(launch.spec).capture(launch, still, order)

    async def rehearse(self, launch: Launch, manifest: Manifest, essentials: Mapping[str, Pieces]) -> None:
        try:
            await self._for(launch.spec).rehearse(launch, manifest, essentials)
        except Exception:  # for which the disk may be to blame
            await self._require_sound_disk(launch)
            raise
        await self._require_sound_disk(launch)

    def live_folders(self, launch: Launch) -> dict[str, Path]:
        return self._for(launch.spec).live_folders(launch)

    def is_given(self, launch: Launch, outside: bytes) -> bool:
        return self._for(launch.spec).is_given(launch, outside)

    def place_of(self, launch: Launch, outside: bytes) -> Place | None:
        return self._for(launch.spec).place_of(launch, outside)

    @asynccontextmanager
    async def job_files(self, launch: Launch) -> AsyncIterator[Path]:
        async with self._for(launch.spec).job_files(launch) as files:
            yield files
        await self._require_sound_disk(launch)

    async def start(self, launch: Launch) -> Sandbox:
        sandbox = self._disk.guard(await self._for(launch.spec).start(launch), launch)
        return self._shared_memory.guard(sandbox, launch) if launch.memory_room else sandbox

    async def _require_sound_disk(self, launch: Launch) -> None:
        if fault := await in_thread(self._disk.fault, launch):
            raise SpoiltFiles(fault)

    def _for(self, spec: JobSpec) -> Runtime:
        if spec.runtime == VM:
            return self._vm
        return self._snapshots if spec.snapshots else self._process
