"""Finds the pages that forked processes still share, so that each is saved and restored once.

Only root is told which physical page is which (frames.py). But the kernel tells anyone which pages have
another user, and those are compared with the other processes' at the same place. A place has a version for
each content, since a parent may rewrite it between forks.
"""

from __future__ import annotations

import os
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
    outside,
    pages_of,
    size_of,
    union,
)
from tidepool.drivers.snapshot.memory.frames import find_twins
from tidepool.drivers.snapshot.memory.index import FAMILY_PAGES
from tidepool.drivers.snapshot.memory.residence import Space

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


def find_shares(candidates: dict[str, tuple[Space, Spans]]) -> dict[str, Share]:
    """Given each process, and the places that it may share."""
    wanted = {name: places for name, (_, places) in candidates.items() if size_of(places) >= LEAST_PAGES}
    contested = _in_several(list(wanted.values()))
    wanted = {name: spans for name in wanted if len(spans := common(wanted[name], contested))}
    names, shares = list(wanted), {name: Share() for name in candidates}
    found = _find_lenders([candidates[name][0] for name in names], list(wanted.values())) if names else []
    for name, by_lender in zip(names, found, strict=True):
        for lender, spans in by_lender.items():
            if lender == _NOBODY:
                shares[name].zeros = spans
            elif names[lender] != name:
                shares[name].borrowed[names[lender]] = spans
    return _with_lent(shares)


def _find_lenders(spaces: list[Space], all_places: list[Spans]) -> list[dict[int, Spans]]:
    """For each process, its places by lender. A page that is known to be an earlier one's is not read."""
    all_twins: list[dict[int, Spans]] = [{}] * len(spaces)
    if os.geteuid() == 0:
        all_twins = find_twins([each.pagemap for each in spaces], all_places)
    rest = [outside(places, union(its.values())) for places, its in zip(all_places, all_twins, strict=True)]
    found = list(map(_by_lender, rest, _lenders([each.memory for each in spaces], rest)))
    for own, twins in zip(found, all_twins, strict=True):
        for first, places in twins.items():
            for lender, theirs in found[first].items():
                if len(spans := common(places, theirs)):
                    own[lender] = np.concatenate([own.get(lender, no_spans()), spans])
        own |= {lender: union([spans]) for lender, spans in own.items()}
    return found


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
    if not len(places):
        return {}
    ends = np.cumsum(places[:, 1] - places[:, 0])
    stops = np.union1d(np.flatnonzero(lenders[1:] != lenders[:-1]) + 1, ends)
    starts = np.append(0, stops[:-1])
    spans = np.stack([starts, stops], axis=1) + (places[:, 1] - ends)[np.searchsorted(ends, stops), None]
    return {lender: spans[lenders[starts] == lender] for lender in np.unique(lenders[starts]).tolist()}
