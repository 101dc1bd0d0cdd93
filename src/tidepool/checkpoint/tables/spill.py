"""Keeps the tables of a large state in unnamed files, so that an agent's memory does not grow with it.

They are mapped, and `shed` hands their pages back to the kernel's cache, which loses nothing. So work on
a whole table goes through `spans`, which sheds as it goes.

If the kernel fails to write such a page back, it may later come back stale or as zeros, and one that it
cannot read becomes zeros. So whatever is worked out from tables takes effect only after the `check` of a
`Watch` that is older than all of them.
"""

from __future__ import annotations

import ctypes
import errno
import logging
import mmap
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from math import prod
from pathlib import Path
from weakref import WeakSet, finalize

from msgspec import msgpack

from tidepool.checkpoint.file_systems import copies_on_write
from tidepool.checkpoint.tables.arrays import Array, np
from tidepool.checkpoint.tables.read_errors import ReadErrors

log = logging.getLogger(__name__)

LARGE_BYTES = 4 * 2**20  # which the slots of 4 GiB take
SPAN_ROWS = 2**14
SPAN_BYTES = 2**20
LONG_BYTES_MARK = b"\xc6"  # msgpack's, which a length of four bytes follows
_SHED_EVERY_SECONDS = 0.05
_TRIM_EVERY_SECONDS = 1.0
_WAIT_BEFORE = 1  # SYNC_FILE_RANGE_WAIT_BEFORE
_libc = ctypes.CDLL(None)


def write_back_failed(descriptor: int) -> bool:
    """Anywhere in the file, since the last call. The range lies past its end, so there is no waiting."""
    return bool(_libc.sync_file_range(descriptor, ctypes.c_int64(2**62), ctypes.c_int64(1), _WAIT_BEFORE))


class _Area:
    """There is one, because the memory that it spares is the whole process's."""

    def __init__(self) -> None:
        self.directory: Path | None = None
        self.may_map = True  # not where a full disk could kill us at any write, however it was allocated
        self.shed_at = self._trimmed_at = 0.0
        self._lock = threading.RLock()  # a collection may end a table at any moment
        self._descriptors: set[int] = set()
        self._failures = 0
        self._read_errors: ReadErrors | None = None
        self._ended: list[int] | None = None  # while all are being asked; a closed one would seem to fail
        self._mappings: WeakSet[mmap.mmap] = WeakSet()

    def map(self, size: int) -> mmap.mmap:
        with tempfile.TemporaryFile(dir=self.directory) as file:
            os.posix_fallocate(file.fileno(), 0, size)  # or a full disk would kill us at a write
            mapping = mmap.mmap(file.fileno(), size)
            descriptor = os.dup(file.fileno())
        with self._lock:
            self._mappings.add(mapping)
            self._descriptors.add(descriptor)
            finalize(mapping, self._end, descriptor)
            self._read_errors = self._read_errors or ReadErrors()
            self._read_errors.cover(descriptor, mapping)
        return mapping

    def failures(self) -> int:
        """How many reads and write-backs have failed so far, of tables that have gone too."""
        with self._lock:
            self._ended = []
            for descriptor in self._descriptors.copy():
                self._ask(descriptor)
            ended, self._ended = self._ended, None
            for descriptor in ended:
                self._end(descriptor)
            return self._failures + (self._read_errors.count if self._read_errors else 0)

    def shed(self) -> None:
        with self._lock:
            self.shed_at = time.monotonic()
            for mapping in self._mappings:
                mapping.madvise(mmap.MADV_DONTNEED)
            if self._mappings and self.shed_at - self._trimmed_at > _TRIM_EVERY_SECONDS:
                self._trimmed_at = self.shed_at
                _libc.malloc_trim(0)  # work on large tables leaves large holes in the heap

    def _ask(self, descriptor: int) -> None:
        if write_back_failed(descriptor):
            log.warning("The disk has failed to write a temporary table in %s.", self.directory)
            self._failures += 1

    def _end(self, descriptor: int) -> None:
        with self._lock:
            if self._ended is not None:
                self._ended.append(descriptor)
                return
            self._ask(descriptor)
            self._descriptors.remove(descriptor)
            if self._read_errors:
                self._read_errors.forget(descriptor)
        os.close(descriptor)


_area = _Area()
shed = _area.shed


class Watch:
    """Tells whether any table may have lost a page since it was made."""

    def __init__(self) -> None:
        self._failures_before = _area.failures()

    def is_clear(self) -> bool:
        return _area.failures() == self._failures_before

    def check(self) -> None:
        if not self.is_clear():
            raise OSError(
                errno.EIO, "Input/output error: the disk has failed to write or read a temporary table"
            )

    @contextmanager
    def explaining(self) -> Iterator[None]:
        """A lost page may cause any error, even one that would have a good copy taken for bad."""
        try:
            yield
        except Exception:
            self.check()
            raise


def use_directory(directory: Path) -> None:
    _area.directory, _area.may_map = directory, not copies_on_write(directory)


def shed_now_and_then() -> None:
    """For a loop that touches a few rows at each turn."""
    if time.monotonic() - _area.shed_at > _SHED_EVERY_SECONDS:
        shed()


def spans(length: int, step: int | None = None) -> Iterator[slice]:
    step = step or SPAN_ROWS
    for start in range(0, length, step):
        if start:
            shed()
        yield slice(start, min(start + step, length))


def zeros(shape: int | tuple[int, ...], dtype: object) -> Array:
    kind = np.dtype(dtype)  # type: ignore[call-overload]
    size = kind.itemsize * (shape if isinstance(shape, int) else prod(shape))
    if size >= LARGE_BYTES and _area.may_map:
        try:
            return np.frombuffer(_area.map(size), kind).reshape(shape)
        except OSError:
            pass  # a copy on a full disk must still be readable
    return np.zeros(shape, kind)


def joined(parts: list[Array]) -> Array:
    """A copy of them all, end to end."""
    whole, start = zeros((sum(map(len, parts)), *parts[0].shape[1:]), parts[0].dtype), 0
    for part in parts:
        for span in spans(len(part), max(SPAN_BYTES // max(part[:1].nbytes, 1), 1)):
            whole[start:][span] = part[span]
        start += len(part)
    return whole


def kept(array: Array) -> Array:
    """For an array that will live long: itself, or a copy if it is large."""
    return joined([array]) if array.nbytes >= LARGE_BYTES else array


def copied(content: bytes | memoryview) -> memoryview:
    return joined([np.frombuffer(content, np.uint8)]).data


def as_msgpack(content: memoryview) -> list[Array]:
    """The parts of a msgpack string of bytes, for `joined`. The encoder would copy it all into memory."""
    if len(content) < 2**16:
        return [np.frombuffer(msgpack.encode(content), np.uint8)]
    return [np.frombuffer(part, np.uint8) for part in (LONG_BYTES_MARK + len(content).to_bytes(4), content)]


def pieces(content: bytes | memoryview) -> Iterator[memoryview]:
    view = memoryview(content)
    return (view[span] for span in spans(len(view), SPAN_BYTES))
