"""A version's virtual files, read where they lie in the copy store."""

from __future__ import annotations

import os
from collections.abc import Iterator
from pathlib import Path

from tidepool.checkpoint.pages import PageSource
from tidepool.checkpoint.restore.directory import restore
from tidepool.checkpoint.tables.arrays import BLOCK, PAGE, Array, consecutive_runs, np
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tables.spans import Spans, pages_of, spans_of
from tidepool.checkpoint.virtual_files import FOLDERS, Take, VirtualFiles, malformed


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
    def __init__(self, pages: PageSource) -> None:
        super().__init__(pages.manifest)
        self._pages, self.read, self.may_wait = pages, pages.read, pages.may_wait

    def lay_out(self, directory: Path) -> None:
        """Writes all else."""
        restore(self._pages, directory, self.entries)

    def deliver(self, name: str, wanted: Spans, take: Take) -> None:
        def deliver(rows: Array, pages: Array) -> None:
            self.bytes_read += pages.nbytes
            take(spans_of(self.manifest.page_places(rows)) * PAGE, pages.reshape(-1))

        self._pages.read_each(self._batches(name, wanted), deliver)

    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        for some in self._batches(name, np.array([[start, stop]])):
            places = self.manifest.page_places(some)
            pages = self.read(some)
            for begin, end in consecutive_runs(places):
                yield int(places[begin]) * PAGE, pages[begin:end].reshape(-1).data

    def _batches(self, name: str, wanted: Spans) -> list[Array]:
        """Of the file's rows that have any of those bytes."""
        size, rows = self._size(name), self.rows[name]
        if not (len(rows) and len(wanted)):
            return []
        positions = self.manifest.positions[rows[0] : rows[-1] + 1]
        blocks = (wanted.clip(0, size) + np.array([0, BLOCK - 1])) // BLOCK
        spans = positions.searchsorted(blocks.astype(positions.dtype))
        spans[1:, 0] = np.maximum(spans[1:, 0], spans[:-1, 1])
        return self._pages.batches(rows[pages_of(spans)])
