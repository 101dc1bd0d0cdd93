"""The entries of a directory. They are kept encoded, since objects would take five times the memory."""

from __future__ import annotations

from array import array
from collections import deque
from collections.abc import Iterator
from enum import IntEnum
from itertools import accumulate, pairwise
from typing import Annotated

from msgspec import Meta, Raw, Struct, msgpack

from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import Array, np
from tidepool.model.limits import MAX_FILES

MAX_ENTRIES = MAX_FILES + 30_000  # a snapshot has up to some 20 of the host's own for each process
MAX_PAGES = 2**24  # 64 GiB, not counting holes
MAX_BLOCKS = 2**22  # that have any of those pages. So 16 GiB fit, however they are scattered.
MAX_FILE_BYTES = 2**43  # holes included
MAX_LISTING_BYTES = 64 * 2**20  # of a manifest, without its blocks
MAX_MANIFEST_BYTES = MAX_LISTING_BYTES + 40 * MAX_BLOCKS
MODE_BITS = 0o1777  # never setuid or setgid


class Kind(IntEnum):
    DIRECTORY = 0
    FILE = 1
    SYMLINK = 2
    FIFO = 3
    HARD_LINK = 4


class Entry(Struct, array_like=True, gc=False):
    depth: Annotated[int, Meta(ge=0)]  # 0 for the directory itself, which has no name
    name: Annotated[bytes, Meta(max_length=255)]
    kind: Kind
    mode: Annotated[int, Meta(ge=0, le=MODE_BITS)] = 0
    mtime_ns: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] = 0
    size: Annotated[int, Meta(ge=0, le=MAX_FILE_BYTES)] = 0
    rows: Annotated[int, Meta(ge=0, le=MAX_BLOCKS)] = 0  # how many of the blocks are this file's
    target: Annotated[bytes, Meta(max_length=4095)] = b""  # of a symbolic link
    same_as: Annotated[int, Meta(ge=0)] = 0  # the earlier entry that a hard link is another name for


_decode = msgpack.Decoder(Entry).decode
_split = msgpack.Decoder(Annotated[list[Raw], Meta(min_length=1, max_length=MAX_ENTRIES)]).decode
_encode_into = msgpack.Encoder().encode_into


def require_fits(listing_bytes: int) -> None:
    if listing_bytes > MAX_LISTING_BYTES:
        raise TooLarge("The names and links in the job's directory are too long in all. Pack or delete some.")


class Entries:
    """Reading one that is malformed raises `ValueError`."""

    def __init__(self, encoded: memoryview, edges: array[int]) -> None:
        self._encoded = encoded
        self._edges = edges

    @classmethod
    def within(cls, encoded: Raw) -> Entries:
        """Those of a msgpack array, which is not copied."""
        lengths = array("I", map(len, _split(encoded)))
        return cls(memoryview(encoded), array("I", accumulate(lengths, initial=len(encoded) - sum(lengths))))

    def __len__(self) -> int:
        return len(self._edges) - 1

    def __getitem__(self, index: int) -> Entry:
        return _decode(self._encoded[self._edges[index] : self._edges[index + 1]])

    def __iter__(self) -> Iterator[Entry]:
        for span in spill.spans(len(self)):
            for start, stop in pairwise(self._edges[span.start : span.stop + 1]):
                yield _decode(self._encoded[start:stop])


class NewEntries:
    """Those of a capture, which are found before their blocks have been counted."""

    def __init__(self) -> None:
        self._full: deque[Entries] = deque()
        self._encoded, self._edges = bytearray(), array("I", [0])
        self._count = self._full_bytes = 0

    def __len__(self) -> int:
        return self._count

    def append(self, entry: Entry) -> None:
        if entry.size > MAX_FILE_BYTES:
            raise TooLarge(f"A file of the job is longer than {MAX_FILE_BYTES >> 40} TiB. Make it shorter.")
        _encode_into(entry, self._encoded, -1)
        self._edges.append(len(self._encoded))
        self._count += 1
        if len(self._encoded) >= spill.LARGE_BYTES:
            self._put_away()

    def finish(self, rows: Iterator[int]) -> list[Array]:
        """Gives them up as the pieces of a msgpack array, with so many rows each."""
        self._put_away()
        header = msgpack.encode([None] * len(self))[: -len(self)]
        parts = [np.frombuffer(header, np.uint8)]
        while self._full:
            encoded = bytearray()
            for entry in self._full.popleft():
                entry.rows = next(rows)
                _encode_into(entry, encoded, -1)
            parts.append(spill.kept(np.frombuffer(encoded, np.uint8)))
        return parts

    def _put_away(self) -> None:
        self._full_bytes += len(self._encoded)
        require_fits(self._full_bytes)
        self._full.append(Entries(spill.copied(memoryview(self._encoded)), self._edges))
        self._encoded, self._edges = bytearray(), array("I", [0])
