"""What a snapshot keeps of its files beyond a manifest: sockets' names, set-id bits and access times.

They are a virtual file, so holders and the vault need not know of them, and `fetch` never lays them out.
Names are numbered as a capture lists them: the top is 0, and each folder's, sorted, follow as it is entered.
"""

from __future__ import annotations

import os
import stat
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from functools import partial
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from tidepool.checkpoint.tables.arrays import np
from tidepool.checkpoint.tables.entries import MAX_LISTING_BYTES, MODE_BITS, Entries, Kind
from tidepool.checkpoint.virtual_files import VirtualFiles, malformed
from tidepool.files.cursor import Cursor

NAME = "attributes/table"
SET_ID_BITS = stat.S_ISUID | stat.S_ISGID
_MISFIT = "its table of attributes does not fit its files"


class Socket(Struct, array_like=True):
    folder: int
    name: Annotated[bytes, Meta(min_length=1, max_length=255)]
    mode: Annotated[int, Meta(ge=0, le=MODE_BITS)]
    mtime_ns: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)]
    is_whiteout: bool = False  # the one device that a job can make, which likewise is only a name


class Attributes(Struct, array_like=True):
    access: bytes  # for each name, its atime less its mtime: nanoseconds, as a little-endian int64
    set_id: dict[int, int]  # by number
    sockets: list[Socket]
    far_times: dict[
        int, tuple[int, int]
    ] = {}  # each mtime that a manifest cannot hold, in seconds and nanoseconds


def read(virtual_files: VirtualFiles) -> Attributes:
    return virtual_files.decode(NAME, Attributes, MAX_LISTING_BYTES)


def numbers_of(entries: Entries, virtual_files: Container[int], table: Attributes) -> dict[int, int]:
    """The number of each of a manifest's entries that is not a virtual file, by its index."""
    listings: dict[int, list[tuple[bytes, int]]] = {}
    above: list[int] = []
    for index, entry in enumerate(entries):
        if index not in virtual_files:
            if index:
                listings[above[entry.depth - 1]].append((entry.name, index))
            if entry.kind is Kind.DIRECTORY:
                above[entry.depth :], listings[index] = [index], []
    numbers, count, sockets = {0: 0}, 1, defaultdict(list)
    for each in table.sockets:
        sockets[each.folder].append((each.name, 0))
    for folder, listing in listings.items():
        names = sorted(listing + sockets[numbers[folder]])
        numbers |= {index: number for number, (_, index) in enumerate(names, count) if index}
        count += len(names)
    if 8 * count != len(table.access):
        raise malformed(_MISFIT)
    return numbers


def without(table: Attributes, numbers: list[int]) -> Attributes:
    """For a directory that lacks those names."""
    is_kept = np.ones(len(table.access) // 8, bool)
    is_kept[numbers] = False
    new = np.cumsum(is_kept) - 1
    return Attributes(
        np.frombuffer(table.access, "<i8")[is_kept].tobytes(),
        {int(new[number]): bits for number, bits in table.set_id.items() if is_kept[number]},
        [replace(each, folder=int(new[each.folder])) for each in table.sockets],
        {int(new[number]): time for number, time in table.far_times.items() if is_kept[number]},
    )


def put_back(directory: Path, virtual_files: VirtualFiles, give_away: Callable[[Path], None]) -> None:
    """Into a directory that has just been restored. It is given to the job's user before any set-id bit."""
    if NAME not in virtual_files.sizes:
        return
    attributes = read(virtual_files)
    if attributes.set_id:
        give_away(directory)
    try:
        with Cursor(directory, stat.S_IRWXU) as cursor:
            _Walk(attributes, cursor).run()
    except (ValueError, IndexError, OverflowError, FileExistsError):
        raise malformed(_MISFIT) from None


class _Walk:
    def __init__(self, attributes: Attributes, cursor: Cursor) -> None:
        self._access: list[int] = np.frombuffer(attributes.access, "<i8").tolist()
        self._set_id, self._cursor, self._count = attributes.set_id, cursor, 1
        self._far_times = attributes.far_times
        self._sockets = defaultdict(list)
        for each in attributes.sockets:
            if b"/" in each.name:
                raise ValueError(each.name)
            self._sockets[each.folder].append(each)

    def run(self) -> None:
        cursor, pending, entered = self._cursor, [self._names(0)], []
        while pending:
            for number, name in pending[-1]:
                status = os.lstat(name, dir_fd=cursor.descriptor)
                if stat.S_ISDIR(status.st_mode):
                    cursor.enter(name)
                    pending.append(self._names(number))
                    entered.append(partial(self._finish_folder, number, status))
                    break
                self._finish_name(number, status, name)
            else:
                pending.pop()
                cursor.leave(entered.pop() if entered else None)
        if self._count != len(self._access):
            raise ValueError(self._count)

    def _names(self, folder: int) -> Iterator[tuple[int, bytes]]:
        here = self._cursor.descriptor
        for each in self._sockets.get(folder, ()):
            os.mknod(each.name, stat.S_IFCHR if each.is_whiteout else stat.S_IFSOCK, dir_fd=here)
            os.chmod(each.name, each.mode, dir_fd=here)
            os.utime(each.name, ns=(each.mtime_ns, each.mtime_ns), dir_fd=here)
        # Opened anew, as btrfs may list only the names that a folder had when it was opened.
        names = sorted(os.listdir(b"/proc/self/fd/%d" % here))
        self._count += len(names)
        return enumerate(names, self._count - len(names))

    def _finish_name(self, number: int, status: os.stat_result, name: bytes) -> None:
        here = self._cursor.descriptor
        if self._access[number] or number in self._far_times:
            os.utime(name, ns=self._times(number, status), dir_fd=here, follow_symlinks=False)
        if number in self._set_id and not stat.S_ISLNK(status.st_mode):
            os.chmod(name, self._mode(number, status), dir_fd=here)

    def _finish_folder(self, number: int, status: os.stat_result, descriptor: int) -> None:
        os.utime(descriptor, ns=self._times(number, status))
        os.fchmod(descriptor, self._mode(number, status))

    def _times(self, number: int, status: os.stat_result) -> tuple[int, int]:
        seconds, nanoseconds = self._far_times.get(number, (0, status.st_mtime_ns))
        modified = seconds * 10**9 + nanoseconds
        return modified + self._access[number], modified

    def _mode(self, number: int, status: os.stat_result) -> int:
        return stat.S_IMODE(status.st_mode) | self._set_id.get(number, 0) & SET_ID_BITS
