"""Fails a restored job that locks an open file whose mappings may have come back as another's.

Such a lock would end with its descriptors, though those mappings should hold it. `locks.py` lists the open
files that it could not ask about. Only a job that has some is watched. See journal/bugs/4201-locks-vanish.md.
"""

import fcntl
import os

from tidepool.drivers.sandbox.init import supervision
from tidepool.drivers.sandbox.init.procfs import status_of
from tidepool.drivers.sandbox.init.seccomp import (
    ALLOW,
    ARGUMENTS,
    IF_ANY_BIT,
    IF_EQUAL,
    LOAD,
    NATIVE,
    NOTIFY,
    step,
)
from tidepool.drivers.snapshot.init.borrowing import Borrowed
from tidepool.drivers.snapshot.init.job import Descriptor

_FLOCK, _FCNTL, _OFD_SETLK, _OFD_SETLKW = 73, 72, 37, 38
_MARK = 63  # as the signal of an open file. A regular one sends that only for a lease.
_SECOND_ARGUMENT = step(LOAD, ARGUMENTS + 8)
_IF_TAKEN = _SECOND_ARGUMENT + step(IF_ANY_BIT, fcntl.LOCK_SH | fcntl.LOCK_EX, 0, 1) + NOTIFY + ALLOW
_IF_OFD = (
    _SECOND_ARGUMENT + step(IF_EQUAL, _OFD_SETLK, 1) + step(IF_EQUAL, _OFD_SETLKW, 0, 1) + NOTIFY + ALLOW
)


def mark(descriptor: Descriptor) -> None:
    """The mark follows its open file through `dup` and `fork`, and holds no reference to it."""
    with Borrowed(descriptor) as ours:
        if not fcntl.fcntl(ours, fcntl.F_GETSIG):
            fcntl.fcntl(ours, fcntl.F_SETSIG, _MARK)


def is_marked(descriptor: Descriptor) -> bool:
    """One that the job has given a signal of its own counts too, as it could not be marked."""
    with Borrowed(descriptor) as ours:
        return not fcntl.fcntl(ours, fcntl.F_GETFL) & os.O_PATH and bool(fcntl.fcntl(ours, fcntl.F_GETSIG))


class LaterLocks:
    """Implements `seccomp.Watcher`."""

    def __init__(self) -> None:
        self.rules = {NATIVE: {_FLOCK: _IF_TAKEN, _FCNTL: _IF_OFD}}
        self.is_on = False  # not while the engine takes the job's own locks again

    def note(self, thread: int, number: int, arguments: "list[int]") -> None:
        try:
            descriptor = Descriptor(int(status_of(str(thread), b"Tgid") or 0), arguments[0] & 0xFFFFFFFF)
            if not (self.is_on and is_marked(descriptor)):
                return
        except OSError:  # the kernel will give the job the error that it deserves
            return
        supervision.end(
            f"unkept it locked {descriptor.target!a} after a restore that could not tie that open file "
            "to its mappings, so the lock might end too soon. "
            'Lock the file through a new descriptor, or use checkpoint = "exit" or a VM'
        )
