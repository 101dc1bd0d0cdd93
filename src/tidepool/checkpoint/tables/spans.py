"""Sets of pages or of bytes, as rows of a start and a stop. They are in order, and do not overlap."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from typing import TypeAlias

from tidepool.checkpoint.tables.arrays import Array, np

Spans: TypeAlias = Array


def spans_of(pages: Array) -> Spans:
    """Of page numbers that are in order."""
    breaks = np.flatnonzero(np.diff(pages) != 1)
    return np.stack(
        [np.append(pages[:1], pages[breaks + 1]), np.append(pages[breaks], pages[-1:]) + 1], axis=1
    )


def pages_of(spans: Spans) -> Array:
    lengths = spans[:, 1] - spans[:, 0]
    pages: Array = np.repeat(spans[:, 1] - np.cumsum(lengths), lengths) + np.arange(lengths.sum())
    return pages


def overlaps(ours: Spans, theirs: Spans) -> tuple[Spans, Array, Array]:
    """What both have, and for each span of that, the one of ours and the one of theirs that it lies in."""
    if len(ours) and len(theirs) > 2 * len(ours):  # a search would first copy all of a column
        near = slice(bisect_right(theirs[:, 1], ours[0, 0]), bisect_left(theirs[:, 0], ours[-1, 1]))
    else:
        near = slice(0, len(theirs))
    starts, stops = theirs[near].T
    met = np.stack([stops.searchsorted(ours[:, 0], "right"), starts.searchsorted(ours[:, 1])], axis=1)
    our, their = np.arange(len(ours)).repeat(met[:, 1] - met[:, 0]), pages_of(met) + near.start
    edges = np.maximum(ours[our, 0], theirs[their, 0]), np.minimum(ours[our, 1], theirs[their, 1])
    return np.stack(edges, axis=1), our, their


def common(ours: Spans, theirs: Spans) -> Spans:
    return overlaps(ours, theirs)[0] if len(ours) and len(theirs) else no_spans()


def outside(ours: Spans, theirs: Spans) -> Spans:
    """What is left of each of ours. Neighbours stay apart."""
    if not len(theirs):
        return ours
    gaps = np.concatenate([[-1], theirs.reshape(-1), [2**63 - 1]]).reshape(-1, 2)
    return common(ours, gaps[gaps[:, 0] < gaps[:, 1]])


def meet(ours: Spans, theirs: Spans) -> Array:
    """For each of ours, which may be in any order, whether it has any of theirs."""
    met: Array = theirs[:, 0].searchsorted(ours[:, 1]) > theirs[:, 1].searchsorted(ours[:, 0], "right")
    return met


def union(all_spans: Iterable[Spans], without: Spans | None = None) -> Spans:
    """Of any rows. It sorts once, since a process whose pages are scattered has millions."""
    spans = np.concatenate([no_spans(), *all_spans])
    is_any = spans[:, 0] < spans[:, 1]
    starts, stops = (np.sort(column[is_any], kind="stable") for column in spans.T)
    is_edge = np.ones(len(starts) + 1, bool)
    is_edge[1:-1] = starts[1:] > stops[:-1]
    total = np.stack([starts[is_edge[:-1]], stops[is_edge[1:]]], axis=1)
    return total if without is None else outside(total, without)


def in_order(all_spans: list[Spans]) -> Spans:
    """Of rows that do not overlap. Neighbours stay apart."""
    return np.sort(np.concatenate(all_spans).reshape(-1), kind="stable").reshape(-1, 2)


def flagged(flags: Array) -> Spans:
    """The runs of indices at which they are true."""
    padded = np.zeros(len(flags) + 2, bool)
    padded[1:-1] = flags
    runs: Spans = (padded[1:] != padded[:-1]).nonzero()[0].reshape(-1, 2)
    return runs


def no_spans() -> Spans:
    return np.zeros((0, 2), np.int64)


def size_of(spans: Spans) -> int:
    return int((spans[:, 1] - spans[:, 0]).sum())
