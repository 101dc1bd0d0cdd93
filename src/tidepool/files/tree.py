"""Lists a directory tree that may be hostile, and reads its files, for packing."""

import errno
import os
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from tidepool.files.bundle import MAX_ENTRIES, MAX_PATH_BYTES, Entry, Extent, shown
from tidepool.files.cursor import Cursor, Place
from tidepool.files.system import disk
from tidepool.model.errors import Code, TidepoolError

PAGE_BYTES = 4096
READ_BYTES = 1 << 20

_ZERO_PAGE = bytes(PAGE_BYTES)
_PACKED_TYPES = (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)


class Found(NamedTuple):
    place: Place
    status: os.stat_result


def walk(cursor: Cursor, root: Path, *, fifos: bool = False) -> Iterator[Found]:
    """Every file, directory and link below the root, each after its directory. Other types are left out."""
    waiting, count = [b""], 0
    while waiting:
        parent = waiting.pop()
        with reading(Place(root, parent)):
            directory = cursor.directory(Place(root, parent))
            names = sorted(map(os.fsencode, disk.listdir(directory)))
            count += len(names)
            if count > MAX_ENTRIES:
                raise too_large(f"there are more than {MAX_ENTRIES:,} files")
            statuses = [disk.stat(name, dir_fd=directory, follow_symlinks=False) for name in names]
        for name, status in zip(names, statuses, strict=True):
            path = parent + b"/" + name if parent else name
            if len(path) > MAX_PATH_BYTES:
                raise too_large(f"the path {shown(path)} is longer than {MAX_PATH_BYTES} bytes")
            if stat.S_IFMT(status.st_mode) in _PACKED_TYPES or (fifos and stat.S_ISFIFO(status.st_mode)):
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
    return Content(size, *scan_chunks(_chunks(descriptor, size), take))


def scan_chunks(
    chunks: Iterable[tuple[int, bytes]], take: Callable[[int, bytes], None]
) -> tuple[tuple[Extent, ...], bytes]:
    """The extents of a file and their hash. Each chunk comes with its offset, which is that of a page."""
    extents: list[Extent] = []
    hasher = blake3()
    for offset, run in _runs(chunks):
        take(offset, run)
        hasher.update(run)
        if extents and sum(extents[-1]) == offset:
            extents[-1] = (extents[-1][0], extents[-1][1] + len(run))
        else:
            extents.append((offset, len(run)))
    return tuple(extents), hasher.digest()


def _chunks(descriptor: int, size: int) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset < size:
        if size - offset > READ_BYTES:
            offset = min(_next_data(descriptor, offset, size), size)
        chunk = disk.pread(descriptor, min(READ_BYTES, size - offset), offset)
        if not chunk:
            return
        yield offset, chunk
        offset += len(chunk)


def _runs(chunks: Iterable[tuple[int, bytes]]) -> Iterator[tuple[int, bytes]]:
    for offset, chunk in chunks:
        start = 0
        for page in range(0, len(chunk), PAGE_BYTES):
            if chunk.startswith(_ZERO_PAGE, page):
                if start < page:
                    yield offset + start, chunk[start:page]
                start = page + PAGE_BYTES
        if start < len(chunk):
            yield offset + start, chunk[start:]


def _next_data(descriptor: int, offset: int, size: int) -> int:
    try:
        found = os.lseek(descriptor, offset, disk.SEEK_DATA)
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
