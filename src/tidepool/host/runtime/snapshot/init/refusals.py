"""Calls whose effects no snapshot could see or keep. They fail as on an older kernel.

So does whatever is newer than the calls and options that were considered here.
"""

import ctypes
import errno
import fcntl
import struct

from tidepool.host.runtime.init.seccomp import (
    ALLOW,
    ARCHITECTURE,
    ARGUMENTS,
    IF_ABOVE,
    IF_EQUAL,
    LOAD,
    NATIVE,
    NUMBER,
    libc,
    refusal,
    step,
)
from tidepool.host.runtime.snapshot.init.privileges import checked

_MISSING = {
    "modify_ldt": 154,
    "add_key": 248,
    "request_key": 249,
    "keyctl": 250,
    "pkey_alloc": 330,
    "io_uring_setup": 425,
    "landlock_create_ruleset": 444,
    "memfd_secret": 447,
    "map_shadow_stack": 453,
    "lsm_set_self_attr": 460,
    "mseal": 462,
}
_LAST_CALL = 468
_SET_ATTRIBUTE = (188, 189, 190, 463)  # extended ones, which the next host's file system may not take
_MADVISE, _LAST_ADVICE = 28, 25
_FCNTL = 72
_PRCTL, _SET_TSC, _LAST_OPTION = 157, 26, 58
_LATER_OPTIONS = {"TIMER_CREATE_RESTORE_IDS": 77, "GET_AUXV": 0x41555856, "SET_VMA": 0x53564D41}
_ARCH_PRCTL, _SET_CPUID, _REQUEST_MORE_REGISTERS, _MAP_VDSO = 158, 0x1012, 0x1023, 0x2003
_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW = 317, 1, 4
_INVALID = refusal(errno.EINVAL)


def _if(value: int, rule: bytes, test: int = IF_EQUAL) -> bytes:
    return step(test, value, 0, len(rule) // 8) + rule


def _options(argument: int, refused: "list[int]", last: int, later: "tuple[int, ...]" = ()) -> bytes:
    cases = [*(_if(each, _INVALID) for each in refused), *(_if(each, ALLOW) for each in later)]
    return step(LOAD, ARGUMENTS + 8 * argument) + b"".join(cases) + _if(last, _INVALID, IF_ABOVE) + ALLOW


def install() -> None:
    """For this process, which must have one thread, and all that it starts."""
    rules = {
        _MADVISE: _options(2, [], _LAST_ADVICE),
        _FCNTL: _options(1, [fcntl.F_SETLEASE, fcntl.F_NOTIFY], fcntl.F_GET_SEALS),
        _PRCTL: _options(0, [_SET_TSC], _LAST_OPTION, tuple(_LATER_OPTIONS.values())),
        _ARCH_PRCTL: _options(0, [_SET_CPUID, _REQUEST_MORE_REGISTERS], _MAP_VDSO),
        **dict.fromkeys(_MISSING.values(), refusal(errno.ENOSYS)),
        **dict.fromkeys(_SET_ATTRIBUTE, refusal(errno.EOPNOTSUPP)),
    }
    native = step(LOAD, NUMBER) + b"".join(_if(*rule) for rule in rules.items())
    native += _if(_LAST_CALL, refusal(errno.ENOSYS), IF_ABOVE) + ALLOW
    steps = ctypes.create_string_buffer(code := step(LOAD, ARCHITECTURE) + _if(NATIVE, native) + ALLOW)
    program = struct.pack("HP", len(code) // 8, ctypes.addressof(steps))
    checked(libc.syscall(_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW, program))
