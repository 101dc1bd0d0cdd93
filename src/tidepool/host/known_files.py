"""Fingerprints of large files that were found right. Checking those takes a fraction of the CPU of a hash."""

import os
from pathlib import Path

from blake3 import blake3

from tidepool.checkpoint.capture.native import Key
from tidepool.checkpoint.tables.arrays import PAGE, np
from tidepool.files.bundle import Entry, Kind
from tidepool.files.cursor import Cursor, Place

LEAST_BYTES = 2**20
_PAGES_AT_ONCE = 2**14


class KnownFiles:
    """All of it blocks."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._key: Key | None = None
        self._right: dict[bytes, bytes] = {}
        self._seen: dict[bytes, bytes] = {}

    def unknown(self, entries: list[Entry]) -> list[Entry]:
        """Reads every byte of the large files, and leaves out those that are still as they were confirmed."""
        self._seen = {}
        with Cursor() as cursor:
            known = {entry.path for entry in entries if self._is_as_before(cursor, entry)}
        return [
            each
            for each in entries
            if (each.target if each.kind is Kind.HARD_LINK else each.path) not in known
        ]

    def confirm(self) -> None:
        """Call once all that `unknown` returned has been found right."""
        self._right |= self._seen

    def _is_as_before(self, cursor: Cursor, entry: Entry) -> bool:
        if entry.kind is not Kind.FILE or entry.data_bytes < max(LEAST_BYTES, entry.size // 2):
            return False
        with cursor.file(Place(self._folder, entry.path)) as file:
            seen = self._seen[entry.path] = self._print_of(file)
        return seen == self._right.get(entry.path)

    def _print_of(self, file: int) -> bytes:
        key = self._key = self._key or Key()
        pages, rest = divmod(size := os.fstat(file).st_size, PAGE)
        hasher = blake3(b"%d " % size + os.pread(file, rest, pages * PAGE))
        for start in range(0, pages, _PAGES_AT_ONCE):
            some = np.arange(start, min(start + _PAGES_AT_ONCE, pages))
            hasher.update(key.fingerprints_in(file, some).tobytes())
        return hasher.digest()
