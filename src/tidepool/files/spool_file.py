"""A file of a job's output, with checksums that were taken before the bytes reached the disk.

The checksums are in a second file, as *marks*: a length of the output, and the CRC-32 of all of it up to
there. Each length that a checkpoint or an end may cover has one.
"""

import os
import struct
import zlib
from pathlib import Path

_MARK = struct.Struct("<QI")
_MARK_EVERY_BYTES = 256 * 1024  # so that output can be uploaded while the job runs
_APPEND = os.O_RDWR | os.O_APPEND | os.O_CREAT


class SpoolFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, _APPEND, 0o600)
        self._marked, self._checksum = last_mark(path)
        self._length = os.fstat(self._descriptor).st_size

    def append(self, data: bytes) -> None:
        self._checksum = zlib.crc32(data, self._checksum)
        self._length += len(data)
        rest = memoryview(data)
        while rest:
            rest = rest[os.write(self._descriptor, rest) :]
        if self._length - self._marked >= _MARK_EVERY_BYTES:
            self.mark()

    def mark(self) -> int:
        """Returns the length."""
        if self._length != self._marked:
            with _marks_of(self._path).open("ab") as marks:
                marks.write(_MARK.pack(self._length, self._checksum))
            self._marked = self._length
        return self._length

    def close(self) -> None:
        os.close(self._descriptor)


def last_mark(path: Path) -> tuple[int, int]:
    try:
        with _marks_of(path).open("rb") as marks:
            whole = os.fstat(marks.fileno()).st_size // _MARK.size  # another may be half written
            if not whole:
                return 0, 0
            marks.seek((whole - 1) * _MARK.size)
            return _MARK.unpack(marks.read(_MARK.size))  # more may have come meanwhile
    except FileNotFoundError:
        return 0, 0


def find_mark(path: Path, length: int, checksum: int, start: int) -> int | None:
    """Where the next search may start, or None if no mark from `start` on says just that."""
    wanted = _MARK.pack(length, checksum)
    try:
        with _marks_of(path).open("rb") as marks:
            marks.seek(start)
            while mark := marks.read(_MARK.size):
                if mark == wanted:
                    return marks.tell()
    except FileNotFoundError:
        pass
    return None


def _marks_of(path: Path) -> Path:
    return path.with_name(path.name + ".marks")
