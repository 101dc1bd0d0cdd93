"""The few requests that a hold makes. Only the thread that seized another may make them of it."""

import ctypes
import signal
import struct

DETACH, SYSCALL, SEIZE, INTERRUPT = 17, 24, 0x4206, 0x4207
MARK_CALL_STOPS = 1
CALL_STOP = signal.SIGTRAP | 0x80  # as that option marks them
OWN_TRACEES = 0x40000000 | 0x20000000  # __WALL and __WNOTHREAD, for `waitpid`
_GETREGSET, _SETREGSET, _GENERAL_REGISTERS = 0x4204, 0x4205, 1
_X86_64_REGISTERS = 27

_libc = ctypes.CDLL(None)
_libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def ask(request: int, thread: int, data: int = 0) -> bool:
    return not _libc.ptrace(request, thread, None, data)


def registers(thread: int) -> list[int] | None:
    """None unless it runs a program for x86_64."""
    values = (ctypes.c_int64 * (2 * _X86_64_REGISTERS))()
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(values), ctypes.sizeof(values))
    if _libc.ptrace(_GETREGSET, thread, _GENERAL_REGISTERS, vector) or vector[1] != 8 * _X86_64_REGISTERS:
        return None
    return values[:_X86_64_REGISTERS]


def set_registers(thread: int, values: list[int]) -> None:
    array = (ctypes.c_int64 * len(values))(*values)
    vector = struct.pack("PN", ctypes.addressof(array), ctypes.sizeof(array))
    _libc.ptrace(_SETREGSET, thread, _GENERAL_REGISTERS, vector)
