"""Reaching into a directory tree that may be hostile, one name at a time and never through a link."""

import errno
import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple, Self

from blake3 import blake3

from tidepool.files.bundle import MAX_ENTRIES, MAX_PATH_BYTES, Entry, Extent, shown
from tidepool.model.errors import Code, TidepoolError

PAGE_BYTES = 4096
READ_BYTES = 1 << 20

_ZERO_PAGE = bytes(PAGE_BYTES)
_DIRECTORY = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
_FILE = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK  # opening a FIFO must not wait for a writer
_LISTABLE = stat.S_IRUSR | stat.S_IXUSR
_PACKED_TYPES = (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)


class Place(NamedTuple):
    """A path below a root. The root is trusted, and nothing below it is."""

    root: Path
    path: bytes


class Found(NamedTuple):
    place: Place
    status: os.stat_result


class Cursor:
    """Holds one directory open at a time, so depth costs no descriptors.

    With `force`, what the job made unreadable to its own user is opened up while it is read, and then put
    back. That is only for a tree in which nothing runs any more.
    """

    def __init__(self, *, force: bool = False) -> None:
        self._force = force and os.geteuid() != 0
        self._at: Place | None = None
        self._descriptor = -1
        self._mode_to_restore: int | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._leave()

    def directory(self, place: Place) -> int:
        """A descriptor that lasts until the cursor next moves."""
        if place == self._at:
            return self._descriptor
        at = self._at
        if at and at.root == place.root and place.path.startswith(at.path + b"/"):
            rest = place.path[len(at.path) + 1 :]
        else:
            self._leave()
            self._enter(os.fsencode(os.path.realpath(place.root)), None)
            rest = place.path
        for name in filter(None, rest.split(b"/")):
            self._enter(name, self._descriptor)
        self._at = place
        return self._descriptor

    def beside(self, place: Place) -> tuple[int, bytes]:
        """The directory that holds a place, and its name there."""
        parent, _, name = place.path.rpartition(b"/")
        return self.directory(Place(place.root, parent)), name

    @contextmanager
    def file(self, place: Place) -> Iterator[int]:
        directory, name = self.beside(place)
        descriptor, mode = self._open(name, directory, _FILE, stat.S_IRUSR)
        try:
            if mode is not None:
                os.fchmod(descriptor, mode)
            if not stat.S_ISREG(os.fstat(descriptor).st_mode):
                raise OSError(errno.EINVAL, "It is no longer a regular file")
            yield descriptor
        finally:
            os.close(descriptor)

    def link_target(self, place: Place) -> bytes:
        directory, name = self.beside(place)
        return os.readlink(name, dir_fd=directory)

    def _enter(self, name: bytes, parent: int | None) -> None:
        descriptor, mode = self._open(name, parent, _DIRECTORY, _LISTABLE)
        self._leave()
        self._descriptor, self._mode_to_restore = descriptor, mode

    def _open(self, name: bytes, parent: int | None, flags: int, needs: int) -> tuple[int, int | None]:
        original = None
        if self._force:
            mode = os.stat(name, dir_fd=parent, follow_symlinks=False).st_mode
            if mode & needs != needs and not stat.S_ISLNK(mode):
                original = stat.S_IMODE(mode)
                os.chmod(name, original | needs, dir_fd=parent)
        return os.open(name, flags, dir_fd=parent), original

    def _leave(self) -> None:
        if self._descriptor >= 0:
            if self._mode_to_restore is not None:
                os.fchmod(self._descriptor, self._mode_to_restore)
            os.close(self._descriptor)
        self._at, self._descriptor = None, -1


def walk(cursor: Cursor, root: Path) -> Iterator[Found]:
    """Every file, directory and link below the root, each after its directory. Other types are left out."""
    waiting, count = [b""], 0
    while waiting:
        parent = waiting.pop()
        with reading(Place(root, parent)):
            directory = cursor.directory(Place(root, parent))
            names = sorted(map(os.fsencode, os.listdir(directory)))
            count += len(names)
            if count > MAX_ENTRIES:
                raise too_large(f"there are more than {MAX_ENTRIES:,} files")
            statuses = [os.stat(name, dir_fd=directory, follow_symlinks=False) for name in names]
        for name, status in zip(names, statuses, strict=True):
            path = parent + b"/" + name if parent else name
            if len(path) > MAX_PATH_BYTES:
                raise too_large(f"the path {shown(path)} is longer than {MAX_PATH_BYTES} bytes")
            if stat.S_IFMT(status.st_mode) in _PACKED_TYPES:
                yield Found(Place(root, path), status)
            if stat.S_ISDIR(status.st_mode):
                waiting.append(path)


class Content(NamedTuple):
    """Equal for equal bytes, wherever the file system put the holes."""

    size: int
    extents: tuple[Extent, ...]
    content_hash: bytes

    def is_that_of(self, entry: Entry) -> bool:
        return self == (entry.size, entry.extents, entry.content_hash)


def scan(descriptor: int, take: Callable[[int, bytes], None] = lambda offset, run: None) -> Content:
    """Read a file once, and hand `take` each run of pages that are not all zeros."""
    size = os.fstat(descriptor).st_size
    extents: list[Extent] = []
    hasher = blake3()
    for offset, run in _runs(descriptor, size):
        take(offset, run)
        hasher.update(run)
        if extents and sum(extents[-1]) == offset:
            extents[-1] = (extents[-1][0], extents[-1][1] + len(run))
        else:
            extents.append((offset, len(run)))
    return Content(size, tuple(extents), hasher.digest())


def _runs(descriptor: int, size: int) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset < size:
        if size - offset > READ_BYTES:
            offset = min(_next_data(descriptor, offset, size), size)
        chunk = os.pread(descriptor, min(READ_BYTES, size - offset), offset)
        if not chunk:
            return
        start = 0
        for page in range(0, len(chunk), PAGE_BYTES):
            if chunk.startswith(_ZERO_PAGE, page):
                if start < page:
                    yield offset + start, chunk[start:page]
                start = page + PAGE_BYTES
        if start < len(chunk):
            yield offset + start, chunk[start:]
        offset += len(chunk)


def _next_data(descriptor: int, offset: int, size: int) -> int:
    try:
        found = os.lseek(descriptor, offset, os.SEEK_DATA)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
        found = size
    return max(offset, found - found % PAGE_BYTES)


@contextmanager
def reading(place: Place) -> Iterator[None]:
    """Turns trouble with a file into an error that names it."""
    try:
        yield
    except OSError as error:
        path = shown(os.path.join(os.fsencode(place.root), place.path))
        raise TidepoolError(Code.INVALID, f"Cannot read {path}: {error.strerror}.") from error


def too_large(why: str) -> TidepoolError:
    return TidepoolError(Code.TOO_LARGE, f"These files cannot be packed: {why}. Use fewer, or an archive.")
