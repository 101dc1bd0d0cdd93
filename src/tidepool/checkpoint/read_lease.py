"""Keeps a file still while its job runs, by a Linux read lease.

The kernel grants one only if nobody has the file open or mapped for writing, and then makes whoever
opens it for writing wait. It takes the lease away after `fs.lease-break-time`, which `release` reports.
"""

import ctypes
import fcntl
import os
import signal
from enum import Enum

# ext4, XFS, Btrfs and tmpfs. On a stacked file system, such as overlayfs, a lease overlooks mappings.
_TRUSTED_FILE_SYSTEMS = (0xEF53, 0x58465342, 0x9123683E, 0x01021994)
_libc = ctypes.CDLL(None)


class Ending(Enum):
    UNNOTICED = "unnoticed"
    WAITED_FOR = "waited for"  # by a writer, which may now go on
    LOST = "lost"  # what was read under it is not to be trusted


def acquire(descriptor: int) -> bool:
    """The descriptor must be read-only. Closing it ends the lease."""
    status = (ctypes.c_ulong * 32)()  # a `struct statfs`, which begins with the type
    if _libc.fstatfs(descriptor, status) or status[0] not in _TRUSTED_FILE_SYSTEMS:
        return False
    try:
        # A waiting writer is announced by SIGIO, which kills, unless a harmless signal is named.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError:
        return False
    return True


def release(descriptor: int, size: int) -> Ending:
    # Opening with O_RDONLY | O_TRUNC empties a file without waiting, but nothing can then fill it again.
    whole = os.fstat(descriptor).st_size == size
    undisturbed = fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_RDLCK
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except BlockingIOError:  # there was none left to give up
        return Ending.LOST
    if not whole:
        return Ending.LOST
    return Ending.UNNOTICED if undisturbed else Ending.WAITED_FOR
