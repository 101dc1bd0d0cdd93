"""Has native.c survive the SIGBUS of a mapped table's page that cannot be read, and count it."""

import ctypes
import errno
import mmap
from subprocess import CalledProcessError

from tidepool.checkpoint.capture import native

_MOST_TABLES = 4096  # as in native.c


class ReadErrors:
    """Make only one, and call it under a lock. It raises OSError if a table had better not be mapped."""

    def __init__(self) -> None:
        try:
            calls = native.calls()
        except CalledProcessError as error:
            raise OSError("native.c cannot be compiled") from error
        self._tables = (ctypes.c_uint64 * 2 * _MOST_TABLES).in_dll(calls, "mapped_tables")
        self._count = ctypes.c_uint64.in_dll(calls, "lost_table_pages")
        self._free = list(range(_MOST_TABLES))
        self._rows: dict[int, int] = {}

    @property
    def count(self) -> int:
        return self._count.value

    def cover(self, descriptor: int, mapping: mmap.mmap) -> None:
        if not self._free:
            raise OSError(errno.EMFILE, "Too many tables are mapped")
        native.calls().catch_bus_errors()
        row = self._rows[descriptor] = self._free.pop()
        start = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        self._tables[row][:] = [start, start + len(mapping)]

    def forget(self, descriptor: int) -> None:
        if (row := self._rows.pop(descriptor, None)) is not None:
            self._tables[row][1] = 0
            self._free.append(row)
