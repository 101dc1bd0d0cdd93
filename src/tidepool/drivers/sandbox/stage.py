"""For an agent that is root: once bubblewrap has dropped that, it cannot reach under a 0700 folder."""

import ctypes
import os
import stat
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tidepool.checkpoint import tree

STAGE = Path("/mnt")
_NEW_MOUNTS = 0x20000
_BIND, _RECURSIVE, _SLAVE = 0x1000, 0x4000, 0x80000
_DETACH, _NO_FOLLOW = 2, 8
_libc = ctypes.CDLL(None, use_errno=True)


def make(scratch: Path, shown: dict[str, Path], needed: Iterable[str | Path]) -> int:
    """A mount namespace in which `STAGE` is the scratch folder, with more shown under it by those names.

    Of the machine's own mounts it keeps only what those and the `needed` paths take.
    """
    with ThreadPoolExecutor(1) as thread:  # which leaves the agent's own namespace, and then ends
        return thread.submit(_enter, scratch, shown, needed).result()


def _enter(scratch: Path, shown: dict[str, Path], needed: Iterable[str | Path]) -> int:
    _require(_libc.unshare(_NEW_MOUNTS))
    _mount(Path("/"), Path("/"), _RECURSIVE | _SLAVE)
    _detach_all_but([scratch, *shown.values(), *needed])
    for name, source in shown.items():
        (scratch / name).mkdir(exist_ok=True) if source.is_dir() else (scratch / name).touch()
        _mount(source, scratch / name, _BIND)
    _mount(scratch, STAGE, _RECURSIVE | _BIND)
    return os.open("/proc/thread-self/ns/mnt", os.O_RDONLY)


def _detach_all_but(needed: list[str | Path]) -> None:
    """A drive that is still mounted here is not written out when its owner unmounts it."""
    kept = {os.fsencode(each) + b"/" for path in needed for each in (path, os.path.realpath(path))}
    for point in _mount_points():
        if not any(each.startswith(point) or point.startswith(each) for each in kept):
            # It may have gone with its parent. One that is locked still follows the machine's own.
            _libc.umount2(point[:-1], _DETACH | _NO_FOLLOW)


def _mount_points() -> list[bytes]:
    """Each ends in a slash, and comes before those under it."""
    with open("/proc/thread-self/mountinfo", "rb") as file:
        points = [line.split(b" ")[4].decode("unicode_escape").encode("latin-1") for line in file]
    return sorted(point.rstrip(b"/") + b"/" for point in points)


def _mount(source: Path, target: Path, flags: int) -> None:
    _require(_libc.mount(bytes(source), bytes(target), None, ctypes.c_ulong(flags), None))


def _require(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), f"cannot make its mounts: {os.strerror(ctypes.get_errno())}")


def hand_over(root: Path, user: int) -> None:
    """Gives a tree that no job is using to another user, with its modes unchanged."""
    for depth, parent, name, status in tree.walk(root, sys.maxsize):  # which reaches any depth
        if (status.st_uid, status.st_gid) == (user, user):
            continue
        path, directory = (name, parent) if depth else (os.fsencode(root), None)
        os.chown(path, user, user, dir_fd=directory, follow_symlinks=False)
        if status.st_mode & (stat.S_ISUID | stat.S_ISGID):  # chown clears these
            os.chmod(path, stat.S_IMODE(status.st_mode), dir_fd=directory)
