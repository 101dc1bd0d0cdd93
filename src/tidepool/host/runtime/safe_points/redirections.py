"""Follows a shell that writes a restart file through `>`, until it lets go of the file.

Such a file is moved to descriptor 1, and goes with a `dup2` or an exit, which process 1 is not told of. So
for that time the one thread is stopped at each of its system calls.
"""

import ctypes
import os
import signal
import threading
from collections.abc import Callable
from contextlib import suppress

from tidepool.host.runtime.freezer import ptrace

_REPORT_EXEC, _REPORT_EXIT = 0x10, 0x40
_EXIT, _STOP = 6, 128  # events
_GET_EVENT_MESSAGE, _LISTEN = 0x4201, 0x4208
KILL_LOOK_SECONDS = 0.02
MAX_STOPS = 20_000  # a program with that many calls to make is not slowed any further

Finished = Callable[[int, Callable[[], object]], object]  # the descriptor, and what lets the thread go on


def follow_until_closed(
    pid: int, thread: int, descriptor: int, answer: Callable[[], object], finished: Finished
) -> None:
    """Returns at once. The thread waits in a call until `answer`."""
    arguments = (pid, thread, descriptor, answer, finished)
    threading.Thread(target=_follow, args=arguments, name="job-redirection", daemon=True).start()


def _follow(pid: int, thread: int, descriptor: int, answer: Callable[[], object], finished: Finished) -> None:
    """The kernel lets go of the thread when this one ends."""
    file = _file_at(pid, descriptor)
    is_seized = ptrace.ask(ptrace.SEIZE, thread, ptrace.MARK_CALL_STOPS | _REPORT_EXEC | _REPORT_EXIT)
    ptrace.ask(ptrace.INTERRUPT, thread)
    answer()
    with suppress(ChildProcessError):
        for stops in range(MAX_STOPS + 1 if is_seized else 0):
            if not os.WIFSTOPPED(status := os.waitpid(thread, ptrace.OWN_TRACEES)[1]):
                return
            number, event = os.WSTOPSIG(status), status >> 16
            arriving = 0 if event or number == ptrace.CALL_STOP else number
            is_over = event == _EXIT or not _holds(pid, descriptor, file)
            if is_over and not arriving and not (event == _EXIT and _exit_status(thread)):
                may_go_on = threading.Event()
                finished(descriptor, may_go_on.set)
                while not may_go_on.wait(KILL_LOOK_SECONDS):
                    if os.waitpid(thread, ptrace.OWN_TRACEES | os.WNOHANG)[0]:
                        return  # it was killed, and its sandbox cannot end while we have it
            if (is_over and not arriving) or stops == MAX_STOPS:
                ptrace.ask(ptrace.DETACH, thread, arriving)
                return
            is_stopped = event == _STOP and number != signal.SIGTRAP
            ptrace.ask(_LISTEN if is_stopped else ptrace.SYSCALL, thread, arriving)


def _exit_status(thread: int) -> int:
    status = ctypes.c_ulong(1)
    ptrace.ask(_GET_EVENT_MESSAGE, thread, ctypes.addressof(status))
    return status.value


def _holds(pid: int, descriptor: int, file: tuple[int, int] | None) -> bool:
    with suppress(OSError):
        numbers = [descriptor, *map(int, os.listdir(f"/proc/{pid}/fd"))]
        return any(_file_at(pid, number) == file for number in numbers)
    return False


def _file_at(pid: int, descriptor: int) -> tuple[int, int] | None:
    with suppress(OSError):
        status = os.stat(f"/proc/{pid}/fd/{descriptor}")
        return status.st_dev, status.st_ino
    return None
