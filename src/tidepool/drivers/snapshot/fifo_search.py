"""Finds a job's FIFOs, by a path or among all its files."""

import ctypes
import errno
import glob
import os
import re
import stat
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from tidepool.drivers.sandbox.init import wires, work
from tidepool.model.job_paths import SCRATCH, WORK

_EMPTY_PATH, _INODE_AND_BIRTH = 0x1000, 0x900
_OPENAT2, _RESOLVE_IN_ROOT = 437, 0x10
_STREAMS = {b"/dev/stdin": b"/dev/fd/0", b"/dev/stdout": b"/dev/fd/1", b"/dev/stderr": b"/dev/fd/2"}
_libc = ctypes.CDLL(None, use_errno=True)


class Fifo(NamedTuple):
    device: int
    inode: int
    born: bytes  # since a new file may get a deleted one's inode

    @staticmethod
    def of(descriptor: int) -> "Fifo":
        status = ctypes.create_string_buffer(256)
        if _libc.statx(descriptor, b"", _EMPTY_PATH, _INODE_AND_BIRTH, status):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        device = os.makedev(*struct.unpack_from("2I", status, 136))
        return Fifo(device, struct.unpack_from("Q", status, 32)[0], status.raw[80:92])


@contextmanager
def handle(thread: int, path: bytes) -> Iterator[int | None]:
    """An `O_PATH` descriptor of the FIFO that the thread would find by that absolute path, if any."""
    try:
        found = _look_up(thread, _STREAMS.get(path, path))
    except (FileNotFoundError, NotADirectoryError):
        yield None
        return
    try:
        yield found if stat.S_ISFIFO(os.fstat(found).st_mode) else None
    finally:
        os.close(found)


def at(thread: int, path: bytes) -> Fifo | None:
    with handle(thread, path) as found:
        return None if found is None else Fifo.of(found)


def path_of(thread: int, fifo: Fifo | None) -> bytes:
    """In the sandbox. Empty if it has none."""
    return next((path for path in all_paths(thread) if at(thread, path) == fifo), b"") if fifo else b""


def all_paths(thread: int) -> Iterator[bytes]:
    """Of the FIFOs in the folders that the thread's job can write."""
    root = b"/proc/%d/root" % thread
    pending = _tops(root)
    skipped = {*pending, *wires.mounted(f"/proc/{thread}")}  # one top may lie in another
    while pending:
        with os.scandir(root + pending.pop()) as entries:
            for entry in (each for each in entries if each.path[len(root) :] not in skipped):
                if entry.is_dir(follow_symlinks=False):
                    pending.append(entry.path[len(root) :])
                elif not entry.is_file(follow_symlinks=False) and stat.S_ISFIFO(os.lstat(entry).st_mode):
                    yield entry.path[len(root) :]


def _look_up(thread: int, path: bytes) -> int:
    if own := re.fullmatch(rb"/(?:dev|proc/self|proc/thread-self)/fd/(\d+)", path):
        return os.open(b"/proc/%d/fd/%s" % (thread, own[1]), os.O_PATH)
    if re.fullmatch(rb"/proc/\d+/fd/\d+", path):
        return os.open(b"/proc/%d/root%s" % (thread, path), os.O_PATH)
    root = os.open(f"/proc/{thread}/root", os.O_PATH)
    how = (ctypes.c_uint64 * 3)(os.O_PATH | os.O_CLOEXEC, 0, _RESOLVE_IN_ROOT)
    try:
        while (found := _libc.syscall(_OPENAT2, root, path, how, ctypes.c_size_t(ctypes.sizeof(how)))) < 0:
            if ctypes.get_errno() != errno.EAGAIN:  # as when anything on the host is renamed during a ".."
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), os.fsdecode(path))
        return int(found)
    finally:
        os.close(root)


def _tops(root: bytes) -> list[bytes]:
    links = glob.glob(root + work.LINK.encode() + b"*")
    own = [os.fsdecode(os.readlink(link)) for link in links] or [WORK]
    return [os.fsencode(top.rstrip("/")) for top in (*own, *SCRATCH)]
