"""Writes changed pages to the overflow file while the job still runs, so that its pause need not.

It is only a guess at what the capture will hold. The pause still fingerprints every page, and takes over
such a copy only if that has the same fingerprint. See journal/memory-budget.md.
"""

from __future__ import annotations

import ctypes
import time
from collections.abc import Callable

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.held import SCRATCH_PAGES, HeldPages, Holding, Limits
from tidepool.checkpoint.capture.imprint import Imprint
from tidepool.checkpoint.capture.mappings import Mapping
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, Array, np

LONGEST_SECONDS = 30.0
_ROWS_AT_ONCE = SCRATCH_PAGES // BLOCK_PAGES


class HeadStart:
    """For each row of the last capture, the fingerprints and slots of the pages that have been copied."""

    def __init__(self, base: Imprint, held: HeldPages, key: native.Key) -> None:
        self.base, self._held, self._key = base, held, key
        self.prints = np.zeros_like(base.prints)
        self.slots = np.zeros((len(base.spans), BLOCK_PAGES), np.uint32)
        self._holding: Holding | None = None

    def run(self, files: list[tuple[Mapping, Array]], disk: int, must_stop: Callable[[], bool]) -> None:
        """Copies what has changed in those rows of those files. It gives up at any trouble."""
        held, deadline = self._held, time.monotonic() + LONGEST_SECONDS
        work = (
            (file, rows[at : at + _ROWS_AT_ONCE])
            for file, rows in files
            for at in range(0, len(rows), _ROWS_AT_ONCE)
        )
        with held.filling(Limits(0, disk)):
            for mapping, rows in work:
                if must_stop() or time.monotonic() > deadline:
                    break
                if self._copy(mapping, rows):
                    break
                held.write_behind()
            self._holding = Holding(held, self.slots)

    def share_used_by(self, holding: Holding) -> float:
        ours = self.slots[self.slots != 0]
        return float(np.isin(ours, holding.used, kind="table").mean()) if len(ours) else 0.0

    def _copy(self, mapping: Mapping, formers: Array) -> int:
        """Not through the mapping: a page must not change between its fingerprint and its copy."""
        is_whole = self.base.spans[formers, 1] == BLOCK_PAGES
        formers = formers[is_whole & (self.base.manifest.positions[formers] < mapping.blocks)]
        rows = np.zeros(len(formers), native.ROW)
        rows["size"], rows["former"] = mapping.blocks * BLOCK, formers
        rows["position"] = self.base.manifest.positions[formers]
        rows["prints"], slots = self.base.spans[formers], self.slots[formers]
        task = native.Task(b"", mapping.file, count=len(rows))
        task.rows, task.prints, task.slots = map(address, (rows, self.prints, slots))
        whole = native.Pass(
            address(self._key.bytes),
            address(self.base.prints),
            address(self.base.spans),
            ctypes.addressof(self._held.pool),
            native.HOLD_PAGES,
        )
        error = int(native.calls().scan(ctypes.byref(whole), ctypes.byref(task)))
        done = slice(task.done)
        self.slots[formers[done]] = slots[done]
        return error
