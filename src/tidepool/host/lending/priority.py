"""Lowers the agent's own priority for a while, in each way that it can undo. All of it blocks.

The service needs none of this for the CPU: its cgroup always gives way.
"""

import ctypes
import os
import threading
import time
from contextlib import suppress

from tidepool import process_tree
from tidepool.drivers.sandbox import autogroups, cgroups
from tidepool.drivers.sandbox.init.supervision import IOPRIO_IDLE, IOPRIO_SET, IOPRIO_WHO_PROCESS

_libc = ctypes.CDLL(None)


class Priority:
    """The thread that makes it, and the event loop's, keep their own, so that they can act at once."""

    def __init__(self) -> None:
        self._spared = (os.getpid(), threading.get_native_id())
        self._nice = os.getpriority(os.PRIO_PROCESS, os.getpid())
        self._has_session = os.getsid(0) == os.getpid() and autogroups.are_used() and not cgroups.claimed()
        self._is_session_low = False

    def lower(self) -> None:
        """Call it again and again, for the threads that have begun since."""
        if self._has_session and not self._is_session_low:
            self._is_session_low = autogroups.set_nice(os.getpid(), autogroups.LOWEST_NICE)
        self._set_threads(autogroups.LOWEST_NICE, IOPRIO_IDLE)

    def restore(self) -> None:
        self._set_threads(self._nice, 0)
        if self._is_session_low and not autogroups.set_nice(os.getpid(), 0):
            threading.Thread(target=_raise_session_in_turn, daemon=True).start()
        self._is_session_low = False

    def _set_threads(self, nice: int, disk: int) -> None:
        for thread in process_tree.threads(os.getpid()):
            if thread not in self._spared:
                _libc.syscall(IOPRIO_SET, IOPRIO_WHO_PROCESS, thread, disk)
                if os.geteuid() == 0:  # nobody else may raise a thread again
                    with suppress(OSError):
                        os.setpriority(os.PRIO_PROCESS, thread, nice)


def _raise_session_in_turn() -> None:
    while not autogroups.set_nice(os.getpid(), 0):
        time.sleep(autogroups.REST_SECONDS / 10)
