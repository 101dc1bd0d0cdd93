"""Sees what a call has written to a file in memory through `mmap`, which moves none of the file's times."""

import ctypes
import hashlib
import os
import stat
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

_SUMMED_BYTES = 32 << 20  # of the smallest files. Any other counts as changed once it is opened for writing.
_CLOSED_AFTER_WRITING = 0x8
_EVENT = struct.Struct("iIII")
_libc = ctypes.CDLL(None)


class MappedWrites:
    def __init__(self, paths: Iterable[str], held: Iterable[str]) -> None:
        """`paths` are all the files and folders. The `held` are open for writing already."""
        mounts = (line.split() for line in Path("/proc/self/mountinfo").read_bytes().splitlines())
        devices = {
            os.makedev(*map(int, it[2].split(b":"))) for it in mounts if it[it.index(b"-") + 1] == b"tmpfs"
        }
        found = ((path, os.lstat(path)) for path in paths)
        sizes = {path: it.st_size for path, it in found if stat.S_ISREG(it.st_mode) and it.st_dev in devices}
        self._sums, room = dict.fromkeys(sizes, b""), _SUMMED_BYTES
        for path in sorted(sizes, key=sizes.__getitem__):
            if (room := room - sizes[path]) >= 0:
                self._sums[path] = _sum(path)
        self._unseen, self._folders = set(held), dict[int, str]()
        self._events = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC) if sizes else -1
        for folder in set(map(os.path.dirname, sizes)):
            self._folders[
                _libc.inotify_add_watch(self._events, os.fsencode(folder), _CLOSED_AFTER_WRITING)
            ] = folder
        if -1 in self._folders:
            self._unseen |= sizes.keys()

    def have_changed_one(self) -> bool:
        suspects = {*self._unseen, *self._closed()} & self._sums.keys()
        return any(not self._sums[path] or _sum(path) != self._sums[path] for path in suspects)

    def _closed(self) -> Iterator[str]:
        with suppress(BlockingIOError):
            while self._events >= 0:
                events, at = os.read(self._events, 1 << 16), 0
                while at < len(events):
                    watch, _, _, length = _EVENT.unpack_from(events, at)
                    at += _EVENT.size + length
                    if watch not in self._folders:  # there were too many
                        yield from self._sums
                    else:
                        yield os.path.join(
                            self._folders[watch], os.fsdecode(events[at - length : at].rstrip(b"\0"))
                        )


def _sum(path: str) -> bytes:
    with suppress(OSError), open(path, "rb") as reader:
        return hashlib.file_digest(reader, "sha256").digest()
    return b""
