"""Keeps a pause from using up a wait for another thread or process, which has stood still too.

The clock cannot be stopped, but any wait may end late. So one that has too little time left gets some back.
Sleeps do too, or a timeout would no longer come before the end of a longer sleep.
"""

import struct
import time

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import calls, mending, ptrace
from tidepool.drivers.sandbox.freezer.transfers import Step

LEAST_PAUSE = 0.1  # seconds. A shorter one is no more than a busy machine's delay.
_COMMAND, _BY_WALL_CLOCK, _LOCK_PI = 0x7F, 256, 6
_WITH_A_DEADLINE = (_LOCK_PI, 9, 11, 13)  # and WAIT_BITSET, WAIT_REQUEUE_PI and LOCK_PI2
_FUTEX, _FUTEX_WAITV, _CLOCK_NANOSLEEP, _TIMER_ABSTIME = 202, 449, 230, 1
_LEAST_GAIN = 0.001
_TIMESPEC, _RED_ZONE = struct.Struct("2q"), 128


def spared(left: float, pause: float) -> float:
    """The time for a wait that had `left`: at least two thirds of that, so that waits keep their order.

    One with plenty left keeps its deadline, or a long one would grow by every pause.
    """
    return max(left - pause, min(left, (left + pause) / 2) if pause >= LEAST_PAUSE else 0.0)


def has_deadline(thread: int, registers: list[int]) -> bool:
    """Whether it was interrupted in a wait until a certain time."""
    if mending.is_narrow(registers) or registers[mending.RESULT] > mending.RESTART_IF_ASKED:
        return False
    call, (place, clock) = mending.ended_call(thread, registers), _deadline(thread, registers)
    return bool(call.name and place and call.arguments[place]) and clock <= time.CLOCK_MONOTONIC


def _deadline(thread: int, registers: list[int]) -> tuple[int, int]:
    """Which argument it is, or 0, and its clock. engine/edits/calls.h says the same."""
    number, arguments = mending.number_of(registers), mending.ended_call(thread, registers).arguments
    if number == _FUTEX and (command := arguments[1] & _COMMAND) in _WITH_A_DEADLINE:
        return 3, not (arguments[1] & _BY_WALL_CLOCK or command == _LOCK_PI)
    if number == _CLOCK_NANOSLEEP and arguments[1] & _TIMER_ABSTIME:
        return 2, arguments[0] % 2**32
    return (3, arguments[4] % 2**32) if number == _FUTEX_WAITV else (0, 0)


class Prolonged(mending.Transfer):
    """Such a wait, made again with a later deadline. The program's own is left as it is."""

    def __init__(self, thread: int, registers: list[int], seconds: float) -> None:
        super().__init__(thread, registers, call := mending.ended_call(thread, registers), None)
        self.until = time.monotonic() + seconds
        place = self.cut.stack - _RED_ZONE - _TIMESPEC.size
        argument, clock = _deadline(thread, registers)
        deadline = _now(thread, clock) + int(seconds * 1e9)
        calls.put_memory(thread, place, _TIMESPEC.pack(*divmod(deadline, 10**9)))
        self._again = Step("", (*call.arguments[:argument], place))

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


def prolong(
    thread: int, registers: list[int], left: float, until: float | None, is_restored: bool
) -> Prolonged | None:
    """None if its own deadline will do. It has `until` if it had been prolonged already.

    The wall clock jumps at a restore, as after a machine's sleep.
    """
    call, (argument, clock) = mending.ended_call(thread, registers), _deadline(thread, registers)
    if is_restored and clock == time.CLOCK_REALTIME:
        return None
    try:
        whole, nano = calls.words(thread, call.arguments[argument], 2)
        own = (whole * 10**9 + nano - _now(thread, clock)) / 1e9
        seconds = spared(left, left - (own if until is None else until - time.monotonic()))
        return Prolonged(thread, registers, seconds) if seconds > max(own, 0.0) + _LEAST_GAIN else None
    except mending.GONE:
        return None


def _now(thread: int, clock: int) -> int:
    if clock == time.CLOCK_REALTIME:
        return time.time_ns()
    return _offset(thread) - _offset("self") + time.monotonic_ns()


def _offset(task: int | str) -> int:
    _, whole, nano = process_tree.read(f"/proc/{task}/timens_offsets").split()[:3] or ("", "0", "0")
    return int(whole) * 10**9 + int(nano)
