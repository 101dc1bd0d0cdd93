"""Finds, stops and continues a process with all its descendants, through procfs.

A process group would miss children that called setsid. These functions block, so use a thread.
"""

import ctypes
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

STOP_SECONDS = 30.0
_STILL_STATES = "TtZX"  # stopped, stopped by a tracer, or dead
_libc = ctypes.CDLL(None)

Stillness = dict[int, int]  # by thread: how often it has left a CPU, which rises if it ever runs again


def read_fields(path: str) -> dict[str, str]:
    """Parses a procfs file of `Name: value` lines. It is empty if the process has gone."""
    lines = (line.partition(":") for line in _read(path).split("\n"))
    return {name: value.strip() for name, colon, value in lines if colon}


def children(pid: int) -> list[int]:
    lists = (_read(f"/proc/{pid}/task/{thread}/children") for thread in _threads(pid))
    return [int(child) for listed in lists for child in listed.split()]


def thread_statuses(pid: int) -> list[dict[str, str]]:
    statuses = (read_fields(f"/proc/{pid}/task/{thread}/status") for thread in _threads(pid))
    return [status for status in statuses if status]


def tree(root: int) -> list[int]:
    """The root and its descendants, parents first."""
    found = [root]
    for pid in found:
        found.extend(children(pid))
    return found


def stillness(root: int) -> Stillness | None:
    """None if any thread of the tree can run. Two equal answers mean that none ran between them."""
    switches: Stillness = {}
    for pid in tree(root):
        threads = _still_threads(pid)
        if threads is None:
            return None
        switches |= threads
    return switches


def stop_tree(root: int, timeout: float = STOP_SECONDS) -> Stillness:
    """Returns once every thread has stopped. Raises TimeoutError, leaving the tree partly stopped."""
    deadline = time.monotonic() + timeout
    pause = 0.0001
    previous = None
    while time.monotonic() < deadline:
        current = _stop_pass(root)
        if current is None:
            time.sleep(pause)
            pause = min(pause * 1.5, 0.02)
        elif current == previous:  # one pass can miss an orphan on its way to a new parent
            return current
        previous = current
    raise TimeoutError(f"process {root} and its descendants did not stop within {timeout:g} s")


def continue_tree(root: int) -> None:
    """Children go first, so that no parent finds one stopped."""
    for pid in reversed(tree(root)):
        send_signal(pid, signal.SIGCONT)


def send_signal(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)


def _stop_pass(root: int) -> Stillness | None:
    """Stops a child only after its parent, which inside vfork could never stop if the child went first."""
    switches: Stillness = {}
    settled = True
    reached = [root]
    for pid in reached:
        threads = _still_threads(pid)
        if threads is None:
            _stop(pid, reached)
            settled = False
        else:
            switches |= threads
            reached.extend(children(pid))
    return switches if settled else None


def _stop(pid: int, tree_so_far: list[int]) -> None:
    """A tracer in the tree has stopped already, so it cannot spread one thread's stop to the others."""
    send_signal(pid, signal.SIGSTOP)
    for status in thread_statuses(pid):
        if (tracer := int(status["TracerPid"])) in tree_so_far and status["State"][0] not in _STILL_STATES:
            _libc.tgkill(pid, int(status["Pid"]), signal.SIGSTOP)
            if status["State"][0] == "D":  # as in vfork, for a child that in turn waits for the tracer
                send_signal(tracer, signal.SIGCONT)


def _still_threads(pid: int) -> Stillness | None:
    switches: Stillness = {}
    for status in thread_statuses(pid):
        if status["State"][0] not in _STILL_STATES:
            return None
        switches[int(status["Pid"])] = sum(
            int(status[f"{kind}_ctxt_switches"]) for kind in ("voluntary", "nonvoluntary")
        )
    return switches


def _threads(pid: int) -> list[int]:
    try:
        return [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


def _read(path: str) -> str:
    try:
        return Path(path).read_bytes().decode("latin-1")  # a process may give itself any name
    except (FileNotFoundError, ProcessLookupError):
        return ""
