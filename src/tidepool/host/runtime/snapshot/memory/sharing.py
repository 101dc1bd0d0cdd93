"""Finds the pages that forked processes still share, so that each is saved and restored once.

Only root is told which physical page is which. But the kernel says which pages have another user, and those
are compared with the first process's that has such a page at the same address.
"""

from __future__ import annotations

from dataclasses import dataclass

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.tables.arrays import Array, find, in_parallel, np

LEAST_PAGES = 256  # of a process, to be worth comparing
_PAGES_AT_ONCE = 1024


@dataclass
class Share:
    inherited: Array  # the common pages that a process has
    lent: Array  # those of them that are saved as its own


def find_shares(candidates: dict[str, tuple[int, Array]]) -> dict[str, Share]:
    """For each process, the descriptor of its memory and the pages that it may share."""
    candidates = {name: each for name, each in candidates.items() if len(each[1]) >= LEAST_PAGES}
    if len(candidates) < 2:
        return {}
    key, shares = native.Key(), {}
    known, prints, is_common = np.zeros(0, np.int64), np.zeros((0, 2), np.uint64), np.zeros(0, bool)
    for name, (memory, pages) in candidates.items():
        its, places = _fingerprints(key, memory, pages), find(known, pages)
        is_new = places < 0
        is_same = ~is_new
        is_same[is_same] = (prints[places[is_same]] == its[is_same]).all(axis=1)
        is_common[places[is_same]] = True
        shares[name] = Share(pages[is_same | is_new], pages[is_new])
        if is_new.any():
            at = np.searchsorted(known, pages[is_new])
            known, prints = np.insert(known, at, pages[is_new]), np.insert(prints, at, its[is_new], axis=0)
            is_common = np.insert(is_common, at, False)
    common = known[is_common & prints.any(axis=1)]
    return {
        name: Share(*(pages[find(common, pages) >= 0] for pages in (share.inherited, share.lent)))
        for name, share in shares.items()
    }


def _fingerprints(key: native.Key, memory: int, pages: Array) -> Array:
    prints = np.empty((len(pages), 2), np.uint64)

    def take(at: int) -> None:
        prints[at : at + _PAGES_AT_ONCE] = key.fingerprints_in(memory, pages[at : at + _PAGES_AT_ONCE])

    in_parallel(take, range(0, len(pages), _PAGES_AT_ONCE), MAX_THREADS)
    return prints
