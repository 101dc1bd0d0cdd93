"""Part of a bundle: some of its entries, perhaps under other paths, and only the data that those need."""

import os
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate
from typing import TypeAlias

from msgspec.structs import replace

from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import Entry, Extent, Kind, Part, read_part

# An entry's new path, or None to leave it out. Whatever is kept must keep its directories.
Rename: TypeAlias = Callable[[bytes], bytes | None]
Runs: TypeAlias = Iterator[tuple[int, memoryview]]  # offsets in a file, with the content there


def same_path(path: bytes) -> bytes:
    return path


def inside(folder: str) -> Rename:
    prefix = os.fsencode(folder) + b"/"
    return lambda path: path.removeprefix(prefix) if path.startswith(prefix) else None


def select(index: list[Entry], rename: Rename) -> tuple[list[Entry], dict[bytes, int]]:
    """The entries that are kept, and by their new paths, where their content starts in the bundle's data."""
    entries, starts, start = [], {}, 0
    left_out: dict[bytes, tuple[Entry, int]] = {}
    new_paths: dict[bytes, bytes] = {}  # of the entries that hard links may name
    for entry in index:
        if (path := rename(entry.path)) is None:
            left_out[entry.path] = entry, start
        elif entry.kind is Kind.HARD_LINK and entry.target in new_paths:
            entries.append(replace(entry, path=path, target=new_paths[entry.target]))
            starts[path] = start
        else:
            first, starts[path] = left_out[entry.target] if entry.kind is Kind.HARD_LINK else (entry, start)
            entries.append(first if first.path == path else replace(first, path=path))
            new_paths[first.path] = path
        start += _length(entry)
    return entries, starts


class Data:
    """The data parts as one stream. A part is read only if some of it is wanted."""

    def __init__(self, parts: tuple[Part, ...], source: BlobSource) -> None:
        self._parts, self._source = parts, source
        self._edges = list(accumulate((part.size for part in parts), initial=0))
        self._last = -1, memoryview(b"")

    def runs(self, extents: Iterable[Extent], start: int) -> Runs:
        """Of extents whose content lies end to end from `start`."""
        for offset, length in extents:
            done = 0
            while done < length:
                run = self._rest_of_part(start + done)[: length - done]
                yield offset + done, run
                done += len(run)
            start += length

    def parts_of(self, entries: list[Entry], starts: dict[bytes, int]) -> list[Part]:
        numbers = set[int]()
        for entry in entries:
            if entry.extents:
                start, edges = starts[entry.path], self._edges
                numbers.update(
                    range(bisect_right(edges, start) - 1, bisect_left(edges, start + _length(entry)))
                )
        return [self._parts[number] for number in sorted(numbers)]

    def _rest_of_part(self, start: int) -> memoryview:
        number, (known, content) = bisect_right(self._edges, start) - 1, self._last
        if known != number:
            content = memoryview(read_part(self._parts[number], self._source))
            self._last = number, content
        return content[start - self._edges[number] :]


def _length(entry: Entry) -> int:
    return sum(length for _, length in entry.extents)
