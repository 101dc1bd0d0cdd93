"""Reads blobs back before a vault says that it has them, since their sender will then not send them."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from math import inf
from pathlib import Path

from tidepool.files.blobs import BlobFolder
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest

FRESH_SECONDS = 60.0
LARGE_FRESH_SECONDS = 1800.0  # for what cannot be read in one turn
TURN_SECONDS = 3.0  # the broker that asked waits only so long
REMEMBERED_FILES = 200_000


class Rechecks:
    """Threads may share it."""

    def __init__(self) -> None:
        self._read_at: dict[tuple[int, int], float] = {}  # by inode and time of change

    def note_sound(self, folder: BlobFolder, digest: Digest) -> None:
        if len(self._read_at) >= REMEMBERED_FILES:
            self._read_at.clear()
        self._read_at[_identity(folder, digest)] = time.monotonic()

    def set_damage_aside(self, folder: BlobFolder, digests: Iterable[Digest]) -> set[Digest]:
        """Returns the unsound. One that cannot be read stays in place, in case the disk's trouble passes.

        Raises UNAVAILABLE if it needs another turn. The sender then repeats its offer.
        """
        began, unsound = time.monotonic(), set[Digest]()
        ages = {digest: began - self._read_at.get(_identity(folder, digest), -inf) for digest in digests}
        for digest in sorted(ages, key=ages.__getitem__, reverse=True):
            is_late = time.monotonic() > began + TURN_SECONDS
            if ages[digest] < (LARGE_FRESH_SECONDS if is_late else FRESH_SECONDS):
                break
            if is_late:
                raise TidepoolError(Code.UNAVAILABLE, "A broker is still checking the parts that it has.")
            if folder.holds_intact(digest):
                self.note_sound(folder, digest)
            else:
                unsound.add(digest)
        return unsound


def uncache(path: Path) -> None:
    """So that the next read shows what is on the disk. Trouble with the file is left to that read."""
    with suppress(OSError), path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _identity(folder: BlobFolder, digest: Digest) -> tuple[int, int]:
    with suppress(FileNotFoundError):
        found = (folder.path / digest).stat()
        return found.st_ino, found.st_mtime_ns
    return 0, 0
