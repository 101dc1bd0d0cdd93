"""The runtime that runs a job as ordinary processes under bubblewrap. It never runs one any other way."""

import os
import platform
import re
import resource
import shutil
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.exit.sandbox import ProcessSandbox
from tidepool.drivers.interface import Launch, Sandbox
from tidepool.drivers.sandbox import bubblewrap, freezer
from tidepool.drivers.sandbox.runtime import BaseRuntime, unpack_for_job
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import SOFTWARE
from tidepool.model.spec import EXIT, JobSpec
from tidepool.tasks import in_thread

OLDEST_LINUX = (5, 5)  # for seccomp to let a held call go on
ARCHITECTURES = ("x86_64", "aarch64")  # whose system calls the sandbox knows by number
APPARMOR_SWITCH = Path("/proc/sys/kernel/apparmor_restrict_unprivileged_userns")
APPARMOR_FIX = (
    "AppArmor restricts user namespaces here, as on Ubuntu. Install Tidepool's package, or give it a "
    "bubblewrap of its own, and copy that again after each update:\n"
    f"  sudo install -D /usr/bin/bwrap {bubblewrap.OWN_COPY}\n"
    f"  echo 'abi <abi/4.0>, profile tidepool {bubblewrap.OWN_COPY} flags=(unconfined) {{ userns, }}' "
    "| sudo tee /etc/apparmor.d/tidepool\n"
    "  sudo apparmor_parser -r /etc/apparmor.d/tidepool"
)
NAMESPACE_FIX = (
    "Jobs need bubblewrap 0.8 or newer, not setuid, and unprivileged user namespaces: see `bwrap --version` "
    "and `sysctl user.max_user_namespaces kernel.unprivileged_userns_clone`. A container must be allowed to "
    "create namespaces and mounts."
)
HOLDING_FIX = (
    "a process may not trace its children here, so no job could be held still for a checkpoint. Set "
    "`sysctl kernel.yama.ptrace_scope` to 1 or 0, allow ptrace in any container or unit around the agent, "
    "and do not run it under `strace -f`."
)


class ProcessRuntime(BaseRuntime):
    """Implements `Runtime`."""

    async def probe(self, folder: Path) -> None:
        _check_machine(folder)
        outcome = await self.try_job(JobSpec(("true",), checkpoint=EXIT), folder)
        if outcome.cause is Cause.LOST:
            raise _unfit(f"{outcome.detail}. Free some, and try again.")
        if outcome != Outcome(Cause.EXITED, 0):
            problem = outcome.detail or f"a test job exited with code {outcome.exit_code}"
            raise _unfit(f"{problem}\n{_fix()}")

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        await unpack_for_job(unpack, directory)

    def job_files(self, launch: Launch) -> AbstractAsyncContextManager[Path]:
        return nullcontext(launch.directory)

    async def start(self, launch: Launch) -> Sandbox:
        return ProcessSandbox(bubblewrap.program(), launch)

    async def try_job(self, spec: JobSpec, folder: Path, devices: tuple[Path, ...] = ()) -> Outcome:
        """Runs a short command of our own, and leaves nothing of it in `folder`."""
        place = Path(tempfile.mkdtemp(prefix="probe-", dir=folder))
        try:
            return await self._try_in(place, spec, devices)
        finally:
            await in_thread(remove_tree, place)

    async def _try_in(self, place: Path, spec: JobSpec, devices: tuple[Path, ...]) -> Outcome:
        work, scratch, stdout, stderr = (place / name for name in ("work", "scratch", "stdout", "stderr"))
        work.mkdir()
        sandbox = await self.start(
            Launch(JobId("probe"), 0, 1, 0, spec, spec.needs, work, scratch, stdout, stderr, devices=devices)
        )
        try:
            outcome = await sandbox.next_event()
        finally:
            await sandbox.kill()
        assert isinstance(outcome, Outcome)
        return outcome


def _check_machine(folder: Path) -> None:
    if platform.machine() not in ARCHITECTURES:
        raise _unfit(
            f"it is {platform.machine()}, and the sandbox runs on {' and '.join(ARCHITECTURES)}. "
            "The machine can still be a server, or submit jobs."
        )
    if tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < OLDEST_LINUX:
        raise _unfit(f"its kernel is Linux {platform.release()}. Upgrade it to 5.5 or newer.")
    if not any(map(shutil.which, (bubblewrap.OWN_COPY, "bwrap"))):
        raise _unfit("bubblewrap is not installed. Install it with `sudo apt install bubblewrap`.")
    if not os.path.exists(bubblewrap.PYTHON):
        raise _unfit(f"{bubblewrap.PYTHON} is missing. Install it with `sudo apt install python3`.")
    if not os.path.exists("/proc/thread-self/children"):
        raise _unfit("the kernel does not list a process's children. Use one with CONFIG_PROC_CHILDREN.")
    if not freezer.can_hold():
        raise _unfit(HOLDING_FIX)
    for name in ("FSIZE", "CPU", "AS", "DATA"):
        if resource.getrlimit(getattr(resource, f"RLIMIT_{name}"))[1] != resource.RLIM_INFINITY:
            raise _unfit(
                f"its agent has a hard RLIMIT_{name}, which could cut a job's step short. "
                "Lift that, or join with --service."
            )
    for software in SOFTWARE:
        if folder.resolve().is_relative_to(software):
            raise _unfit(f"{folder} is under {software}, which jobs can read. Move it, say to /var/lib.")
    if os.statvfs(folder).f_flag & os.ST_NOEXEC:  # a search of PATH would pass over the job's own programs
        raise _unfit(f"{folder} is on a disk that is mounted noexec. Move it, or mount that with exec.")


def is_under_apparmor() -> bool:
    return APPARMOR_SWITCH.exists() and APPARMOR_SWITCH.read_text().strip() == "1"


def _fix() -> str:
    return APPARMOR_FIX if is_under_apparmor() else NAMESPACE_FIX


def _unfit(problem: str) -> TidepoolError:
    return TidepoolError(Code.UNFIT_MACHINE, f"This machine cannot run jobs: {problem}")
