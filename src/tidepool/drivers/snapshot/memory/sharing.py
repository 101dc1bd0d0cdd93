"""Finds the pages that forked processes still share, so that each is saved and restored once.

Only root is told which physical page is which. But the kernel says which pages have another user, and those
are compared with the other processes' at the same place. A place has a version for each content, since a
parent may rewrite it between forks.
"""

from __future__ import annotations

from dataclasses import dataclass, field

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.tables.arrays import Array, find, in_parallel, np
from tidepool.drivers.snapshot.memory.index import FAMILY_PAGES, Spans, spans_of, union

LEAST_PAGES = 256  # of a process, to be worth comparing
_PAGES_AT_ONCE = 1024


@dataclass
class Share:
    """In places."""

    lent: Spans = field(default_factory=lambda: union([]))  # saved as this process's own
    borrowed: dict[str, Spans] = field(default_factory=dict)  # by lender


class _Versions:
    """At most one for each place."""

    def __init__(self) -> None:
        self.places, self.prints = np.zeros(0, np.int64), np.zeros((0, 2), np.uint64)
        self.lenders, self.is_lent = np.zeros(0, np.int32), np.zeros(0, bool)

    def match(self, process: int, places: Array, prints: Array) -> Array:
        """Each page's lender, which is `process` where the place was free, or -1 where it has another."""
        rows, lenders = find(self.places, places), np.full(len(places), -1, np.int32)
        is_new, is_same = rows < 0, rows >= 0
        is_same[is_same] = (self.prints[rows[is_same]] == prints[is_same]).all(axis=1)
        self.is_lent[rows[is_same]] = True
        lenders[is_same], lenders[is_new] = self.lenders[rows[is_same]], process
        if is_new.any():
            at = np.searchsorted(self.places, places[is_new])
            self.places = np.insert(self.places, at, places[is_new])
            self.prints = np.insert(self.prints, at, prints[is_new], axis=0)
            self.lenders = np.insert(self.lenders, at, process)
            self.is_lent = np.insert(self.is_lent, at, False)
        return lenders


def find_shares(candidates: dict[str, tuple[int, Array]]) -> dict[str, Share]:
    """For each process, the descriptor of its memory and, in order, the places that it may share."""
    names = [name for name, (_, places) in candidates.items() if len(places) >= LEAST_PAGES]
    if len(names) < 2:
        return {}
    key, layers, shares = native.Key(), list[_Versions](), {name: Share() for name in names}
    for process, name in enumerate(names):
        memory, places = candidates[name]
        prints, lenders = _fingerprints(key, memory, places % FAMILY_PAGES), np.full(len(places), process)
        left, depth = np.flatnonzero(prints.any(axis=1) | (places >= FAMILY_PAGES)), 0  # plain zeros are free
        while len(left):
            if depth == len(layers):
                layers.append(_Versions())
            lenders[left] = layers[depth].match(process, places[left], prints[left])
            left, depth = left[lenders[left] < 0], depth + 1
        for lender in np.unique(lenders[lenders != process]).tolist():
            shares[name].borrowed[names[lender]] = spans_of(places[lenders == lender])
    for layer in layers:
        for lender in np.unique(layer.lenders[layer.is_lent]).tolist():
            share = shares[names[lender]]
            share.lent = union(
                [share.lent, spans_of(layer.places[layer.is_lent & (layer.lenders == lender)])]
            )
    return shares


def _fingerprints(key: native.Key, memory: int, pages: Array) -> Array:
    prints = np.empty((len(pages), 2), np.uint64)

    def take(at: int) -> None:
        prints[at : at + _PAGES_AT_ONCE] = key.fingerprints_in(memory, pages[at : at + _PAGES_AT_ONCE])

    in_parallel(take, range(0, len(pages), _PAGES_AT_ONCE), MAX_THREADS)
    return prints
