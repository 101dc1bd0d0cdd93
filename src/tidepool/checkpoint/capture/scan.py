"""The part of a checkpoint that the job waits for: one pass over its still directory.

Only content is compared, never times, because a write through `mmap` need not change them. One thread lists
the folders while the others read their files. Entries are made of the listings once the job runs again.
"""

from __future__ import annotations

import errno
import os
import stat
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from pathlib import Path

from tidepool.checkpoint.capture import mappings, native
from tidepool.checkpoint.capture.blocks import Blocks, Files, Readers
from tidepool.checkpoint.capture.imprint import Formers
from tidepool.checkpoint.capture.mappings import Identity, Mappings
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.tables.arrays import BLOCK, Array, np
from tidepool.checkpoint.tables.entries import MAX_BLOCKS, MAX_ENTRIES, MODE_BITS, Entry, Kind, require_fits
from tidepool.files.cursor import READ_AND_SEARCH, Cursor, open_file

_KINDS = {
    stat.S_IFDIR: Kind.DIRECTORY,
    stat.S_IFREG: Kind.FILE,
    stat.S_IFLNK: Kind.SYMLINK,
    stat.S_IFIFO: Kind.FIFO,
}
_TYPE_BITS = 0o170000
_NAMES_AT_ONCE = 2048
_OPEN_FOLDERS = 32


@dataclass
class _Listing:
    first: int  # its names are numbered from here, in the order of listing
    names: bytes  # sorted, and each ends in a zero byte
    found: Array  # of `native.STATUS`
    targets: dict[int, bytes] = field(default_factory=dict)


def require_few(entries: int = 0, blocks: int = 0) -> None:
    if entries > MAX_ENTRIES:
        raise TooLarge(f"The job's directory has more than {MAX_ENTRIES - 1:,} files. Pack or delete some.")
    if blocks > MAX_BLOCKS:
        raise TooLarge(f"The job's directory holds more than {MAX_BLOCKS * BLOCK >> 30} GiB. Delete some.")


