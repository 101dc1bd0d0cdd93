"""Fingerprints of large files that were found right. Checking those takes a fraction of the CPU of a hash."""

import os

from blake3 import blake3

from tidepool.checkpoint.capture.native import Key
from tidepool.checkpoint.tables.arrays import PAGE, np
from tidepool.files import tree
from tidepool.files.bundle import Entry

LEAST_BYTES = 2**20
_PAGES_AT_ONCE = 2**14


class KnownFiles:
    """All of it blocks."""

    def __init__(self) -> None:
        self._key: Key | None = None
        self._right: dict[bytes, bytes] = {}

    def is_right(self, file: int, entry: Entry) -> bool:
        """Reads every byte."""
        is_large = entry.data_bytes >= max(LEAST_BYTES, entry.size // 2)
        seen = self._print_of(file) if is_large else b""
        if seen == self._right.get(entry.path):
            return True
        is_right = os.fstat(file).st_size == entry.size and tree.scan(file).is_that_of(entry)
        if is_right and is_large:
            self._right[entry.path] = seen
        return is_right

    def _print_of(self, file: int) -> bytes:
        key = self._key = self._key or Key()
        pages, rest = divmod(size := os.fstat(file).st_size, PAGE)
        hasher = blake3(b"%d " % size + os.pread(file, rest, pages * PAGE))
        for start in range(0, pages, _PAGES_AT_ONCE):
            some = np.arange(start, min(start + _PAGES_AT_ONCE, pages))
            hasher.update(key.fingerprints_in(file, some).tobytes())
        return hasher.digest()
