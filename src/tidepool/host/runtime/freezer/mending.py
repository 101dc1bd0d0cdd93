"""Mends the call of a thread that was held just as it made it. Only for x86_64, whose registers these are."""

import errno
import os
import struct
from contextlib import suppress

from tidepool.host.runtime.freezer import calls, ptrace
from tidepool.host.runtime.freezer.calls import Call

_RESULT, _RETURN_ADDRESS, _NUMBER, _NEXT_INSTRUCTION = 10, 11, 15, 16
_ARGUMENTS, _NARROW_ARGUMENTS = (14, 13, 12, 7, 9, 8), (5, 11, 12, 13, 14, 4)
_CODE_SEGMENT, _NARROW_CODE = 17, 0x23
_NARROW_CALL = b"\xcd\x80"  # the kernel makes a quicker way in look like this one too
_SYSCALL_BYTES = 2
_CLOSE, _NARROW_CLOSE = 3, 6
_RESTART_IF_ASKED, _RESTART_UNLESS_HANDLED = -512, -514  # the kernel's own results, which no program sees
_FOR_ONE_BUFFER = {"writev": "write", "pwritev2": "write", "sendmsg": "sendto", "recvmsg": "recvfrom"}
_NUMBERS = {name: number for number, name in calls.NAMES.items()}
_NARROW_NUMBERS = {name: number for number, name in calls.NARROW_NAMES.items()}

Buffers = list[tuple[int, int]]  # addresses and lengths


class Transfer:
    """One that was cut short. Its rest is made as a plain call for each buffer, and the counts are added."""

    def __init__(self, thread: int, registers: list[int], call: Call, buffers: Buffers) -> None:
        self._thread, self._registers, self._call, self._buffers = thread, registers, call, buffers
        self._done = registers[_RESULT]
        self._has_begun = False

    def go_on(self) -> bool:
        """Sets up the next call, if any data is left."""
        done = self._done
        for address, length in self._buffers:
            if done < length:
                self._call_for(address + done, length - done)
                return True
            done -= length
        return False

    def stopped_at_call(self) -> bool:
        """At the start of that call, and at its end. Says whether there is more to do."""
        self._has_begun = not self._has_begun
        if self._has_begun:
            return True
        result = (ptrace.registers(self._thread) or [0] * len(self._registers))[_RESULT]
        self._done += max(result, 0)
        return (result > 0 or result in (-errno.EINTR, _RESTART_IF_ASKED)) and self.go_on()

    def end(self) -> None:
        self._registers[_RESULT] = self._done
        ptrace.set_registers(self._thread, self._registers)

    def _call_for(self, address: int, length: int) -> None:
        name, first = _FOR_ONE_BUFFER.get(self._call.name, self._call.name), self._call.arguments[0]
        arguments = {
            "sendfile": (*self._call.arguments[:3], length),  # which keeps its own place in the file
            "getrandom": (address, length),
        }.get(name, (first, address, length, self._call.flags, 0, 0))
        registers = self._registers.copy()
        is_narrow = registers[_CODE_SEGMENT] == _NARROW_CODE
        for place, value in zip(_NARROW_ARGUMENTS if is_narrow else _ARGUMENTS, arguments, strict=False):
            registers[place] = value
        numbers = _NARROW_NUMBERS if is_narrow else _NUMBERS
        number = registers[_NUMBER] if name == "sendfile" else numbers[name]  # a 32-bit program has two
        registers[_RESULT], registers[_NUMBER] = number, -1
        registers[_NEXT_INSTRUCTION] -= _SYSCALL_BYTES
        ptrace.set_registers(self._thread, registers)


def mend(thread: int) -> Transfer | None:
    """Has the kernel restart a wait that would fail with EINTR. Returns a transfer to carry on."""
    registers = ptrace.registers(thread)
    if not registers:
        return None
    call = ended_call(thread, registers)
    if registers[_RESULT] == -errno.EINTR and call.fails_if_woken:
        registers[_RESULT] = _RESTART_UNLESS_HANDLED
        ptrace.set_registers(thread, registers)
    elif registers[_RESULT] > 0:
        with suppress(OSError, struct.error):  # it has gone
            if (transfer := Transfer(thread, registers, call, _buffers(thread, call))).go_on():
                return transfer
    return None


def ended_call(thread: int, registers: list[int]) -> Call:
    """It has no name if the kernel has wound it back already."""
    number, after = registers[_NUMBER], registers[_NEXT_INSTRUCTION]
    is_narrow = registers[_CODE_SEGMENT] == _NARROW_CODE
    # The first is no call, and a descriptor is gone even if its close fails.
    otherwise = "" if number < 0 or number == (_NARROW_CLOSE if is_narrow else _CLOSE) else calls.UNLISTED
    if not is_narrow:
        name = calls.NAMES.get(number, otherwise) if registers[_RETURN_ADDRESS] == after else ""
        return Call(name, tuple(registers[place] for place in _ARGUMENTS))
    with suppress(OSError):  # it has gone
        if calls.memory(thread, after - _SYSCALL_BYTES, _SYSCALL_BYTES) == _NARROW_CALL:
            arguments = tuple(registers[at] & 0xFFFFFFFF for at in _NARROW_ARGUMENTS)
            return calls.narrow(thread, number, arguments, otherwise)
    return Call("", (0,) * 6)


def _buffers(thread: int, call: Call) -> Buffers:
    """All that the call would have filled or emptied before it returned."""
    first, second, third, fourth = call.arguments[:4]
    if call.name == "getrandom":
        return [(first, second)]
    if call.name == "read":
        return [(second, third)] if os.readlink(f"/proc/{thread}/fd/{first}") in calls.ENDLESS_DEVICES else []
    if (
        not call.is_transfer
        or call.name in calls.UNMENDABLE_SENDS
        or (call.name == "pwritev2" and fourth not in (-1, 0xFFFFFFFF))
    ):
        return []
    if call.name.startswith("recv") and not _is_stream(thread, first):
        return []
    if call.name in ("sendmsg", "recvmsg"):
        second, third, control = calls.words(thread, second, 5)[2:]
        if control and call.name == "recvmsg":
            return []  # the rest might bring a descriptor, which a plain call would drop
    if call.name in _FOR_ONE_BUFFER:
        vector = calls.words(thread, second, 2 * third)
        return list(zip(vector[::2], vector[1::2], strict=True))
    return [(0, fourth)] if call.name == "sendfile" else [(second, third)]


def _is_stream(thread: int, descriptor: int) -> bool:
    kind = os.getxattr(f"/proc/{thread}/fd/{descriptor}", "system.sockprotoname")
    return kind.rstrip(b"\0") in (b"UNIX-STREAM", b"TCP", b"TCPv6")
