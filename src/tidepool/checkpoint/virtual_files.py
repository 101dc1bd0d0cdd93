"""Files that a checkpoint has beside those of its directory: memory, the host's files, and attributes.

They are never on the runner's disk. A capture reads them from descriptors, and a restore from the copy store.
Each is named FOLDER/NAME, with one of `FOLDERS`.
"""

from __future__ import annotations

import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias, TypeVar

import msgspec

from tidepool.checkpoint import file_systems
from tidepool.checkpoint.disk.pages import write_all
from tidepool.checkpoint.tables.arrays import Array, equal_runs, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tables.spans import Spans
from tidepool.model.errors import Code, TidepoolError

T = TypeVar("T")
FOLDERS = ("attributes", "host", "memory")
Pieces: TypeAlias = Sequence[tuple[int, bytes]]  # of a file, each with its offset, in order
Take: TypeAlias = Callable[[Spans, Array], object]  # some runs of a file, and their bytes end to end
_TAKEN_BYTES = 2**20  # at a time
_GAP_BYTES = 16 * 2**20  # runs that are closer than this are read together


@dataclass(frozen=True)
class Extract:
    """A virtual file, as part of an open one. The capture may move its position, and does not close it."""

    descriptor: int
    size: int
    start: int = 0  # where it begins in the open file
    pages: Array | None = None  # the numbers of the only pages to read, in order. The rest count as zeros.
    process: int = 0  # if the file is its memory, which is then read more cheaply
    shared: Array | None = None  # those of `pages` that another process may have too

    def status_on_disk(self) -> os.stat_result | None:
        """Unless it is memory."""
        return None if self.start or self.pages is not None else file_systems.status_on_disk(self.descriptor)

    def whole(self) -> Pieces:
        """The content, for a file that is small."""
        return [(0, os.pread(self.descriptor, self.size, self.start))]


class VirtualFiles(ABC):
    """A saved checkpoint's virtual files. The methods block, verify, and raise `TidepoolError`."""

    sizes: Mapping[str, int]  # by name. Like the content, they come from another host and prove nothing.
    is_hollow = False  # most of the content is missing, so the job must never run from it
    may_wait = False  # a read, for its pages to arrive
    bytes_read = 0  # roughly, as a sign of progress
    places: Mapping[str, Path] = {}  # where a restore has put some, while the job waits to run

    def runs(self, name: str, start: int = 0, stop: int | None = None) -> Iterator[tuple[int, memoryview]]:
        """What is not zeros between those offsets: each run's offset and content, in order."""
        size = self._size(name)
        stop = size if stop is None else min(stop, size)
        for offset, content in self._runs_over(name, start, stop) if start < stop else ():
            first, last = max(offset, start), min(offset + len(content), stop)
            if first < last:
                self.bytes_read += last - first
                yield first, content[first - offset : last - offset]

    def deliver(self, name: str, wanted: Spans, take: Take) -> None:
        """Hands over what is not zeros among those bytes, and maybe more, on any threads, in any order."""
        clusters = np.cumsum(np.append(False, wanted[1:, 0] - wanted[:-1, 1] > _GAP_BYTES)[: len(wanted)])
        runs, content = list[tuple[int, int]](), bytearray()
        for first, last in equal_runs(clusters):
            for offset, run in self.runs(name, max(int(wanted[first, 0]), 0), int(wanted[last - 1, 1])):
                runs.append((offset, offset + len(run)))
                content += run
                if len(content) >= _TAKEN_BYTES:
                    take(np.array(runs), np.frombuffer(content, np.uint8))
                    runs, content = [], bytearray()
        if runs:
            take(np.array(runs), np.frombuffer(content, np.uint8))

    def decode(self, name: str, kind: type[T], most_bytes: int) -> T:
        """Reads a file that is msgpack."""
        if (size := self._size(name)) > most_bytes:
            raise malformed(f"its {name} is too long")
        content = bytearray(size)
        for offset, run in self.runs(name):
            content[offset : offset + len(run)] = run
        try:
            return msgspec.msgpack.decode(content, type=kind)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            raise malformed(f"its {name} cannot be read") from None

    def write(self, name: str, descriptor: int) -> None:
        """Fills an empty file."""
        os.ftruncate(descriptor, self._size(name))
        for offset, content in self.runs(name):
            write_all(descriptor, content, offset)

    @abstractmethod
    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        """As `runs`, but they may reach further."""

    def _size(self, name: str) -> int:
        if name not in self.sizes:
            raise malformed(f"it lacks {name[:200]!r}")
        return self.sizes[name]


def memory_rows(manifest: Manifest) -> range:
    """Those of a snapshot's memory, which a restore needs last."""
    first = stop = 0
    folder = b""
    for entry in manifest.entries:
        if (folder := entry.name if entry.depth == 1 else folder) > b"memory":
            break
        first, stop = first + entry.rows * (folder < b"memory"), stop + entry.rows
    return range(first, stop)


def malformed(why: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"The snapshot is malformed: {why}.")
