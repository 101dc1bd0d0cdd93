"""The part (capture/names.h) of each page that this run has written to a job's disk, by its slot.

With them a changed block is checked against its name without reading its other pages. A part that is missing
or wrong gives another hash, and the block is then read. Reading back is what shows that a slot
still holds what was written to it. See journal/hashing-changed-pages.md.
"""

from __future__ import annotations

import os
import tempfile
import threading
from pathlib import Path
from weakref import finalize

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import PART_BYTES, address
from tidepool.checkpoint.disk.pages import IN_MEMORY, read_short_runs, write_all
from tidepool.checkpoint.tables.arrays import PAGE, Array, consecutive_runs, np, to_masks
from tidepool.checkpoint.tables.manifest import DIGEST_BYTES

_GAP_SLOTS = PAGE // PART_BYTES


def hash_pages(pages: Array, present: Array, given: Array, parts: Array) -> Array:
    """Puts the parts of `pages`, which are those that `given` flags, among `parts`. Returns hashes."""
    assert len(pages) == np.count_nonzero(given) and parts.shape[:2] == present.shape == given.shape
    present, given, hashes = (
        to_masks(present),
        to_masks(given),
        np.empty((len(parts), DIGEST_BYTES), np.uint8),
    )
    native.calls().hash_pages(address(pages), address(present), address(given), len(parts), address(parts))
    native.calls().join_parts(address(parts), address(present), len(parts), address(hashes))
    return hashes


class PartFile:
    """It has no name and is never synced. A failure empties it, so no slot keeps a former page's part."""

    def __init__(self, folder: Path) -> None:
        self._folder: Path | None = folder
        self._file = -1
        self._lock = threading.Lock()

    def read(self, slots: Array) -> Array:
        parts = np.zeros((len(slots), PART_BYTES), np.uint8)
        with self._lock:
            read_short_runs((self._file, -1), np.where(slots < IN_MEMORY, slots, 0), parts, _GAP_SLOTS)
        return parts

    def write(self, slots: Array, parts: Array) -> None:
        with self._lock:
            if not self._folder:
                return
            try:
                if self._file < 0:
                    with tempfile.TemporaryFile(dir=self._folder) as file:
                        self._file = os.dup(file.fileno())
                    self._close_file = finalize(self, os.close, self._file)
                for start, stop in consecutive_runs(slots):
                    write_all(self._file, parts[start:stop].reshape(-1).data, int(slots[start]) * PART_BYTES)
            except OSError:
                self._forget()

    def close(self) -> None:
        with self._lock:
            self._folder = None
            self._forget()

    def _forget(self) -> None:
        if self._file >= 0:
            self._file = -1
            self._close_file()
