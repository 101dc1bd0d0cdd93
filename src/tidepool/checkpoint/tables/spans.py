"""Sets of pages or of bytes, as rows of a start and a stop. They are in order, and do not overlap."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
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
