"""A second copy of each segment's header, since nothing else names the output before it.

It is in a file of its own, so one lost sector cannot take both. It is never synced: it guards against later
damage, and a scrub adds what a crash has dropped. A header's hash is its segment's name, so none can mislead.
"""

import os
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from tidepool import durable
from tidepool.broker.vault import records
from tidepool.files import blobs
from tidepool.model.ids import Digest

NAME = "links"


def is_link(blob: bytes) -> bool:
    """Whether it begins as a segment does that has output before it."""
    return len(blob) >= blobs.HEADER_BYTES and all(blobs.link_in(blob[: blobs.HEADER_BYTES])[:2])


class Links:
    def __init__(self, folder: Path) -> None:
        self._path = folder / NAME

    def read(self) -> dict[Digest, bytes]:
        with suppress(OSError), self._path.open("rb") as file:
            found = records.scan(file, 0, os.fstat(file.fileno()).st_size, blobs.HEADER_BYTES)
            return {blobs.name_of(header): header for _, header in found}
        return {}

    def add(self, its_blobs: Iterable[bytes], *, sync: bool = False) -> None:
        """Their headers are enough."""
        if new := b"".join(records.framed(blob[: blobs.HEADER_BYTES]) for blob in its_blobs if is_link(blob)):
            with open(self._path, "ab", buffering=0, opener=records.private) as file:
                records.write_all(file, new)
                if sync:
                    os.fsync(file.fileno())

    def keep_only(self, digests: Collection[Digest]) -> None:
        known = self.read()
        kept = [records.framed(header) for digest, header in known.items() if digest in digests]
        if not kept:
            self._path.unlink(missing_ok=True)
        elif len(kept) < len(known):
            durable.write_file(self._path, b"".join(kept))
