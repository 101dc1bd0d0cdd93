"""Notices a process of the job that exits with 85, whose work is then half done, whoever hides the code.

A seccomp filter hands over those exits and no other call. See journal/hidden-exits.md.
"""

import _thread
import os
import time

from tidepool.host.runtime.init.seccomp import (
    ALLOW,
    AND,
    ARGUMENTS,
    COMPATIBLE,
    IF_EQUAL,
    LOAD,
    NATIVE,
    NOTIFY,
    step,
)

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

RESTART_CODE = 85
OWN_MEANING = b"TIDEPOOL_OWN_85=1"
CRASHES = (-4, -5, -11, 132, 133, 139)  # what a C library does when its `_exit` returns, and a shell's word
SHORTEST_GAP_SECONDS, LONGEST_GAP_SECONDS = 0.002, 5.0
_INTERRUPTED = "an exit that a signal called off"
_EXITS = {"x86_64": ((60, 231), (1, 252)), "aarch64": ((93, 94), (1, 248))}[os.uname().machine]
_IF_85 = step(LOAD, ARGUMENTS) + step(AND, 0xFF) + step(IF_EQUAL, RESTART_CODE, 0, 1) + NOTIFY + ALLOW


class Exits:
    """Implements `seccomp.Watcher`. `tell` is called with each new `objection`."""

    def __init__(self, tell: "Callable[[str], object]" = len) -> None:
        self.rules = {NATIVE: dict.fromkeys(_EXITS[0], _IF_85), COMPATIBLE: dict.fromkeys(_EXITS[1], _IF_85)}
        self._tell = tell
        self._lock = _thread.allocate_lock()
        self._left_off: dict[object, tuple[str, set[str]]] = {}  # each one's name, and who was there then
        self._at = 0.0
        self._is_awaiting = False

    def objection(self) -> str:
        """To a checkpoint or a success, until the job has itself started again whatever exited with 85."""
        for name, _ in list(self._left_off.values()):
            return (
                f"{name or 'a process'} exited with 85, to be started again, but the command did not pass "
                "that code on. A pipeline needs `set -o pipefail`. If 85 means something else to it, give "
                f"it {OWN_MEANING.decode()}"
            )
        return ""

    def note(self, thread: int, arguments: "list[int]") -> None:
        pid = str(thread)
        if OWN_MEANING not in _read(pid, "environ").split(b"\0"):
            self._add(_run_of(pid) or object(), _read(pid, "comm").decode(errors="replace").strip())
        self._drop(_INTERRUPTED)  # the kernel has repeated the call

    def called_off(self) -> None:
        self._add(_INTERRUPTED, "")

    def meant(self, code: int) -> int:
        """The command's exit code, had no signal cut in while an exit was being handed over."""
        return RESTART_CODE if _INTERRUPTED in self._left_off and code in CRASHES else code

    def forget(self) -> None:
        with self._lock:
            self._left_off.clear()

    def _add(self, run: object, name: str) -> None:
        with self._lock:
            self._left_off[run], self._at = (name, _pids()), time.monotonic()
            self._tell(self.objection())
            if isinstance(run, tuple) and not self._is_awaiting and _has_begun(self._await_new_starts):
                self._is_awaiting = True

    def _drop(self, run: object) -> None:
        with self._lock:
            if self._left_off.pop(run, None):
                self._tell(self.objection())

    def _await_new_starts(self) -> None:
        """A start that is too brief to be seen leaves the job in doubt, which is the safe side."""
        while True:
            time.sleep(
                min(max((time.monotonic() - self._at) / 32, SHORTEST_GAP_SECONDS), LONGEST_GAP_SECONDS)
            )
            with self._lock:
                for pid in _pids():
                    if (run := _run_of(pid)) in self._left_off and pid not in self._left_off[run][1]:
                        del self._left_off[run]
                        self._tell(self.objection())
                if not self._left_off:
                    self._is_awaiting = False
                    return


def _has_begun(work: "Callable[[], object]") -> bool:
    try:
        return bool(_thread.start_new_thread(work, ()))
    except RuntimeError:  # the job has all the processes that it may
        return False


def _run_of(pid: str) -> "tuple[bytes, bytes, str] | None":
    """What two runs of one program on one case share. Forks, such as subshells, all look alike."""
    try:
        line, parent = _read(pid, "cmdline"), _read(pid, "stat").rpartition(b")")[2].split()[1].decode()
        is_its_own = line and line != _read(parent, "cmdline")
        return (line, _read(pid, "environ"), os.readlink(f"/proc/{pid}/cwd")) if is_its_own else None
    except (OSError, IndexError):
        return None


def _pids() -> "set[str]":
    return set(filter(str.isdigit, os.listdir("/proc")))


def _read(pid: str, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.readall()
    except OSError:
        return b""
