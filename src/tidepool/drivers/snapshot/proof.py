"""A host offers snapshots only once it has saved a job of its own, killed it, and seen it carry on."""

import asyncio
import os
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.checkpoint.virtual_files import Extract, VirtualFiles
from tidepool.drivers.exit.runtime import APPARMOR_FIX, is_under_apparmor
from tidepool.drivers.interface import Declined, Frozen, Launch, Runtime, SafePoint
from tidepool.drivers.sandbox import memory_folders
from tidepool.drivers.sandbox.bubblewrap import PYTHON
from tidepool.drivers.snapshot import proof_job
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec
from tidepool.tasks import in_thread

PAGE = 4096
KERNEL_FIX = (
    "Snapshots need a kernel with CONFIG_CHECKPOINT_RESTORE and CONFIG_TIME_NS, the modules nf_tables, "
    "unix_diag and tcp_diag, and `sysctl kernel.yama.ptrace_scope` below 3. "
    "A container must allow ptrace, mounts, and capabilities in a user namespace."
)
_LEAST_MEMORY = 16 << 20  # free in /dev/shm, or the test job might not fit
_SPEC = JobSpec((PYTHON, "-IS", "-c", Path(proof_job.__file__).read_text()), checkpoint="snapshot")


class VirtualFilesInMemory(VirtualFiles):
    """For a small snapshot that is never stored."""

    def __init__(self, extracts: Mapping[str, Extract]) -> None:
        self.sizes = {name: each.size for name, each in extracts.items()}
        self._pages = {name: dict(_pages_of(each)) for name, each in extracts.items()}

    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        for offset, page in self._pages[name].items():
            if start - PAGE < offset < stop:
                yield offset, memoryview(page)


async def save_and_restore(runtime: Runtime, folder: Path) -> None:
    """Raises a `TidepoolError` that says what went wrong, and leaves nothing in `folder`."""
    try:
        own = Path(tempfile.mkdtemp(prefix="probe-", dir=folder))
        try:
            async with asyncio.timeout(proof_job.LONGEST_SECONDS):
                problem = await _problem(runtime, own, own / "state") or await _problem_in_memory(
                    runtime, own / "second"
                )
        finally:
            await in_thread(remove_tree, own)
    except (Declined, OSError) as error:
        problem = str(error) or "a test job hung"
    if problem:
        raise TidepoolError(
            Code.UNFIT_MACHINE, f"{problem}\n{APPARMOR_FIX if is_under_apparmor() else KERNEL_FIX}"
        )


async def _problem_in_memory(runtime: Runtime, folder: Path) -> str:
    if not memory_folders.size() or shutil.disk_usage(memory_folders.ROOT).free < _LEAST_MEMORY:
        return ""
    folder.mkdir()
    memory = memory_folders.MemoryFolder()
    try:
        return (problem := await _problem(runtime, folder, memory.directory)) and f"in memory, {problem}"
    finally:
        await in_thread(memory.remove)


async def _problem(runtime: Runtime, folder: Path, state: Path) -> str:
    scratch, stdout, stderr = (folder / name for name in ("scratch", "stdout", "stderr"))
    state.mkdir(exist_ok=True)
    launch = Launch(
        JobId("probe"), 0, 1, 0, _SPEC, _SPEC.needs, state, scratch, stdout, stderr, gives_way=False
    )
    sandbox = await runtime.start(launch)
    event = asyncio.create_task(sandbox.next_event())
    try:
        while not (event.done() or (stdout.exists() and stdout.stat().st_size)):
            await asyncio.wait([event], timeout=0.005)
        sandbox.set_due(True)
        if not isinstance(frozen := isinstance(await event, SafePoint) and await sandbox.freeze(), Frozen):
            await sandbox.kill()
            return f"a test job could not be saved: {_describe(await sandbox.next_event())}"
        virtual_files = await in_thread(VirtualFilesInMemory, frozen.virtual_files)
    finally:
        await sandbox.kill()
        await event
    sandbox = await runtime.start(replace(launch, virtual_files=virtual_files))
    try:
        with open(state / "work/gate", "r+b", buffering=0) as gate:
            gate.write(b"\n")
            end = await sandbox.next_event()
    finally:
        await sandbox.kill()
    if end != Outcome(Cause.EXITED, 0):
        return f"a test job could not be restored: {_describe(end)}"
    if (words := stdout.read_text().split()) == ["ready", "changed"]:
        return ""
    return f"a restore changed a test job's {' and '.join(words[2:])}"


def _describe(end: Outcome | SafePoint) -> str:
    assert isinstance(end, Outcome)
    return end.detail or f"exit code {end.exit_code}"


def _pages_of(extract: Extract) -> Iterator[tuple[int, bytes]]:
    for number in range(-(-extract.size // PAGE)) if extract.pages is None else extract.pages.tolist():
        offset = number * PAGE
        page = os.pread(extract.descriptor, min(PAGE, extract.size - offset), extract.start + offset)
        if page != bytes(len(page)):
            yield offset, page
