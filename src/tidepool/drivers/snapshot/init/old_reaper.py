"""The reaper in a snapshot of 0.5.0 leaves with the command, and takes what is left out of the saved tree."""

import ctypes
import os
import struct
import time

from tidepool.drivers.sandbox.init.procfs import read_proc
from tidepool.drivers.sandbox.init.seccomp import libc
from tidepool.drivers.snapshot.layout import REAPER, REAPER_PID

_GET, _SET, _DETACH, _SEIZE, _INTERRUPT = 12, 13, 17, 0x4206, 0x4207
_RAX, _RDX, _RSI, _RDI, _CALL, _RIP, _RSP = 10, 12, 13, 14, 15, 16, 19
_EXECVE, _SYSCALL, _LOADED_AT = 59, b"\x0f\x05", 0x400000


def replace(command: int) -> None:
    """Has it execute today's. It has no state but its stdin, its children and its blocked signals."""
    program = read_proc(str(REAPER_PID), "exe")
    if not program or b"/children" in program or libc.ptrace(_SEIZE, REAPER_PID, None, None):
        return
    libc.ptrace(_INTERRUPT, REAPER_PID, None, None)
    os.waitid(os.P_PID, REAPER_PID, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    if libc.ptrace(_GET, REAPER_PID, None, registers := (ctypes.c_int64 * 27)()):
        return  # it has just left
    at = registers[_RSP] - 1024
    words = struct.pack("3Q16s16s64s", at + 24, at + 40, 0, b"reaper", b"%d" % command, REAPER.encode())
    with open(f"/proc/{REAPER_PID}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), words, at)
    registers[_RAX], registers[_RDI], registers[_RSI], registers[_RDX] = _EXECVE, at + 56, at, at + 16
    registers[_CALL], registers[_RIP] = -1, _LOADED_AT + program.index(_SYSCALL)
    libc.ptrace(_SET, REAPER_PID, None, registers)
    libc.ptrace(_DETACH, REAPER_PID, None, None)
    until = time.monotonic() + 5
    while read_proc(str(REAPER_PID), "exe") == program and time.monotonic() < until:
        time.sleep(0.001)
