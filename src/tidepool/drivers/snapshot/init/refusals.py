"""Calls whose effects no snapshot could see or keep. They fail as on an older kernel.

So does whatever is newer than the calls and options that were considered here.
"""

import ctypes
import errno
import fcntl
import struct

from tidepool.drivers.sandbox.init.seccomp import (
    ALLOW,
    ARCHITECTURE,
    ARGUMENTS,
    IF_ABOVE,
    IF_EQUAL,
    IGNORE,
    LOAD,
    NATIVE,
    NUMBER,
    checked,
    libc,
    refusal,
    step,
)
from tidepool.drivers.snapshot.init.socket_options import HINTS, KEPT, OTHERS

_MISSING = {
    "modify_ldt": 154,
    "add_key": 248,
    "request_key": 249,
    "keyctl": 250,
    "userfaultfd": 323,
    "pkey_alloc": 330,
    "io_uring_setup": 425,
    "landlock_create_ruleset": 444,
    "memfd_secret": 447,
    "map_shadow_stack": 453,
    "lsm_set_self_attr": 460,
    "mseal": 462,
}
_LAST_CALL = 468
_SKIPPED = 0xFFFF_FFFF  # by a tracer, whose registers a refusal would overwrite
_STATS = (4, 6, 5, 332, 262)  # first, since after a restore the kernel runs the filter for them
_MADVISE, _LAST_ADVICE = 28, 25
_SET_MEMORY_POLICY = (237, 238, 450)  # they do nothing, since the next host has other NUMA nodes
_GETGROUPS = 115  # it finds none, since the agent's have no numbers here, and the next has others
_FCNTL, _SETSOCKOPT = 72, 54
_IOCTL, _PAGEMAP_SCAN = 16, 0xC0606610
_SOCKET, _MULTIPATH_TCP = 41, 262  # which Go tries first for every listener
_PRCTL, _SET_TSC, _LAST_OPTION = 157, 26, 58
_LATER_OPTIONS = {
    "TIMER_CREATE_RESTORE_IDS": 77,
    "GET_AUXV": 0x41555856,
    "SET_VMA": 0x53564D41,
    "SET_PTRACER": 0x59616D61,
}
_ARCH_PRCTL, _SET_CPUID, _REQUEST_MORE_REGISTERS, _MAP_VDSO = 158, 0x1012, 0x1023, 0x2003
_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW = 317, 1, 4
_INVALID = refusal(errno.EINVAL)


def _if(value: int, rule: bytes, test: int = IF_EQUAL) -> bytes:
    return step(test, value, 0, len(rule) // 8) + rule


def _options(argument: int, refused: "list[int]", last: int, later: "tuple[int, ...]" = ()) -> bytes:
    cases = [*(_if(each, _INVALID) for each in refused), *(_if(each, ALLOW) for each in later)]
    return step(LOAD, ARGUMENTS + 8 * argument) + b"".join(cases) + _if(last, _INVALID, IF_ABOVE) + ALLOW


def _if_any(values: "tuple[int, ...]", verdict: bytes) -> bytes:
    tests = [step(IF_EQUAL, value, later, not later) for later, value in enumerate(values)]
    return b"".join(reversed(tests)) + verdict * bool(values)


def _socket_options() -> bytes:
    code = step(LOAD, ARGUMENTS + 8)
    for level, kept in KEPT.items():
        known = _if_any(kept + OTHERS.get(level, ()), ALLOW) + _if_any(HINTS.get(level, ()), IGNORE)
        code += _if(level, step(LOAD, ARGUMENTS + 16) + known + refusal(errno.ENOPROTOOPT))
    return code + ALLOW


def code() -> bytes:
    rules = {
        _IOCTL: step(LOAD, ARGUMENTS + 8) + _if(_PAGEMAP_SCAN, refusal(errno.ENOTTY)) + ALLOW,
        _MADVISE: _options(2, [], _LAST_ADVICE),
        _FCNTL: _options(1, [fcntl.F_SETLEASE, fcntl.F_NOTIFY], fcntl.F_GET_SEALS),
        _PRCTL: _options(0, [_SET_TSC], _LAST_OPTION, tuple(_LATER_OPTIONS.values())),
        _ARCH_PRCTL: _options(0, [_SET_CPUID, _REQUEST_MORE_REGISTERS], _MAP_VDSO),
        **dict.fromkeys(_MISSING.values(), refusal(errno.ENOSYS)),
        **dict.fromkeys(_SET_MEMORY_POLICY, IGNORE),
        _GETGROUPS: IGNORE,
        _SOCKET: step(LOAD, ARGUMENTS + 16) + _if(_MULTIPATH_TCP, refusal(errno.EPROTONOSUPPORT)) + ALLOW,
        _SETSOCKOPT: _socket_options(),
    }
    native = step(LOAD, NUMBER) + _if_any(_STATS, ALLOW) + b"".join(_if(*rule) for rule in rules.items())
    native += _if(_SKIPPED, ALLOW) + _if(_LAST_CALL, refusal(errno.ENOSYS), IF_ABOVE) + ALLOW
    return step(LOAD, ARCHITECTURE) + step(IF_EQUAL, NATIVE, 1) + ALLOW + native


def install() -> None:
    """For this thread and all that it starts."""
    steps = ctypes.create_string_buffer(whole := code())
    program = struct.pack("HP", len(whole) // 8, ctypes.addressof(steps))
    checked(libc.syscall(_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW, program))
