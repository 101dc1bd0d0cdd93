"""An image names its own capabilities, limits and files. A restored job gets no more than a new one would."""

import os
import resource

from tidepool.drivers.sandbox.init.supervision import hint_at_memory
from tidepool.drivers.snapshot.init.job import Fields, Job, Process, ids_in, read, write
from tidepool.drivers.snapshot.init.part import Part, passing
from tidepool.drivers.snapshot.layout import REAPER_PID

_HOSTS_TASKS = resource.getrlimit(resource.RLIMIT_NPROC)[1] % 2**64
# A restore needs a passing leader for each session and each group whose own has ended.
ENGINES_TASKS = 16 + min(2048, max(_HOSTS_TASKS - 1100, 0))
_ENGINES_DESCRIPTORS = 256  # which it numbers above the job's highest
_MOST_DESCRIPTORS = 500_000  # under systemd's default, so that hosts agree
_CAPABILITIES = ("CapInh", "CapPrm", "CapEff", "CapAmb")
_PUBLIC = ("stat", "statm", "status", "cmdline", "comm", "task")  # of process 1, as `ps` reads them


class Confinement(Part):
    """Hard limits, the seccomp filter and the disk's priority come from CRIU, which cannot shed them."""

    def __init__(self, oom_score: int, nice: int) -> None:
        self._oom_score, self._nice = oom_score, nice

    def check(self, job: Job) -> None:
        for process in job.processes:
            for path in process.open_paths:  # a restore has another engine
                if _is_private(path) or _is_of_a_passing_thread(path) or str(job.engine) in ids_in(path):
                    raise passing(f"{process.name} has {path} open")

    def restore(self, job: Job, record: None) -> None:
        first, *rest = job.everyone
        if first.pid != REAPER_PID or any(int(each.status["PPid"]) < REAPER_PID for each in rest):
            raise PermissionError("its processes are not a job's")
        mounts = {line.split()[0] for line in read("/proc/self/mountinfo").split("\n")[:-1]}
        ours = {_identity(f"{at}/{name}") for at in (job.image, job.scratch) for name in os.listdir(at)}
        for process in job.living:
            _check_files(process, mounts, ours)
            self._confine(process)

    def _confine(self, process: Process) -> None:
        nice = min(os.nice(0) + self._nice, 19)
        for thread in process.threads:
            status = Fields(f"/proc/{process.pid}/task/{thread}/status")
            if any(int(status[name], 16) for name in _CAPABILITIES) or status["State"][0] != "t":
                raise PermissionError(f"{process.name} would have capabilities")
            if os.getpriority(os.PRIO_PROCESS, thread) < nice:
                os.setpriority(os.PRIO_PROCESS, thread, nice)
        try:
            write(f"/proc/{process.pid}/oom_score_adj", self._oom_score)
        except PermissionError:  # below the least that the agent was allowed
            if int(read(f"/proc/{process.pid}/oom_score_adj")) < self._oom_score:
                raise
        hint_at_memory(process.pid, resource.getrlimit(resource.RLIMIT_RSS)[0])
        limit(process.pid)


def limits_needed(job: Job) -> str:
    """Of a host that restores it: its open files and its stack. See engine/edits/limits.toml."""
    highest = max((each.number for process in job.living for each in process.descriptors), default=0)
    stacks = (each.limits.partition("Max stack size")[2].split(None, 1)[0] for each in job.living)
    return f"{highest + 1 + _ENGINES_DESCRIPTORS} {max(map(int, filter(str.isdigit, stacks)), default=0)}"


def limit(pid: int) -> None:
    """Leaves the engine its room, which a job that is at its own limits would otherwise have taken."""
    ours = {kind: resource.getrlimit(kind)[1] for kind in (resource.RLIMIT_NOFILE, resource.RLIMIT_NPROC)}
    for kind, most in (
        (resource.RLIMIT_NOFILE, min(ours[resource.RLIMIT_NOFILE] - _ENGINES_DESCRIPTORS, _MOST_DESCRIPTORS)),
        (resource.RLIMIT_NPROC, ours[resource.RLIMIT_NPROC] - ENGINES_TASKS),
    ):
        soft, hard = resource.prlimit(pid, kind)
        resource.prlimit(pid, kind, (min(soft, most), min(hard, most)))


def _check_files(process: Process, mounts: "set[str]", ours: "set[tuple[int, int]]") -> None:
    """CRIU opens any path that the image names, and can reach the mounts that process 1 has hidden."""
    links = [f"/proc/{process.pid}/{name}" for name in ("cwd", "root", "exe")]
    for link in (*links, *(each.path for each in process.descriptors)):
        path = os.readlink(link)
        is_hidden = path.startswith("/") and not path.startswith("/memfd:") and _mount(link) not in mounts
        if is_hidden or _is_private(path) or _identity(link) in ours:
            raise PermissionError(f"{process.name} would have {path} open, which is not the job's")
    for mapping in process.mappings:
        if (mapping.device, mapping.inode) in ours:
            raise PermissionError(f"{process.name} would have {mapping.path} mapped, which is not the job's")


def _is_private(path: str) -> bool:
    owner = path.split("/")[2] if path.startswith("/proc/") else ""
    return owner.isdigit() and int(owner) < REAPER_PID and path.rpartition("/")[2] not in (*_PUBLIC, owner)


def _is_of_a_passing_thread(path: str) -> bool:
    """One that has ended, or one of ours. A restore could not open the file."""
    if not path.startswith("/proc/") or "/task/" not in path:
        return False
    return path.startswith("/proc/1/") or not os.path.exists(path)


def _identity(path: str) -> "tuple[int, int]":
    status = os.stat(path)
    return status.st_dev, status.st_ino


def _mount(link: str) -> str:
    handle = os.open(link, os.O_PATH)
    try:
        return Fields(f"/proc/self/fdinfo/{handle}")["mnt_id"]
    finally:
        os.close(handle)
