"""Finds which of a running job's pages have changed, with none of the product's code."""

import os
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

PAGE, RUN = 4096, 256 * 1024
SAMPLE_EVERY = 16  # runs


def _runs(pid: int) -> Iterator[tuple[int, int]]:
    """The addresses and sizes of its resident anonymous memory, in runs of at most `RUN` bytes."""
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode = line.split()[:2]
            if mode.startswith("rw"):
                start, end = (int(address, 16) for address in span.split("-"))
                entries = os.pread(pagemap.fileno(), (end - start) // PAGE * 8, start // PAGE * 8)
                is_own = np.frombuffer(entries, np.uint64) >> np.uint64(61) == 0b100  # present, and no file's
                edges = np.flatnonzero(np.diff(is_own, prepend=False, append=False)) * PAGE + start
                for first, last in edges.reshape(-1, 2).tolist():
                    yield from ((at, min(RUN, last - at)) for at in range(first, last, RUN))


class Pages:
    def __init__(self) -> None:
        self._sums: dict[tuple[int, int], int] = {}
        self.size = 0
        self.sample: list[bytes] = []  # of what changed

    def scan(self, pids: list[int]) -> int:
        """The bytes in pages that differ from the last scan's. The job goes on meanwhile."""
        before, self._sums, self.sample = self._sums, {}, []
        changed: list[int] = []
        for pid in pids:
            with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
                for start, size in _runs(pid):
                    with suppress(OSError):  # it was just unmapped
                        run, new = memoryview(os.pread(memory.fileno(), size, start)), []
                        for at in range(0, len(run), PAGE):
                            page, key = run[at : at + PAGE], (pid, start + at)
                            self._sums[key] = zlib.crc32(page)
                            if before.get(key) != self._sums[key]:
                                new.append(page)
                        if new:
                            if len(changed) % SAMPLE_EVERY == 0:
                                self.sample.append(b"".join(new))
                            changed.append(len(new))
        self.size = len(self._sums) * PAGE
        return sum(changed) * PAGE
