"""Finds and stops a process with all its descendants, through procfs.

A process group would miss children that called setsid. These functions block, so use a thread.
"""

import ctypes
import os
import signal
import time
from contextlib import suppress
from math import inf

STOP_SECONDS = 30.0
UNWAKEABLE_SECONDS = 0.5  # a thread that sleeps through SIGSTOP will stop before it runs any of its own code
_STILL_STATES = "TtZX"  # stopped, stopped by a tracer, or dead
_USER_WORKER, _IO_WORKER = 0x4000, 0x10  # a task's flags; io_uring's workers write files, and do stop
_EXITING = 0x4  # a sandbox's process 1 then waits for the rest, which a stopped tracer may hold

Stillness = dict[int, int]  # by thread: how often it has left a CPU, which rises if it ever runs again


def read_fields(path: str) -> dict[str, str]:
    """Parses a procfs file of `Name: value` lines. It is empty if the process has gone."""
    lines = (line.partition(":") for line in read(path).split("\n"))
    return {name: value.strip() for name, colon, value in lines if colon}


def cpu_seconds(pid: int) -> float:
    """With those of the children that it has collected."""
    ticks = read(f"/proc/{pid}/stat").rpartition(")")[2].split()[11:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def children(pid: int) -> list[int]:
    lists = (read(f"/proc/{pid}/task/{thread}/children") for thread in threads(pid))
    return [int(child) for listed in lists for child in listed.split()]


def thread_statuses(pid: int) -> list[dict[str, str]]:
    statuses = (read_fields(f"/proc/{pid}/task/{thread}/status") for thread in threads(pid))
    return [status for status in statuses if status]


def ids_of(thread: int) -> list[int]:
    """In each namespace from ours inwards. None if it has gone."""
    return list(map(int, read(f"/proc/{thread}/status").partition("\nNSpid:")[2].partition("\n")[0].split()))


def living_thread(pid: int) -> int:
    """Under whose id procfs shows the process's memory and files, even if its first has ended."""
    if not read_fields(f"/proc/{pid}/status").get("State", "").startswith("Z"):
        return pid
    return next((int(each["Pid"]) for each in thread_statuses(pid) if each["State"][0] not in "ZX"), pid)


def is_kernels_worker(status: dict[str, str]) -> bool:
    """Whether the kernel put this thread in the process, as KVM and vhost do. It runs none of its code."""
    return _flags(status) & (_USER_WORKER | _IO_WORKER) == _USER_WORKER


def _flags(status: dict[str, str]) -> int:
    fields = read(f"/proc/{status['Tgid']}/task/{status['Pid']}/stat").rpartition(")")[2].split()
    return int(fields[6]) if fields else 0


def tree(root: int) -> list[int]:
    """The root and its descendants, parents first."""
    found = [root]
    for pid in found:
        found.extend(children(pid))
    return found


def switches(status: dict[str, str]) -> int:
    return int(status["voluntary_ctxt_switches"]) + int(status["nonvoluntary_ctxt_switches"])


def all_switches(pid: int) -> list[int]:
    """They stay the same while none of its threads goes to sleep anew."""
    return list(map(switches, thread_statuses(pid)))


def has_signal(mask: str, number: int) -> bool:
    """Reads a set of signals as procfs prints it."""
    return bool(int(mask, 16) >> (number - 1) & 1)


def stop_tree(root: int, timeout: float = STOP_SECONDS) -> Stillness:
    """Returns once every thread has stopped. Raises TimeoutError, leaving the tree partly stopped."""
    deadline = time.monotonic() + timeout
    pause = 0.0001
    previous = None
    signalled_at: dict[int, float] = {}
    while time.monotonic() < deadline:
        current = _stop_pass(root, signalled_at)
        if current is None:
            time.sleep(pause)
            pause = min(pause * 1.5, 0.02)
        elif current == previous:  # one pass can miss an orphan on its way to a new parent
            return current
        previous = current
    raise TimeoutError(f"process {root} and its descendants did not stop within {timeout:g} s")


def send_signal(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)


def _stop_pass(root: int, signalled_at: dict[int, float]) -> Stillness | None:
    """Stops a child only after its parent, which inside vfork could never stop if the child went first."""
    found: Stillness = {}
    settled = True
    reached = [root]
    for pid in reached:
        has_had_time = time.monotonic() - signalled_at.get(pid, inf) > UNWAKEABLE_SECONDS
        still = _still_threads(pid, _STILL_STATES + "D" * has_had_time)
        if still is None:
            signalled_at.setdefault(pid, time.monotonic())
            send_signal(pid, signal.SIGSTOP)
            for thread in threads(pid) if has_had_time else ():  # the first may have it, and be in vfork
                ctypes.CDLL(None).tgkill(pid, thread, signal.SIGSTOP)
            settled = False
        else:
            found |= still
            reached.extend(children(pid))
    return found if settled else None


def _still_threads(pid: int, states: str) -> Stillness | None:
    found: Stillness = {}
    for status in thread_statuses(pid):
        if status["State"][0] in states:
            found[int(status["Pid"])] = switches(status)
        elif not (is_kernels_worker(status) or (status["State"][0] == "S" and _flags(status) & _EXITING)):
            return None
    return found


def threads(pid: int) -> list[int]:
    try:
        return [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


def read(path: str) -> str:
    """Empty if the process has gone. A file object would take longer to make than this does."""
    try:
        file = os.open(path, os.O_RDONLY | os.O_CLOEXEC)
        try:
            # A process may give itself any name.
            return b"".join(iter(lambda: os.read(file, 4096), b"")).decode("latin-1")
        finally:
            os.close(file)
    except (FileNotFoundError, ProcessLookupError):
        return ""
