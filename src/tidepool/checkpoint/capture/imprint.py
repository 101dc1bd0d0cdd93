"""What a runner remembers of a checkpoint: its manifest, and a fingerprint of each page."""

from __future__ import annotations

import mmap
from array import array
from bisect import bisect_left

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, Array, find, np
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import Manifest, place_keys

_MOST_KEPT = 2**17  # blocks, whose parts take 64 MiB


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
        self.parts = rows["parts"].copy()  # each row's place in `KeptParts`, while this is the latest

    def prints_of(self, rows: Array, flags: Array) -> Array:
        return prints_of(self.prints, self.spans[rows], flags)


class KeptParts:
    """The parts (names.h) of blocks that change a few pages at a time. Any other block is hashed whole."""

    def __init__(self) -> None:
        size = (_MOST_KEPT + 1) * BLOCK_PAGES * native.PART_BYTES
        self._room = np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), np.uint8)

    def for_capture(self, latest: Imprint | None) -> native.KeptParts:
        """It overwrites none of `latest`'s, so a capture that is given up changes nothing."""
        formers = latest.parts if latest else np.zeros(0, np.uint32)
        is_free = np.ones(int(formers.max(initial=0)) + 1, bool)
        is_free[formers] = is_free[0] = False
        self._gaps = gaps = np.flatnonzero(is_free).astype(np.uint32)
        free = native.Supply(
            address(gaps), len(gaps), len(is_free), len(gaps) + _MOST_KEPT + 1 - len(is_free)
        )
        return native.KeptParts(address(self._room), free, address(formers))

    def check(self, latest: Imprint, rows: Array) -> None:
        """Raises `BadCopy` unless the parts of those rows still give their names. No holder would notice."""
        rows = rows[latest.parts[rows] != 0]
        latest.manifest.check_parts(rows, self._room.reshape(_MOST_KEPT + 1, -1)[latest.parts[rows]])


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
