"""What process 1 does with capabilities. It has them in the sandbox's user namespace alone."""

import ctypes
import os
import time

from tidepool.drivers.sandbox.init.seccomp import checked, libc
from tidepool.drivers.snapshot.init.job import write

DAC_OVERRIDE, DAC_READ_SEARCH = 1, 2  # for files that the job opened, and then locked against itself
SYS_NICE = 23  # for its timer slack. In a namespace, it raises no priority.
NET_ADMIN, NET_RAW, SYS_PTRACE, CHECKPOINT_RESTORE = 12, 13, 19, 40
FOR_ENGINE = sum(
    1 << each
    for each in (DAC_OVERRIDE, DAC_READ_SEARCH, SYS_NICE, NET_ADMIN, NET_RAW, SYS_PTRACE, CHECKPOINT_RESTORE)
)
CLOCKS = (time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME)
_NEW_TIME, _DETACH, _NO_SETUID_OR_EXEC = 0x80, 2, 10


def hide(mount: str) -> int:
    """Returns the only way left to it. Once it is detached, `..` leads nowhere either."""
    descriptor = os.open(mount, os.O_RDONLY)
    checked(libc.umount2(mount.encode(), _DETACH))
    return descriptor


def finish_sandbox() -> None:
    """For `--dev` or `--disable-userns`, bubblewrap would nest a user namespace that owns no pids."""
    options = b"newinstance,ptmxmode=0666,mode=620"
    checked(libc.mount(b"devpts", b"/dev/pts", b"devpts", ctypes.c_ulong(_NO_SETUID_OR_EXEC), options))
    write("/proc/sys/user/max_user_namespaces", 0)


def read_clocks() -> "list[int]":
    return [time.clock_gettime_ns(clock) for clock in CLOCKS]


def set_clocks(readings: "list[int]") -> None:
    """For this process, which must have one thread, and all that it starts."""
    # An offset counts from the machine's clock, and the agent may have one of its own.
    with open("/proc/self/timens_offsets", "rb") as file:
        own = [int(whole) * 10**9 + int(nano) for _, whole, nano in map(bytes.split, file)]
    offsets = [divmod(readings[at] - now + own[at], 10**9) for at, now in enumerate(read_clocks())]
    checked(libc.unshare(_NEW_TIME))
    lines = (f"{clock} {offsets[at][0]} {offsets[at][1]}\n" for at, clock in enumerate(CLOCKS))
    write("/proc/self/timens_offsets", "".join(lines))
    with open("/proc/self/ns/time_for_children", "rb", buffering=0) as namespace:
        checked(libc.setns(namespace.fileno(), _NEW_TIME))
