"""What ptrace and procfs can do with one traced thread. Most of it needs the thread to be stopped."""

import ctypes
import os
import struct
from contextlib import suppress

from experiments.tracer.calls import I386, NAMES, X86_64, libc

SIGINFO_BYTES = 128
CONT, GETREGS, SETREGS, SYSCALL, GETEVENTMSG, GETSIGINFO = 7, 12, 13, 24, 0x4201, 0x4202
SEIZE, INTERRUPT, LISTEN, PEEKSIGINFO, GET_SYSCALL_INFO = 0x4206, 0x4207, 0x4208, 0x4209, 0x420E
PARENT, USER_TIME, SYSTEM_TIME, THREADS, STARTED = 4, 14, 15, 20, 22  # columns of /proc/*/stat
CAUGHT, EXIT_SIGNAL, EXIT_STATUS = 34, 38, 52
_AT_CALL_ENTRY, _AT_CALL_EXIT, _AT_FILTER = 1, 2, 3
_REGISTERS = 27
ARGUMENTS = {X86_64: (14, 13, 12, 7, 9, 8), I386: (5, 11, 12, 13, 14, 4)}  # the registers of a call's
_OWN_QUEUE, _SHARED_QUEUE = 0, 1
_PEEKED_AT_ONCE = 16
_PIDFDS_FOR_ITSELF = (-10000, -10001)

libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


class Call:
    """A system call that has begun."""

    def __init__(self, info: bytes) -> None:
        architecture, self.stack, number, *self.arguments = struct.unpack_from("4xI8xQQ4Q", info)
        self.name = NAMES.get((architecture, number), "")
        self.is_native = architecture == X86_64
        self.first = ctypes.c_int(self.arguments[0]).value  # a pid or a descriptor


class Thread:
    def __init__(self, number: int) -> None:
        self.id = number

    def ask(self, request: int, address: object = None, data: object = None) -> int:
        return int(libc.ptrace(request, self.id, address, data))

    def event_message(self) -> int:
        message = ctypes.c_ulong()
        self.ask(GETEVENTMSG, None, ctypes.byref(message))
        return message.value

    def call_or_result(self) -> Call | int | None:
        """At the start of a system call, or at its end."""
        info = ctypes.create_string_buffer(88)
        self.ask(GET_SYSCALL_INFO, len(info), info)
        kind, result = struct.unpack_from("B23xq", info)
        if kind == _AT_CALL_EXIT:
            return int(result)
        return Call(info.raw) if kind in (_AT_CALL_ENTRY, _AT_FILTER) else None

    def registers(self) -> list[int]:
        registers = (ctypes.c_int64 * _REGISTERS)()
        if self.ask(GETREGS, None, registers):
            raise ProcessLookupError
        return registers[:]

    def set_registers(self, values: list[int]) -> None:
        self.ask(SETREGS, None, (ctypes.c_int64 * _REGISTERS)(*values))

    def set_second_argument(self, value: int) -> None:
        registers = self.registers()
        registers[ARGUMENTS[X86_64][1]] = value
        self.set_registers(registers)

    def arriving_signal(self) -> bytes:
        info = ctypes.create_string_buffer(SIGINFO_BYTES)
        self.ask(GETSIGINFO, None, info)
        return info.raw

    def pending_signals(self) -> bytes:
        found, infos = b"", ctypes.create_string_buffer(_PEEKED_AT_ONCE * SIGINFO_BYTES)
        for queue in (_OWN_QUEUE, _SHARED_QUEUE):
            seen = 0
            while (
                count := self.ask(PEEKSIGINFO, struct.pack("QIi", seen, queue, _PEEKED_AT_ONCE), infos)
            ) > 0:
                found, seen = found + infos.raw[: count * SIGINFO_BYTES], seen + count
        return found

    def memory(self, address: int, length: int) -> bytes:
        with open(f"/proc/{self.id}/mem", "rb", buffering=0) as memory:
            return os.pread(memory.fileno(), length, address)

    def field(self, file: str, name: str) -> str:
        """Raises FileNotFoundError if the procfs file has no such line."""
        _, found, rest = self._read(file).partition(f"\n{name}:")
        if not found:
            raise FileNotFoundError(name)
        return rest.split(maxsplit=1)[0]

    def stat(self, column: int) -> int:
        return int(self._read("stat").rpartition(")")[2].split()[column - 3])

    def process(self) -> "Thread":
        return Thread(int(self.field("status", "Tgid")))

    def siblings(self) -> list["Thread"]:
        """All the threads of its process."""
        return [Thread(int(name)) for name in os.listdir(f"/proc/{self.id}/task")]

    def has_siblings(self) -> bool:
        return os.stat(f"/proc/{self.id}/task").st_nlink > 3  # two, and one for each thread

    def descriptors(self) -> list[int]:
        return [int(name) for name in os.listdir(f"/proc/{self.id}/fd")]

    def named_by(self, descriptor: int) -> "Thread":
        """What `pidfd_send_signal` takes that for."""
        if descriptor in _PIDFDS_FOR_ITSELF:
            return self
        with suppress(FileNotFoundError):
            return Thread(int(self.field(f"fdinfo/{descriptor}", "Pid")))
        return Thread(int(self.field(f"fd/{descriptor}/status", "Pid")))  # its folder in /proc

    def signals_read_by(self, descriptor: int) -> set[int]:
        """Empty, unless it is a signalfd."""
        try:
            mask = int(self.field(f"fdinfo/{descriptor}", "sigmask"), 16)
        except FileNotFoundError:
            return set()
        return {bit + 1 for bit in range(64) if mask >> bit & 1}

    def _read(self, file: str) -> str:
        with open(f"/proc/{self.id}/{file}", "rb", buffering=0) as opened:
            return opened.readall().decode("latin-1")


def processes() -> list[Thread]:
    """The first thread of each of the job's processes."""
    return [Thread(int(name)) for name in os.listdir("/proc") if name.isdigit() and name != "1"]
