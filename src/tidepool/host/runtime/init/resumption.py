"""Carries on a system call that was cut short though no handler is to run.

The kernel discards an ignored signal, such as most SIGCHLDs, unless its target is traced. A traced thread
wakes, and its blocked `write` returns early, which many programs would not notice. So does a frozen one's.
This works only for x86_64 programs, whose registers still name the call as it returns.
"""

import errno
import os
import signal
import struct

from tidepool.host.runtime.init.calls import NATIVE, X86_64
from tidepool.host.runtime.init.thread import CAUGHT, EXIT_SIGNAL, INTERRUPT, PARENT, THREADS, Thread

_ARGUMENTS = (14, 13, 12, 7, 9, 8)  # places among the registers, as are the next
_RESULT, _NUMBER, _INSTRUCTION, _CODE_SEGMENT = 10, 15, 16, 17
_64_BIT_CODE, _CALL_INSTRUCTION_BYTES = 0x33, 2
_READ, _WRITE, _WRITEV, _SENDTO, _RECVFROM, _SENDMSG, _RECVMSG = 0, 1, 20, 44, 45, 46, 47
_FOR_ONE_BUFFER = {_WRITEV: _WRITE, _SENDMSG: _SENDTO, _RECVMSG: _RECVFROM}
_TRANSFERS = {_READ, *_FOR_ONE_BUFFER, *_FOR_ONE_BUFFER.values()}
_MSG_PEEK, _MSG_WAITALL = 0x2, 0x100
_ENDLESS_DEVICES = ("/dev/zero", "/dev/random", "/dev/urandom")
_STREAMS = (b"UNIX-STREAM\0", b"TCP\0", b"TCPv6\0")
_RESTART, _RESTART_UNLESS_HANDLED = -512, -514
# Waits that the kernel does not restart: semop, sigtimedwait, semtimedop, epoll_wait, _pwait and _pwait2.
# Each has the argument that is its timeout. One with a timeout is left to fail, or it might never time out.
_WAITS = {65: None, 128: 2, 220: 3, 232: 3, 281: 3, 441: 3}
_WAITS_IN_MILLISECONDS = (232, 281)


class _Transfer:
    """The rest of one, made as a plain call for each buffer."""

    def __init__(self, registers: list[int], buffers: list[tuple[int, int]], flags: int) -> None:
        self._registers, self._buffers, self._flags = registers, buffers, flags

    def go_on(self, thread: Thread, more: int = 0) -> bool:
        """After so many more bytes. Returns False if none is left."""
        self._registers[_RESULT] += more
        done = self._registers[_RESULT]
        for address, length in self._buffers:
            if done < length:
                self._call_again(thread, address + done, length - done)
                return True
            done -= length
        return False

    def end(self, thread: Thread) -> None:
        self._registers[_NUMBER] = -1  # or the SIGPIPE of a failure would have it taken up again
        thread.set_registers(self._registers)

    def _call_again(self, thread: Thread, address: int, length: int) -> None:
        registers = self._registers.copy()
        for place, value in zip(_ARGUMENTS[1:], (address, length, self._flags, 0, 0), strict=True):
            registers[place] = value
        registers[_RESULT] = _FOR_ONE_BUFFER.get(registers[_NUMBER], registers[_NUMBER])
        registers[_NUMBER] = -1
        registers[_INSTRUCTION] -= _CALL_INSTRUCTION_BYTES
        thread.set_registers(registers)


class Resumptions:
    def __init__(self) -> None:
        self._transfers: dict[int, _Transfer] = {}

    def __contains__(self, thread: int) -> bool:
        """If so, it must stop at its calls."""
        return thread in self._transfers

    def forget(self, thread: Thread) -> None:
        self._transfers.pop(thread.id, None)

    def interrupted(self, thread: Thread, number: int = 0) -> None:
        """By that signal, or by a stop. A handler finds the call ended, as it would anywhere."""
        if thread.id not in self and (registers := _after_a_call(thread)):
            if registers[_RESULT] == -errno.EINTR and _waits_for_ever(registers):
                registers[_RESULT] = _RESTART_UNLESS_HANDLED
                thread.set_registers(registers)
            self._take_up(thread, registers)
        if number and thread.id in self and int(thread.field("status", "SigCgt"), 16) >> number - 1 & 1:
            self._transfers.pop(thread.id).end(thread)

    def returned(self, thread: Thread, result: int) -> None:
        """From a call. This stop takes the place of any interruption that was to come."""
        if not (transfer := self._transfers.get(thread.id)):
            if result > 0 and (registers := _after_a_call(thread)):
                self._take_up(thread, registers)
        elif not (
            (result > 0 or result in (_RESTART, -errno.EINTR)) and transfer.go_on(thread, max(result, 0))
        ):
            self._transfers.pop(thread.id).end(thread)

    def expect_sigchld(self, dead: Thread) -> None:
        """It may wake one of the parent's threads and be taken by another, so all are made to stop."""
        if NATIVE == X86_64 and dead.stat(EXIT_SIGNAL) == signal.SIGCHLD:
            parent = Thread(dead.stat(PARENT))
            if parent.stat(THREADS) > 1 and not parent.stat(CAUGHT) >> signal.SIGCHLD - 1 & 1:
                for thread in parent.siblings():
                    thread.ask(INTERRUPT)

    def _take_up(self, thread: Thread, registers: list[int]) -> None:
        if registers[_RESULT] > 0 and registers[_NUMBER] in _TRANSFERS:
            transfer = _transfer_of(thread, registers)
            if transfer and transfer.go_on(thread):
                self._transfers[thread.id] = transfer


def _after_a_call(thread: Thread) -> list[int] | None:
    registers = thread.registers() if NATIVE == X86_64 else []
    is_native = len(registers) > _CODE_SEGMENT and registers[_CODE_SEGMENT] == _64_BIT_CODE
    return registers if is_native and registers[_NUMBER] >= 0 else None


def _waits_for_ever(registers: list[int]) -> bool:
    if (number := registers[_NUMBER]) not in _WAITS:
        return False
    timeout = 0 if (index := _WAITS[number]) is None else registers[_ARGUMENTS[index]]
    return bool(timeout >> 31 & 1) if number in _WAITS_IN_MILLISECONDS else not timeout


def _transfer_of(thread: Thread, registers: list[int]) -> _Transfer | None:
    """None for a call that may return less than it was asked for even if nothing disturbs it."""
    number = registers[_NUMBER]
    descriptor, address, count, flags = (registers[place] for place in _ARGUMENTS[:4])
    if number in (_SENDMSG, _RECVMSG):
        flags, (address, count) = count, struct.unpack("16xQQ", thread.memory(address, 32))
    path = f"/proc/{thread.id}/fd/{descriptor & 0xFFFFFFFF}"
    if number == _READ and os.readlink(path) not in _ENDLESS_DEVICES:
        return None
    if number in (_RECVFROM, _RECVMSG) and not (
        flags & (_MSG_WAITALL | _MSG_PEEK) == _MSG_WAITALL
        and os.getxattr(path, "system.sockprotoname") in _STREAMS
    ):
        return None
    buffers = thread.buffers(address, count) if number in _FOR_ONE_BUFFER else [(address, count)]
    return _Transfer(registers, buffers, flags)
