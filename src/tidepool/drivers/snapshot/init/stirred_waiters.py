"""Sends the job back if the engine may have interrupted a wait for a FIFO without knowing.

The engine spares a thread that it sees asleep in that wait. But the closing of another descriptor of the FIFO
wakes it for a moment, in which it looks like any thread that runs. See `fifo_knocks.py` for the rest.
"""

import os
import struct

from tidepool.drivers.sandbox.init import supervision
from tidepool.drivers.sandbox.init.procfs import live_pids, read_proc, status_of
from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.init.part import Decline
from tidepool.drivers.snapshot.layout import CALLS, OPENS

_THREAD_RESULT_AND_CALL = struct.Struct("q104xq32xi92x")  # of a record in that file
_INTERRUPTED = -512


class StirredWaiters:
    """For one snapshot, and made while the job still runs."""

    def __init__(self) -> None:
        self._suspects = {thread: _io_of(thread) for thread in _threads() if _may_be_opening(thread)}

    def identify(self, job: Job) -> None:
        """Lets the agent find the FIFOs of the threads that the engine has spared."""
        for thread in _threads():
            if not status_of(thread, b"State").startswith("t"):
                self._suspects.pop(thread, None)
        supervision.report("waiters")
        if os.read(0, 64) != b"go":
            raise Decline("A process is waiting to open a FIFO.")

    def judge(self, image: str) -> None:
        """One that has read or written since the snapshot was asked for has only just made its call."""
        suspects, self._suspects = self._suspects, {}
        try:
            with open(f"{image}/{CALLS}", "rb") as file:
                records = file.read()
        except FileNotFoundError:
            return
        whole = len(records) - len(records) % _THREAD_RESULT_AND_CALL.size
        for thread, result, call in _THREAD_RESULT_AND_CALL.iter_unpack(records[:whole]):
            if call in OPENS and result == _INTERRUPTED and suspects.get(str(thread)) == _io_of(str(thread)):
                supervision.end("disturbed a snapshot may have ended a wait to open a FIFO")


def _threads() -> "list[str]":
    found = []
    for pid in live_pids() - {"1"}:
        try:
            found += os.listdir(f"/proc/{pid}/task")
        except (FileNotFoundError, ProcessLookupError):
            continue
    return found


def _may_be_opening(thread: str) -> bool:
    call = read_proc(thread, "syscall").partition(b" ")[0]
    is_open = call.isdigit() and int(call) in OPENS and b"seccomp" not in read_proc(thread, "wchan")
    return is_open or call.startswith(b"running")


def _io_of(thread: str) -> bytes:
    """How many reads and writes it has made."""
    return b"".join(read_proc(thread, f"task/{thread}/io").splitlines()[2:4])
