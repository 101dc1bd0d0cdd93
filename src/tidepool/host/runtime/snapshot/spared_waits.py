"""Keeps a pause from using up a wait for another thread or process, which has stood still too.

The clock cannot be stopped, but any wait may end late. So one that has too little time left gets some back.
"""

import struct
import time

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls, mending, ptrace
from tidepool.host.runtime.freezer.transfers import Step

LEAST_PAUSE = 0.1  # seconds. A shorter one is no more than a busy machine's delay.
_COMMAND, _WAIT_BITSET, _BY_WALL_CLOCK = 0x7F, 9, 256
_TIMESPEC, _RED_ZONE = struct.Struct("2q"), 128


def spared(left: float, pause: float) -> float:
    """The time for a wait that had `left`. That is at least half, and it ends at most one pause late.

    A wait with plenty left keeps its deadline, or a long one would grow by every pause.
    """
    return max(left - pause, min(left, pause) if pause >= LEAST_PAUSE else 0.0)


def has_deadline(thread: int, registers: list[int]) -> bool:
    """Whether it was interrupted in a futex's wait until a certain time."""
    call = mending.ended_call(thread, registers)
    if call.name != "futex" or mending.is_narrow(registers) or call.arguments[1] & _COMMAND != _WAIT_BITSET:
        return False
    return bool(call.arguments[3]) and registers[mending.RESULT] <= mending.RESTART_IF_ASKED


class Prolonged(mending.Transfer):
    """Such a wait, made again with a later deadline. The program's own is left as it is."""

    def __init__(self, thread: int, registers: list[int], seconds: float) -> None:
        super().__init__(thread, registers, call := mending.ended_call(thread, registers), None)
        self.until = time.monotonic() + seconds
        place = self.cut.stack - _RED_ZONE - _TIMESPEC.size
        deadline = _now(thread, call) + int(seconds * 1e9)
        calls.put_memory(thread, place, _TIMESPEC.pack(*divmod(deadline, 10**9)))
        self._again = Step("", (*call.arguments[:3], place))

    def go_on(self) -> bool:
        self._make(self._again)
        return True

    def stopped_at_call(self) -> bool:
        self._has_begun = not self._has_begun
        if self._has_begun or not (registers := ptrace.registers(self.cut.thread)):
            return self._has_begun
        if registers[mending.RESULT] <= mending.RESTART_IF_ASKED:
            return self.go_on()
        self.registers[mending.RESULT] = registers[mending.RESULT]
        return False


def prolong(thread: int, registers: list[int], left: float, is_restored: bool) -> Prolonged | None:
    """None if its own deadline will do. The wall clock jumps at a restore, as after a machine's sleep."""
    call = mending.ended_call(thread, registers)
    if is_restored and call.arguments[1] & _BY_WALL_CLOCK:
        return None
    try:
        whole, nano = calls.words(thread, call.arguments[3], 2)
        pause = left - (whole * 10**9 + nano - _now(thread, call)) / 1e9
        is_needed = (seconds := spared(left, pause)) > max(left - pause, 0.0)
        return Prolonged(thread, registers, seconds) if is_needed else None
    except mending.GONE:
        return None


def _now(thread: int, call: calls.Call) -> int:
    if call.arguments[1] & _BY_WALL_CLOCK:
        return time.time_ns()
    return _offset(thread) - _offset("self") + time.monotonic_ns()


def _offset(task: int | str) -> int:
    _, whole, nano = process_tree.read(f"/proc/{task}/timens_offsets").split()[:3] or ("", "0", "0")
    return int(whole) * 10**9 + int(nano)
