"""Continues a node that was paused with SIGSTOP, as `local resume` and the drills do.

SIGSTOP cuts some calls short, so a sandbox whose process 1 gets SIGCONT from outside is lost. The sender can
see more while the threads still stand, and queues the signal instead if none of their calls was cut.
A machine's own pause sends no SIGCONT, so a program's handler is kept from running.
"""

import ctypes
import errno
import os
import signal

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls, cuts, ptrace

_RESULT = 10  # rax, among the registers
_SIGCONT_BIT = 1 << signal.SIGCONT - 1
_libc = ctypes.CDLL(None)


def wake(pids: list[int]) -> None:
    """Give parents first. Children go first, so that no parent finds one stopped."""
    unharmed = [pid for pid in pids if _is_a_process_1(pid) and not _has_cut_call(pid)]
    noticed: set[int] = set()
    for pid in reversed(pids):
        if pid in unharmed and noticed.isdisjoint(process_tree.tree(pid) if noticed else ()):
            _libc.sigqueue(pid, signal.SIGCONT, None)
        elif not _handles_sigcont(pid):
            process_tree.send_signal(pid, signal.SIGCONT)
        elif not any(_wake_unnoticed(pid, int(each["Pid"])) for each in process_tree.thread_statuses(pid)):
            process_tree.send_signal(pid, signal.SIGCONT)
            noticed.add(pid)


def _handles_sigcont(pid: int) -> bool:
    return bool(int(process_tree.read_fields(f"/proc/{pid}/status").get("SigCgt", "0"), 16) & _SIGCONT_BIT)


def _wake_unnoticed(pid: int, thread: int) -> bool:
    """The signal wakes every thread when it is sent, and a tracer can drop it before it is handled."""
    if not ptrace.ask(ptrace.SEIZE, thread):
        return False
    try:
        ptrace.ask(ptrace.INTERRUPT, thread)
        passed_on, mask = _next_signal(thread), ptrace.signal_mask(thread)
        ptrace.set_signal_mask(thread, ~_SIGCONT_BIT)
        _libc.tgkill(pid, thread, signal.SIGCONT)
        while passed_on != signal.SIGCONT and ptrace.ask(ptrace.CONTINUE, thread, passed_on):
            passed_on = _next_signal(thread)
        ptrace.set_signal_mask(thread, mask)
    except ChildProcessError:
        pass
    finally:
        ptrace.ask(ptrace.DETACH, thread)
    return True


def _next_signal(thread: int) -> int:
    """0 if it stops for anything else."""
    status = os.waitpid(thread, ptrace.OWN_TRACEES)[1]
    return 0 if status >> 16 or os.WSTOPSIG(status) == signal.SIGSTOP else os.WSTOPSIG(status)


def _is_a_process_1(pid: int) -> bool:
    return process_tree.read_fields(f"/proc/{pid}/status").get("NSpid", "").split()[1:][-1:] == ["1"]


def _has_cut_call(init: int) -> bool:
    """A thread that a checkpoint or a debugger holds is in another state, and has not been stopped."""
    return any(
        status["State"][0] == "T" and _is_cut(pid, int(status["Pid"]))
        for pid in process_tree.tree(init)[1:]
        for status in process_tree.thread_statuses(pid)
    )


def _is_cut(pid: int, thread: int) -> bool:
    if not ptrace.ask(ptrace.SEIZE, thread):
        return True  # for all that can be told
    try:
        os.waitpid(thread, ptrace.OWN_TRACEES)
        if (registers := ptrace.registers(thread)) is None:
            return cuts.is_cut(thread)
        call, result = calls.current(pid, thread), registers[_RESULT]
        if result > 0 and call.name in calls.OFTEN_SHORT:
            return True
        return ctypes.c_int32(result).value == -errno.EINTR or cuts.has_ended_early(thread, call, result)
    except OSError:
        return True
    finally:
        ptrace.ask(ptrace.DETACH, thread)
