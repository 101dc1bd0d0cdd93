"""The runtime of jobs with `checkpoint = "snapshot"`."""

import shutil
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext
from pathlib import Path

from tidepool.host.runtime.interface import Launch, Sandbox
from tidepool.host.runtime.snapshot import proof
from tidepool.host.runtime.snapshot.sandbox import SnapshotSandbox
from tidepool.model.platforms import ANYWHERE
from tidepool.model.spec import JobSpec


class SnapshotRuntime:
    """Implements `Runtime`."""

    async def probe(self, folder: Path) -> None:
        await proof.save_and_restore(self, folder)

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        (directory / "work").mkdir()
        await unpack(directory / "work")

    def job_files(self, launch: Launch) -> AbstractAsyncContextManager[Path]:
        return nullcontext(launch.directory / "work")

    async def start(self, launch: Launch) -> Sandbox:
        """Any restore is over when this returns."""
        sandbox = SnapshotSandbox(shutil.which("bwrap") or "/usr/bin/bwrap", launch, ANYWHERE)
        try:
            await sandbox.started()
        except BaseException:
            await sandbox.kill()
            raise
        return sandbox
