"""Sends the job back if the engine may have interrupted a wait for a FIFO without knowing.

The engine spares a thread that it sees asleep in that wait. But the closing of another descriptor of the FIFO
wakes it for a moment, in which it looks like any thread that runs. See `fifo_knocks.py` for the rest.
"""

import os
import struct

from tidepool.drivers.sandbox.init import supervision
from tidepool.drivers.sandbox.init.procfs import live_pids, status_of
from tidepool.drivers.snapshot.identity.layout import (
    CODE,
    CODE_SIZE,
    ENGINE_COOKIE,
    LOW_CODE,
    NOT_PLAIN_READING,
)
from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.init.part import Decline
from tidepool.drivers.snapshot.layout import CALLS, OPENS

_RECORD = struct.Struct("q24x27q")  # in that file: a thread, and its registers
_SIXTH_ARGUMENT, _RESULT, _ARGUMENTS, _CALL, _NEXT_INSTRUCTION = 8, 10, (14, 13, 12), 15, 16
_INTERRUPTED, _AT_FDCWD, _LONGEST_PATH = -512, -100, 4096
_TRAPPED = (2, 257)  # see identity/traps.py


class StirredWaiters:
    """For one snapshot."""

    def __init__(self, is_restored: bool) -> None:
        self._is_restored, self._has_judged, self._spared = is_restored, False, set[str]()

    def identify(self, job: Job) -> None:
        """Lets the agent find the FIFOs of the threads that the engine has spared."""
        self._spared = {each for each in _threads() if not status_of(each, b"State").startswith("t")}
        supervision.report("waiters")
        if os.read(0, 64) != b"go":
            raise Decline("A process is waiting to open a FIFO.")

    def judge(self, image: str) -> None:
        if self._has_judged:
            return
        self._has_judged = True
        try:
            with open(f"{image}/{CALLS}", "rb") as file:
                records = file.read()
        except FileNotFoundError:
            return
        for thread, *registers in _RECORD.iter_unpack(records[: len(records) - len(records) % _RECORD.size]):
            is_cut = _as_int(registers[_CALL]) in OPENS and registers[_RESULT] == _INTERRUPTED
            if is_cut and self._may_have_waited(image, str(thread), registers):
                supervision.end("disturbed a snapshot may have ended a wait to open a FIFO")

    def _may_have_waited(self, image: str, thread: str, registers: "list[int]") -> bool:
        """The engine's stop counts as a sleep."""
        if thread in self._spared or _sleeps(thread) <= 1 or _was_stopped(image, thread):
            return False
        return not (self._is_restored and _was_trapped(registers)) and not _is_read_only(thread, registers)


def _threads() -> "list[str]":
    found = []
    for pid in live_pids() - {"1"}:
        try:
            found += os.listdir(f"/proc/{pid}/task")
        except (FileNotFoundError, ProcessLookupError):
            continue
    return found


def _sleeps(thread: str) -> int:
    return int(status_of(thread, b"voluntary_ctxt_switches") or 0)


def _was_stopped(image: str, thread: str) -> bool:
    """Linux itself then looks the path up again. See `note_stop` in engine/edits/calls.h."""
    process = status_of(thread, b"Tgid")
    return any(os.path.exists(f"{image}/{kind}-stop-{process}") for kind in ("heard", "signalled"))


def _as_int(register: int) -> int:
    return (register + 2**31) % 2**32 - 2**31


def _was_trapped(registers: "list[int]") -> bool:
    """Then it waited for process 1, and had yet to look its path up."""
    call, address = _as_int(registers[_CALL]), registers[_NEXT_INSTRUCTION]
    passes = address - address % CODE_SIZE in (CODE, LOW_CODE) or registers[_SIXTH_ARGUMENT] == ENGINE_COOKIE
    return call in _TRAPPED and not passes and not registers[_ARGUMENTS[OPENS[call] + 1]] & NOT_PLAIN_READING


def _is_read_only(thread: str, registers: "list[int]") -> bool:
    """A network's file system can be interrupted too. The job can change no name there."""
    place = OPENS[_as_int(registers[_CALL])]
    folder = _as_int(registers[_ARGUMENTS[0]]) if place else _AT_FDCWD
    try:
        with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            text = os.pread(memory.fileno(), _LONGEST_PATH, registers[_ARGUMENTS[place]])
        if not (path := os.fsdecode(text.partition(b"\0")[0])).startswith("/"):
            path = (
                os.readlink(f"/proc/{thread}/{'cwd' if folder == _AT_FDCWD else f'fd/{folder}'}") + "/" + path
            )
        if path.startswith(("/dev/", "/proc/")):  # which may lead through its descriptors
            return False
        while not os.path.exists(path):
            path = os.path.dirname(path)
        return bool(os.statvfs(path).f_flag & os.ST_RDONLY)
    except OSError:
        return False
