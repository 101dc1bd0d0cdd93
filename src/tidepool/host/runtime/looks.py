"""Tells when a job looks for TIDEPOOL_DUE, at no cost to the job.

The path leads through a symbolic link, and the kernel stamps a link's access time when it is first followed.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

FOLDER = "looks"  # in the scratch folder. Its mount is writable, or no access time would be kept.
LINK = "at"


class Looks:
    def __init__(self, scratch: Path) -> None:
        self._link = scratch / FOLDER / LINK
        self._since = time.monotonic()

    def make(self, target: str) -> None:
        self._link.parent.mkdir()
        self._link.symlink_to(target)
        self.forget()

    def forget(self) -> None:
        self._since = time.monotonic()
        with suppress(OSError):  # the sandbox is not set up yet, or has gone
            os.utime(self._link, (0, 1), follow_symlinks=False)

    def first(self) -> float | None:
        """When the job first looked since `forget`, by the monotonic clock."""
        with suppress(OSError):
            if stamp := self._link.lstat().st_atime:
                return max(self._since, time.monotonic() - max(0.0, time.time() - stamp))
        return None

    def are_stamped(self) -> bool:
        """False on a file system that is mounted with `noatime`. It also forgets."""
        self.forget()
        os.access(self._link, os.F_OK)
        stamped = self.first() is not None
        self.forget()
        return stamped
