"""Finds where in a base some bytes come from, when they have moved by any distance.

Any stretch of moved data that is a page long covers the start of one of the base's pages. So those starts
are the *anchors*, and a *probe* looks every offset of such a stretch up among them. Both are only hints.
"""

from __future__ import annotations

import threading
from dataclasses import dataclass

from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, find, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.messages import MAX_REFERENCE_ROWS

_WORD = 8
_ANCHOR_BYTES = 32
_MAX_ANCHORS = 2**18  # beyond that, only every nth page has one, and probes are n pages long
_PROBES = 4  # in each frame
_PATIENCE = 8  # after so many frames in a row with no hit, each gets one probe
_SIEVE_BITS = 22


@dataclass
class _Anchors:
    fingerprints: Array  # sorted
    rows: Array
    stride: int
    sieve: Array  # flags the top bits of every fingerprint, which spares most of the searching


class ShiftFinder:
    """Several threads may use it at once."""

    def __init__(self, base: Reader, new: Manifest) -> None:
        self._base = base
        self._new = new
        self._misses = 0
        self._lock = threading.Lock()
        self._anchors: _Anchors | None = None

    def similar_rows(self, pages: Array, sources: Array) -> Array:
        """Rows of the base that hold some of these bytes at any offset, with their neighbours; or none."""
        probes = _PROBES if self._misses < _PATIENCE else 1
        near: list[int] = []
        for page in sorted({len(pages) * (2 * probe + 1) // (2 * probes) for probe in range(probes)}):
            near += self._probe(pages, page)
        self._misses = 0 if near else self._misses + 1
        if near and len(sources) * BLOCK_PAGES > len(pages):
            near += sources.tolist()
        valid = [row for row in dict.fromkeys(near) if 0 <= row < len(self._base.manifest)]
        return np.array(sorted(valid[:MAX_REFERENCE_ROWS]), np.int64)

    def _probe(self, pages: Array, page: int) -> range:
        with self._lock:
            anchors = self._anchors = self._anchors or self._find_anchors()
        stretch = pages.reshape(-1)[page * PAGE : (page + anchors.stride) * PAGE + _ANCHOR_BYTES - 1]
        words = np.ndarray((len(stretch) - _WORD + 1,), np.uint64, stretch, strides=(1,)).copy()
        offsets = len(stretch) - _ANCHOR_BYTES + 1
        found = _fingerprints([words[at : at + offsets] for at in range(0, _ANCHOR_BYTES, _WORD)])
        hits = find(anchors.fingerprints, np.sort(found[anchors.sieve[_top_bits(found)]]))
        if not (hits >= 0).any():
            return range(0)
        row = int(anchors.rows[hits[hits >= 0][0]])
        before, after = (page + anchors.stride) // BLOCK_PAGES, (len(pages) - page) // BLOCK_PAGES
        return range(row - before - 1, row + after + 2)

    def _find_anchors(self) -> _Anchors:
        """Only the pages that the new version has replaced have one."""
        base, manifest = self._base, self._base.manifest
        replaced = np.flatnonzero(self._new.rows_named(manifest.names) < 0)
        stride = int(manifest.page_counts[replaced].sum()) // _MAX_ANCHORS + 1
        fingerprints, owners = [np.zeros(0, np.uint64)], [np.zeros(0, np.int64)]
        for span in spill.spans(len(replaced)):
            starts, its_rows = [], []
            for rows in base.batches(replaced[span]):
                slots = base.table.slots[rows][manifest.present(rows)]
                # A few pages apart, one long read is quicker than many short ones.
                pages = base.file.read(slots)[::stride] if stride < 4 else base.file.read(slots[::stride])
                starts.append(pages[:, :_ANCHOR_BYTES].copy())
                its_rows.append(np.repeat(rows, manifest.page_counts[rows])[::stride].copy())
            fingerprints.append(_fingerprints(list(np.concatenate(starts).view(np.uint64).T)))
            owners.append(np.concatenate(its_rows))
        found, first, counts = np.unique(np.concatenate(fingerprints), return_index=True, return_counts=True)
        unique = counts == 1  # a common one says nothing about place
        sieve = np.zeros(2**_SIEVE_BITS, bool)
        sieve[_top_bits(found[unique])] = True
        return _Anchors(found[unique], np.concatenate(owners)[first[unique]], stride, sieve)


def _fingerprints(columns: list[Array]) -> Array:
    mixed: Array = np.zeros(len(columns[0]), np.uint64)
    for words in columns:
        mixed += words
        mixed ^= mixed >> np.uint64(29)
        mixed *= np.uint64(0x9E3779B97F4A7C15)
    return mixed


def _top_bits(fingerprints: Array) -> Array:
    return (fingerprints >> np.uint64(64 - _SIEVE_BITS)).view(np.int64)
