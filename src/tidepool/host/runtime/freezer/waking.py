"""Continues a node that was paused with SIGSTOP, as `local resume` and the drills do.

SIGSTOP cuts some calls short, so a sandbox whose process 1 gets SIGCONT from outside is lost. The sender can
see more while the threads still stand, and queues the signal instead if none of their calls was cut.
"""

import ctypes
import errno
import os
import signal

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls, cuts, ptrace

_RESULT = 10  # rax, among the registers


def wake(pids: list[int]) -> None:
    """Give parents first. Children go first, so that no parent finds one stopped."""
    unharmed = [pid for pid in pids if _is_a_process_1(pid) and not _has_cut_call(pid)]
    for pid in reversed(pids):
        if pid in unharmed:
            ctypes.CDLL(None).sigqueue(pid, signal.SIGCONT, None)
        else:
            process_tree.send_signal(pid, signal.SIGCONT)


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
