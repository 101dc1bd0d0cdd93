"""The runtime that runs a job in a virtual machine."""

import asyncio
import dataclasses
import logging
import os
import stat
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from tidepool.checkpoint.tree import is_there
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, Sandbox
from tidepool.drivers.sandbox.runtime import BaseRuntime
from tidepool.drivers.vm import qemu, self_test
from tidepool.drivers.vm.sandbox import MIB, VmSandbox, monitors_launch, resize
from tidepool.model.flavours import Flavour
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

log = logging.getLogger(__name__)

SALVAGE_SECONDS = 600.0
SALVAGE_BYTES_A_SECOND = 5 * MIB


class VmRuntime(BaseRuntime):
    """Implements `Runtime`. Unless `kvm` is set, it never opens /dev/kvm."""

    def __init__(self, kvm: bool = False) -> None:
        self.kvm_problem = ""  # why `flavours` left it out
        self._kvm = kvm
        self._processes = ProcessRuntime()

    async def flavours(self, folder: Path) -> tuple[Flavour, ...]:
        """What this host can run: nothing without QEMU. `folder` is as for `probe`."""
        machine = await qemu.machine_type()
        if machine is None:
            return ()
        emulated = Flavour(machine, "tcg", qemu.EMULATED_CPU)
        if not self._kvm:
            return (emulated,)
        accelerated = Flavour(machine, "kvm", qemu.kvm_cpu() or "")
        self.kvm_problem = _kvm_obstacle(accelerated) or await self_test.problem_with(accelerated, folder)
        if self.kvm_problem:
            log.warning("Guests are emulated, without KVM: %s", self.kvm_problem)
            return (emulated,)
        log.info("Guests may use KVM: a test guest was saved and restored exactly")
        return accelerated, emulated

    async def probe(self, folder: Path) -> None:
        await self._processes.probe(folder)

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        (directory / "inputs").mkdir()
        await unpack(directory / "inputs")

    @asynccontextmanager
    async def job_files(self, launch: Launch) -> AsyncIterator[Path]:
        """A guest that was cut short left its files on its disk, which only another guest may read."""
        results = launch.directory / "results"
        if not _is_folder(results) and is_there(launch.directory / "parcel"):
            await self._salvage(launch)
        if _is_folder(results):
            yield results
        else:
            with tempfile.TemporaryDirectory(dir=launch.scratch.parent) as nothing:
                yield Path(nothing)

    async def start(self, launch: Launch) -> Sandbox:
        return await self._start(launch, salvage=False)

    async def _start(self, launch: Launch, salvage: bool) -> Sandbox:
        monitor = await asyncio.to_thread(monitors_launch, launch, salvage)
        launch.use.on_resize.append(partial(resize, launch, monitor))
        return VmSandbox(
            await self._processes.start(monitor),
            launch.directory,
            launch.on_last_work,
            launch.spec.success_codes,
            launch.on_waiting,
            launch.use,
        )

    async def _salvage(self, launch: Launch) -> None:
        nowhere = launch.scratch.with_name("salvage-output")
        sandbox = await self._start(dataclasses.replace(launch, stdout=nowhere, stderr=nowhere), salvage=True)
        patience = SALVAGE_SECONDS + launch.limits.disk / SALVAGE_BYTES_A_SECOND
        try:
            outcome = await asyncio.wait_for(sandbox.next_event(), patience)
            if outcome != Outcome(Cause.EXITED, 0):
                log.warning("Job %s: its files could not be read from its disk: %s", launch.job, outcome)
        except TimeoutError:
            log.warning("Job %s: its files were not read from its disk in %.0f s", launch.job, patience)
        finally:
            await sandbox.kill()


def _kvm_obstacle(flavour: Flavour) -> str:
    if not qemu.KVM_DEVICE.exists():
        return f"there is no {qemu.KVM_DEVICE}. Turn on virtualisation in the machine's firmware"
    if not os.access(qemu.KVM_DEVICE, os.R_OK | os.W_OK):
        return f"the agent may not open {qemu.KVM_DEVICE}. Add its user to the group kvm, and restart it"
    return "" if flavour.cpu else "the processor is neither Intel's nor AMD's"


def _is_folder(path: Path) -> bool:
    return is_there(path) and stat.S_ISDIR(path.lstat().st_mode)
