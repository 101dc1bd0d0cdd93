"""The runtime of jobs with `checkpoint = "snapshot"`."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from pathlib import Path

from tidepool.checkpoint.capture.tracker import Capture
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import Pieces
from tidepool.drivers.interface import (
    CaptureOrder,
    Frozen,
    Launch,
    OutputPositions,
    Restored,
    Sandbox,
    Source,
)
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.sandbox.memory_folders import NARROW, keeps_wide_positions
from tidepool.drivers.sandbox.runtime import BaseRuntime, unpack_for_job
from tidepool.drivers.snapshot import layout, old_logs, plan, proof, rehearsal
from tidepool.drivers.snapshot.capture import add_processes, declining_if_too_large
from tidepool.drivers.snapshot.platform import has_been_upgraded, this_platform
from tidepool.drivers.snapshot.sandbox import SnapshotSandbox
from tidepool.drivers.snapshot.watched_sandbox import WatchedSandbox
from tidepool.engine.source import NoEngine
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job_paths import WORK
from tidepool.model.spec import JobSpec
from tidepool.tasks import in_thread, uninterrupted


class SnapshotRuntime(BaseRuntime):
    """Implements `Runtime`."""

    async def probe(self, folder: Path) -> None:
        try:
            await asyncio.to_thread(this_platform)
        except NoEngine as error:
            raise TidepoolError(Code.UNFIT_MACHINE, str(error)) from error
        if not keeps_wide_positions(folder):
            raise TidepoolError(Code.UNFIT_MACHINE, NARROW)
        await proof.save_and_restore(self, folder)

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        (directory / "work").mkdir()
        await unpack_for_job(unpack, directory / "work")

    async def restore(self, spec: JobSpec, directory: Path, source: Source) -> Restored:
        if not source.platform:  # a checkpoint of files, from before the job took snapshots
            await self.lay_inputs(spec, directory, source.unpack)
            return Restored(is_converted=True)
        virtual_files = await source.unpack_snapshot(directory)
        await in_thread(plan.make_state, directory, virtual_files)
        return Restored(virtual_files)

    def capture(
        self, launch: Launch, still: OutputPositions, order: CaptureOrder
    ) -> tuple[Capture, Mapping[str, Pieces]]:
        if not isinstance(still, Frozen):  # the job has ended
            return super().capture(launch, still, order)
        with declining_if_too_large():
            capture, _ = super().capture(launch, still, order)
            return capture, add_processes(capture, still)

    async def rehearse(self, launch: Launch, manifest: Manifest, essentials: Mapping[str, Pieces]) -> None:
        if essentials:
            await rehearsal.rehearse(launch, manifest, essentials)

    def live_folders(self, launch: Launch) -> dict[str, Path]:
        """A scratch folder that holds one of the job's `folders` is left out, as it would hide that."""
        work = launch.spec.work
        return {
            work if at == WORK else at: launch.directory / name
            for name, at in layout.FOLDERS.items()
            if at == WORK or not any(each.startswith(f"{at}/") for each in launch.spec.folders)
        }

    def job_files(self, launch: Launch) -> AbstractAsyncContextManager[Path]:
        return nullcontext(launch.directory / "work")

    async def start(self, launch: Launch) -> Sandbox:
        """Any restore is over when this returns. Cancelling it ends the restore, and leaves nothing."""
        if has_been_upgraded():  # the job was sent here for the release that the host offered
            raise TidepoolError(Code.UNFIT_MACHINE, "The host's OS release has just changed.")
        await asyncio.to_thread(old_logs.adopt, launch)
        kind = WatchedSandbox if launch.spec.unsent else SnapshotSandbox
        sandbox = kind(bubblewrap.program(), launch, this_platform())
        try:
            await sandbox.started()
        except BaseException:
            await uninterrupted(sandbox.kill())
            raise
        return sandbox
