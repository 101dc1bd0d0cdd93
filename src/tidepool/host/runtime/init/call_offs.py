"""Tells whether a handover that a signal called off may have been an exit with 85, among many other calls.

Nobody sees which call it was, or whose. But only a process with a handler can be failed so, and one whose
exit has failed crashes at once. So each such process is a suspect until it shows that it has lived on.
"""

import _thread
import os
import time

from tidepool.host.runtime.init.exits import CRASHES, has_begun, live_pids, read_proc, status_of

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

    from tidepool.host.runtime.init.seccomp import Rules

LOOK_SECONDS, CLOSE_LOOK_SECONDS = 0.2, 0.002  # the second while there are suspects
LATE_SECONDS = 0.1  # a call-off may be so much older than the wait in which it was heard
PROOF_SECONDS = 1.0  # of CPU time, or of any time if the process then sleeps


class CallOffs:
    def __init__(self) -> None:
        self.is_in_doubt = False  # a suspect has ended unseen
        self.job = ""  # the command's process, whose code will be seen
        self._lock = _thread.allocate_lock()
        self._suspects: dict[str, tuple[float, float]] = {}  # the time and its CPU time, at the call-off
        self._pids, self._newest = live_pids(), _newest_pid()
        self._ended_at = -1e9  # when a process was last found to have gone

    @property
    def gap(self) -> float:
        return CLOSE_LOOK_SECONDS if self._suspects else LOOK_SECONDS

    def heard(self, busy: float) -> None:
        """Of one or more. `busy` is how long nobody listened."""
        with self._lock:
            self._suspect_all(busy)

    def lives(self, thread: int) -> None:
        with self._lock:
            if self._suspects:
                self._suspects.pop(status_of(str(thread), b"Tgid"), None)
                self._look()

    def finish(self, code: int) -> None:
        with self._lock:
            self._look()
            self.is_in_doubt |= self.job in self._suspects and code in CRASHES

    def look(self) -> None:
        with self._lock:
            self._look()

    def _suspect_all(self, busy: float) -> None:
        self._look()
        now = time.monotonic()
        self.is_in_doubt |= self._ended_at >= now - busy - LATE_SECONDS
        for pid in {*self._pids, self.job} - {"1"}:
            if status_of(pid, b"SigCgt") != "0" * 16:
                self._suspects[pid] = now, _state(pid)[1]

    def _look(self) -> None:
        newest, pids, now = _newest_pid(), live_pids(), time.monotonic()
        born = map(str, range(self._newest + 1, newest + 1))
        if (
            self._pids - pids - {self.job}
            or newest < self._newest
            or not all(pid == self.job or os.path.exists(f"/proc/{pid}") for pid in born)
        ):
            self._ended_at = now
        self._pids, self._newest = pids, newest
        for pid, (at, used) in list(self._suspects.items()):
            state, uses = _state(pid)
            if not state:
                self.is_in_doubt |= pid != self.job
            elif state == b"Z" or uses - used > PROOF_SECONDS or (state == b"S" and now - at > PROOF_SECONDS):
                del self._suspects[pid]


class Backstop:
    """Implements `seccomp.Watcher`, where `Exits` takes each call-off for an exit unless a call follows.

    That call may be another process's `fallocate`.
    """

    def __init__(self, call_offs: CallOffs, on_doubt: "Callable[[], object]") -> None:
        self.rules: Rules = {}
        self._call_offs, self._on_doubt = call_offs, on_doubt
        self._is_looking = self.has_excused = False

    def called_off(self) -> None:
        self._call_offs.heard(0.0)
        if not self._is_looking:
            self._is_looking = True
            self._call_offs.is_in_doubt |= not has_begun(self._keep_looking)

    def allocates(self, thread: int) -> None:
        self.has_excused = self._is_looking
        self._call_offs.lives(thread)
        self._judge()

    def note(self, thread: int, arguments: "list[int]") -> None:
        pass

    def repeated(self) -> None:
        pass

    def _keep_looking(self) -> None:
        while True:
            time.sleep(self._call_offs.gap)
            self._call_offs.look()
            self._judge()

    def _judge(self) -> None:
        if self.has_excused and self._call_offs.is_in_doubt:
            self._on_doubt()


def _state(pid: str) -> tuple[bytes, float]:
    """With its CPU time. It has none once it has been reaped, or has died of a signal."""
    fields = read_proc(pid, "stat").rpartition(b")")[2].split()
    if not fields or (fields[0] == b"Z" and os.WIFSIGNALED(int(fields[49]))):
        return b"", 0.0
    is_leaderless = fields[0] == b"Z" and fields[17] != b"1"
    return b"R" if is_leaderless else fields[0], (int(fields[11]) + int(fields[12])) / 100


def _newest_pid() -> int:
    return int(read_proc(".", "loadavg").split()[-1])
