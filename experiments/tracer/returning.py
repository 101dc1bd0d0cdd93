"""A system call on its way back to a stopped thread, whose x86 registers still name it and its arguments."""

import struct

from experiments.tracer.calls import I386, NAMES, X86_64, number_of
from experiments.tracer.thread import ARGUMENTS, Thread

_RESULT, _NUMBER, _INSTRUCTION, _CODE_SEGMENT = 10, 15, 16, 17  # places among the registers
_32_BIT_CODE = 0x23
_CALL_INSTRUCTION_BYTES = 2
_INT_80, _SYSCALL = b"\xcd\x80", b"\x0f\x05"
# A 32-bit program's `socketcall` names one of these, and points to so many arguments.
_SOCKET_CALLS = {
    9: ("sendto", 4),
    10: ("recvfrom", 4),
    11: ("sendto", 4),
    12: ("recvfrom", 4),
    16: ("sendmsg", 3),
    17: ("recvmsg", 3),
}


class Returning:
    """It has no name if the thread is in no call, or in one that is not known."""

    def __init__(self, thread: Thread) -> None:
        self.thread = thread
        self._registers = registers = thread.registers()
        self._architecture = I386 if registers[_CODE_SEGMENT] == _32_BIT_CODE else X86_64
        self._word, mask = ("I", 2**32 - 1) if self._architecture == I386 else ("Q", 2**64 - 1)
        self.name = NAMES.get((self._architecture, registers[_NUMBER]), "")
        self.arguments = [registers[place] & mask for place in ARGUMENTS[self._architecture]]
        self.result = registers[_RESULT]
        call_at = registers[_INSTRUCTION] - _CALL_INSTRUCTION_BYTES
        if self.name and self._architecture == I386 and thread.memory(call_at, len(_INT_80)) != _INT_80:
            self.name = ""  # it is entering a handler, with the signal's number where the result was
        is_own_number = self.name and 0 < self.result == registers[_NUMBER]
        if is_own_number and thread.memory(registers[_INSTRUCTION], len(_SYSCALL)) == _SYSCALL:
            self.name = ""  # the kernel has rewound it already, and that is no count of bytes
        if self.name == "socketcall" and self.arguments[0] in _SOCKET_CALLS:
            self.name, count = _SOCKET_CALLS[self.arguments[0]]
            self.arguments[:count] = self.words(self.arguments[1], count)

    def words(self, address: int, count: int) -> list[int]:
        layout = f"{count}{self._word}"
        size = struct.calcsize(layout)
        if len(content := self.thread.memory(address, size)) != size:
            raise OSError("The memory has gone")
        return list(struct.unpack(layout, content))

    def turn_into(self, name: str, *arguments: int) -> None:
        """The thread will make this call next, with its own arguments where none are given."""
        registers = self._registers.copy()
        for place, value in zip(ARGUMENTS[self._architecture], arguments, strict=False):
            registers[place] = value
        registers[_INSTRUCTION] -= _CALL_INSTRUCTION_BYTES
        self._set(registers, number_of(name, self._architecture))

    def end_with(self, result: int) -> None:
        self._set(self._registers.copy(), result)

    def _set(self, registers: list[int], accumulator: int) -> None:
        """Out of any call, or the SIGPIPE of a failed attempt would have it taken up again."""
        registers[_RESULT], registers[_NUMBER] = accumulator, -1
        self.thread.set_registers(registers)
