"""A version's virtual files, read where they lie in the copy store."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager

from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.tables.arrays import BLOCK, PAGE, Array, consecutive_runs, np
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import FOLDERS, VirtualFiles, malformed


class ListedFiles(VirtualFiles):
    def __init__(self, manifest: Manifest) -> None:
        self.manifest = manifest
        self.sizes: dict[str, int] = {}
        self.rows: dict[str, Array] = {}
        self.entries: set[int] = set()  # theirs and their folders', by index
        folder, stop = "", 0
        for index, entry in enumerate(self.manifest.entries):
            stop += entry.rows
            if entry.depth == 1:
                folder = os.fsdecode(entry.name)
            if folder in FOLDERS:
                self.entries.add(index)
                if (entry.depth, entry.kind) == (2, Kind.FILE):
                    name = f"{folder}/{os.fsdecode(entry.name)}"
                    self.sizes[name], self.rows[name] = entry.size, np.arange(stop - entry.rows, stop)
                elif (entry.depth, entry.kind) != (1, Kind.DIRECTORY):
                    raise malformed(f"its folder {folder} holds more than files")
            elif entry.kind is Kind.HARD_LINK and entry.same_as in self.entries:
                raise malformed("it links to a virtual file")


class PinnedFiles(ListedFiles):
    """They stay readable while the reader is open, whatever the store drops."""

    def __init__(self, reader: Reader, guarding: Callable[[], AbstractContextManager[None]]) -> None:
        super().__init__(reader.manifest)
        self._reader, self._guarding = reader, guarding

    def read(self, rows: Array) -> Array:
        with self._guarding():
            pages = self._reader.read(rows)
            self._reader.watch.check()
        return pages

    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        rows = self.rows[name]
        positions = self.manifest.positions[rows[0] : rows[-1] + 1] if len(rows) else rows
        first, last = positions.searchsorted(np.array([start // BLOCK, -(-stop // BLOCK)], positions.dtype))
        for some in self._reader.batches(rows[first:last]):
            places = self.manifest.page_places(some)
            pages = self.read(some)
            for begin, end in consecutive_runs(places):
                yield int(places[begin]) * PAGE, pages[begin:end].reshape(-1).data
