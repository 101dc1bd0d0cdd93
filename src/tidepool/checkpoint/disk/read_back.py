"""Reads a copy back from the disk quickly, as every save must (rule 4).

A block's pages may lie far apart, so checking it against its name takes many small reads. But each group that
this run has written has a *sum* of its own, and those can be checked in the disk's order.
"""

from __future__ import annotations

import threading
from functools import cache

from tidepool.checkpoint.capture.native import Key
from tidepool.checkpoint.disk.pages import PageFile, aligned_pages
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, Array, block_pages, np

_READ_GROUPS = 128  # at a time, into huge pages


@cache
def _key() -> Key:
    return Key()


def _sums_of(slots: Array, pages: Array) -> tuple[Array, Array, Array]:
    """The groups of some slots; for each, the pages' part of its sum, and how many it has up to them.

    A sum adds up its pages' fingerprints, weighted by their places. That is five times as quick as BLAKE3.
    """
    groups, places = np.divmod(slots, BLOCK_PAGES)
    terms = _key().fingerprints(pages)[:, 0] * (2 * places.astype(np.uint64) + np.uint64(1))
    starts = np.flatnonzero(np.concatenate(([True], groups[1:] != groups[:-1])))
    return groups[starts], np.add.reduceat(terms, starts), places[np.append(starts[1:], len(slots)) - 1] + 1


class ReadBack:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        _key()  # now, or two threads might each make one
        # For each group:
        self._sums: Array = np.zeros(0, np.uint64)
        self._summed_pages: Array = np.zeros(0, np.uint8)  # 0 if it has no sum

    def wrote(self, slots: Array, pages: Array) -> None:
        """A group is written from its start on, in any number of steps."""
        groups, sums, counts = _sums_of(slots, pages)
        with self._lock:
            self._reach(groups)
            if slots[0] % BLOCK_PAGES:
                sums[:1] += self._sums[groups[:1]]
            self._sums[groups], self._summed_pages[groups] = sums, counts

    def forget_sums(self, groups: Array) -> None:
        with self._lock:
            self._summed_pages[groups[groups < len(self._sums)]] = 0

    def check_sums(self, disk: PageFile, groups: Array) -> Array:
        """Reads those groups, which the caller has claims in. Returns the ones that it found right.

        One that is wrong proves nothing, as the page that has rotted may be one that nobody needs.
        """
        with self._lock:
            groups = groups[groups < len(self._sums)]
            groups = groups[self._summed_pages[groups] > 0]
            sums, counts = self._sums[groups], self._summed_pages[groups]
        is_right, buffer = np.zeros(len(groups), bool), aligned_pages(_READ_GROUPS * BLOCK_PAGES)
        for start in range(0, len(groups), _READ_GROUPS):
            some = slice(start, start + _READ_GROUPS)
            slots, summed = block_pages(groups[some]), np.arange(BLOCK_PAGES) < counts[some, None]
            try:
                found = _sums_of(slots[summed], disk.read(slots[summed], buffer))[1]
            except BadCopy:
                continue
            is_right[some] = found == sums[some]
        right: Array = groups[is_right]
        return right

    def _reach(self, groups: Array) -> None:
        if len(groups) and (needed := int(groups.max()) + 1) > len(self._sums):
            self._sums, self._summed_pages = (
                spill.joined([column, np.zeros(2 * needed - len(column), column.dtype)])
                for column in (self._sums, self._summed_pages)
            )