class Scan:
    def __init__(self, readers: Readers, formers: Formers | None, mapped: Mappings | None) -> None:
        self._readers, self._formers, self._mapped = readers, formers, mapped
        self._parts: list[Blocks] = []
        self._listings: dict[int, _Listing] = {}  # by the number of the folder's name
        self._reading: deque[tuple[int, list[Future[None]]]] = deque()
        self._linked: dict[Identity, int] = {}  # the name under which a file with several was read
        self._modes = threading.Lock()  # held while a file has been made readable
        self._count, self._block_count, self._name_bytes = 1, 0, 0

    def run(self, top: Path) -> None:
        self._top = top.lstat()
        with Cursor(top, READ_AND_SEARCH) as cursor:
            try:
                pending = [self._list(cursor.descriptor, 0, 0, self._top.st_mode)]
                while pending:
                    for name, number, former, mode in pending[-1]:
                        cursor.enter(name)
                        pending.append(self._list(cursor.descriptor, number, former, mode))
                        break
                    else:
                        pending.pop()
                        cursor.leave()
                self._wait(0)
            except BaseException:
                self._readers.stop()
                for folder, _ in self._reading:
                    os.close(folder)
                raise

    def finish(self) -> tuple[Iterator[Entry], Blocks]:
        """Once the entries have been gone through, each block's owner is the index of its entry."""
        blocks, self._parts = Blocks.join(self._parts), []
        return self._entries(blocks), blocks

    def _entries(self, blocks: Blocks) -> Iterator[Entry]:
        yield Entry(0, b"", Kind.DIRECTORY, self._top.st_mode & MODE_BITS, _clamped(self._top.st_mtime_ns))
        indices, count = np.zeros(self._count, np.int32), 1
        first_names: dict[Identity, int] = {}
        pending = [self._contents(0)]
        while pending:
            for number, name, target, (mode, size, _, links, seconds, nanoseconds, *inode) in pending[-1]:
                if (kind := _KINDS.get(mode & _TYPE_BITS)) is None:
                    continue
                index, count = count, count + 1
                if links > 1 and kind is not Kind.DIRECTORY:
                    identity = inode[0], inode[1]
                    if (first := first_names.setdefault(identity, index)) != index:
                        yield Entry(len(pending), name, Kind.HARD_LINK, same_as=first)
                        continue
                    number = self._linked.get(identity, number)
                indices[number] = index
                time, size = _clamped(seconds * 10**9 + nanoseconds), size if kind is Kind.FILE else 0
                yield Entry(len(pending), name, kind, mode & MODE_BITS, time, size, 0, target)
                if kind is Kind.DIRECTORY:
                    pending.append(self._contents(number))
                    break
            else:
                pending.pop()
        blocks.rows["owner"] = indices[blocks.rows["owner"]]

    def _contents(self, folder: int) -> Iterator[tuple[int, bytes, bytes, tuple[int, ...]]]:
        listing = self._listings.pop(folder)
        for index, name in enumerate(listing.names.split(b"\0")[:-1]):
            yield listing.first + index, name, listing.targets.get(index, b""), listing.found.item(index)

    def _list(
        self, folder: int, number: int, former: int, mode: int
    ) -> Iterator[tuple[bytes, int, int, int]]:
        """Has its files read, and returns its folders."""
        with os.scandir(folder) as scan:
            found = [each.name for each in islice(scan, MAX_ENTRIES - self._count + 1)]
        require_few(entries=self._count + len(found))
        names = sorted(os.fsencode("\0".join(found)).split(b"\0")) if found else []
        joined = b"\0".join([*names, b""])
        listing = self._listings[number] = _Listing(self._count, joined, np.empty(len(names), native.STATUS))
        self._count += len(names)
        formers = self._formers.namesakes(former, names, joined) if self._formers else np.full(len(names), -1)
        ends = np.flatnonzero(np.frombuffer(b"\0" + joined, np.uint8) == 0).astype(np.uint32)
        for start in range(0, len(names), _NAMES_AT_ONCE):
            span = slice(start, min(start + _NAMES_AT_ONCE, len(names)))
            self._look(folder, listing, span, names[span], ends[span], formers[span])
        types = listing.found["mode"] & _TYPE_BITS
        self._name_bytes += len(joined)
        for index in np.flatnonzero(types == stat.S_IFLNK).tolist():
            listing.targets[index] = os.readlink(names[index], dir_fd=folder)
            self._name_bytes += len(listing.targets[index])
            require_fits(self._name_bytes)
        if mode & READ_AND_SEARCH != READ_AND_SEARCH:  # it can be searched only until the cursor leaves it
            self._wait(0)
        folders = np.flatnonzero(types == stat.S_IFDIR).tolist()
        modes = listing.found["mode"]
        return iter([(names[at], listing.first + at, int(formers[at]), int(modes[at])) for at in folders])

    def _look(
        self, folder: int, listing: _Listing, span: slice, names: list[bytes], starts: Array, formers: Array
    ) -> None:
        found, first = listing.found[span], listing.first + span.start
        with self._modes:
            error = native.calls().look(folder, listing.names, address(starts), len(found), address(found))
        native.check(error)
        sizes = found["size"] * (found["mode"] & _TYPE_BITS == stat.S_IFREG)
        for at in np.flatnonzero((sizes > 0) & (found["links"] > 1)).tolist():
            sizes[at] *= self._linked.setdefault(_identity(found[at]), first + at) == first + at
        if not sizes.any():
            return
        if self._formers:
            for at in np.flatnonzero((sizes > BLOCK) & (formers < 0)).tolist():
                formers[at] = self._formers.of_like_size(int(sizes[at]))
        self._wait(_OPEN_FOLDERS)
        folder, tasks = os.dup(folder), list[Future[None]]()
        self._reading.append((folder, tasks))
        force_open = partial(self._force_open, folder)

        def read(owners: Array, positions: Array, mapping: mappings.Mapping | None = None) -> None:
            self._parts.append(blocks := Blocks.blank(len(owners)))
            rows = blocks.rows
            rows["size"], rows["name"], rows["owner"] = sizes[owners], starts[owners], first + owners
            rows["position"] = positions
            rows["former"] = self._formers.rows(formers[owners], positions) if self._formers else -1
            tasks.extend(self._readers.read(blocks, Files(folder, listing.names, force_open, mapping)))

        counts = -(-sizes // BLOCK)
        is_sparse = (sizes > BLOCK) & (2 * found["allocated"] < sizes)
        for at in np.flatnonzero(is_sparse | (sizes >= mappings.MIN_BYTES)).tolist():
            size, open_it = int(sizes[at]), partial(force_open, names[at])
            positions = self._positions(open_it(), size) if is_sparse[at] else None
            self._count_blocks(int(counts[at]) if positions is None else len(positions))
            positions = np.arange(counts[at]) if positions is None else positions
            mapping = self._mapped.of(_identity(found[at]), size, open_it) if self._mapped else None
            read(np.full(len(positions), at), positions, mapping)
            counts[at] = 0
        if total := int(counts.sum()):
            self._count_blocks(total)
            owners = np.repeat(np.arange(len(counts)), counts)
            read(owners, np.arange(total) - (np.cumsum(counts) - counts)[owners])

    def _force_open(self, folder: int, name: bytes) -> int:
        with self._modes:
            return open_file(folder, name, force=True)

    def _positions(self, file: int, size: int) -> Array:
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

    def _count_blocks(self, more: int) -> None:
        self._block_count += more
        require_few(blocks=self._block_count // 2)  # up to half of them may turn out to be holes

    def _wait(self, folders_left: int) -> None:
        while len(self._reading) > folders_left:
            for task in self._reading[0][1]:
                task.result()
            os.close(self._reading.popleft()[0])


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
