"""The system calls that process 1 must know by number, and the seccomp filter that stops a job at some."""

import ctypes
import errno
import os
import signal
import struct

X86_64, I386 = ARCHITECTURES = 0xC000003E, 0x40000003  # as seccomp names them
_NUMBERS = {  # in a 64-bit program, and in a 32-bit one
    "epoll_pwait": (281, 319),
    "epoll_pwait2": (441, None),
    "epoll_wait": (232, 256),
    "getrandom": (318, 355),
    "io_uring_setup": (425, 425),
    "ioprio_set": (251, None),
    "keyctl": (250, None),
    "kill": (62, 37),
    "pidfd_send_signal": (424, 424),
    "prctl": (157, 172),
    "preadv2": (327, None),
    "pwritev2": (328, None),
    "read": (0, 3),
    "readv": (19, None),
    "recvfrom": (45, 371),
    "recvmsg": (47, 372),
    "seccomp": (317, None),
    "semop": (65, None),
    "semtimedop": (220, None),
    "sendfile": (40, 187),
    "sendfile64": (None, 239),
    "sendmsg": (46, 370),
    "sendto": (44, 369),
    "signalfd": (282, 321),
    "signalfd4": (289, 327),
    "sigpending": (127, 176),
    "sigqueue": (129, 178),
    "sigtimedwait": (128, 177),
    "sigtimedwait_time64": (None, 421),
    "socketcall": (None, 102),
    "tgkill": (234, 270),
    "tgsigqueue": (297, 335),
    "timer_create": (222, 259),
    "tkill": (200, 238),
    "write": (1, 4),
    "writev": (20, 146),
}
NAMES = {
    (architecture, number): name
    for name, numbers in _NUMBERS.items()
    for architecture, number in zip(ARCHITECTURES, numbers, strict=True)
    if number is not None
}

PR_SET_PDEATHSIG, PR_SET_DUMPABLE = 1, 4
_KILL: int = signal.SIGKILL
_SET_MODE_FILTER = 1
_SPEC_ALLOW = 4  # or kernels before 5.16 would slow the job with defences that it never had
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_NUMBER_AT, _ARCHITECTURE_AT, _ARGUMENTS_AT = 0, 4, 16
_ALLOW, _TRACE, _PRETEND, _REFUSE = 0x7FFF0000, 0x7FF00000, 0x50000, 0x50000 | errno.ENOSYS

# A call, the values that some of its arguments must have, and what then becomes of it.
_RULES: list[tuple[str, dict[int, int], int]] = [
    # These take a signal that is never delivered, so a tracer would not hear of it.
    *((name, {}, _TRACE) for name in ("sigtimedwait", "sigtimedwait_time64", "sigpending")),
    *((name, {}, _TRACE) for name in ("signalfd", "signalfd4")),
    # SIGKILL names no sender, so the job's own are noted as they are sent.
    *((name, {1: _KILL}, _TRACE) for name in ("kill", "tkill", "sigqueue", "pidfd_send_signal")),
    ("timer_create", {}, _TRACE),
    *((name, {2: _KILL}, _TRACE) for name in ("tgkill", "tgsigqueue")),
    ("prctl", {0: PR_SET_PDEATHSIG, 1: _KILL}, _TRACE),
    ("prctl", {0: PR_SET_DUMPABLE, 1: 0}, _PRETEND),  # it would hide the process's memory and descriptors
    ("io_uring_setup", {}, _REFUSE),  # it can read a signalfd with no system call
]

libc = ctypes.CDLL(None, use_errno=True)


def number_of(name: str, architecture: int) -> int:
    number = _NUMBERS[name][ARCHITECTURES.index(architecture)]
    assert number is not None
    return number


def call(name: str, *arguments: object) -> int:
    return int(libc.syscall(number_of(name, X86_64), *arguments))


def install_filter() -> None:
    """For this process and all its descendants. The kernel skips it for a call that no rule names."""
    code = b"".join(
        _rule(architecture, number, values, action)
        for (architecture, number), name in NAMES.items()
        for ruled, values, action in _RULES
        if ruled == name
    ) + _step(_RETURN, _ALLOW)
    steps = ctypes.create_string_buffer(code)
    program = struct.pack("HP", len(code) // 8, ctypes.addressof(steps))
    if call("seccomp", _SET_MODE_FILTER, _SPEC_ALLOW, program):
        raise OSError(ctypes.get_errno(), f"seccomp is refused: {os.strerror(ctypes.get_errno())}")


def _rule(architecture: int, number: int, values: dict[int, int], action: int) -> bytes:
    tests = [(_NUMBER_AT, number), (_ARCHITECTURE_AT, architecture)]
    tests += [(_ARGUMENTS_AT + 8 * index, value) for index, value in values.items()]
    if architecture == I386 and NAMES[architecture, number].startswith("signalfd"):
        action = _REFUSE  # the tracer cannot follow a 32-bit program's reads
    code = _step(_RETURN, action)
    for offset, value in reversed(tests):
        code = _step(_LOAD, offset) + _step(_JUMP_IF_EQUAL, value, otherwise_skip=len(code) // 8) + code
    return code


def _step(operation: int, operand: int, otherwise_skip: int = 0) -> bytes:
    return struct.pack("HBBI", operation, 0, otherwise_skip, operand)
