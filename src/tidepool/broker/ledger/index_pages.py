"""SQLite writes its index through a mapping. On a full btrfs disk that is a SIGBUS after each snapshot."""

import ctypes
import errno
import os
import shutil
import sqlite3
from contextlib import suppress
from pathlib import Path

NEARLY_FULL_BYTES = 256 << 20
_MADV_POPULATE_WRITE = 23  # since Linux 5.14
_libc = ctypes.CDLL(None, use_errno=True)


def require_writable_index(ledger: Path) -> None:
    """Has the kernel find room for the mapped pages now, when a failure is only an error."""
    with suppress(OSError):  # a folder that is gone is for the scrub to find
        if shutil.disk_usage(ledger.parent).free > NEARLY_FULL_BYTES:
            return
    name = os.fsencode(ledger.resolve())
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        if line.endswith(b"-shm") and name in line:
            start, end = (int(each, 16) for each in line.split()[0].split(b"-"))
            failed = _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_POPULATE_WRITE)
            if failed and ctypes.get_errno() == errno.EFAULT:
                error = sqlite3.OperationalError("database or disk is full")
                error.sqlite_errorcode = sqlite3.SQLITE_FULL
                raise error
