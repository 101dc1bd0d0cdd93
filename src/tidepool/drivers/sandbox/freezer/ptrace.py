"""The few requests that a hold makes. Only the thread that seized another may make them of it."""

import ctypes
import signal

from tidepool.drivers.sandbox.freezer.calls import IS_X86_64

CONTINUE, DETACH, SYSCALL, SEIZE, INTERRUPT = 7, 17, 24, 0x4206, 0x4207
MARK_CALL_STOPS = 1
CALL_STOP = signal.SIGTRAP | 0x80  # as that option marks them
OWN_TRACEES = 0x40000000 | 0x20000000  # __WALL and __WNOTHREAD, for `waitpid`
_GETREGS, _SETREGS, _GETREGSET, _GENERAL_REGISTERS = 12, 13, 0x4204, 1
_GETSIGMASK, _SETSIGMASK = 0x420A, 0x420B
_X86_64_REGISTERS = 27

_libc = ctypes.CDLL(None)
_libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def ask(request: int, thread: int, data: int = 0) -> bool:
    return not _libc.ptrace(request, thread, None, data)


def register_bytes(thread: int) -> bytes:
    """Their length tells the architecture. Empty if it has gone."""
    values = ctypes.create_string_buffer(512)
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(values), ctypes.sizeof(values))
    return b"" if _libc.ptrace(_GETREGSET, thread, _GENERAL_REGISTERS, vector) else values.raw[: vector[1]]


def registers(thread: int) -> list[int] | None:
    """None unless the machine is x86_64. A 32-bit program's come in the same layout."""
    values = (ctypes.c_int64 * _X86_64_REGISTERS)()
    return None if not IS_X86_64 or _libc.ptrace(_GETREGS, thread, None, values) else values[:]


def set_registers(thread: int, values: list[int]) -> None:
    _libc.ptrace(_SETREGS, thread, None, (ctypes.c_int64 * len(values))(*values))


def signal_mask(thread: int) -> int:
    mask = ctypes.c_uint64()
    _libc.ptrace(_GETSIGMASK, thread, ctypes.sizeof(mask), ctypes.byref(mask))
    return mask.value


def set_signal_mask(thread: int, mask: int) -> None:
    _libc.ptrace(_SETSIGMASK, thread, 8, ctypes.byref(ctypes.c_uint64(mask)))
