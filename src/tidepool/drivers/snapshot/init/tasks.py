"""Declines processes and threads that CRIU could not save, or could not put back as they are."""

import os

from tidepool.drivers.sandbox.init.seccomp import libc
from tidepool.drivers.snapshot.init.job import Fields, Job, Process, ids_in, numbers_of, read, write
from tidepool.drivers.snapshot.init.part import Part, lasting, passing
from tidepool.drivers.snapshot.layout import REAPER_PID

_KCMP, _FILES, _FOLDERS = 312, 2, 3
_EXIT_SIGNAL, _SIGCHLD = 38, "17"


class Tasks(Part):
    """Its record has the CPUs of each pinned thread, counted among those that the host lets jobs use."""

    name = "pinned"

    def check(self, job: Job) -> None:
        if not any(each.pid == REAPER_PID for each in job.living):  # CRIU would save its zombie as the job
            raise lasting("The parent of the job's command has ended")
        for process in job.processes:
            if os.stat(f"/proc/{process.pid}/fd").st_uid != os.getuid():
                raise lasting(f"{process.name} has forbidden reading its memory")
            _check_program(process)
            for thread in set(process.threads) - {process.pid}:
                if any(
                    libc.syscall(_KCMP, process.pid, thread, kind, 0, 0) > 0 for kind in (_FILES, _FOLDERS)
                ):
                    raise lasting(f"A thread of {process.name} has its own descriptors or working directory")
        for process in job.everyone[1:]:
            if process.status["State"][0] == "Z":
                _check_zombie(process.name, process.numbers[_EXIT_SIGNAL])
            elif process.status["TracerPid"] != str(job.engine):
                raise lasting(f"{process.name} has left the job's tree of processes")

    def save(self, job: Job) -> "dict[int, list[int]]":
        usual = sorted(os.sched_getaffinity(0))
        sets = {thread: os.sched_getaffinity(thread) for each in job.processes for thread in each.threads}
        places = {thread: [at for at, cpu in enumerate(usual) if cpu in sets[thread]] for thread in sets}
        return {thread: own for thread, own in places.items() if 0 < len(own) < len(usual)}

    def restore(self, job: Job, record: "dict[str, list[int]]") -> None:
        usual = sorted(os.sched_getaffinity(0))
        for thread in (thread for each in job.processes for thread in each.threads):
            if places := record.get(str(thread)):
                os.sched_setaffinity(thread, {usual[at % len(usual)] for at in places})


class Parents(Part):
    """A restore has an orphan adopted again, by whichever process above it collects orphans by then."""

    name, saves_early = "parents", True

    def save(self, job: Job) -> "dict[int, str]":
        return {each.pid: each.status["PPid"] for each in job.everyone[1:]}

    def restore(self, job: Job, record: "dict[str, str] | None") -> None:
        for each in job.everyone[1:]:
            if record and record.get(str(each.pid), each.status["PPid"]) != each.status["PPid"]:
                raise ChildProcessError(
                    f"{each.name} was adopted from another session, and would get another parent"
                )


class Forkers(Part):
    """Which later thread forked each child, for engine/edits/forkers.h.

    That makes it before any file is opened, so one whose file in /proc is open is listed too, with child 0.
    """

    def check(self, job: Job) -> None:
        named = {id for each in job.processes for path in each.open_paths for id in ids_in(path)}
        lines = [
            f"{child} {thread}\n"
            for each in job.processes
            for thread in each.threads
            if thread != each.pid
            for child in read(f"/proc/{each.pid}/task/{thread}/children").split()
            + ["0"] * (str(thread) in named)
        ]
        write(f"{job.image}/forkers", "".join(lines))


class TimerSlack(Part):
    """Its record has the nanoseconds of each thread that has chosen its own."""

    name, saves_early = "slack", True

    def save(self, job: Job) -> "dict[int, int]":
        threads = [1, *(thread for each in job.processes for thread in each.threads)]
        slacks = {thread: int(read(f"/proc/{thread}/timerslack_ns")) for thread in threads}
        return {thread: slack for thread, slack in slacks.items() if slack != slacks[1]}

    def restore(self, job: Job, record: "dict[str, int]") -> None:
        for thread in (thread for each in job.processes for thread in each.threads):
            if slack := record.get(str(thread)):
                write(f"/proc/{thread}/timerslack_ns", int(slack))


class CoreFilters(Part):
    """Its record has each process's choice of what a core dump holds. Java makes its own."""

    name, saves_early = "core_filters", True

    def save(self, job: Job) -> "dict[int, int]":
        return {each.pid: int(read(f"/proc/{each.pid}/coredump_filter"), 16) for each in job.processes}

    def restore(self, job: Job, record: "dict[str, int] | None") -> None:
        for each in job.processes:
            if record:
                write(f"/proc/{each.pid}/coredump_filter", int(record[str(each.pid)]))


def _check_program(process: Process) -> None:
    if not os.stat(program := f"/proc/{process.pid}/exe").st_mode & 0o111:
        raise passing(f"The program of {process.name} is no longer executable")
    if os.readlink(program).startswith("/memfd:"):
        raise lasting(f"The program of {process.name} is a memfd")
    if process.numbers[_EXIT_SIGNAL] != _SIGCHLD:
        raise lasting(f"{process.name} would not send SIGCHLD at its end")
    if not process.mappings[-1].end >> 32:
        raise lasting(f"{os.readlink(program)} is a 32-bit program")
    paths = {each.path for each in process.mappings}
    if "[vvar]" in paths and "[vdso]" not in paths:
        raise lasting(f"{process.name} has unmapped its vDSO, as Valgrind does")


def _check_zombie(name: str, exit_signal: str) -> None:
    if exit_signal != _SIGCHLD:
        raise passing(f"{name} has ended without SIGCHLD, and its parent has yet to wait for it")


def explain_refusal() -> None:
    """Raises `Decline` for what CRIU gives up on while it freezes the job, and so before any `check`."""
    if not os.path.exists(f"/proc/{REAPER_PID}"):
        raise lasting("The job has killed the parent of its command")
    filters = _filters(Fields(f"/proc/{REAPER_PID}/status"))
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            threads = [Fields(f"/proc/{pid}/task/{each}/status") for each in os.listdir(f"/proc/{pid}/task")]
            name, exit_signal = read(f"/proc/{pid}/comm").strip(), numbers_of(int(pid))[_EXIT_SIGNAL]
        except (FileNotFoundError, ProcessLookupError):
            continue
        for status in threads if int(pid) > REAPER_PID else ():
            if _filters(status) > filters:
                raise lasting(f"{name} has a seccomp filter of its own")
            if int(status["TracerPid"]) > REAPER_PID:
                raise lasting(f"{name} is under a debugger or a tracer")
            if status["State"][0] == "Z" and len(threads) > 1:
                raise lasting(f"The main thread of {name} has ended before the others")
            if status["State"][0] == "Z":
                _check_zombie(name, exit_signal)


def _filters(status: Fields) -> int:
    return int(status["Seccomp_filters"])
