"""Finds the pages that forked processes still share, so that each is saved and restored once.

Only root is told which physical page is which. But the kernel says which pages have another user, and those
are compared with the other processes' at the same place. A place has a version for each content, since a
parent may rewrite it between forks.
"""

from __future__ import annotations

from collections import defaultdict
from dataclasses import dataclass, field

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import Array, in_parallel, np
from tidepool.checkpoint.tables.spans import (
    Spans,
    common,
    no_spans,
    pages_of,
    size_of,
    union,
)
from tidepool.drivers.snapshot.memory.index import FAMILY_PAGES

LEAST_PAGES = 256  # of a process, to be worth comparing
_CELL, _NOBODY, _VERSION_BYTES = 32, -1, 24  # as in native.c
_PIECES_AT_ONCE = 128


@dataclass
class Share:
    """In places."""

    lent: Spans = field(default_factory=no_spans)  # saved as this process's own
    borrowed: dict[str, Spans] = field(default_factory=dict)  # by lender
    zeros: Spans = field(default_factory=no_spans)  # of plain memory, which need no saving

    def elsewhere(self) -> Spans:
        """The pages that need not be read from this process."""
        return union([self.zeros, *self.borrowed.values()]) if self.borrowed else self.zeros


def find_shares(candidates: dict[str, tuple[int, Spans]]) -> dict[str, Share]:
    """For each process, the descriptor of its memory and the places that it may share."""
    sizes = {name: size_of(places) for name, (_, places) in candidates.items()}
    wanted = {name: candidates[name][1] for name in sizes if sizes[name] >= LEAST_PAGES}
    contested = _in_several(list(wanted.values()))
    wanted = {name: spans for name in wanted if len(spans := common(wanted[name], contested))}
    names, shares = list(wanted), {name: Share() for name in candidates}
    all_lenders = _lenders([candidates[name][0] for name in names], list(wanted.values())) if names else []
    for (name, places), lenders in zip(wanted.items(), all_lenders, strict=True):
        share = shares[name]
        for lender, spans in _by_lender(places, lenders).items():
            if lender == _NOBODY:
                share.zeros = union([spans])
            elif names[lender] != name:
                share.borrowed[names[lender]] = union([spans])
    return _with_lent(shares)


def _with_lent(shares: dict[str, Share]) -> dict[str, Share]:
    loans = defaultdict(list)
    for share in shares.values():
        for lender, spans in share.borrowed.items():
            loans[lender].append(spans)
    for lender, all_spans in loans.items():
        shares[lender].lent = union(all_spans)
    return shares


def _in_several(all_spans: list[Spans]) -> Spans:
    starts, stops = np.sort(np.concatenate([no_spans(), *all_spans]).T, kind="stable")
    return union([np.stack([starts[1:], stops[:-1]], axis=1)])


def _lenders(memories: list[int], all_places: list[Spans]) -> list[Array]:
    """For each page of each process, the number of the first that has the same there."""
    spans, files = np.concatenate(all_places), np.array(memories, np.int32)
    cells = (spans + np.array([0, _CELL - 1])) // _CELL
    of_span, cells = np.repeat(np.arange(len(spans)), cells[:, 1] - cells[:, 0]), pages_of(cells)
    starts = np.maximum(spans[of_span, 0], cells * _CELL)
    counts = np.minimum(spans[of_span, 1], (cells + 1) * _CELL) - starts
    processes = np.repeat(np.arange(len(files)), list(map(len, all_places)))[of_span]
    order = np.argsort(cells, kind="stable")
    pieces, cells = np.stack([starts, counts, processes, np.cumsum(counts) - counts], 1)[order], cells[order]
    edges = [*np.unique(np.searchsorted(cells, cells[::_PIECES_AT_ONCE])).tolist(), len(cells)]
    key, lenders = native.Key(), np.empty(int(counts.sum()), np.int16)

    def compare(task: int) -> None:
        some = pieces[edges[task] : edges[task + 1]]
        versions = np.empty(len(files) * _CELL * _VERSION_BYTES, np.uint8)
        inputs = address(key.bytes), address(files), address(some), len(some), FAMILY_PAGES
        native.check(native.calls().find_lenders(*inputs, address(versions), address(lenders)))

    assert len(files) < 2**15
    in_parallel(compare, range(len(edges) - 1), MAX_THREADS)
    return np.split(lenders, np.cumsum(list(map(size_of, all_places)))[:-1])


def _by_lender(places: Spans, lenders: Array) -> dict[int, Spans]:
    ends = np.cumsum(places[:, 1] - places[:, 0])
    stops = np.union1d(np.flatnonzero(lenders[1:] != lenders[:-1]) + 1, ends)
    starts = np.append(0, stops[:-1])
    spans = np.stack([starts, stops], axis=1) + (places[:, 1] - ends)[np.searchsorted(ends, stops), None]
    return {lender: spans[lenders[starts] == lender] for lender in np.unique(lenders[starts]).tolist()}
