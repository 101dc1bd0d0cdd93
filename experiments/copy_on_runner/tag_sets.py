"""Sets of tags at 16 bytes each. Python's own take six times that, and every sweeper would have a copy.

Tags are random, so their first two bytes sort them into buckets, and a bucket is searched as one string.
A match astride two tags is as unlikely as two blocks with one tag.
"""

import mmap
from collections import defaultdict

from tidepool.checkpoint.tables.arrays import Array, np

TAG_BYTES = 16
_BUCKETS = 2**16
_EDGES_BYTES = 4 * (_BUCKETS + 1)
_WRITTEN_TAGS = 2**16  # at a time


def share(tags: Array, memory_file: int) -> None:
    """Fills the empty file, for any number of processes to make a `TagSet` of."""
    buckets = tags.view("<u2")[:: TAG_BYTES // 2].copy()
    order = np.argsort(buckets, kind="stable")
    edges = _EDGES_BYTES + TAG_BYTES * np.append(0, np.cumsum(np.bincount(buckets, minlength=_BUCKETS)))
    with open(memory_file, "wb", closefd=False) as file:
        file.write(edges.astype(np.uint32).data)
        for start in range(0, len(order), _WRITTEN_TAGS):
            file.write(tags[order[start : start + _WRITTEN_TAGS]].tobytes())


class TagSet:
    """Those that were shared, and those that this process has added."""

    def __init__(self, shared: int) -> None:
        self._shared = mmap.mmap(shared, 0, prot=mmap.PROT_READ)
        self._edges = memoryview(self._shared)[:_EDGES_BYTES].cast("I")
        self._added: defaultdict[int, bytearray] = defaultdict(bytearray)

    def __contains__(self, tag: bytes) -> bool:
        bucket = tag[0] | tag[1] << 8
        if self._shared.find(tag, self._edges[bucket], self._edges[bucket + 1]) >= 0:
            return True
        return tag in self._added[bucket >> 4]

    def add(self, tag: bytes) -> None:
        self._added[(tag[0] | tag[1] << 8) >> 4] += tag
