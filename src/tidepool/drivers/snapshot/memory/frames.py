"""Finds the pages that held processes share by their physical numbers, which only root is shown."""

from __future__ import annotations

import os
from collections import defaultdict
from contextlib import ExitStack

from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.tables.arrays import Array, in_parallel, np
from tidepool.checkpoint.tables.spans import Spans, common, flagged, pages_of, union
from tidepool.drivers.snapshot.memory.index import FAMILY_PAGES

_STRETCH = 2**15  # pages, read at once
_MOST_FIRSTS = 8  # in a stretch. What only later ones have is left to be compared.
_PRESENT, _NUMBER = np.uint64(1 << 63), np.uint64((1 << 55) - 1)


def find_twins(pagemaps: list[int], all_places: list[Spans]) -> list[dict[int, Spans]]:
    """For each process, by an earlier one, the places at which both have one page, and that one has first."""
    found: list[dict[int, list[Spans]]] = [defaultdict(list) for _ in pagemaps]
    whole = union(all_places)
    stretches = pages_of(union([(whole + np.array([0, _STRETCH - 1])) // _STRETCH])).tolist()
    with ExitStack() as stack:
        files = []
        for each in pagemaps:  # what a file shows depends on who opened it
            files.append(os.open(f"/proc/self/fd/{each}", os.O_RDONLY))
            stack.callback(os.close, files[-1])
        twins: list[tuple[int, int, Spans]] = []

        def search(stretch: int) -> None:
            within = common(whole, np.array([[stretch, stretch + 1]]) * _STRETCH)
            twins.extend(_twins_between(files, all_places, int(within[0, 0]), int(within[-1, 1])))

        in_parallel(search, stretches, MAX_THREADS, are_long=True)
    for process, first, spans in twins:
        found[process][first].append(spans)
    return [{first: union(spans) for first, spans in its.items()} for its in found]


def _twins_between(
    files: list[int], all_places: list[Spans], start: int, stop: int
) -> list[tuple[int, int, Spans]]:
    firsts: dict[int, Array] = {}
    matches = []
    for process, places in enumerate(all_places):
        if not len(places := common(places, np.array([[start, stop]]))):
            continue
        numbers, wanted = np.zeros(stop - start, np.uint64), pages_of(places) - start
        numbers[wanted] = _numbers(files[process], start, stop)[wanted]
        for first, theirs in firsts.items():
            if (is_same := (numbers == theirs) & (numbers != 0)).any():
                matches.append((process, first, is_same))
                numbers[is_same] = 0
        if len(firsts) < _MOST_FIRSTS and numbers.any():
            firsts[process] = numbers
    # The kernel may have moved a page meanwhile, and given its number to another.
    has_stayed = {first: _numbers(files[first], start, stop) == firsts[first] for first in firsts}
    return [(process, first, flagged(same & has_stayed[first]) + start) for process, first, same in matches]


def _numbers(pagemap: int, start: int, stop: int) -> Array:
    """0 for a page that is not in memory."""
    entries = np.frombuffer(os.pread(pagemap, 8 * (stop - start), 8 * (start % FAMILY_PAGES)), np.uint64)
    if len(entries) != stop - start:
        raise ProcessLookupError("A process has ended while it was held")
    return np.where(entries >= _PRESENT, entries & _NUMBER, np.uint64(0))
