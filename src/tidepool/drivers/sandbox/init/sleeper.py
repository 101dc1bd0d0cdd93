"""A thread of process 1 that only sleeps, so that its count of context switches shows a freeze.

A cgroup's freezer and a suspend, even one that is given up, wake every thread with no signal, and that cuts
a blocked write short. Its name holds the count that it should have.

A stop wakes it too, and process 1 judges those itself. So it keeps a SIGCONT pending, which any stop removes.
"""

import ctypes
import os
import time

from tidepool.drivers.sandbox.init.procfs import read_proc
from tidepool.drivers.sandbox.init.seccomp import libc

_NAME, _SIGCONT, _SET_MASK = b"asleep ", 18, 2
_task = ""  # as /proc names it


def start() -> None:
    """While process 1 has no other thread."""
    global _task
    earlier = ctypes.create_string_buffer(128)
    libc.pthread_sigmask(_SET_MASK, b"\xff" * 128, earlier)
    error = libc.pthread_create(ctypes.byref(ctypes.c_ulong()), None, libc.pause, None)
    libc.pthread_sigmask(_SET_MASK, earlier, None)
    if error:
        raise OSError(error, os.strerror(error))
    _task = _task_of("self")
    settle()


def settle() -> None:
    """Takes up the watch again, if a stop has ended it."""
    if not _task or _is_watching(_status(_task)):
        return
    count = None
    while count != (count := _count(_status(_task))) or count is None:
        time.sleep(0.0005)  # it is called asleep just before it leaves its CPU
        read_proc(_task, "syscall")  # which waits for that, even if it was preempted on the way
    with open(f"/proc/{_task}/comm", "wb", buffering=0) as name:
        name.write(_NAME + count)
    libc.tgkill(os.getpid(), int(os.path.basename(_task)), _SIGCONT)


def was_woken(init: str = "self") -> bool:
    """The agent may ask too."""
    task = _task_of(init)
    for _ in range(2):  # one reading may have the name from before a `settle`, and the signal from after it
        status = _status(task)
        if not _is_watching(status) or status[b"Name"] == _NAME + (_count(status) or b""):
            return False
    return True


def _task_of(init: str) -> str:
    try:
        return f"{init}/task/{os.listdir(f'/proc/{init}/task')[1]}"
    except (FileNotFoundError, ProcessLookupError, IndexError):
        return "none"


def _status(task: str) -> "dict[bytes, bytes]":
    return dict(line.partition(b":\t")[::2] for line in read_proc(task, "status").split(b"\n"))


def _is_watching(status: "dict[bytes, bytes]") -> bool:
    """Nor is it once it is being killed."""
    is_killed = int(status.get(b"ShdPnd", b"0"), 16) & 1 << 8 or b"VmRSS" not in status
    return not is_killed and int(status[b"SigPnd"], 16) == 1 << _SIGCONT - 1


def _count(status: "dict[bytes, bytes]") -> "bytes | None":
    return status[b"voluntary_ctxt_switches"] if status[b"State"].startswith(b"S") else None
