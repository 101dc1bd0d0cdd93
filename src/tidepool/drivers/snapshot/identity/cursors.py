"""A half-read listing on tmpfs before Linux 6.6.

Its position only counts the names read so far, and the kernel keeps the true place by itself. The two part
once a name is removed or added, so this makes them agree again.
"""

import ctypes
import os

from tidepool.drivers.sandbox.init.seccomp import checked, libc
from tidepool.drivers.snapshot.init.job import Descriptor

_GETDENTS, _PIDFD_GETFD = 217, 438
_TMPFS, _RAMFS = 0x01021994, 0x858458F6
_NAME = 19  # its offset in an entry


def settle(descriptor: Descriptor) -> None:
    buffer = ctypes.create_string_buffer(512)
    checked(libc.statfs(descriptor.path.encode(), buffer))
    is_old = tuple(map(int, os.uname().release.replace("-", ".").split(".")[:2])) < (6, 6)
    kind = ctypes.c_long.from_buffer(buffer).value
    if (
        kind not in (_RAMFS, _TMPFS * is_old)
        or int(descriptor.info["pos"]) <= 2
        or not descriptor.status.st_nlink
    ):
        return
    names = os.listdir(descriptor.path.encode())
    process = os.pidfd_open(descriptor.pid)
    try:
        folder = checked(libc.syscall(_PIDFD_GETFD, process, descriptor.number, 0))
    finally:
        os.close(process)
    try:
        has_more = checked(libc.syscall(_GETDENTS, folder, buffer, len(buffer)))
        passed = names.index(buffer.raw[_NAME:].partition(b"\0")[0]) if has_more else len(names)
        os.lseek(folder, 0, os.SEEK_SET)
        os.lseek(folder, 2 + passed, os.SEEK_SET)
    finally:
        os.close(folder)
