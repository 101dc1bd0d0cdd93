"""Whether anybody waits in a FIFO's `open`. Opening its other end would tell, but would end the wait.

An `open` for neither reading nor writing fails and changes nothing. First, though, Linux makes the FIFO a
pipe unless it has one, which takes time. That is no proof, so it serves only to decline a snapshot.
"""

import ctypes
import glob
import os
import stat
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import median

_SHARE = 0.7  # of the time that a new pipe takes. A FIFO's file system adds some of its own.
_NEITHER_WAY, _TRIES = 3, 300
_libc = ctypes.PyDLL(None)


def seems_awaited(root: bytes, path: bytes) -> bool:
    fifo = os.open(root + path, os.O_PATH | os.O_NOFOLLOW)
    try:
        is_fifo = stat.S_ISFIFO(os.fstat(fifo).st_mode)
        return is_fifo and not _is_open(root, b"/proc/self/fd/%d" % fifo) and seems_in_use(fifo)
    finally:
        os.close(fifo)


def seems_in_use(handle: int) -> bool:
    """Whether that FIFO is open or awaited."""
    with ExitStack() as stack:

        def kept(descriptor: int) -> bytes:
            stack.callback(os.close, descriptor)
            return b"/proc/self/fd/%d" % descriptor

        fifo = b"/proc/self/fd/%d" % handle
        (used, _), ends = map(kept, os.pipe()), os.pipe()
        with open(ends[0], "rb"), open(ends[1], "wb"):
            unused = kept(os.open(f"/proc/self/fd/{ends[0]}", os.O_PATH))
        rounds = [[_time_to_fail(each) for each in (fifo, used, unused)] for _ in range(_TRIES)]
    making = median(new - old for _, old, new in rounds)
    return median(its - old for its, old, _ in rounds) < _SHARE * making


def is_told_rightly(folder: Path) -> bool:
    """Whether times can be trusted on this host, by a trial on a FIFO of our own in that folder."""
    with suppress(OSError), tempfile.TemporaryDirectory(dir=folder) as own, ExitStack() as stack:
        os.mkfifo(path := f"{own}/fifo")
        stack.callback(os.close, handle := os.open(path, os.O_PATH))
        is_told_unused = not seems_in_use(handle)
        stack.callback(os.close, os.open(path, os.O_RDWR))
        return is_told_unused and seems_in_use(handle)
    return False


def _is_open(root: bytes, fifo: bytes) -> bool:
    for each in glob.iglob(root + b"/proc/[0-9]*/fd/*"):
        with suppress(OSError):
            if os.path.samefile(each, fifo):
                return True
    return False


def _time_to_fail(path: bytes) -> int:
    _libc.open(path, _NEITHER_WAY)  # or its time would depend on which kind came before
    began = time.perf_counter_ns()
    _libc.open(path, _NEITHER_WAY)
    return time.perf_counter_ns() - began
