"""The runtime of jobs with `checkpoint = "snapshot"`."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext
from pathlib import Path

from tidepool.drivers.interface import Launch, Sandbox
from tidepool.drivers.snapshot import old_logs, proof
from tidepool.drivers.snapshot.platform import has_been_upgraded, this_platform
from tidepool.drivers.snapshot.sandbox import SnapshotSandbox
from tidepool.drivers.snapshot.watched_sandbox import WatchedSandbox
from tidepool.engine.source import NoEngine
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.tasks import uninterrupted


class SnapshotRuntime:
    """Implements `Runtime`."""

    async def probe(self, folder: Path) -> None:
        try:
            await asyncio.to_thread(this_platform)
        except NoEngine as error:
            raise TidepoolError(Code.UNFIT_MACHINE, str(error)) from error
        await proof.save_and_restore(self, folder)

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        (directory / "work").mkdir()
        await unpack(directory / "work")

    def job_files(self, launch: Launch) -> AbstractAsyncContextManager[Path]:
        return nullcontext(launch.directory / "work")

    async def start(self, launch: Launch) -> Sandbox:
        """Any restore is over when this returns. Cancelling it ends the restore, and leaves nothing."""
        if has_been_upgraded():  # the job was sent here for the release that the host offered
            raise TidepoolError(Code.UNFIT_MACHINE, "The host's OS release has just changed.")
        launch = await asyncio.to_thread(old_logs.adopt, launch)
        kind = WatchedSandbox if launch.spec.unsent else SnapshotSandbox
        sandbox = kind(shutil.which("bwrap") or "/usr/bin/bwrap", launch, this_platform())
        try:
            await sandbox.started()
        except BaseException:
            await uninterrupted(sandbox.kill())
            raise
        return sandbox
