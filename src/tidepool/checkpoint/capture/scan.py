"""The part of a checkpoint that the job waits for: one pass over its still directory.

Only content is compared, never times, because a write through `mmap` need not change them. One thread lists
the folders while the others look at their names and read their files.
Entries are made of the listings once the job runs again.
"""

from __future__ import annotations

import errno
import fcntl
import os
import stat
import threading
from array import array
from bisect import bisect_right
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import closing
from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import islice
from pathlib import Path

from tidepool.checkpoint.attributes import SET_ID_BITS, Attributes, Socket
from tidepool.checkpoint.capture import mappings, native
from tidepool.checkpoint.capture.blocks import Blocks, Files, Readers
from tidepool.checkpoint.capture.idle_files import IdleFiles
from tidepool.checkpoint.capture.imprint import Formers
from tidepool.checkpoint.capture.mappings import Identity, Mappings
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.capture.rot import STAMP
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.tables.arrays import BLOCK, PAGE, Array, np
from tidepool.checkpoint.tables.entries import (
    MAX_BLOCKS,
    MAX_ENTRIES,
    MAX_PAGES,
    MODE_BITS,
    Entry,
    Kind,
    require_fits,
)
from tidepool.files.cursor import READ_AND_SEARCH, Cursor, open_file
from tidepool.files.locked import Opener
from tidepool.model.limits import MAX_FILES

MOST_NAMES = 65_000  # of one file. The next host's ext4 could make no more.
_KINDS = {
    stat.S_IFDIR: Kind.DIRECTORY,
    stat.S_IFREG: Kind.FILE,
    stat.S_IFLNK: Kind.SYMLINK,
    stat.S_IFIFO: Kind.FIFO,
}
_TYPE_BITS = 0o170000
_NAMES_AT_ONCE = 1024
_FOLDERS_AT_ONCE = 24
_OPEN_BATCHES = 4
_FOLDER = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW

_Subfolder = tuple[bytes, int, int]  # its name, its number, and its entry in the last checkpoint


@dataclass
class _Batch:
    """Names that are looked at together. All names are numbered in the order of listing."""

    first: int
    names: list[bytes] = field(default_factory=list)
    folders: array[int] = field(default_factory=lambda: array("i"))  # a descriptor for each
    formers: array[int] = field(default_factory=lambda: array("i"))
    descriptors: list[int] = field(default_factory=list)
    tasks: list[Future[None]] = field(default_factory=list)


def require_few(entries: int = 0, blocks: int = 0, pages: int = 0) -> None:
    if entries > MAX_ENTRIES:
        raise TooLarge(f"The job's directory has more than {MAX_FILES:,} files. Pack or delete some.")
    if pages > MAX_PAGES:
        raise TooLarge(f"The job's state holds more than {MAX_PAGES * PAGE >> 30} GiB. Delete some.")
    if blocks > MAX_BLOCKS:
        raise TooLarge(f"The job's state is spread over more than {MAX_BLOCKS * BLOCK >> 30} GiB.")


