"""Keeps the tables of a large state in unnamed files, so that an agent's memory does not grow with it.

They are mapped, and `shed` hands their pages back to the kernel's cache, which loses nothing. So work on
a whole table goes through `spans`, which sheds as it goes.
"""

from __future__ import annotations

import mmap
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from math import prod
from pathlib import Path
from weakref import WeakSet

from tidepool.checkpoint.arrays import Array, np

LARGE_BYTES = 4 * 2**20  # which the slots of 4 GiB take
SPAN_ROWS = 2**14
SPAN_BYTES = 2**20
_SHED_EVERY_SECONDS = 0.05


class _Area:
    """There is one, because the memory that it spares is the whole process's."""

    def __init__(self) -> None:
        self.directory: Path | None = None
        self.shed_at = 0.0
        self._lock = threading.Lock()
        self._mappings: WeakSet[mmap.mmap] = WeakSet()

    def map(self, size: int) -> mmap.mmap:
        with tempfile.TemporaryFile(dir=self.directory) as file:
            os.posix_fallocate(file.fileno(), 0, size)  # or a full disk would kill us at a write
            mapping = mmap.mmap(file.fileno(), size)
        with self._lock:
            self._mappings.add(mapping)
        return mapping

    def shed(self) -> None:
        with self._lock:
            self.shed_at = time.monotonic()
            for mapping in self._mappings:
                mapping.madvise(mmap.MADV_DONTNEED)


_area = _Area()
shed = _area.shed


def use_directory(directory: Path) -> None:
    _area.directory = directory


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
    if size >= LARGE_BYTES:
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


def pieces(content: bytes | memoryview) -> Iterator[memoryview]:
    view = memoryview(content)
    return (view[span] for span in spans(len(view), SPAN_BYTES))
