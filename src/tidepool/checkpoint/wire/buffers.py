"""Room for one transfer's payloads. New memory for each long frame would cost more than its cipher."""

from __future__ import annotations

import mmap
from contextlib import suppress
from weakref import finalize

from tidepool.checkpoint.disk.pages import aligned_pages
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.wire.messages import MAX_PAYLOAD_BYTES

_HEAP_BYTES = 4 * 2**20 - PAGE  # the allocator keeps smaller ones itself


class Buffers:
    def __init__(self) -> None:
        self._free: list[mmap.mmap] = []

    def take(self, size: int) -> Array:
        """Bytes that begin on a page. They are used again once nothing refers to them."""
        if size <= _HEAP_BYTES:
            return aligned_pages(-(-size // PAGE)).reshape(-1)[:size]
        if self._free:
            memory = self._free.pop()
        else:
            memory = mmap.mmap(-1, MAX_PAYLOAD_BYTES, mmap.MAP_PRIVATE)
            with suppress(OSError):  # a kernel may have no huge pages
                memory.madvise(mmap.MADV_HUGEPAGE)
        finalize(whole := np.frombuffer(memory, np.uint8), self._free.append, memory).atexit = False
        return whole[:size]
