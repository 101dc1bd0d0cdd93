"""The kernel's counters, and its trace events, whose fields a BPF program may read. Most need root."""

import ctypes
import os
import re
import struct
from contextlib import ExitStack

_PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}.get(os.uname().machine, -1)
_FSOPEN, _FSCONFIG, _FSMOUNT, _CREATE = 430, 431, 432, 6
_SOFTWARE, _TRACEPOINT, _CLOSE_ON_EXEC = 1, 2, 8
_TASK_CLOCK, _INHERIT, _EXCLUDE_KERNEL = 1, 2, 32  # which that clock ignores, but fewer rights then do
_libc = ctypes.CDLL(None, use_errno=True)


def mount_nowhere(kind: bytes) -> int:
    """The mount is in no folder, and goes with that descriptor."""
    with ExitStack() as stack:
        stack.callback(os.close, system := _call(_FSOPEN, kind, 1))
        _call(_FSCONFIG, system, _CREATE, None, None, 0)
        return _call(_FSMOUNT, system, 1, 0)


def describe(event: str) -> tuple[int, dict[str, int]]:
    """Its number and its fields' offsets."""
    with ExitStack() as stack:
        stack.callback(os.close, top := mount_nowhere(b"tracefs"))
        with open(os.open(f"events/{event}/format", os.O_RDONLY, dir_fd=top)) as file:
            text = file.read()
    fields = {name: int(at) for name, at in re.findall(r"(\w+)(?:\[\w+\])?;\soffset:(\d+)", text)}
    return int(text.partition("ID:")[2].split()[0]), fields


def open_event(number: int) -> int:
    """On one core, but a program that is attached to it runs on all."""
    attributes = struct.pack("2IQ48x", _TRACEPOINT, 64, number)
    return _call(_PERF_EVENT_OPEN, attributes, -1, min(os.sched_getaffinity(0)), -1, _CLOSE_ON_EXEC)


def open_clock() -> int:
    """It reads as the nanoseconds of CPU of this thread and all that it goes on to start, living or not."""
    attributes = struct.pack("2IQ24xQ16x", _SOFTWARE, 64, _TASK_CLOCK, _INHERIT | _EXCLUDE_KERNEL)
    return _call(_PERF_EVENT_OPEN, attributes, 0, -1, -1, _CLOSE_ON_EXEC)


def _call(*arguments: int | bytes | None) -> int:
    result: int = _libc.syscall(
        *(ctypes.c_long(each) if isinstance(each, int) else each for each in arguments)
    )
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