class Scan:
    def __init__(
        self,
        readers: Readers,
        formers: Formers | None,
        mapped: Mappings | None,
        idle: IdleFiles | None = None,
    ) -> None:
        self._readers, self._formers, self._mapped, self._idle = readers, formers, mapped, idle
        self._batches = deque([_Batch(1)])  # the last is still being filled
        self._contents: dict[int, range] = {}  # the numbers of each folder's names, sorted by name
        self._found: dict[int, tuple[bytes, Array]] = {}  # each batch's names and their `native.STATUS`
        self._targets: dict[int, bytes] = {}
        self._parts: list[Blocks] = []
        self._linked: dict[Identity, int] = {}  # the name under which a file with several was read
        self._true_modes: dict[Identity, int] = {}  # of files that were made readable for a moment
        self._lock, self._opener = threading.Lock(), Opener()
        self._count, self._block_count, self._name_bytes = 1, 0, 0

    def run(self, top: Path) -> None:
        self._top = top.lstat()
        with closing(self._opener), Cursor(top, force=True, opener=self._opener) as cursor:
            try:
                pending = [iter(self._list(cursor.descriptor, 0, 0, self._top.st_mode))]
                while pending:
                    for subfolder in pending[-1]:
                        if (subfolders := self._visit(cursor, *subfolder)) is not None:
                            pending.append(iter(subfolders))
                            break
                    else:
                        pending.pop()
                        cursor.leave()
                self._hand_over(0)
            except BaseException:
                self._readers.stop()
                for batch in self._batches:
                    _close_all(batch.descriptors)
                raise

    def stamps(self) -> tuple[Array, Array]:
        """Before `finish`: each name's inode and change time, and the name that has each block."""
        stamps = (self._found[first][1][["inode", "changed"]].astype(STAMP) for first in sorted(self._found))
        owners = (part.rows["owner"] for part in [*self._parts, Blocks.blank(0)])
        return np.concatenate([np.zeros(1, STAMP), *stamps]), np.concatenate(list(owners))

    def attributes(self) -> Attributes:
        """Before `finish`."""
        batches = [self._found[first] for first in sorted(self._found)]
        found = np.concatenate([np.zeros(1, native.STATUS), *(statuses for _, statuses in batches)])
        modes, sockets = found["mode"], []
        if numbers := np.flatnonzero(np.isin(modes & _TYPE_BITS, (stat.S_IFSOCK, stat.S_IFCHR))).tolist():
            names = b"".join([b"\0", *(names for names, _ in batches)]).split(b"\0")
            folders = [folder for folder, contents in self._contents.items() if contents]
            for number in numbers:
                mode, _, _, links, seconds, nanoseconds, *_ = found[number].tolist()
                if links > 1:
                    raise TooLarge("One of its sockets has several names. Make the others symbolic links.")
                folder = folders[bisect_right(folders, number, key=lambda each: self._contents[each].stop)]
                time = _clamped(seconds * 10**9 + nanoseconds)
                sockets.append(Socket(folder, names[number], mode & MODE_BITS, time, stat.S_ISCHR(mode)))
        set_id = {at: int(modes[at]) & SET_ID_BITS for at in np.flatnonzero(modes & SET_ID_BITS).tolist()}
        far = np.flatnonzero(np.abs(found["seconds"]) >= 2**63 // 10**9).tolist()
        far_times = {at: (int(found["seconds"][at]), int(found["nanoseconds"][at])) for at in far}
        return Attributes(found["access"].astype("<i8").tobytes(), set_id, sockets, far_times)

    def finish(self) -> tuple[Iterator[Entry], Blocks]:
        """Once the entries have been gone through, each block's owner is the index of its entry."""
        blocks, self._parts = Blocks.join(self._parts), []
        return self._entries(blocks), blocks

    def _entries(self, blocks: Blocks) -> Iterator[Entry]:
        yield Entry(0, b"", Kind.DIRECTORY, self._top.st_mode & MODE_BITS, _clamped(self._top.st_mtime_ns))
        indices, count = array("i", bytes(4 * self._count)), 1
        first_names: dict[Identity, int] = {}
        firsts = sorted(self._found)

        @lru_cache(4)
        def batch(first: int) -> list[tuple[bytes, tuple[int, ...]]]:
            return list(zip(self._found[first][0].split(b"\0"), self._found[first][1].tolist(), strict=False))

        pending = [iter(self._contents[0])]
        while pending:
            for number in pending[-1]:
                first = firsts[bisect_right(firsts, number) - 1]
                name, (mode, size, _, links, seconds, nanoseconds, device, inode, *_) = batch(first)[
                    number - first
                ]
                if (kind := _KINDS.get(mode & _TYPE_BITS)) is None:
                    continue
                index, count, owner = count, count + 1, number
                if links > 1 and kind is not Kind.DIRECTORY:
                    if (same_as := first_names.setdefault((device, inode), index)) != index:
                        yield Entry(len(pending), name, Kind.HARD_LINK, same_as=same_as)
                        continue
                    owner = self._linked.get((device, inode), number)
                    mode = self._true_modes.get((device, inode), mode)
                indices[owner] = index
                time, size = _clamped(seconds * 10**9 + nanoseconds), size if kind is Kind.FILE else 0
                yield Entry(
                    len(pending), name, kind, mode & MODE_BITS, time, size, 0, self._targets.get(number, b"")
                )
                if kind is Kind.DIRECTORY:
                    pending.append(iter(self._contents.get(number, ())))
                    break
            else:
                pending.pop()
        self._found.clear()
        blocks.rows["owner"] = np.frombuffer(indices, np.int32)[blocks.rows["owner"]]

    def _visit(self, cursor: Cursor, name: bytes, number: int, former: int) -> list[_Subfolder] | None:
        """If it returns any list, the cursor has entered the folder. Most have no need of that."""
        mode = self._opener.status(cursor.descriptor, name).st_mode
        if mode & READ_AND_SEARCH != READ_AND_SEARCH:
            self._hand_over(0)  # so that its own mode has been seen
            cursor.enter(name)
            return self._list(cursor.descriptor, number, former, mode)
        folder = os.open(name, _FOLDER, dir_fd=cursor.descriptor)
        try:
            subfolders = self._list(folder, number, former, mode)
        finally:
            os.close(folder)
        if subfolders:
            cursor.enter(name)
        return subfolders or None

    def _list(self, folder: int, number: int, former: int, mode: int) -> list[_Subfolder]:
        found, inner = [], set()
        with os.scandir(folder) as scan:
            for each in islice(scan, MAX_ENTRIES - self._count + 1):
                found.append(each.name)
                if each.is_dir(follow_symlinks=False):
                    inner.add(os.fsencode(each.name))
        first, self._count = self._count, self._count + len(found)
        require_few(entries=self._count)
        self._contents[number] = range(first, self._count)
        names = sorted(os.fsencode("\0".join(found)).split(b"\0")) if found else []
        formers = self._formers.namesakes(former, names) if self._formers else array("i", [-1]) * len(names)
        for start in range(0, len(names), _NAMES_AT_ONCE):
            batch, some = self._batches[-1], names[start : start + _NAMES_AT_ONCE]
            batch.descriptors.append(os.dup(folder))
            batch.names += some
            batch.folders += array("i", batch.descriptors[-1:]) * len(some)
            batch.formers += formers[start : start + _NAMES_AT_ONCE]
            if len(batch.names) >= _NAMES_AT_ONCE or len(batch.descriptors) >= _FOLDERS_AT_ONCE:
                self._hand_over(_OPEN_BATCHES)
        if mode & READ_AND_SEARCH != READ_AND_SEARCH:  # it can be searched only until the cursor leaves it
            self._hand_over(0)
        return (
            [(name, first + at, formers[at]) for at, name in enumerate(names) if name in inner]
            if inner
            else []
        )

    def _hand_over(self, left_open: int) -> None:
        """Gives the threads the last batch, and waits until no more than so many are under way."""
        if (batch := self._batches[-1]).names:
            self._batches.append(_Batch(batch.first + len(batch.names)))
            batch.tasks.insert(0, self._readers.begin(partial(self._look, batch)))
        while len(self._batches) - 1 > left_open:
            for task in self._batches[0].tasks:  # the first adds the others
                task.result()
            _close_all(self._batches.popleft().descriptors)

    def _look(self, batch: _Batch) -> None:
        names, folders = b"\0".join([*batch.names, b""]), np.frombuffer(batch.folders, np.int32)
        starts = np.flatnonzero(np.frombuffer(b"\0" + names, np.uint8) == 0).astype(np.uint32)
        found = np.empty(len(folders), native.STATUS)
        look = native.calls().look
        try:
            native.check(look(address(folders), names, address(starts), len(found), address(found)))
        except PermissionError:
            for at, name in enumerate(batch.names):
                with self._opener.handle(batch.folders[at], name) as handle:
                    one = np.array([handle], np.int32)
                    native.check(look(address(one), b"", address(starts), 1, address(found[at:])))
        self._found[batch.first] = names, found
        self._count_up(name_bytes=len(names))
        types = found["mode"] & _TYPE_BITS
        for at in np.flatnonzero(types == stat.S_IFLNK).tolist():
            with self._opener.handle(batch.folders[at], batch.names[at]) as handle:
                self._targets[batch.first + at] = target = os.readlink(b"", dir_fd=handle)
            self._count_up(name_bytes=len(target))
        sizes = found["size"] * (types == stat.S_IFREG)
        if ((found["links"] > MOST_NAMES) & (found["mode"] & _TYPE_BITS != stat.S_IFDIR)).any():
            raise TooLarge(f"One of its files has over {MOST_NAMES:,} names. Make some symbolic links.")
        for at in np.flatnonzero((sizes > 0) & (found["links"] > 1)).tolist():
            sizes[at] *= self._linked.setdefault(_identity(found[at]), batch.first + at) == batch.first + at
        formers = np.array(batch.formers, np.int64)
        if self._formers:
            for at in np.flatnonzero((sizes > BLOCK) & (formers < 0)).tolist():
                formers[at] = self._formers.of_like_size(int(sizes[at]))

        def add(owners: Array, positions: Array) -> Blocks:
            self._parts.append(blocks := Blocks.blank(len(owners)))
            rows = blocks.rows
            rows["folder"], rows["name"], rows["size"] = folders[owners], starts[owners], sizes[owners]
            rows["owner"], rows["position"] = batch.first + owners, positions
            rows["former"] = self._formers.rows(formers[owners], positions) if self._formers else -1
            return blocks

        def read(blocks: Blocks, mapping: mappings.Mapping | None = None) -> None:
            batch.tasks.extend(self._readers.read(blocks, Files(names, self._force_open, mapping)))

        counts = -(-sizes // BLOCK)
        is_sparse = (sizes > BLOCK) & (2 * found["allocated"] < sizes)
        for at in np.flatnonzero(is_sparse | (sizes >= mappings.MIN_BYTES)).tolist():
            size, open_it = int(sizes[at]), partial(self._force_open, batch.folders[at], batch.names[at])
            positions = data_blocks(open_it(), size) if is_sparse[at] else None
            self._count_up(blocks=int(counts[at]) if positions is None else len(positions))
            positions = np.arange(counts[at]) if positions is None else positions
            mapping = self._mapped.of(_identity(found[at]), size, open_it) if self._mapped else None
            blocks = add(np.full(len(positions), at), positions)
            if not (self._idle and self._idle.put_off(found[at], blocks, mapping, open_it)):
                read(blocks, mapping)
            counts[at] = 0
        if total := int(counts.sum()):
            self._count_up(blocks=total)
            owners = np.repeat(np.arange(len(counts)), counts)
            read(add(owners, np.arange(total) - (np.cumsum(counts) - counts)[owners]))

    def _force_open(self, folder: int, name: bytes) -> int:
        with self._lock:
            status = self._opener.status(folder, name)  # another of its names may be looked at meanwhile
            self._true_modes[status.st_dev, status.st_ino] = status.st_mode
            file = open_file(folder, name, force=True, opener=self._opener)
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_NONBLOCK | os.O_NOATIME)
        return file

    def _count_up(self, blocks: int = 0, name_bytes: int = 0) -> None:
        with self._lock:
            self._block_count += blocks
            self._name_bytes += name_bytes
        require_few(blocks=self._block_count)
        require_fits(self._name_bytes)


def data_blocks(file: int, size: int) -> Array:
    """The blocks that are not wholly in a hole. It closes the file."""
    try:
        extents, blocks = [], 0
        for extent in _data_extents(file, size):
            extents.append((extent.start - blocks, len(extent)))
            blocks += len(extent)
            require_few(blocks=blocks)
    finally:
        os.close(file)
    offsets, lengths = np.array(extents, np.int64).reshape(-1, 2).T
    positions: Array = np.repeat(offsets, lengths) + np.arange(blocks)
    return positions


def _close_all(descriptors: list[int]) -> None:
    for descriptor in descriptors:
        os.close(descriptor)


def _identity(status: Array) -> Identity:
    return int(status["device"]), int(status["inode"])


def _clamped(nanoseconds: int) -> int:
    return max(-(2**63), min(nanoseconds, 2**63 - 1))


def _data_extents(file: int, size: int) -> Iterator[range]:
    offset = 0
    while offset < size:
        try:
            start = os.lseek(file, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
            return
        stop = os.lseek(file, start, os.SEEK_HOLE)
        if stop <= start or start >= size:
            raise OSError("A file changed while it was being read")
        extent = range(start // BLOCK, -(-min(stop, size) // BLOCK))
        yield extent
        offset = extent.stop * BLOCK
