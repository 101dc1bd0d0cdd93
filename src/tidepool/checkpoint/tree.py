"""Moves about a job's directory without following a link, at any depth, whatever its modes."""

import os
import stat
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from itertools import islice
from pathlib import Path

from tidepool.checkpoint.errors import TooLarge

_DIRECTORY = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
_FILE = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK | os.O_NOCTTY
_READ_AND_SEARCH = stat.S_IRUSR | stat.S_IXUSR


def _open_granting(parent: int | None, name: bytes, flags: int, bits: int) -> tuple[int, int]:
    """Gives the owner `bits` and opens. Returns the descriptor, and the mode to put back."""
    handle = os.open(name, os.O_PATH | os.O_NOFOLLOW | (flags & os.O_DIRECTORY), dir_fd=parent)
    try:
        mode = os.fstat(handle).st_mode
        if not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)):
            raise OSError(f"{name!r} changed while it was being read")
        same_inode = f"/proc/self/fd/{handle}"  # chmod by name would follow a link swapped in for it
        if mode & bits != bits:
            os.chmod(same_inode, stat.S_IMODE(mode) | bits)
        return os.open(same_inode, flags & ~os.O_NOFOLLOW), stat.S_IMODE(mode)
    finally:
        os.close(handle)


def open_file(parent: int, name: bytes) -> int:
    try:
        return os.open(name, _FILE, dir_fd=parent)
    except PermissionError:
        descriptor, mode = _open_granting(parent, name, _FILE, stat.S_IRUSR)
        os.fchmod(descriptor, mode)
        return descriptor


class Cursor:
    """A place in a tree. It holds one descriptor at any depth, and has `bits` on the directories above it."""

    def __init__(self, top: Path, bits: int) -> None:
        self._bits = bits
        self.descriptor, mode = _open_granting(None, os.fsencode(top), _DIRECTORY, bits)
        self._path = [(os.fstat(self.descriptor), mode)]

    def enter(self, name: bytes) -> None:
        child, mode = _open_granting(self.descriptor, name, _DIRECTORY, self._bits)
        os.close(self.descriptor)
        self.descriptor = child
        self._path.append((os.fstat(child), mode))

    def leave(self, finish: Callable[[int], None] | None = None) -> None:
        """Goes up. `finish` gets the directory that was left; by default its mode is put back."""
        left = self.descriptor
        parent = os.open(b"..", _DIRECTORY, dir_fd=left) if len(self._path) > 1 else -1
        _, mode = self._path.pop()
        self.descriptor = parent
        try:
            if self._path and not os.path.samestat(os.fstat(parent), self._path[-1][0]):
                self._path.clear()
                os.close(parent)
                raise OSError("A directory was moved while it was being read")
            if finish:
                finish(left)
            elif mode & self._bits != self._bits:
                os.fchmod(left, mode)
        finally:
            os.close(left)

    def close(self) -> None:
        while self._path:
            self.leave()


def walk(top: Path, max_entries: int) -> Generator[tuple[int, int, bytes, os.stat_result], None, None]:
    """Yields the depth, parent's descriptor, name and status of every entry: parents first, then by name."""
    status = top.lstat()
    room = max_entries - 1
    with closing(Cursor(top, _READ_AND_SEARCH)) as cursor:

        def list_names() -> Iterator[bytes]:
            nonlocal room
            with os.scandir(cursor.descriptor) as scan:
                names = [os.fsencode(found.name) for found in islice(scan, room + 1)]
            room -= len(names)
            if room < 0:
                raise TooLarge(
                    f"The job's directory has more than {max_entries - 1:,} files. Pack or delete some."
                )
            return iter(sorted(names))

        yield 0, -1, b"", status
        pending = [list_names()]
        while pending:
            for name in pending[-1]:
                status = os.lstat(name, dir_fd=cursor.descriptor)
                yield len(pending), cursor.descriptor, name, status
                if stat.S_ISDIR(status.st_mode):
                    cursor.enter(name)
                    pending.append(list_names())
                    break
            else:
                pending.pop()
                cursor.leave()


def remove_tree(top: Path) -> None:
    """Removes a directory, if it is there, however deep or unreadable a job has made it."""
    if not os.path.lexists(top):
        return
    with closing(Cursor(top, stat.S_IRWXU)) as cursor:
        pending = [_remove_files(cursor.descriptor)]
        while pending[-1] or len(pending) > 1:
            if pending[-1]:
                cursor.enter(pending[-1][-1])
                pending.append(_remove_files(cursor.descriptor))
            else:
                pending.pop()
                cursor.leave()
                os.rmdir(pending[-1].pop(), dir_fd=cursor.descriptor)
    top.rmdir()


def _remove_files(directory: int) -> list[bytes]:
    """Returns the subdirectories, which are all that is left."""
    subdirectories = []
    with os.scandir(directory) as scan:
        for found in scan:
            if found.is_dir(follow_symlinks=False):
                subdirectories.append(os.fsencode(found.name))
            else:
                os.unlink(found.name, dir_fd=directory)
    return subdirectories
