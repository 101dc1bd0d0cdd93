"""Notices a process of the job that exits with 85, whose work is then half done, whoever hides the code.

A seccomp filter hands over those exits and no other call. See journal/hidden-exits.md.
"""

import _thread
import os
import time

from tidepool.drivers.sandbox.init.call_offs import CallOffs
from tidepool.drivers.sandbox.init.procfs import ancestors_of, live_pids, read_proc, status_of
from tidepool.drivers.sandbox.init.seccomp import (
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
from tidepool.drivers.sandbox.init.written_files import State, WrittenFiles, logs_of, program_of

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

    Run = tuple[bytes, bytes, str] | None

RESTART_CODE = 85
OWN_MEANING = b"TIDEPOOL_OWN_85=1"
CRASHES = (-4, -5, -11, 132, 133, 139)  # what a C library does when its `_exit` returns, and a shell's word
SHORTEST_GAP_SECONDS, LONGEST_GAP_SECONDS = 0.002, 5.0
_RESUMES = (b"restart", b"resume", b"continue", b"cpi")  # as options. The last is GROMACS's.
_EXITS = {"x86_64": ((60, 231), (1, 252)), "aarch64": ((93, 94), (1, 248))}[os.uname().machine]
_IF_85 = step(LOAD, ARGUMENTS) + step(AND, 0xFF) + step(IF_EQUAL, RESTART_CODE, 0, 1) + NOTIFY + ALLOW


class _LeftOff:
    """A process that exited with 85, and those of its ancestors that passed the code on."""

    def __init__(self, pid: str, were_there: "set[str]") -> None:
        self.were_there = were_there
        self.program = program_of(pid)
        self.overtakers: list[list[bytes]] = []  # programs that began after it, and have exited with 85 too
        self.name = read_proc(pid, "comm").decode(errors="replace").strip()
        self.ancestors = ancestors_of(pid)
        self.runs: dict[Run, set[str]] = {}  # each with the processes that were there at its exit
        self._state, self._has_twin = State(pid), False

    def is_started_by(self, pid: str, run: "Run") -> bool:
        """With another stdin it may be the next case, until what this one wrote has been read."""
        if pid not in self.runs.get(run, {pid}):
            self._has_twin = True
            if self._state.has_same_input(pid):
                return True
        return self._has_twin and self._state.was_read()


class Exits:
    """Implements `seccomp.Watcher`. `tell` gets each new `objection`."""

    def __init__(self, tell: "Callable[[str], object]" = len, may_be_asked: bool = False) -> None:
        self.rules = {NATIVE: dict.fromkeys(_EXITS[0], _IF_85), COMPATIBLE: dict.fromkeys(_EXITS[1], _IF_85)}
        self._tell = tell
        self._may_be_asked = may_be_asked  # by TIDEPOOL_DUE, so an exit may be one that it makes nowhere else
        self.command = ""  # its pid, if known. Nothing follows its exit.
        self.tell_log: Callable[[str], object] = len  # which an exit with 85 has interrupted
        self.catch_up: Callable[[], object] = int
        self._lock = _thread.allocate_lock()
        self._left_off: list[_LeftOff] = []
        self._written = WrittenFiles()
        self.call_offs = CallOffs()
        self._at = 0.0
        self._is_awaiting = False

    def objection(self) -> str:
        """To a checkpoint or a success, until the job has itself started again whatever exited with 85."""
        for name in [each.name for each in self._left_off[:1]] + [""] * self.call_offs.are_in_doubt():
            return (
                f"{name or 'a process'} exited with 85, to be started again, but the command did not pass "
                "that code on. A pipeline needs `set -o pipefail`. If the job deals with that code itself, "
                f"give it {OWN_MEANING.decode()}"
            )
        return ""

    def note(self, thread: int, number: int, arguments: "list[int]") -> None:
        pid = str(thread)
        if OWN_MEANING not in read_proc(pid, "environ").split(b"\0"):
            self._add(pid)
            for path in logs_of(pid):
                self.tell_log(path)

    def called_off(self, is_excusable: bool = True) -> None:
        self._judge_call_offs(lambda: self.call_offs.add(is_excusable))

    def repeated(self, thread: int) -> None:
        self._judge_call_offs(lambda: self.call_offs.note_call(str(thread)))

    def all_are_heard(self) -> None:
        self._judge_call_offs(self.call_offs.all_are_heard)

    def _judge_call_offs(self, step: "Callable[[], None]") -> None:
        with self._lock:
            before = self.objection()
            step()
            if self.objection() != before:
                self._tell(self.objection())

    def meant(self, code: int) -> int:
        """The command's exit code, had no signal cut in while an exit was being handed over.

        A later stage's 85 does not pass an earlier one's on, so the command has then hidden that, as by 0.
        Unasked, a later case's does: the same program, which has used nothing that the earlier one wrote.
        """
        self.catch_up()
        if code == RESTART_CODE and any(each.overtakers for each in self._left_off):
            is_one_program = all(
                other == each.program for each in self._left_off for other in each.overtakers
            )
            if self._may_be_asked or not is_one_program or self._written.are_used():
                return 0
        return RESTART_CODE if self.call_offs.are_in_doubt() and code in CRASHES else code

    def forget(self) -> None:
        with self._lock:
            self._left_off, self.call_offs = [], CallOffs()
            self._tell("")

    def _add(self, pid: str) -> None:
        process, run, pids = status_of(pid, b"Tgid"), _run_of(pid), live_pids()
        with self._lock:
            self._note_start(process, run)
            if not (passed_on := [each for each in self._left_off if process in each.ancestors]):
                passed_on = [_LeftOff(pid, pids)]
                for each in self._left_off if run else ():
                    each.overtakers += [passed_on[0].program] * (process not in each.were_there)
                if not self._left_off:
                    self._written.forget()
                if process != self.command:
                    self._written.watch(pid)
                self._left_off += passed_on
            for each in passed_on if run else ():
                each.runs[run] = pids
            self._at = time.monotonic()
            self._tell(self.objection())
            if run and not self._is_awaiting and _has_begun(self._await_new_starts):
                self._is_awaiting = True

    def _note_start(self, pid: str, run: "Run") -> None:
        self._left_off = [each for each in self._left_off if not each.is_started_by(pid, run)]

    def _await_new_starts(self) -> None:
        """A start that is too brief to be seen leaves the job in doubt, which is the safe side."""
        while True:
            time.sleep(
                min(max((time.monotonic() - self._at) / 32, SHORTEST_GAP_SECONDS), LONGEST_GAP_SECONDS)
            )
            with self._lock:
                before = self.objection()
                for pid in live_pids():
                    self._note_start(pid, _run_of(pid))
                if self.objection() != before:
                    self._tell(self.objection())
                if not self._left_off:
                    self._is_awaiting = False
                    return


def _has_begun(work: "Callable[[], object]") -> bool:
    try:
        return bool(_thread.start_new_thread(work, ()))
    except RuntimeError:  # the job has all the processes that it may
        return False


def _run_of(pid: str) -> "Run":
    """What two runs of one program on one case share. Forks, such as subshells, all look alike."""
    try:
        line, parent = read_proc(pid, "cmdline"), status_of(pid, b"PPid")
        is_its_own = line and line != read_proc(parent, "cmdline")
        words = [each for each in line.split(b"\0") if each.lstrip(b"-") not in _RESUMES or each[:1] != b"-"]
        line = b"\0".join(words)
        return (line, read_proc(pid, "environ"), os.readlink(f"/proc/{pid}/cwd")) if is_its_own else None
    except OSError:
        return None
