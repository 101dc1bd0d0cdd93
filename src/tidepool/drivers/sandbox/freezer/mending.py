"""Mends the call of a thread that was held just as it made it. Only for x86_64, whose registers these are."""

import ctypes
import errno
import os
import signal
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import calls, ptrace
from tidepool.drivers.sandbox.freezer.calls import Call
from tidepool.drivers.sandbox.freezer.transfers import Cut, Step, Unmendable

RESULT, _RETURN_ADDRESS, NUMBER, NEXT_INSTRUCTION, STACK = 10, 11, 15, 16, 19
ARGUMENTS, _NARROW_ARGUMENTS = (14, 13, 12, 7, 9, 8), (5, 11, 12, 13, 14, 4)
_CODE_SEGMENT, _NARROW_CODE = 17, 0x23
_NARROW_CALL = b"\xcd\x80"  # the kernel makes a quicker way in look like this one too
SYSCALL_BYTES = 2
_CLOSE, _NARROW_CLOSE = 3, 6
RESTART_IF_ASKED, RESTART_UNLESS_HANDLED = -512, -514  # the kernel's own results, which no program sees
RESTART_FROM_BLOCK = -516
_NUMBERS = {name: number for number, name in calls.NAMES.items()} | {"poll": 7}
_NARROW_NUMBERS = {name: number for number, name in calls.NARROW_NAMES.items()} | {"poll": 168}
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGCONT, signal.SIGURG, signal.SIGWINCH)
GONE = (OSError, OverflowError, struct.error)  # the thread, or the memory that its call names


class Transfer:
    """One that was cut short. Its rest is made as further calls, and the counts are added."""

    def __init__(self, thread: int, registers: list[int], call: Call, control_room: int | None) -> None:
        self.registers = registers  # as the program is to find them
        self.cut = Cut(thread, call, registers[STACK], control_room)
        self._step: Step | None = None
        self._has_begun = False

    def go_on(self) -> bool:
        """Sets up the next call, if any data is left."""
        self._step = None
        with self._knowing():
            if (done := self.cut.close_gaps(self.registers[RESULT])) != self.registers[RESULT]:
                self.registers[RESULT] = done
                self.end()  # in case nothing is left
            self._step = self.cut.rest(done)
        if self._step:
            self._make(self._step)
        return self._step is not None

    def stopped_at_call(self) -> bool:
        """At the start of that call, and at its end. Says whether there is more to do."""
        self._has_begun = not self._has_begun
        if self._has_begun:
            return True
        result = (ptrace.registers(self.cut.thread) or [0] * len(self.registers))[RESULT]
        if result <= 0 or not self._step:
            return result in (-errno.EINTR, RESTART_IF_ASKED, RESTART_FROM_BLOCK) and self.go_on()
        with self._knowing():
            added = self._step.book(result)
            self.registers[RESULT] += added
            return bool(added or self._step.arguments) and self.go_on()  # a peek may find no more
        return False

    def end(self) -> None:
        ptrace.set_registers(self.cut.thread, self.registers)

    @contextmanager
    def _knowing(self) -> Iterator[None]:
        """An error means that nothing is left to do only if the call's memory is bad, or its thread dead."""
        try:
            yield
        except (OverflowError, struct.error):
            pass
        except OSError as error:
            if error.errno != errno.EFAULT and ptrace.registers(self.cut.thread):
                raise Unmendable from error

    def _make(self, step: Step) -> None:
        registers = self.registers.copy()
        places, numbers = (
            (_NARROW_ARGUMENTS, _NARROW_NUMBERS) if is_narrow(registers) else (ARGUMENTS, _NUMBERS)
        )
        for place, value in zip(places, step.arguments, strict=False):
            registers[place] = value
        ptrace.set_registers(self.cut.thread, calling(registers, numbers.get(step.name, registers[NUMBER])))


