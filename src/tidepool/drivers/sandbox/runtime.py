"""What every driver does alike, for a job whose whole state is one directory."""

from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

from tidepool.checkpoint import file_systems
from tidepool.checkpoint.capture.tracker import Capture
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import Pieces
from tidepool.drivers.interface import CaptureOrder, Launch, OutputPositions, Restored, Source, StateFolder
from tidepool.drivers.sandbox import bubblewrap, memory_folders, shown
from tidepool.drivers.sandbox.guards import usage
from tidepool.drivers.sandbox.guards.space import Space
from tidepool.files.cursor import Place
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job_paths import SCRATCH_FOLDERS
from tidepool.model.spec import JobSpec
from tidepool.tasks import in_thread


async def unpack_for_job(unpack: Callable[[Path], Awaitable[None]], folder: Path) -> None:
    await unpack(folder)
    await in_thread(bubblewrap.give_to_jobs, folder)  # later that would stamp its files as changed


class BaseRuntime:
    """Implements part of `Runtime`."""

    def folder_in_memory(self, spec: JobSpec, size: int) -> StateFolder | None:
        if Space.of(memory_folders.ROOT).beyond(2) < size:
            return None
        return memory_folders.MemoryFolder(has_image=spec.snapshots)

    async def restore(self, spec: JobSpec, directory: Path, source: Source) -> Restored:
        if source.platform:
            raise TidepoolError(Code.INVALID, "The checkpoint is a snapshot, and the job saves only files.")
        await unpack_for_job(source.unpack, directory)
        return Restored()

    def capture(
        self, launch: Launch, still: OutputPositions, order: CaptureOrder
    ) -> tuple[Capture, Mapping[str, Pieces]]:
        if order.looks_for_rot:
            is_on_disk = file_systems.is_local(launch.directory)
            order.tracker.rot.begin(usage.shared_inodes(launch.use.pids()[1:]) if is_on_disk else ())
        return order.tracker.capture(order.base, order.limits, order.draft), {}

    async def rehearse(self, launch: Launch, manifest: Manifest, essentials: Mapping[str, Pieces]) -> None:
        """A directory is restored just as it was captured, so there is nothing to try."""

    def live_folders(self, launch: Launch) -> dict[str, Path]:
        scratch = {at: launch.scratch / name for name, at in SCRATCH_FOLDERS.items()}
        return {launch.spec.work: launch.directory} | scratch

    def is_given(self, launch: Launch, outside: bytes) -> bool:
        return shown.is_given(launch, outside)

    def place_of(self, launch: Launch, outside: bytes) -> Place | None:
        return shown.place_of(launch, outside)
