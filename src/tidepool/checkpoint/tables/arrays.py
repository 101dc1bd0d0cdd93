"""numpy, imported on first use so that an idle agent stays small, and helpers for arrays of pages."""

from __future__ import annotations

import importlib
import os
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import TYPE_CHECKING, Any, TypeAlias, TypeVar

if TYPE_CHECKING:
    import numpy as np

    Array: TypeAlias = np.ndarray[Any, Any]
else:

    class _Numpy:
        def __getattr__(self, name):
            os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or it starts an idle thread for each core
            value = getattr(importlib.import_module("numpy"), name)
            setattr(self, name, value)
            return value

    np = _Numpy()
    Array = Any

__all__ = ["BLOCK", "BLOCK_PAGES", "PAGE", "Array", "np"]

PAGE = 4096  # the unit of comparing, storing and sending
BLOCK_PAGES = 16
BLOCK = PAGE * BLOCK_PAGES  # the unit of hashing
_BATCHED_ROWS = 2**16  # at a time, which bounds the memory for it
_ITEMS_PER_THREAD = 8  # fewer do not pay for starting it

Item = TypeVar("Item")


def to_masks(flags: Array) -> Array:
    """Sixteen flags to each 16-bit mask."""
    return np.packbits(flags.reshape(-1), bitorder="little").view("<u2")


def to_flags(masks: Array) -> Array:
    """Each 16-bit mask to a row of sixteen flags."""
    octets = np.ascontiguousarray(masks, "<u2").view(np.uint8)
    return np.unpackbits(octets, bitorder="little").view(bool).reshape(-1, BLOCK_PAGES)


def block_pages(blocks: Array) -> Array:
    """For each block of a file or group of the heap, the numbers of its sixteen pages."""
    pages: Array = blocks[:, None] * BLOCK_PAGES + np.arange(BLOCK_PAGES, dtype=blocks.dtype)
    return pages


def equal_runs(values: Array) -> Iterator[tuple[int, int]]:
    """The start and stop of each run of equal values."""
    return _runs(len(values), values[1:] != values[:-1])


def consecutive_runs(values: Array) -> Iterator[tuple[int, int]]:
    """The start and stop of each run of values that rise by one."""
    return _runs(len(values), values[1:] != values[:-1] + 1)


def _runs(length: int, breaks: Array) -> Iterator[tuple[int, int]]:
    edges = (breaks.nonzero()[0] + 1).tolist()
    return pairwise([0, *edges, length] if length else [])


def batches(rows: Array, pages: Array, about_pages: int, max_rows: int) -> Iterator[Array]:
    """Cuts `rows`, which have `pages` each, into batches."""
    for offset in range(0, len(rows), _BATCHED_ROWS):
        some, counts = rows[offset : offset + _BATCHED_ROWS], pages[offset : offset + _BATCHED_ROWS]
        for start, stop in equal_runs((np.cumsum(counts) - counts) // about_pages):
            for first in range(start, stop, max_rows):
                yield some[first : min(first + max_rows, stop)]


def find(haystack: Array, needles: Array, order: Array | None = None) -> Array:
    """Each needle's index in `haystack`, or -1. The haystack is sorted, or `order` sorts it."""
    if not len(haystack):
        return np.full(len(needles), -1)
    indices = np.empty(len(needles), np.int64)
    for start in range(0, len(needles), _BATCHED_ROWS):
        some = needles[start : start + _BATCHED_ROWS]
        found = np.minimum(np.searchsorted(haystack, some, sorter=order), len(haystack) - 1)
        if order is not None:
            found = order[found]
        indices[start : start + _BATCHED_ROWS] = np.where(haystack[found] == some, found, -1)
    return indices


def in_parallel(
    work: Callable[[Item], object], items: Sequence[Item], max_threads: int, are_long: bool = False
) -> None:
    """Even after an error, no call is still running when this returns.

    Handing over the interpreter's lock is dear, so `work` should be a few long calls that release it.
    """
    pending = deque(items)

    def drain() -> None:
        try:
            while True:
                try:
                    item = pending.popleft()
                except IndexError:
                    return
                work(item)
        finally:
            pending.clear()

    helpers = (
        min(max_threads, len(os.sched_getaffinity(0)), len(items) // (1 if are_long else _ITEMS_PER_THREAD))
        - 1
    )
    if helpers < 1:
        drain()
        return
    with ThreadPoolExecutor(helpers, "checkpoint") as pool:
        helping = [pool.submit(drain) for _ in range(helpers)]
        drain()
        for helper in helping:
            helper.result()
