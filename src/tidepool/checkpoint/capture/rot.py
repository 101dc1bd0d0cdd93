"""Notices a file whose content differs from that of the last capture or restore, though nothing wrote to it.

Any write moves the change time, except a further one through a mapping that was there before. A tmpfs does
not stamp even a mapping's first write, so only files on a disk are watched.
"""

import os
import time
from bisect import bisect_left
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from itertools import islice
from pathlib import Path

from tidepool.checkpoint import file_systems
from tidepool.checkpoint.errors import SpoiltFiles
from tidepool.checkpoint.tables.arrays import Array, np
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import NAME_BYTES, Manifest
from tidepool.files.cursor import Cursor

STAMP = [("inode", "u8"), ("changed", "u8")]  # zeros for a file that is not watched
_FILE = [("key", "u8"), ("content", "u8")]
_SPREAD = 0x9E3779B97F4A7C15
_COARSE_CLOCK = 5  # no file is stamped with an earlier time than it shows
_SECOND, _LONGEST_TICK = 10**9, 2 * 10**7


def stamp_of(status: os.stat_result) -> tuple[int, int]:
    return status.st_ino, status.st_ctime_ns % 2**64


def content_words(names: Array, positions: Array) -> Array:
    """A number for each block, from its name as a row of bytes. Their sum stands for a file's content."""
    weights = positions.astype("u8") * np.uint64(2) + np.uint64(1)
    words: Array = np.ascontiguousarray(names[:, :8]).view("u8").reshape(-1) * weights
    return words


def words_in(manifest: Manifest, rows: Array | slice) -> Array:
    return content_words(
        manifest.names.view(np.uint8).reshape(-1, NAME_BYTES)[rows, :8], manifest.positions[rows]
    )


class RotWatch:
    def __init__(self) -> None:
        self._known = np.zeros(0, _FILE)  # by key
        self._mapped: Collection[int] = ()
        self._still_at = 0

    @property
    def is_empty(self) -> bool:
        return not len(self._known)

    def begin(self, mapped: Collection[int] | None) -> None:
        """In the pause, with the inodes that the job shares with its memory, if those are known."""
        self._mapped, self._still_at = mapped or (), 0 if mapped is None else _now()

    def adopt(self, manifest: Manifest, directory: Path, virtual: Mapping[str, Path]) -> None:
        """Between a restore and the job's start. `virtual` has the virtual files that are real by now."""
        stamps = np.zeros(len(manifest.sizes), STAMP)
        for index, status in _restored_files(manifest, directory, virtual):
            stamps[index] = stamp_of(status)
        self.add(stamps, manifest.places >> 32, words_in(manifest, slice(None)))

    def add(self, stamps: Array, owners: Array, words: Array) -> None:
        """Before the job's start, as in `check`. It waits until a write would get a later stamp."""
        latest, earlier = int(stamps["changed"].max()), self._known
        while 0 <= latest - _now() < _LONGEST_TICK:
            time.sleep(0.001)
        self._mapped, self._still_at = (), _now()
        self._learn(stamps, _files(stamps, owners, words))
        both = np.concatenate([self._known, earlier])
        self._known = both[np.unique(both["key"], return_index=True)[1]]

    def content_if_unwritten(self, inode: int, changed: int) -> int | None:
        """After `begin`: the sum of its `content_words`, if that stamp says that a file is as it was."""
        return self.known_content(inode, changed) if self._still_at else None

    def known_content(self, inode: int, changed: int) -> int | None:
        key, known = (inode * _SPREAD + changed) % 2**64, self._known
        at = bisect_left(known["key"], np.uint64(key))
        return int(known[at]["content"]) if at < len(known) and known[at].item()[0] == key else None

    def check(self, stamps: Array, owners: Array, words: Array) -> None:
        """Given each block's `content_words`, and the index of its file's stamp."""
        self._learn(stamps, self.compare(stamps, owners, words))

    def compare(self, stamps: Array, owners: Array, words: Array) -> Array:
        """Likewise, but it learns nothing."""
        files, known = _files(stamps, owners, words), self._known
        _, now, before = np.intersect1d(files["key"], known["key"], True, return_indices=True)
        if (files["content"][now] != known["content"][before]).any():
            raise SpoiltFiles("the host's disk has damaged one of the job's files")
        return files

    def _learn(self, stamps: Array, files: Array) -> None:
        """Only of files that the next write will stamp anew. Some file systems count in whole seconds."""
        changed = stamps["changed"]
        is_settled = changed + (changed % _SECOND == 0) * np.uint64(_SECOND) < self._still_at
        is_watched = is_settled & (changed != 0) & ~np.isin(stamps["inode"], np.array([*self._mapped], "u8"))
        self._known, self._still_at = files[np.isin(files["key"], _keys(stamps[is_watched]))], 0


def _now() -> int:
    return time.clock_gettime_ns(_COARSE_CLOCK)


def _keys(stamps: Array) -> Array:
    keys: Array = stamps["inode"] * np.uint64(_SPREAD) + stamps["changed"]
    return keys


def _files(stamps: Array, owners: Array, words: Array) -> Array:
    """A file with several names has its blocks under one of them."""
    keys, places = np.unique(_keys(stamps), return_inverse=True)
    files = np.zeros(len(keys), _FILE)
    files["key"] = keys
    np.add.at(files["content"], places[owners], words)
    return files


def _restored_files(
    manifest: Manifest, directory: Path, virtual: Mapping[str, Path]
) -> Iterator[tuple[int, os.stat_result]]:
    """By their entries, without any that the restore itself has since written or cannot reach."""
    top, depth, is_local = b"", 0, file_systems.stamps_at_once(directory)
    with Cursor(directory) as cursor:
        for index, entry in islice(enumerate(manifest.entries), 1, None):
            while depth >= entry.depth:
                cursor.leave()
                depth -= 1
            top = entry.name if entry.depth == 1 else top
            if entry.depth == 2 and (path := virtual.get(os.fsdecode(top + b"/" + entry.name))):
                with suppress(FileNotFoundError):  # its sandbox has ended
                    if file_systems.stamps_at_once(path):
                        yield index, path.stat()
            elif is_local and entry.depth == depth + 1:
                with suppress(FileNotFoundError, PermissionError, NotADirectoryError):
                    if entry.kind is Kind.FILE:
                        status = os.lstat(entry.name, dir_fd=cursor.descriptor)
                        if (status.st_size, status.st_mtime_ns) == (entry.size, entry.mtime_ns):
                            yield index, status
                    elif entry.kind is Kind.DIRECTORY and os.access(
                        entry.name, os.X_OK, dir_fd=cursor.descriptor
                    ):
                        cursor.enter(entry.name)
                        depth += 1
