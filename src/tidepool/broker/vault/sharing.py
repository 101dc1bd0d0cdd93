"""Stores a part once for each user, under as many names as it has, in whatever order those arrive.

A user's uploads share their unchanged parts. A broker that is being filled, a backup and a restore must share
them too, or they would need many times the disk.
"""

import os
import secrets
import threading
from contextlib import suppress

from tidepool import durable
from tidepool.broker.vault.rechecks import uncache
from tidepool.files import blobs
from tidepool.files.blobs import BlobFolder
from tidepool.model.ids import Digest, UserName
from tidepool.model.lru import LruCache

LEAST_BYTES = 16 << 10  # of content
REMEMBERED_PARTS = 250_000  # about a terabyte of them, in 100 MB
LOCKS = 64


class Sharing:
    """Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._folders = LruCache[int, str](REMEMBERED_PARTS)
        self._turns = [threading.Lock() for _ in range(LOCKS)]  # or two that arrive at once are both written

    def note(self, user: UserName, folder: BlobFolder, digest: Digest, blob: bytes) -> None:
        """Of a sound blob that is in that folder."""
        size, _, before = blobs.read_header(digest, blob)
        if size > LEAST_BYTES and not before.length:
            with self._lock:
                self._folders.put(hash((user, digest)), str(folder.path))

    def put(self, user: UserName, folder: BlobFolder, digest: Digest, blob: bytes) -> None:
        """As `BlobFolder.put`."""
        with self._turns[hash((user, digest)) % LOCKS]:
            source = self._folders.get(hash((user, digest)))
            if source == str(folder.path) and folder.holds_intact(digest):  # a new file would end its links
                blobs.decode(digest, blob)
                durable.sync_directory(folder.path)
            elif not (source and _link(f"{source}/{digest}", folder, digest, blob)):
                folder.put(digest, blob)
            self.note(user, folder, digest, blob)


def _link(source: str, folder: BlobFolder, digest: Digest, blob: bytes) -> bool:
    """False if the source has gone or rotted, or the file system has no links."""
    blobs.decode(digest, blob)
    temporary = folder.path / f"{durable.TEMPORARY_PREFIX}{secrets.token_hex(8)}"
    try:
        with suppress(OSError, blobs.DamagedBlob):
            durable.make_directory(folder.path)
            os.link(source, temporary)
            uncache(temporary)
            if (stored := temporary.read_bytes()) != blob:
                blobs.decode(digest, stored)
            os.replace(temporary, folder.path / digest)
            durable.sync_directory(folder.path)
            return True
    finally:
        temporary.unlink(missing_ok=True)
    return False
