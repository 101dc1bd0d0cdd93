"""Carries on a system call that was cut short though no handler is to run.

The kernel discards an ignored signal, such as most SIGCHLDs, unless its target is traced. A traced thread
wakes, and its blocked `write` returns early, which many programs would not notice. So does a frozen one's.
This works only for x86_64 programs, whose registers still name the call as it returns.
"""

import errno
import os
import signal
import struct
import time

from tidepool.host.runtime.init.calls import NATIVE, X86_64
from tidepool.host.runtime.init.thread import CAUGHT, EXIT_SIGNAL, INTERRUPT, PARENT, THREADS, Thread

_ARGUMENTS = (14, 13, 12, 7, 9, 8)  # places among the registers, as are the next
_RESULT, _NUMBER, _INSTRUCTION, _CODE_SEGMENT = 10, 15, 16, 17
_64_BIT_CODE, _CALL_INSTRUCTION_BYTES = 0x33, 2
_READ, _WRITE, _WRITEV, _SENDTO, _RECVFROM, _SENDMSG, _RECVMSG = 0, 1, 20, 44, 45, 46, 47
_SENDFILE, _GETRANDOM = 40, 318
_FOR_ONE_BUFFER = {_WRITEV: _WRITE, _SENDMSG: _SENDTO, _RECVMSG: _RECVFROM}
_TRANSFERS = {_READ, _SENDFILE, _GETRANDOM, *_FOR_ONE_BUFFER, *_FOR_ONE_BUFFER.values()}
_MSG_PEEK, _MSG_WAITALL = 0x2, 0x100
_ENDLESS_DEVICES = ("/dev/zero", "/dev/random", "/dev/urandom")
_STREAMS = (b"UNIX-STREAM\0", b"TCP\0", b"TCPv6\0")
_INTERRUPTIONS = (-errno.EINTR, -512)  # the second is the kernel's own ERESTARTSYS
# Waits that the kernel does not restart, each with the argument that is its timeout.
_SEMOP, _SIGTIMEDWAIT, _SEMTIMEDOP, _EPOLL_WAIT, _EPOLL_PWAIT, _EPOLL_PWAIT2 = 65, 128, 220, 232, 281, 441
_WAITS = {_SEMOP: None, _SIGTIMEDWAIT: 2, _SEMTIMEDOP: 3, _EPOLL_WAIT: 3, _EPOLL_PWAIT: 3, _EPOLL_PWAIT2: 3}


class _CutShort:
    """A call, with the registers that it is to end with."""

    def __init__(self, registers: list[int]) -> None:
        self._registers, self._number = registers, registers[_NUMBER]
        self._arguments = [registers[place] for place in _ARGUMENTS]
        registers[_NUMBER] = -1  # or the SIGPIPE of a failure would have it taken up again

    def go_on(self, thread: Thread, result: int) -> bool:
        """Takes the result of the last attempt, and says whether it has set up another."""
        raise NotImplementedError

    def end(self, thread: Thread) -> None:
        thread.set_registers(self._registers)

    def _call(self, thread: Thread, number: int, *arguments: int) -> bool:
        registers = self._registers.copy()
        for place, value in zip(_ARGUMENTS, arguments, strict=False):
            registers[place] = value
        registers[_RESULT] = number
        registers[_INSTRUCTION] -= _CALL_INSTRUCTION_BYTES
        thread.set_registers(registers)
        return True


class _Wait(_CutShort):
    """How long it had waited is unknown. So it never times out early, but may take three times as long."""

    def __init__(self, thread: Thread, registers: list[int]) -> None:
        super().__init__(registers)
        timeout = 0 if (index := _WAITS[self._number]) is None else self._arguments[index]
        self._deadline = float("inf")
        if self._number in (_EPOLL_WAIT, _EPOLL_PWAIT):
            if not timeout >> 31 & 1:
                self._deadline = time.monotonic() + (timeout & 0xFFFFFFFF) / 1e3
        elif timeout:
            seconds, nanoseconds = struct.unpack("qq", thread.memory(timeout, 16))
            self._deadline = time.monotonic() + seconds + nanoseconds / 1e9

    def go_on(self, thread: Thread, result: int) -> bool:
        if result == -errno.EINTR:
            if time.monotonic() < self._deadline:
                return self._call(thread, self._number)
            result = -errno.EAGAIN if self._number in (_SIGTIMEDWAIT, _SEMTIMEDOP) else 0
        self._registers[_RESULT] = result
        return False


