"""A snapshot without its content, on which to try a restore: its files have their sizes, and are holes."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

import msgspec

from tidepool.checkpoint import attributes
from tidepool.checkpoint.disk.pages import write_all
from tidepool.checkpoint.restore.directory import build
from tidepool.checkpoint.restore.pinned import ListedFiles
from tidepool.checkpoint.tables.entries import Entry, Kind
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import Pieces


class Hollow(ListedFiles):
    is_hollow = True

    def __init__(self, manifest: Manifest, content: Mapping[str, Pieces]) -> None:
        """`content` is all that it has: of files named FOLDER/NAME, whether they are virtual or not."""
        super().__init__(manifest)
        self._content, self._left_out = dict(content), self.entries

    def keep_only(self, is_wanted: Callable[[bytes], bool], whole_folder: bytes) -> None:
        """Leaves out each name that is not wanted, with all under it. Sockets and the top's folders stay."""
        entries, table = self.manifest.entries, attributes.read(self)
        parents: list[int] = []
        wanted, above = {0}, [0]
        for index, entry in enumerate(entries):
            parents.append(parent := above[entry.depth])
            above[entry.depth + 1 :] = [index]
            if entry.depth <= 1:
                is_whole = entry.name == whole_folder
            if parent in wanted and (entry.depth <= 1 or is_whole or is_wanted(entry.name)):
                wanted |= {index, entry.same_as}
        numbers = attributes.numbers_of(entries, self.entries, table)
        with_sockets = {each.folder for each in table.sockets}
        wanted |= {index for index, number in numbers.items() if number in with_sockets}
        kept: set[int] = set()
        for index in wanted - self.entries:
            while index not in kept:
                kept.add(index)
                index = parents[index]
        self._left_out = set(range(len(entries))) - kept
        table = attributes.without(table, [number for index, number in numbers.items() if index not in kept])
        self._content[attributes.NAME] = [(0, encoded := msgspec.msgpack.encode(table))]
        self.sizes[attributes.NAME] = len(encoded)

    def lay_out(self, directory: Path) -> None:
        content = {}
        for index, entry in enumerate(self.manifest.entries):
            if entry.depth == 1:
                folder = os.fsdecode(entry.name)
            elif (entry.depth, entry.kind) == (2, Kind.FILE) and index not in self._left_out:
                content[index] = self._content.get(f"{folder}/{os.fsdecode(entry.name)}", ())

        def fill(descriptor: int, index: int, entry: Entry, first_row: int) -> None:
            for offset, piece in content.get(index, ()):
                write_all(descriptor, memoryview(piece), offset)
            os.ftruncate(descriptor, entry.size)

        build(self.manifest, fill, directory, self._left_out)

    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        return ((offset, memoryview(piece)) for offset, piece in self._content.get(name, ()))
