"""What a runner remembers of a checkpoint: its manifest, and a fingerprint of each page."""

from __future__ import annotations

from array import array
from bisect import bisect_left

from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, Array, find, np
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import Manifest, place_keys


def prints_of(prints: Array, spans: Array, flags: Array) -> Array:
    """Of the flagged pages of the rows that have those spans."""
    found: Array = prints[(spans[:, :1] + np.arange(BLOCK_PAGES, dtype=np.uint32))[flags]]
    return found


class Imprint:
    def __init__(self, manifest: Manifest, prints: Array, rows: Array) -> None:
        """`rows` are the manifest's, as `native.ROW`."""
        self.manifest = manifest
        self.prints = prints  # two words for each page
        self.spans, self.anchors = rows["prints"].copy(), rows["anchor"].copy()

    def prints_of(self, rows: Array, flags: Array) -> Array:
        return prints_of(self.prints, self.spans[rows], flags)


class Formers:
    """Guesses which block of the last checkpoint a block descends from. A wrong guess only costs time."""

    def __init__(self, manifest: Manifest) -> None:
        self._places = manifest.places
        # For each directory, its names joined by zero bytes, and the entries that have their content.
        self._folders: dict[int, tuple[bytearray, array[int]]] = {}
        times, parents = array("q"), [0]
        for index, entry in enumerate(manifest.entries):
            times.append(entry.mtime_ns)
            if entry.depth:
                names, entries = self._folders[parents[entry.depth - 1]]
                names += entry.name + b"\0"
                entries.append(entry.same_as if entry.kind is Kind.HARD_LINK else index)
            if entry.kind is Kind.DIRECTORY:
                self._folders[index] = bytearray(), array("i")
                parents[entry.depth :] = [index]
        files = np.flatnonzero(manifest.sizes)
        files = files[np.lexsort((~np.array(times)[files], manifest.sizes[files]))]  # the newest first
        self._by_size, self._sizes = files.data, manifest.sizes[files].data

    def namesakes(self, folder: int, names: list[bytes]) -> array[int]:
        """For each name, its entry in that directory, or -1."""
        known, entries = self._folders.get(folder, (b"", array("i")))
        if known == b"\0".join([*names, b""]):
            return entries
        by_name = dict(zip(bytes(known).split(b"\0"), entries, strict=False))
        return array("i", [by_name.get(name, -1) for name in names])

    def of_like_size(self, size: int) -> int:
        """For a large file with a new name: the newest of about that size."""
        sizes = self._sizes
        at = bisect_left(sizes, size)
        near = range(max(at - 1, 0), min(at + 1, len(sizes)))
        return self._by_size[min(near, key=lambda each: abs(sizes[each] - size))] if near else -1

    def rows(self, entries: Array, positions: Array) -> Array:
        return find(self._places, place_keys(entries, positions))
