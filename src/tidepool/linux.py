"""Parts of Linux that `os`, `signal` and `socket` lack in a Python built for old systems, as conda's is."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)

# These have the same numbers on every architecture.
_PIDFD_SEND_SIGNAL = 424
_PIDFD_OPEN = 434
_PIDFD_GETFD = 438
_MFD_CLOEXEC = 1
_CAPABILITY_VERSION = 0x20080522

_KCMP, _KCMP_VM = {"x86_64": 312, "aarch64": 272}, 1


def pidfd_open(pid: int) -> int:
    return _call("syscall", _PIDFD_OPEN, pid, 0)


def pidfd_send_signal(pidfd: int, number: int) -> None:
    _call("syscall", _PIDFD_SEND_SIGNAL, pidfd, number, None, 0)


def pidfd_getfd(pidfd: int, number: int) -> int:
    return _call("syscall", _PIDFD_GETFD, pidfd, number, 0)


def share_memory(one: int, other: int) -> bool:
    """Whether two threads have one address space, as after `vfork`."""
    return not _call("syscall", _KCMP[os.uname().machine], one, other, _KCMP_VM, 0, 0)


def memfd_create(name: str) -> int:
    return _call("memfd_create", os.fsencode(name), _MFD_CLOEXEC)


def sync_file_system(directory: "os.PathLike[str]") -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        syncfs(descriptor)
    finally:
        os.close(descriptor)


def syncfs(descriptor: int) -> None:
    """From Linux 5.8 it fails if any write there has, since the descriptor was opened."""
    _call("syncfs", descriptor)


def drop_capabilities(mask: int) -> None:
    """For good, from this thread and all that it starts."""
    import ctypes

    header, sets = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    _call("capget", ctypes.addressof(header), ctypes.addressof(sets))
    for place in range(6):  # the low halves of three sets, and then the high ones
        sets[place] &= ~(mask >> 32 * (place // 3))
    _call("capset", ctypes.addressof(header), ctypes.addressof(sets))


@contextmanager
def making_files_as(user: int, group: int) -> Iterator[None]:
    """For root, in this thread and those that it starts. It keeps its own access to every file."""
    import ctypes

    header, sets = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    _call("capget", ctypes.addressof(header), ctypes.addressof(sets))
    try:
        _call("setfsgid", group)
        _call("setfsuid", user)
        _call("capset", ctypes.addressof(header), ctypes.addressof(sets))
        yield
    finally:
        _libc().setfsuid(os.geteuid())  # each returns the former id, which may look like an error
        _libc().setfsgid(os.getegid())


def inotify_init() -> int:
    return _call("inotify_init1", os.O_NONBLOCK | os.O_CLOEXEC)


def inotify_add_watch(inotify: int, path: bytes, mask: int) -> int:
    return _call("inotify_add_watch", inotify, path, mask)


def current_cpu() -> int:
    return _call("sched_getcpu")


def _call(function: str, *arguments: int | bytes | None) -> int:
    import ctypes  # not at the top, since a researcher's commands need only the constant

    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    result: int = getattr(_libc(), function)(*words)
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


@cache
def _libc() -> Any:
    import ctypes

    return ctypes.CDLL(None, use_errno=True)
