"""Reads a copy back from the disk quickly, as every save must (rule 4).

A block's pages may lie far apart, so checking it against its name takes many small reads. But each group that
this run has written has a *sum* of its own, and those can be checked in the disk's order.
"""

from __future__ import annotations

import threading
from contextlib import suppress
from functools import cache

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import Key, address
from tidepool.checkpoint.disk.pages import PageFile, aligned_pages
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, block_pages, np

_READ_GROUPS = 128  # at a time, into huge pages


@cache
def _key() -> Key:
    return Key()


def _add_to(sums: Array, counts: Array, slots: Array, content: Array) -> None:
    """A sum adds up its pages' fingerprints, weighted by their places. `counts` says of how many it is."""
    assert content.nbytes <= len(slots) * PAGE and slots[-1] < len(sums) * BLOCK_PAGES
    native.calls().add_to_sums(
        _key().address, address(content), content.nbytes, address(slots), address(sums), address(counts)
    )


class ReadBack:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        _key()  # now, or two threads might each make one
        # For each group:
        self._sums: Array = np.zeros(0, np.uint64)
        self._summed_pages: Array = np.zeros(0, np.uint8)  # 0 if it has no sum
        self._digests: dict[int, int] = {}  # of packs with no sum, by address, as the manifest bore them out

    def wrote(self, slot: int, content: Array) -> None:
        """With zeros up to a whole slot. A group is written from its start on, in any number of steps."""
        stop = slot - -content.nbytes // PAGE
        with self._lock:
            self._reach(-(-stop // BLOCK_PAGES))
            _add_to(self._sums, self._summed_pages, np.arange(slot, stop), content)

    def forget_sums(self, groups: Array) -> None:
        with self._lock:
            self._summed_pages[groups[groups < len(self._sums)]] = 0

    def are_known(self, digests: dict[int, int]) -> bool:
        """A pack that matches its own digest may still be another than was written there."""
        return digests.items() <= self._digests.items()

    def know(self, digests: dict[int, int]) -> None:
        with self._lock:
            self._digests.update(digests)

    def check_sums(self, disk: PageFile, groups: Array) -> tuple[Array, Array]:
        """Reads those groups, which the caller has claims in. Returns the right ones, and the wrong.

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
            found = np.empty(len(slots), np.uint64)
            with suppress(BadCopy):
                pages = disk.read(slots[summed], buffer)
                _add_to(found, np.empty(len(slots), np.uint8), np.flatnonzero(summed), pages)
                is_right[some] = found == sums[some]
        return groups[is_right], groups[~is_right]

    def _reach(self, needed: int) -> None:
        if needed > len(self._sums):
            self._sums, self._summed_pages = (
                spill.joined([column, np.zeros(2 * needed - len(column), column.dtype)])
                for column in (self._sums, self._summed_pages)
            )
