"""Stops an image that unpacks without end, before it fills the disk.

No header says how large a layer is, and other people's programs do the writing. So the disk is asked.
"""

import os
from pathlib import Path

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import format_size

MOST_BYTES = 64 << 30
MOST_FILES = 1_000_000
SHARE_OF_FREE = 0.9
LOOK_SECONDS = 0.02


class Room:
    """What one image may take of the disk that holds `folder`, from now on."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._free_bytes, self._free_files = self._free()

    def require_some(self) -> None:
        free_bytes, free_files = self._free()
        for before, now, most, show in (
            (self._free_bytes, free_bytes, MOST_BYTES, format_size),
            (self._free_files, free_files, MOST_FILES, "{:,} files".format),
        ):
            if before - now > most:
                raise TidepoolError(Code.TOO_LARGE, f"The container unpacks to over {show(most)}, the limit.")
            if before - now > before * SHARE_OF_FREE:
                raise TidepoolError(
                    Code.TOO_LARGE,
                    f"The container unpacks to more than the disk of {self.folder.parent} has room for, "
                    f"which is {show(before)}. XDG_CACHE_HOME can name another folder.",
                )

    def _free(self) -> tuple[int, int]:
        disk = os.statvfs(self.folder)
        return disk.f_bavail * disk.f_frsize, disk.f_favail
