"""Reads the folders that a running job may write. All of it blocks.

The job is hostile, and changes them meanwhile. So the kernel never follows a link here, and nothing is opened
until a handle to it has shown it to be a plain file or a folder.
"""

import bisect
import errno
import os
import stat
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import islice
from pathlib import Path

from tidepool.drivers.snapshot.placeholders import is_placeholder
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.limits import MAX_FILES
from tidepool.model.live import (
    MAX_ANSWER_BYTES,
    MAX_LINES_BYTES,
    FileKind,
    FilePart,
    FileQuery,
    Folder,
    FolderEntry,
    FolderQuery,
    escaped,
    unescaped,
)

MOST_STEPS = 256  # along a path and its links. Each takes a descriptor.
ENTRY_BYTES = 64  # in an answer, besides its name and its target
NAMES_KEPT_SECONDS = 5.0
_READ = os.O_RDONLY | os.O_NONBLOCK | os.O_NOATIME  # a checkpoint keeps the times of access
_KINDS: dict[int, FileKind] = {
    stat.S_IFREG: "file",
    stat.S_IFDIR: "folder",
    stat.S_IFLNK: "link",
    stat.S_IFIFO: "fifo",
    stat.S_IFSOCK: "socket",
}


class Names:
    """Those of the folder that was last listed, kept for its further pages."""

    def __init__(self) -> None:
        self._kept: tuple[int, float, list[bytes]] | None = None

    def of(self, folder: int, *, is_first_page: bool) -> list[bytes]:
        inode, now, kept = os.fstat(folder).st_ino, time.monotonic(), self._kept
        if is_first_page or not kept or kept[0] != inode or now > kept[1] + NAMES_KEPT_SECONDS:
            with os.scandir(folder) as listing:
                names = sorted(os.fsencode(entry.name) for entry in islice(listing, MAX_FILES + 1))
            kept = self._kept = inode, now, names
        return kept[2]

    def forget_if_old(self) -> None:
        if (kept := self._kept) and time.monotonic() > kept[1] + NAMES_KEPT_SECONDS:
            self._kept = None


