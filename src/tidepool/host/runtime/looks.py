"""Tells when a job looks for TIDEPOOL_DUE, at no cost to the job.

The path leads through symbolic links, and the kernel stamps a link's access time when it is first followed.
"""

import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree

FOLDER = "looks"  # in the scratch folder. Its mount is writable, or no access time would be kept.
LINK = "at"  # followed at every look, for the cost of a save
AGAIN = "again"  # likewise, for `DueFile`, which forgets at other times
FOUND = "found"  # followed only by a look that finds a checkpoint due
SPARE_PLACE = "/dev/shm"


def make(scratch: Path, control: str) -> Path:
    """Returns the folder, which is elsewhere if the scratch folder's file system is mounted `noatime`."""
    folder = scratch / FOLDER
    folder.mkdir()
    (folder / LINK).symlink_to(control)
    is_stamped = Looks(scratch).are_stamped()
    (folder / LINK).unlink()
    if not is_stamped:
        with suppress(OSError):
            spare = tempfile.mkdtemp(prefix="tidepool-looks-", dir=SPARE_PLACE)
            folder.rmdir()
            folder.symlink_to(spare)
    for name, target in {LINK: f"{control}/{FOLDER}/{AGAIN}", AGAIN: control, FOUND: "../empty"}.items():
        (folder / name).symlink_to(target)
        Looks(scratch, name).forget()
    return folder_of(scratch)


def folder_of(scratch: Path) -> Path:
    folder = scratch / FOLDER
    return folder.readlink() if folder.is_symlink() else folder


def remove(scratch: Path) -> None:
    remove_tree(folder_of(scratch))


class Looks:
    def __init__(self, scratch: Path, name: str = LINK) -> None:
        self._link = scratch / FOLDER / name
        self._since = time.monotonic()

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
        with suppress(OSError):
            self._link.readlink()  # which stamps it as following it does, and no other link
        stamped = self.first() is not None
        self.forget()
        return stamped
