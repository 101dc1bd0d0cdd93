"""Makes a patch for data that has moved by any distance, even where the base's pages are no longer held.

The first bytes of each of the base's blocks are its *anchor*. Where one turns up in the new data, the pages
around it are fingerprinted at that offset. One that matches *is* the base's page, and so can stand in for it
in the dictionary that the receiver will use.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from ctypes import byref
from functools import cached_property
from typing import NamedTuple

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.imprint import Imprint
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, np
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.messages import MAX_REFERENCE_ROWS, PLAIN_FRAME_PAGES

_PROBE_PAGES = BLOCK_PAGES + 1  # any moved stretch of this length has an anchor in it
_PATIENCE = 8  # after so many frames in a row with no hit, only one in so many is probed
_SEARCHED_BYTES = 4 * 2**20  # in vain, after which a frame is searched only if its probe hits
_MAX_HITS = 16384
# Of the packs' size. Each holder has to rebuild a patch or an XOR from its base, and pack the pages itself.
WORTH_A_BASE = 0.5
_LEAST_REST, _MOST_REST = 8, 64  # frames, after one that was not. Heaps have many hits that lead nowhere.


class Patch(NamedTuple):
    reference: list[int]  # the base's rows that it refers to
    content: memoryview


def _patch(content: Array, dictionary: Array) -> bytes:
    """The table is the least that reaches the whole dictionary, which is enough for long matches."""
    return codec.compress(content.data, dictionary.tobytes(), max(dictionary.nbytes.bit_length() - 3, 18))


class ShiftFinder:
    def __init__(
        self,
        base: Imprint,
        key: native.Key,
        read: Callable[[Array, Array], Array | None] | None,
        is_large: bool,
    ) -> None:
        """`read` gives the flagged pages of some of the base's rows, if those are held."""
        self._base, self._key, self._read = base, key, read
        self._misses = self._resting = self._rest = 0
        self._missed_bytes = _SEARCHED_BYTES * is_large  # a large delta gains only from long stretches

    def may_pay(self, read: Callable[[slice], Array], count: int) -> bool:
        """Whether to search a frame. `read` gives some of its `count` pages."""
        if self._resting > 0:
            self._resting -= max(count // PLAIN_FRAME_PAGES, 1)
            return False
        self._misses += 1
        if self._misses > _PATIENCE and self._misses % _PATIENCE:
            return False
        if self._misses > _PATIENCE or self._missed_bytes + count * PAGE > _SEARCHED_BYTES:
            middle = max(count - _PROBE_PAGES, 0) // 2
            hits = self._hits(probe := read(slice(middle, middle + _PROBE_PAGES)).reshape(-1))
            if not (hits if self._read else self._known_pages(probe, hits)):
                return False
            self._misses = 0
        return True

    def patch(self, pages: Array, sources: Array, usual_bytes: int) -> Patch | None:
        """If it is worth a base."""
        content, manifest = pages.reshape(-1), self._base.manifest
        self._missed_bytes += len(content)
        if not (hits := self._hits(content)):
            return None
        near = [*hits, *(row - 1 for row in hits), *(row + 1 for row in hits), *sources.tolist()]
        rows = np.array(
            sorted([row for row in dict.fromkeys(near) if 0 <= row < len(manifest)][:MAX_REFERENCE_ROWS])
        )
        held = self._read(rows, manifest.present(rows)) if self._read else None
        if held is None:
            rows, patch = self._patch_by_fingerprints(content, hits)
        else:
            patch = _patch(content, held)
        if len(rows) and len(patch) < WORTH_A_BASE * usual_bytes:
            self._misses = self._missed_bytes = self._rest = 0
            return Patch(rows.tolist(), memoryview(patch))
        self._resting, self._rest = self._rest, min(max(2 * self._rest, _LEAST_REST), _MOST_REST)
        return None

    def _known_pages(self, content: Array, hits: dict[int, int]) -> dict[int, tuple[Array, Array]]:
        """For some of the base's rows: which of its pages lie around the hits, and their content."""
        manifest = self._base.manifest
        places = {row - 1: at - int(manifest.page_counts[row - 1]) * PAGE for row, at in hits.items() if row}
        known: dict[int, tuple[Array, Array]] = {}
        for row, at in (places | hits).items():
            prints = self._base.prints_of(one := np.array([row]), manifest.present(one))
            first, stop = max(-(at // PAGE), 0), min((len(content) - at) // PAGE, len(prints))
            if first < stop and len(known) < MAX_REFERENCE_ROWS:
                window = content[at + first * PAGE : at + stop * PAGE].reshape(-1, PAGE)
                same = (self._key.fingerprints(window) == prints[first:stop]).all(axis=1)
                if same.any():
                    known[row] = np.flatnonzero(same) + first, window if same.all() else window[same]
        return known

    def _patch_by_fingerprints(self, content: Array, hits: dict[int, int]) -> tuple[Array, bytes]:
        manifest, known = self._base.manifest, self._known_pages(content, hits)
        rows = np.array(sorted(known), np.int64)
        if not known:
            return rows, b""
        counts = manifest.page_counts[rows]
        dictionary, is_unknown = np.empty((int(counts.sum()), PAGE), np.uint8), np.ones(counts.sum(), bool)
        for row, start in zip(rows.tolist(), (np.cumsum(counts) - counts).tolist(), strict=True):
            dictionary[start + known[row][0]], is_unknown[start + known[row][0]] = known[row][1], False
        for _ in range(3):
            # A match may run on into the filling by chance. Then the opposite filling gives other bytes.
            filling = np.frombuffer(os.urandom(PAGE), np.uint8)
            dictionary[is_unknown] = filling
            patch = _patch(content, dictionary)
            dictionary[is_unknown] = ~filling
            unpacked = codec.decompress(patch, len(content), dictionary.tobytes())
            if np.array_equal(np.frombuffer(unpacked, np.uint64), content.view(np.uint64)):
                return rows, patch
        return rows[:0], b""

    def _hits(self, content: Array) -> dict[int, int]:
        """Rows of the base that seem to begin in these bytes, and where."""
        anchors, rows, sieve, bits = self._index
        known, found = (
            native.Anchors(address(anchors), len(anchors), address(sieve), bits),
            np.empty((_MAX_HITS, 2), np.int64),
        )
        count = native.calls().find_anchors(
            address(content), len(content), byref(known), address(found), _MAX_HITS
        )
        return dict(zip(rows[found[:count, 1]].tolist(), found[:count, 0].tolist(), strict=True))

    @cached_property
    def _index(self) -> tuple[Array, Array, Array, int]:
        """The sorted anchors and their rows, and a sieve of their top bits that spares most of the search."""
        anchors, rows, counts = np.unique(self._base.anchors, return_index=True, return_counts=True)
        anchors, rows = anchors[counts == 1], rows[counts == 1]  # a common one says nothing about place
        bits = len(anchors).bit_length() + 8
        sieve, tops = np.zeros(2**bits // 8, np.uint8), (anchors >> np.uint64(64 - bits)).astype(np.int64)
        np.bitwise_or.at(sieve, tops // 8, (1 << tops % 8).astype(np.uint8))
        return anchors, rows, sieve, bits