class Mender:
    """Lets go of held threads. One that has a transfer to finish stays traced until then."""

    def __init__(self, on_cut: Callable[[], object]) -> None:
        """A thread whose call is cut short beyond mending is never let go, so `on_cut` must end it."""
        self.transfers: dict[int, Transfer] = {}
        self._on_cut = on_cut

    def let_go_of(self, thread: int, status: int, control_room: int | None = None) -> None:
        """Call it again at each later stop of that thread."""
        if transfer := self.at_stop(thread, status, control_room):
            self.transfers[thread] = transfer
            ptrace.ask(ptrace.SYSCALL, thread)

    def at_stop(self, thread: int, status: int, control_room: int | None = None) -> Transfer | None:
        """Lets go of it, or else gives the transfer that it has yet to finish."""
        try:
            return self._at_stop(thread, status, control_room)
        except Unmendable:
            self._on_cut()
            return None

    def _at_stop(self, thread: int, status: int, control_room: int | None) -> Transfer | None:
        number, is_interrupt = os.WSTOPSIG(status), status >> 16
        arriving = 0 if is_interrupt or number == ptrace.CALL_STOP else number
        transfer = self.transfers.pop(thread, None)
        if transfer is None:
            transfer = mend(thread, control_room)
            goes_on = not arriving or _is_ignored(thread, arriving)
        elif number == ptrace.CALL_STOP:
            goes_on = transfer.stopped_at_call()
        else:  # a handler finds the transfer ended, as it would anywhere
            goes_on = _is_ignored(thread, arriving) if arriving else number == signal.SIGTRAP
        if transfer and goes_on:
            return transfer
        if transfer:
            transfer.end()
        ptrace.ask(ptrace.DETACH, thread, arriving)
        return None


def mend(thread: int, control_room: int | None = None) -> Transfer | None:
    """Has the kernel restart a wait that would fail with EINTR. Returns a transfer to carry on."""
    registers = ptrace.registers(thread)
    if not registers:
        return None
    call = ended_call(thread, registers)
    if registers[RESULT] == -errno.EINTR and call.fails_if_woken:
        registers[RESULT] = RESTART_UNLESS_HANDLED
        ptrace.set_registers(thread, registers)
    elif registers[RESULT] > 0 and (transfer := Transfer(thread, registers, call, control_room)).go_on():
        return transfer
    return None


def ended_call(thread: int, registers: list[int]) -> Call:
    """It has no name if the kernel has wound it back already."""
    number, after = number_of(registers), registers[NEXT_INSTRUCTION]
    # The first is no call, and a descriptor is gone even if its close fails.
    is_none = number < 0 or number == (_NARROW_CLOSE if is_narrow(registers) else _CLOSE)
    otherwise = "" if is_none else calls.UNLISTED
    if not is_narrow(registers):
        name = calls.NAMES.get(number, otherwise) if registers[_RETURN_ADDRESS] == after else ""
        return Call(name, tuple(registers[place] % (1 << 64) for place in ARGUMENTS))
    with suppress(*GONE):
        if calls.memory(thread, after - SYSCALL_BYTES, SYSCALL_BYTES) == _NARROW_CALL:
            arguments = tuple(registers[at] & 0xFFFFFFFF for at in _NARROW_ARGUMENTS)
            return calls.narrow(thread, number, arguments, otherwise)
    return Call("", (0,) * 6)


def calling(registers: list[int], number: int) -> list[int]:
    """Those of a thread that has just made a call, changed so that it makes this one next."""
    changed = registers.copy()
    changed[RESULT], changed[NUMBER] = number, -1
    changed[NEXT_INSTRUCTION] -= SYSCALL_BYTES
    return changed


def number_of(registers: list[int]) -> int:
    return ctypes.c_int(registers[NUMBER]).value  # the kernel ignores the upper half


def is_narrow(registers: list[int]) -> bool:
    return registers[_CODE_SEGMENT] == _NARROW_CODE


def _is_ignored(thread: int, number: int) -> bool:
    status = process_tree.read_fields(f"/proc/{thread}/status")
    caught, ignored = (
        process_tree.has_signal(status.get(mask, "0"), number) for mask in ("SigCgt", "SigIgn")
    )
    return ignored or (number in _IGNORED_BY_DEFAULT and not caught)
