"""Asks the kernel which pages a process has, a run at a time. Before Linux 6.7 that fails with ENOTTY."""

from __future__ import annotations

import fcntl
import struct
from collections.abc import Iterator

from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import PAGE, Array, np

IS_PRESENT, IS_SWAPPED, IS_ZERO_PAGE = 8, 16, 32
_PAGEMAP_SCAN = 0xC0606610
_SCAN = struct.Struct("12Q")
_REGIONS_AT_ONCE = 16384


def scan(pagemap: int, start: int, stop: int, any_of: int, none_of: int = 0) -> Iterator[Array]:
    """Between two addresses. Each run is its first page's number, and the one after its last."""
    regions = np.empty((_REGIONS_AT_ONCE, 3), np.int64)
    count = len(regions)
    while count == len(regions) and start < stop:
        wanted = none_of, none_of, any_of, 0
        question = _SCAN.pack(_SCAN.size, 0, start, stop, 0, address(regions), len(regions), 0, *wanted)
        count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, bytearray(question))
        yield regions[:count, :2] // PAGE
        start = int(regions[count - 1, 1])  # the kernel's own word for that can be too low
