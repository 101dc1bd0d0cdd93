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
from tidepool.drivers.sandbox.freezer import calls, cuts, ptrace

_RESULT = 10  # rax, among the registers
_SIGCONT_BIT = 1 << signal.SIGCONT - 1
_libc = ctypes.CDLL(None)


def wake(pids: list[int]) -> None:
    """Give parents first. Children go first, so that no parent finds one stopped."""
    unharmed = [pid for pid in pids if _is_a_process_1(pid) and not _has_cut_call(pid)]
    noticed: set[int] = set()
    trapped = []  # a thread that waits for process 1 cannot stop until that is awake
    for pid in reversed(pids):
        if pid in unharmed and noticed.isdisjoint(process_tree.tree(pid) if noticed else ()):
            _libc.sigqueue(pid, signal.SIGCONT, None)
        elif not _handles_sigcont(pid):
            process_tree.send_signal(pid, signal.SIGCONT)
        elif not (seized := _seize_one(pid)):
            process_tree.send_signal(pid, signal.SIGCONT)
            noticed.add(pid)
        elif seized["State"][0] == "T":
            _wake_unnoticed(pid, int(seized["Pid"]))
        else:
            trapped.append((pid, int(seized["Pid"])))
    for pid, thread in trapped:
        _wake_unnoticed(pid, thread)


def _handles_sigcont(pid: int) -> bool:
    return bool(int(process_tree.read_fields(f"/proc/{pid}/status").get("SigCgt", "0"), 16) & _SIGCONT_BIT)


def _seize_one(pid: int) -> dict[str, str] | None:
    """The status that the thread had, which is a stopped one if possible."""
    for status in sorted(process_tree.thread_statuses(pid), key=lambda each: each["State"][0] != "T"):
        if ptrace.ask(ptrace.SEIZE, int(status["Pid"])):
            ptrace.ask(ptrace.INTERRUPT, int(status["Pid"]))
            return status
    return None


def _wake_unnoticed(pid: int, thread: int) -> None:
    """The signal wakes every thread when it is sent, and a tracer can drop it before it is handled."""
    try:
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
