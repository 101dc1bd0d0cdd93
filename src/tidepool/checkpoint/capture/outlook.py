"""What the next capture is likely to need, and so what is worth keeping in memory until then.

A page in which few bytes have changed is sent as an XOR with what it was, which may be a hundredth of its
size. That takes the whole former state in memory. So a large one is kept only while there is memory to spare
and a sample shows that it pays. See journal/one-pass.md.
"""

from __future__ import annotations

from collections import deque
from typing import NamedTuple

from tidepool.checkpoint.capture.blocks import Blocks
from tidepool.checkpoint.capture.encoder import xor_gain
from tidepool.checkpoint.capture.held import HeldPages
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, find, np, to_flags

SMALL_BYTES = 64 * 2**20  # a state of up to this much is always kept
_WORTH_KEEPING = 0.01  # of the state, saved on the wire each time
_SAMPLE_ROWS = 48
_COMPARED_PAGES = 32
_MEMORY_KEPT_FOR = 4  # captures


class _Sample(NamedTuple):
    rows: Array
    places: Array  # of each of their pages in `pages`, or -1
    pages: Array


class Outlook:
    def __init__(self, held: HeldPages) -> None:
        self.changed_pages = 0
        self.packing = 1.0  # the share of the state that packing leaves
        self.staged_pages: int | None = None  # that the next capture may need, once there have been two
        self._held = held
        self._xor_pays = False
        self._sample: _Sample | None = None
        self._demands: deque[int] = deque(maxlen=_MEMORY_KEPT_FOR)

    def wants_whole(self, state_bytes: int, memory: int) -> bool:
        fits = state_bytes + max(2 * self.changed_pages * PAGE, state_bytes // 2) <= memory
        return state_bytes <= SMALL_BYTES or (self._xor_pays and fits)

    def learn(self, blocks: Blocks, is_first: bool) -> None:
        """From a capture whose changed blocks are still held."""
        changed = to_flags(blocks.rows["changed"] & blocks.rows["present"])
        state_pages = int(np.count_nonzero(to_flags(blocks.rows["present"])))
        self.changed_pages = int(np.count_nonzero(changed))
        least_gain = _WORTH_KEEPING * state_pages / max(self.changed_pages, 1)
        is_large = state_pages * PAGE > SMALL_BYTES
        may_pay = is_large and least_gain < 1
        self._xor_pays = may_pay and self._gain(blocks, changed) > least_gain
        self._sample = self._take_sample(blocks) if may_pay else None
        if is_first:
            self.changed_pages = state_pages // 2

    def keep_memory(self, pages: int, memory: int) -> None:
        """A capture has needed so many, with what was held before it. The most of the last few stay."""
        self._demands.append(pages)
        self._held.kept = max(min(max(self._demands), memory // PAGE), 1)

    def _gain(self, blocks: Blocks, changed: Array) -> float:
        if not (sample := self._sample):
            return 0.0
        at = find(sample.rows, blocks.rows["former"])
        rows = np.flatnonzero(at >= 0)
        both = changed[rows] & (sample.places[at[rows]] >= 0)
        step = int(both.sum()) // _COMPARED_PAGES + 1
        slots, places = blocks.slots[rows][both][::step], sample.places[at[rows]][both][::step]
        return xor_gain(self._read(slots), sample.pages[places])[0] if len(slots) else 0.0

    def _take_sample(self, blocks: Blocks) -> _Sample:
        rows = np.flatnonzero(blocks.rows["changed"])
        rows = rows[:: len(rows) // _SAMPLE_ROWS + 1]
        flags = blocks.slots[rows] != 0
        places = np.where(flags, np.cumsum(flags).reshape(-1, BLOCK_PAGES) - 1, -1)
        return _Sample(rows, places, self._read(blocks.slots[rows][flags]))

    def _read(self, slots: Array) -> Array:
        return self._held.read(slots, np.empty((len(slots), PAGE), np.uint8))
