"""Whether guests of one flavour are exact here: one is saved, killed and restored, by a job's own monitor."""

import asyncio
import dataclasses
import subprocess
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, SafePoint, Sandbox
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.vm import qemu, self_test_guest
from tidepool.drivers.vm.sandbox import MIB, VmSandbox, monitors_launch
from tidepool.model.flavours import Flavour
from tidepool.model.ids import JobId
from tidepool.model.job import Outcome
from tidepool.model.spec import VM, JobSpec

PATIENCE_SECONDS = 60.0
MEMORY_MIB = 32
STAGE_BYTES = 16  # of output: before the save, after it, and after the restore
LOOK_SECONDS = 0.02


class _Failed(Exception):
    pass


async def problem_with(flavour: Flavour, folder: Path) -> str:
    """Empty if there is none. It leaves nothing in `folder`."""
    try:
        test = _SelfTest(flavour, Path(tempfile.mkdtemp(prefix="probe-", dir=folder)))
        try:
            await asyncio.wait_for(test.run(), PATIENCE_SECONDS)
        except TimeoutError:
            return f"the test guest did not {test.stage} within {PATIENCE_SECONDS:g} s"
        except _Failed as failure:
            return f"the test guest did not {test.stage}: {failure}"
        finally:
            await asyncio.to_thread(remove_tree, test.folder)
    except (OSError, subprocess.CalledProcessError) as error:
        return f"the test guest could not be set up: {error}"
    return ""


class _SelfTest:
    def __init__(self, flavour: Flavour, folder: Path) -> None:
        self.folder = folder
        self.stage = "start"
        self._flavour = flavour

    async def run(self) -> None:
        first, second = self._launch("first"), self._launch("second")
        (first.directory / "inputs").mkdir()
        async with _running(first) as guest:
            await _follow(guest, first.stdout, 0, STAGE_BYTES)
            self.stage = "stop for a checkpoint"
            saved = await _save(guest, first.directory, second.directory)
            self.stage = "go on after a checkpoint"
            await _follow(guest, first.stdout, 0, saved + STAGE_BYTES)
        self.stage = "resume from its checkpoint"
        async with _running(second) as guest:
            await _follow(guest, second.stdout, saved, STAGE_BYTES)

    def _launch(self, name: str) -> Launch:
        spec = JobSpec(("test",), memory=MEMORY_MIB * MIB, runtime=VM, flavour=self._flavour)
        work, *others = (self.folder / name / part for part in ("work", "scratch", "stdout", "stderr"))
        work.mkdir(parents=True)
        scratch, stdout, stderr = others
        launch = Launch(JobId("probe"), 0, 1, 0, spec, spec.needs, work, scratch, stdout, stderr)
        command = qemu.self_test_command(self._flavour, MEMORY_MIB, f"{bubblewrap.CONTROL}/kernel")
        monitor = monitors_launch(launch, command=command)
        files = monitor.control_files | {"kernel": self_test_guest.kernel()}
        # Or a minute of an owner's work would pass for a fault of KVM.
        return dataclasses.replace(monitor, control_files=files, gives_way=False)


@asynccontextmanager
async def _running(monitor: Launch) -> AsyncIterator[Sandbox]:
    monitor.stdout.touch()
    guest = VmSandbox(await ProcessRuntime().start(monitor), monitor.directory)
    try:
        yield guest
    finally:
        await guest.kill()


async def _next_safe_point(guest: Sandbox) -> SafePoint:
    event = await guest.next_event()
    if isinstance(event, Outcome):
        raise _Failed(event.detail or event.cause)
    return event


async def _follow(guest: Sandbox, output: Path, skipped: int, length: int) -> None:
    while len(printed := output.read_bytes()) < length:
        with suppress(TimeoutError):
            await asyncio.wait_for(_next_safe_point(guest), LOOK_SECONDS)
            await guest.resume()
    if printed != self_test_guest.expected_output(skipped + len(printed))[skipped:]:
        raise _Failed("its answer was wrong")


async def _save(guest: Sandbox, directory: Path, copy: Path) -> int:
    """Returns how much output the copy covers."""
    guest.set_due(True)
    await _next_safe_point(guest)
    if not (positions := await guest.freeze()):
        raise _Failed("QEMU could not be frozen")
    command = ["cp", "--recursive", "--sparse=always", "-T", str(directory), str(copy)]
    await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)
    if not await guest.stayed_frozen():
        raise _Failed("QEMU did not stay frozen")
    guest.set_due(False)
    await guest.resume()
    return positions.stdout
