"""Which pages a held process has of its own, as against those that its files or the kernel can give again."""

from __future__ import annotations

import errno
import fcntl
import os
import re
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from math import inf

from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.entries import MAX_PAGES
from tidepool.checkpoint.tables.spans import (
    Spans,
    flagged,
    in_order,
    no_spans,
    size_of,
)
from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot.memory.index import HUGE_PAGES
from tidepool.drivers.snapshot.memory.wire import Flag

# The top byte of an entry of /proc/PID/pagemap:
_PRESENT, _SWAPPED, _OF_FILE, _EXCLUSIVE = 0x80, 0x40, 0x20, 0x01
_PAGEMAP_SCAN = 0xC0606610  # from Linux 6.7
_SCAN = struct.Struct("12Q")
_IS_PRESENT, _IS_SWAPPED, _IS_ZERO_PAGE = 8, 16, 32
_REGIONS_AT_ONCE = 16384
_LONG_PAGES = 2**14  # a longer mapping is first searched for the parts that are in use
_READ_PAGES = 2**19
_SIZES = re.compile(
    rb"^([0-9a-f]+)-([0-9a-f]+) .*?^Anonymous: +(\d+).*?^Swap: +(\d+)", re.MULTILINE | re.DOTALL
)


@dataclass
class Space:
    """One process's addresses. The descriptors are of its files in /proc."""

    memory: int
    pagemap: int
    smaps: int
    mappings: Spans  # the private ones
    flags: Array
    deadline: float = inf  # for finding its pages, while the job stands still
    _swapped_before: list[tuple[int, int]] = field(default_factory=list)

    def find_pages(self, is_alone: bool = False) -> tuple[Spans, Spans]:
        """Those that are its alone, and those that another process may have too.

        No span leaves its mapping.
        Asking that takes 20 ms a GB, so it is not asked about the long mappings of one that `is_alone`.
        """
        is_whole = self.flags & Flag.WHOLE != 0
        sole, shared, is_left = [self.mappings[is_whole]], [no_spans()], ~is_whole
        is_long = self.mappings[:, 1] - self.mappings[:, 0] > _LONG_PAGES
        for at in np.flatnonzero(is_left & is_long & (self.flags & Flag.PLAIN != 0)) if is_alone else ():
            if (spans := self._scanned(*self.mappings[at].tolist())) is not None:
                sole.append(spans)
                is_left[at] = False
        _require_few(count := sum(map(size_of, sole)))
        for pieces in self._batches(self.mappings[is_left]):
            self._require_time()
            # An empty entry ends each piece, so that no run reaches into the next.
            entries = bytes(8).join(
                os.pread(self.pagemap, 8 * (stop - start), 8 * start) for start, stop in pieces
            )
            spans, states = np.array(pieces), np.frombuffer(entries, np.uint8)[7::8].copy()
            stops = np.cumsum(spans[:, 1] - spans[:, 0] + 1) - 1
            if len(states) != stops[-1]:
                raise ProcessLookupError("A process has ended while it was held")
            is_own, is_sole = (states >= _SWAPPED) & (states & _OF_FILE == 0), states & _EXCLUSIVE != 0
            for found, flags in ((sole, is_own & is_sole), (shared, is_own & ~is_sole)):
                runs = flagged(flags)
                found.append(runs + (spans[:, 1] - stops)[np.searchsorted(stops, runs[:, :1])])
            _require_few(count := count + int(np.count_nonzero(is_own)))
        return in_order(sole), np.concatenate(shared)

    def note_swap(self) -> None:
        """Before `mincore` is asked, as a page that it misses may be back before `has_swapped` is."""
        if _is_swap_in_use():
            self._swapped_before = [(start, stop) for start, stop, _, swapped in self._sizes if swapped]
            del self._sizes

    def has_swapped(self, page: int) -> bool:
        """Whether any of that page's mapping is in swap, or was at `note_swap`."""
        spans = self._swapped_before + [(start, stop) for start, stop, _, swapped in self._sizes if swapped]
        return any(start <= page < stop for start, stop in spans)

    def _require_time(self) -> None:
        if time.monotonic() > self.deadline:
            raise Declined("Finding the pages of its memory took too long.")

    @cached_property
    def _sizes(self) -> list[tuple[int, int, int, int]]:
        """Each mapping's span, and how much of it is anonymous, and in swap."""
        with open(self.smaps, "rb", closefd=False) as file:
            file.seek(0)
            found = _SIZES.findall(file.read())
        return [(int(a, 16) // PAGE, int(b, 16) // PAGE, int(own), int(swap)) for a, b, own, swap in found]

    def _batches(self, mappings: Spans) -> Iterator[list[tuple[int, int]]]:
        batch, count = list[tuple[int, int]](), 0
        for first, last in mappings.tolist():
            for start, stop in self._in_use(first, last) if last - first > _LONG_PAGES else [(first, last)]:
                for at in range(start, stop, _READ_PAGES):
                    batch.append((at, min(at + _READ_PAGES, stop)))
                    if (count := count + batch[-1][1] - at) >= _READ_PAGES:
                        yield batch
                        batch, count = [], 0
        if batch:
            yield batch

    def _in_use(self, start: int, stop: int) -> list[tuple[int, int]]:
        """Spans that hold all the pages of a mapping, and not many more."""
        if (spans := self._scanned(start, stop)) is None:
            is_used = any(a < stop and start < b and (own or swap) for a, b, own, swap in self._sizes)
            return [(start, stop)] if is_used else []
        is_apart = spans[1:, 0] - spans[:-1, 1] > HUGE_PAGES
        starts, stops = (
            np.append(spans[:1, 0], spans[1:, 0][is_apart]),
            np.append(spans[:-1, 1][is_apart], spans[-1:, 1]),
        )
        return list(zip(starts.tolist(), stops.tolist(), strict=True))

    def _scanned(self, start: int, stop: int) -> Spans | None:
        """The pages that a mapping has in memory or in swap. None before Linux 6.7."""
        is_of_file = self.flags[np.searchsorted(self.mappings[:, 1], start, side="right")] & Flag.OF_FILE
        try:
            found = self._scan(start * PAGE, stop * PAGE, 0 if is_of_file else _IS_ZERO_PAGE)
            return np.concatenate([no_spans(), *found])
        except OSError as error:
            if error.errno != errno.ENOTTY:
                raise
            return None

    def _scan(self, start: int, stop: int, unwanted: int) -> Iterator[Spans]:
        regions = np.empty((_REGIONS_AT_ONCE, 3), np.int64)
        count = len(regions)
        while count == len(regions) and start < stop:
            self._require_time()
            wanted = unwanted, unwanted, _IS_PRESENT | _IS_SWAPPED, 0
            question = _SCAN.pack(_SCAN.size, 0, start, stop, 0, address(regions), count, 0, *wanted)
            count = fcntl.ioctl(self.pagemap, _PAGEMAP_SCAN, bytearray(question))
            yield regions[:count, :2] // PAGE
            start = int(regions[count - 1, 1])  # the kernel's own word for that can be too low


def _is_swap_in_use() -> bool:
    with open("/proc/meminfo") as lines:
        return len({line.split()[1] for line in lines if line.startswith(("SwapTotal", "SwapFree"))}) > 1


def _require_few(pages: int) -> None:
    if pages > MAX_PAGES:
        raise Declined(f"One of its processes has more than {MAX_PAGES * PAGE >> 30} GiB of memory.")