class _Transfer(_CutShort):
    """Its rest is made as a plain call for each buffer."""

    def __init__(self, registers: list[int], buffers: list[tuple[int, int]], flags: int) -> None:
        super().__init__(registers)
        self._buffers, self._flags = buffers, flags
        registers[_RESULT] = 0

    def go_on(self, thread: Thread, result: int) -> bool:
        if result <= 0 and result not in _INTERRUPTIONS:
            return False
        done = self._registers[_RESULT] = self._registers[_RESULT] + max(result, 0)
        for address, length in self._buffers:
            if done < length:
                return self._call_for(thread, address + done, length - done)
            done -= length
        return False

    def _call_for(self, thread: Thread, address: int, length: int) -> bool:
        if self._number == _SENDFILE:  # which keeps its own place in the file
            return self._call(thread, _SENDFILE, *self._arguments[:3], length)
        if self._number == _GETRANDOM:
            return self._call(thread, _GETRANDOM, address, length)
        number = _FOR_ONE_BUFFER.get(self._number, self._number)
        return self._call(thread, number, self._arguments[0], address, length, self._flags, 0, 0)


class Resumptions:
    def __init__(self) -> None:
        self._calls: dict[int, _CutShort] = {}

    def __contains__(self, thread: int) -> bool:
        """If so, it must stop at its calls."""
        return thread in self._calls

    def forget(self, thread: Thread) -> None:
        self._calls.pop(thread.id, None)

    def interrupted(self, thread: Thread, number: int = 0) -> None:
        """By that signal, or by a stop. A handler finds the call ended, as it would anywhere."""
        if thread.id not in self:
            self._take_up(thread)
        if number and thread.id in self and int(thread.field("status", "SigCgt"), 16) >> number - 1 & 1:
            self._calls.pop(thread.id).end(thread)

    def returned(self, thread: Thread, result: int) -> None:
        """From a call. This stop takes the place of any interruption that was to come."""
        if thread.id not in self:
            if result > 0:
                self._take_up(thread)
        elif not self._calls[thread.id].go_on(thread, result):
            self._calls.pop(thread.id).end(thread)

    def expect_sigchld(self, dead: Thread) -> None:
        """It may wake one of the parent's threads and be taken by another, so all are made to stop."""
        if NATIVE == X86_64 and dead.stat(EXIT_SIGNAL) == signal.SIGCHLD:
            parent = Thread(dead.stat(PARENT))
            if parent.stat(THREADS) > 1 and not parent.stat(CAUGHT) >> signal.SIGCHLD - 1 & 1:
                for thread in parent.siblings():
                    thread.ask(INTERRUPT)

    def _take_up(self, thread: Thread) -> None:
        if not (registers := _after_a_call(thread)):
            return
        number, result = registers[_NUMBER], registers[_RESULT]
        call: _CutShort | None = None
        if result == -errno.EINTR and number in _WAITS:
            call = _Wait(thread, registers)
        elif result > 0 and number in _TRANSFERS:
            call = _transfer_of(thread, registers)
        if call and call.go_on(thread, result):
            self._calls[thread.id] = call


def _after_a_call(thread: Thread) -> list[int] | None:
    registers = thread.registers() if NATIVE == X86_64 else []
    is_native = len(registers) > _CODE_SEGMENT and registers[_CODE_SEGMENT] == _64_BIT_CODE
    return registers if is_native and registers[_NUMBER] >= 0 else None


def _transfer_of(thread: Thread, registers: list[int]) -> _Transfer | None:
    """None for a call that may return less than it was asked for even if nothing disturbs it."""
    number = registers[_NUMBER]
    descriptor, address, count, flags = (registers[place] for place in _ARGUMENTS[:4])
    if number == _GETRANDOM:
        return _Transfer(registers, [(descriptor, address)], 0)
    if number in (_SENDMSG, _RECVMSG):
        flags, (address, count) = count, struct.unpack("16xQQ", thread.memory(address, 32))
    path = f"/proc/{thread.id}/fd/{descriptor & 0xFFFFFFFF}"
    if number == _SENDFILE:
        return None if os.readlink(path).startswith("pipe:") else _Transfer(registers, [(0, flags)], 0)
    if number == _READ and os.readlink(path) not in _ENDLESS_DEVICES:
        return None
    if number in (_RECVFROM, _RECVMSG) and not (
        flags & (_MSG_WAITALL | _MSG_PEEK) == _MSG_WAITALL
        and os.getxattr(path, "system.sockprotoname") in _STREAMS
    ):
        return None
    buffers = thread.buffers(address, count) if number in _FOR_ONE_BUFFER else [(address, count)]
    return _Transfer(registers, buffers, flags)
