"""A few pages of a job's processes, by which to guess before a pause how many of them have changed."""

from __future__ import annotations

import os
import random
from contextlib import suppress

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, np, to_flags
from tidepool.checkpoint.virtual_files import Extract

_PAGES = 256


class Probe:
    def __init__(self, extracts: list[Extract], edges: Array, rows: Array, prints: Array) -> None:
        """From a capture. Each extract has the rows from its edge to the next."""
        is_memory = np.array([each.process != 0 for each in extracts], bool).repeat(np.diff(edges))
        present = np.flatnonzero(to_flags(rows["present"] * is_memory))
        self.pages = len(present)
        picked = present[random.sample(range(len(present)), min(len(present), _PAGES))]
        at, pages = np.divmod(picked, BLOCK_PAGES)
        owners = (extracts[each] for each in np.searchsorted(edges, at, "right") - 1)
        offsets = (rows["position"][at].astype(np.int64) * BLOCK_PAGES + pages) * PAGE
        self._places = [(its.process, its.start + int(at)) for its, at in zip(owners, offsets, strict=True)]
        self._prints = prints[rows["prints"][at, 0] + pages]

    def unchanged_pages(self, key: native.Key) -> int:
        """While the job runs."""
        now = np.zeros((len(self._places), PAGE), np.uint8)
        for page, (process, address) in zip(now, self._places, strict=True):
            with suppress(OSError), open(f"/proc/{process}/mem", "rb", buffering=0) as memory:
                os.preadv(memory.fileno(), [page.data], address)
        return self.pages * int((key.fingerprints(now) == self._prints).all(axis=1).sum()) // (len(now) or 1)
