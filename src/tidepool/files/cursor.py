"""Moves about a directory tree that may be hostile: a name at a time, never through a link, at any depth."""

import errno
import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from tidepool.files.locked import Opener
from tidepool.files.system import disk

READ_AND_SEARCH = stat.S_IRUSR | stat.S_IXUSR
_DIRECTORY = os.O_RDONLY | disk.O_DIRECTORY | disk.O_NOFOLLOW
# Opening a FIFO must not wait for a writer.
_FILE = os.O_RDONLY | disk.O_NOFOLLOW | disk.O_NONBLOCK | disk.O_NOCTTY


class Place(NamedTuple):
    """A path below a root. The root is trusted, and nothing below it is."""

    root: Path
    path: bytes


class Cursor:
    """Holds one directory open, so depth costs no descriptors. Move it by `enter` and `leave`, or by place.

    It gives the owner `bits` on the directories that it is in, and puts their modes back as it leaves. With
    `force`, it takes what it needs to read anything. Both are only for a tree in which nothing runs.
    An `opener` spares the modes, so names must be looked up through it.
    """

    def __init__(
        self, top: Path | None = None, bits: int = 0, *, force: bool = False, opener: Opener | None = None
    ) -> None:
        self.descriptor, self._opener = -1, opener
        self._bits = bits | (READ_AND_SEARCH if force and os.geteuid() != 0 else 0)
        self._trail: list[tuple[os.stat_result, int]] = []  # each directory that it is in, and its own mode
        self._at: Place | None = None
        if top:
            self.enter(os.fsencode(top))

    def __enter__(self) -> "Cursor":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def enter(self, name: bytes) -> None:
        self._at, parent = None, self.descriptor if self._trail else None
        if (spared := self._spare(parent, name)) is not None:
            child, mode = spared, self._bits
        elif self._bits:
            child, mode = _open_granting(parent, name, _DIRECTORY, self._bits)
        else:
            child, mode = disk.open(name, _DIRECTORY, dir_fd=parent), 0
        if parent is not None:
            os.close(parent)
        self.descriptor = child
        self._trail.append((disk.fstat(child), mode))

    def leave(self, finish: Callable[[int], None] | None = None) -> None:
        """Goes up. `finish` gets the directory that was left; by default its mode is put back."""
        self._at, left = None, self.descriptor
        self.descriptor = (
            (
                (self._opener and self._opener.open(left, b"..", _DIRECTORY))
                or disk.open(b"..", _DIRECTORY, dir_fd=left)
            )
            if len(self._trail) > 1
            else -1
        )
        _, mode = self._trail.pop()
        try:
            if self._trail and not os.path.samestat(disk.fstat(self.descriptor), self._trail[-1][0]):
                self._let_go()
                raise OSError(errno.EINVAL, "A directory was moved while it was being read")
            if finish:
                finish(left)
            elif mode & self._bits != self._bits:
                disk.fchmod(left, mode)
        finally:
            os.close(left)

    def close(self) -> None:
        while self._bits and self._trail:
            self.leave()
        self._let_go()

    def directory(self, place: Place) -> int:
        """A descriptor that lasts until the cursor next moves."""
        at = self._at
        if at and at.root == place.root and (place.path + b"/").startswith(at.path + b"/"):
            rest = place.path[len(at.path) :]
        else:
            self.close()
            self.enter(os.fsencode(os.path.realpath(place.root)))
            rest = place.path
        for name in filter(None, rest.split(b"/")):
            self.enter(name)
        self._at = place
        return self.descriptor

    def beside(self, place: Place) -> tuple[int, bytes]:
        """The directory that holds a place, and its name there."""
        parent, _, name = place.path.rpartition(b"/")
        return self.directory(Place(place.root, parent)), name

    @contextmanager
    def file(self, place: Place) -> Iterator[int]:
        descriptor = open_file(*self.beside(place), force=bool(self._bits))
        try:
            if not stat.S_ISREG(disk.fstat(descriptor).st_mode):
                raise OSError(errno.EINVAL, "It is no longer a regular file")
            yield descriptor
        finally:
            os.close(descriptor)

    def link_target(self, place: Place) -> bytes:
        directory, name = self.beside(place)
        return disk.readlink(name, dir_fd=directory)

    def _spare(self, parent: int | None, name: bytes) -> int | None:
        if not self._opener or self._opener.status(parent, name).st_mode & self._bits == self._bits:
            return None
        with self._opener.handle(parent, name) as handle:
            return self._opener.open(handle, b".", _DIRECTORY)  # which shows that it can search there

    def _let_go(self) -> None:
        if self._trail:
            os.close(self.descriptor)
        self.descriptor, self._trail, self._at = -1, [], None


def open_file(parent: int, name: bytes, force: bool, opener: Opener | None = None) -> int:
    try:
        return disk.open(name, _FILE, dir_fd=parent)
    except PermissionError:
        if not force:
            raise
    if opener and (spared := opener.open(parent, name, _FILE)) is not None:
        return spared
    descriptor, mode = _open_granting(parent, name, _FILE, stat.S_IRUSR)
    disk.fchmod(descriptor, mode)
    return descriptor


def set_attributes(descriptor: int, mode: int, mtime_ns: int) -> None:
    disk.utime(descriptor, ns=(mtime_ns, mtime_ns))
    disk.fchmod(descriptor, mode)


def _open_granting(parent: int | None, name: bytes, flags: int, bits: int) -> tuple[int, int]:
    """Gives the owner `bits` and opens. Returns the descriptor, and the mode to put back."""
    handle = os.open(name, os.O_PATH | os.O_NOFOLLOW | (flags & os.O_DIRECTORY), dir_fd=parent)
    try:
        mode = os.fstat(handle).st_mode
        if not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)):
            raise OSError(errno.EINVAL, f"{name!r} changed while it was being read")
        same_inode = f"/proc/self/fd/{handle}"  # chmod by name would follow a link swapped in for it
        if mode & bits != bits:
            os.chmod(same_inode, stat.S_IMODE(mode) | bits)
        return os.open(same_inode, flags & ~os.O_NOFOLLOW), stat.S_IMODE(mode)
    finally:
        os.close(handle)
