"""Calls whose effects no snapshot could see or keep. They fail as on an older kernel."""

import errno

from tidepool.host.runtime.init.seccomp import ALLOW, ARGUMENTS, IF_EQUAL, LOAD, NATIVE, refusal, step

_MISSING = {
    "modify_ldt": 154,
    "add_key": 248,
    "request_key": 249,
    "keyctl": 250,
    "pkey_alloc": 330,
    "io_uring_setup": 425,
    "landlock_create_ruleset": 444,
    "memfd_secret": 447,
    "mseal": 462,
}
_SET_ATTRIBUTE = (188, 189, 190, 463)  # extended ones, which the next host's file system may not take
_MADVISE, _GUARD_INSTALL = 28, 102
_ARCH_PRCTL, _REQUEST_MORE_REGISTERS = 158, 0x1023


def _invalid_if(argument: int, value: int) -> bytes:
    return step(LOAD, ARGUMENTS + 8 * argument) + step(IF_EQUAL, value, 0, 1) + refusal(errno.EINVAL) + ALLOW


RULES = {
    NATIVE: dict.fromkeys(_MISSING.values(), refusal(errno.ENOSYS))
    | dict.fromkeys(_SET_ATTRIBUTE, refusal(errno.EOPNOTSUPP))
    | {_MADVISE: _invalid_if(2, _GUARD_INSTALL), _ARCH_PRCTL: _invalid_if(0, _REQUEST_MORE_REGISTERS)}
}