class JobFiles:
    def __init__(self, roots: dict[str, Path], work: str) -> None:
        """`roots` are the host's folders, by where the job sees them. A relative path starts from `work`."""
        self._work = os.fsencode(work)
        self._roots = {os.fsencode(at): path for at, path in roots.items()}

    def list(self, epoch: int, query: FolderQuery, known: Names) -> Folder:
        with self._reached(query.path) as handle:
            if not stat.S_ISDIR((status := os.fstat(handle)).st_mode):
                return Folder(epoch, (_entry(unescaped(query.path), status),))
            with _opened(handle) as folder:
                names = known.of(folder, is_first_page=query.after is None)
                first = bisect.bisect_right(names, unescaped(query.after or ""))
                return _page(epoch, folder, names[first : first + MAX_ANSWER_BYTES // ENTRY_BYTES + 1])

    def read(self, epoch: int, query: FileQuery) -> FilePart:
        with self._reached(query.path) as handle:
            if (kind := _kind(status := os.fstat(handle))) != "file":
                raise TidepoolError(Code.INVALID, f"{_shown(query.path)} is a {kind}, and not a plain file.")
            if is_placeholder(status):  # and opening it would fail the job
                raise TidepoolError(Code.INVALID, f"{_shown(query.path)} was not sent to the job.")
            with _opened(handle) as file:
                size, offset, is_cut = status.st_size, query.offset, False
                if offset is None:
                    offset, is_cut = _start_of_lines(file, size, query.lines)
                data = os.pread(file, min(size - offset, MAX_ANSWER_BYTES), offset) if offset < size else b""
                return FilePart(
                    epoch, offset, data, size, is_cut, 0.0, str(status.st_ino), str(status.st_mtime_ns)
                )

    @contextmanager
    def _reached(self, path: str) -> Iterator[int]:
        if b"\0" in (name := unescaped(path)):
            raise TidepoolError(Code.INVALID, "A path cannot have a zero byte.")
        try:
            with ExitStack() as stack:
                yield self._walk(os.path.join(self._work, name), stack)
        except FileNotFoundError:
            raise TidepoolError(Code.NOT_FOUND, f"The job has no {_shown(path)}.", Subcode.NO_FILE) from None
        except OSError as error:
            raise TidepoolError(Code.INVALID, f"Cannot read {_shown(path)}: {error.strerror}.") from None

    def _walk(self, path: bytes, stack: ExitStack) -> int:
        """Follows links as the job would. Above its own folders the way has names, but no handles."""
        ahead, steps = path.split(b"/")[::-1], 0
        way: list[tuple[bytes, int | None]] = [(b"", self._open_root(b"/", stack))]
        while ahead:
            if (name := ahead.pop()) in (b"", b"."):
                continue
            if (steps := steps + 1) > MOST_STEPS:
                raise OSError(errno.ELOOP, "its way has too many links or folders")
            if name == b"..":
                del way[max(len(way) - 1, 1) :]
                continue
            here = way[-1][0] + b"/" + name
            if (parent := way[-1][1]) is None or here in self._roots:
                way.append((here, self._open_root(here, stack)))
                continue
            stack.callback(os.close, handle := os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent))
            if stat.S_ISLNK(os.fstat(handle).st_mode):
                target = os.readlink(b"", dir_fd=handle)
                ahead += target.split(b"/")[::-1]
                way = way[:1] if target.startswith(b"/") else way
            else:
                way.append((here, handle))
        if (found := way[-1][1]) is None:
            own = ", ".join(map(os.fsdecode, self._roots))
            where = escaped(way[-1][0][:200]) or "/"
            raise TidepoolError(Code.INVALID, f"That leads to {where}. Only these can be seen: {own}.")
        return found

    def _open_root(self, at: bytes, stack: ExitStack) -> int | None:
        if at not in self._roots:
            return None
        try:
            handle = os.open(self._roots[at], os.O_PATH | os.O_NOFOLLOW | os.O_DIRECTORY)
        except FileNotFoundError:
            raise TidepoolError(Code.CONFLICT, "The job is starting or ending.", Subcode.NO_ANSWER) from None
        stack.callback(os.close, handle)
        return handle


@contextmanager
def _opened(handle: int) -> Iterator[int]:
    descriptor = os.open(f"/proc/self/fd/{handle}", _READ)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _page(epoch: int, folder: int, names: list[bytes]) -> Folder:
    entries, room = [], MAX_ANSWER_BYTES
    for name in names:
        with suppress(FileNotFoundError):
            entry = _entry(name, os.stat(name, dir_fd=folder, follow_symlinks=False), folder)
            entries.append(entry)
            room -= len((entry.name + (entry.target or "")).encode())
        if (room := room - ENTRY_BYTES) <= 0:
            return Folder(epoch, tuple(entries), escaped(name))
    return Folder(epoch, tuple(entries))


def _entry(name: bytes, status: os.stat_result, folder: int | None = None) -> FolderEntry:
    target = None
    if stat.S_ISLNK(status.st_mode):
        with suppress(OSError):  # it is no longer a link
            target = escaped(os.readlink(name, dir_fd=folder))
    return FolderEntry(escaped(name), _kind(status), min(status.st_size, 1 << 62), status.st_mtime, target)


def _kind(status: os.stat_result) -> FileKind:
    return _KINDS.get(stat.S_IFMT(status.st_mode), "device")


def _start_of_lines(file: int, size: int, lines: int) -> tuple[int, bool]:
    """Also says whether the search was given up."""
    if not lines:
        return size, False
    floor, end = max(size - MAX_LINES_BYTES, 0), size - 1  # a newline at the very end starts no line
    while end > floor:
        start = max(end - MAX_ANSWER_BYTES, floor)
        block = os.pread(file, end - start, start)
        if (found := block.count(b"\n")) >= lines:
            return start + len(block.rsplit(b"\n", lines)[0]) + 1, False
        lines, end = lines - found, start
    return floor, floor > 0


def _shown(path: str) -> str:
    return f"'{escaped(unescaped(path)[:200])}'"
