"""Stills a VM's monitor and QEMU for a capture, so that they cannot tell. It blocks, and needs x86_64.

SIGSTOP and the cgroup freezers wake every thread, which cuts a blocked write short and makes some waits fail
with EINTR. So a thread that sleeps in such a call is left asleep, and its count of context switches proves
afterwards that it never ran. The rest are held one by one with ptrace, for the capture alone.

A call that a hold cuts short is mended. Where it cannot be, the job is ended before the program can know.
"""

import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import calls
from tidepool.drivers.sandbox.freezer.hold import Hold
from tidepool.process_tree import Stillness

_HELD = -1  # in place of a count, since a held thread cannot run
_TERMINATIONS = sum(
    1 << (each - 1) for each in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM)
)


class Freezer:
    """One freeze of the descendants of a sandbox's process 1. `thaw` ends it, and never blocks."""

    def __init__(self, init: int, on_cut: Callable[[], object] = int) -> None:
        """`on_cut` is called before the job is ended."""
        self._init, self._on_cut = init, on_cut
        self._hold = Hold(self._end_job)
        self._is_ended = False
        self._stillness: Stillness | None = None
        self._sleepers: Stillness = {}  # as each was first found

    def freeze(self, timeout: float = process_tree.STOP_SECONDS) -> bool:
        """False if the job has ended, or would not keep still. Call it again if the job has stirred."""
        self._stillness = self._hold.run(lambda: self._settle(time.monotonic() + timeout))
        return self._stillness is not None

    def is_still(self) -> bool:
        """Whether nothing has run since `freeze`, and nothing has come to end the job."""
        if self._stillness is None:
            return False
        has_stirred = self._hold.run(lambda: self._look(may_hold=False)) != self._stillness
        return not has_stirred and _is_calm(self._await_init())

    def thaw(self) -> None:
        self._stillness = None
        self._hold.release()

    def _end_job(self) -> None:
        self._is_ended = True
        self._on_cut()
        process_tree.send_signal(self._init, signal.SIGKILL)  # it cannot be reaped while we hold a thread

    def _settle(self, deadline: float) -> Stillness | None:
        pause, previous = 0.0001, None
        while time.monotonic() < deadline and not self._hold.is_released:
            current = self._look(may_hold=True)
            if current == {} or self._is_ended:
                return None
            if current is None or not _is_calm(self._init_status()):
                time.sleep(pause)
                pause = min(pause * 1.5, 0.02)
            elif current == previous:  # one pass can miss an orphan on its way to a new parent
                return current
            previous = current
        return None

    def _look(self, may_hold: bool) -> Stillness | None:
        """None if any thread can run. Children go first: a held process is sent even what it ignores."""
        self._hold.collect()
        found = {
            thread: self._count(pid, thread, may_hold)
            for pid in reversed(process_tree.tree(self._init)[1:])
            for thread in process_tree.threads(pid)
        }
        still = {thread: count for thread, count in found.items() if count is not None}
        return still if len(still) == len(found) and not self._is_ended else None

    def _count(self, pid: int, thread: int, may_hold: bool) -> int | None:
        """Its context switches, or None if it can run."""
        if self._hold.has_stopped(thread):
            return _HELD
        call = calls.current(pid, thread)  # first, as it waits until a sleeper has left its CPU
        status = process_tree.read_fields(f"/proc/{pid}/task/{thread}/status")
        if not status:
            return None
        state, count = status["State"][0], process_tree.switches(status)
        if state in "ZX" or process_tree.is_kernels_worker(status):
            return 0
        if self._hold.has_asked(thread):
            return count if state == "D" and call.name == "vfork" else None  # until its child goes on
        if state in "Tt":  # by the job's own doing, unless an earlier hold is about to let go
            return None if os.path.exists(f"/proc/self/task/{status['TracerPid']}") else count
        is_restless = self._sleepers.setdefault(thread, count) != count
        # A writer of output wakes whenever its pipe is drained, and may be asleep again at every look.
        if state == "S" and call.is_transfer and not (is_restless and call.is_mendable_write):
            return count
        if may_hold and (state != "S" or call.resumes_unseen or is_restless) and self._hold.ask(thread):
            return None
        return count if state == "S" or call.name == "vfork" else None

    def _init_status(self) -> dict[str, str]:
        return process_tree.read_fields(f"/proc/{self._init}/status")

    def _await_init(self) -> dict[str, str]:
        """A harmless signal wakes it too, and on a busy machine it is slow to show which it was."""
        deadline = time.monotonic() + process_tree.STOP_SECONDS
        while (status := self._init_status()).get("State", "X")[0] in "RD":
            if time.monotonic() > deadline or self._hold.is_released:
                break
            time.sleep(0.001)
        return status


def _is_calm(status: dict[str, str]) -> bool:
    """Process 1 is never held. A job that was signalled along with it may have offered half-done work."""
    is_alive = "VmRSS" in status and status["State"][0] in "ST"
    return is_alive and not int(status["ShdPnd"], 16) & _TERMINATIONS


def can_hold() -> bool:
    """Whether this process may trace its descendants."""
    hold, child = Hold(), os.posix_spawnp("sleep", ["sleep", "60"], {})
    try:
        return bool(hold.run(lambda: hold.ask(child)))
    finally:
        hold.release()
        os.kill(child, signal.SIGKILL)
        with suppress(ChildProcessError):
            os.waitpid(child, 0)
