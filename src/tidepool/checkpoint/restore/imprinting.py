"""Fingerprints a version's pages while a restore reads them, so that the next save can be a delta."""

from __future__ import annotations

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.imprint import Imprint
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, np
from tidepool.checkpoint.tables.manifest import Manifest


class Imprinting:
    def __init__(self, manifest: Manifest, key: native.Key) -> None:
        self._manifest, self._key = manifest, key
        file_pages = -(-manifest.sizes[manifest.places >> 32] // PAGE)
        counts = np.minimum(file_pages - manifest.positions.astype(np.int64) * BLOCK_PAGES, BLOCK_PAGES)
        self._firsts = np.cumsum(counts) - counts
        self._rows = np.zeros(len(manifest), native.ROW)
        self._rows["prints"] = np.stack([self._firsts, counts], axis=1)
        self._prints = np.zeros((int(counts.sum()), 2), np.uint64)

    def take(self, rows: Array, pages: Array) -> None:
        """On any thread, in any order. `pages` are the rows' non-zero ones."""
        at, places = self._manifest.present(rows).nonzero()
        self._prints[self._firsts[rows][at] + places] = self._key.fingerprints(pages)
        counts = self._manifest.page_counts[rows]
        self._rows["anchor"][rows] = native.anchors(pages, counts.cumsum() - counts)

    def finish(self) -> Imprint:
        """Once every row has been taken."""
        return Imprint(self._manifest, self._prints, self._rows)
