"""Tells when a job looks for TIDEPOOL_DUE, at no cost to the job.

The path leads through symbolic links, and the kernel stamps a link's access time when it is first followed.
Reading a link stamps it too, as a backup would. So they are on a tmpfs that only the sandbox has mounted.
"""

import os
import time
from contextlib import suppress

FOLDER = "looks"  # in the control folder. Its mount is writable, or no access time would be kept.
LINK = "at"  # followed at every look, for the cost of a save
AGAIN = "again"  # likewise, for `DueFile`, which forgets at other times
FOUND = "found"  # followed only by a look that finds a checkpoint due
_LINKS = (LINK, AGAIN, FOUND)


def mount_options(control: str) -> list[str]:
    """For bubblewrap."""
    folder = f"{control}/{FOLDER}"
    words = ["--size", "4096", "--tmpfs", folder]
    for name, target in {LINK: f"{folder}/{AGAIN}", AGAIN: control, FOUND: "../empty"}.items():
        words += ["--symlink", target, f"{folder}/{name}"]
    return [*words, "--chmod", "555", folder]


class LookFolder:
    """The agent's hold on the links of the command's latest start. It outlasts that start's processes."""

    def __init__(self) -> None:
        self.keeps_stamps = True
        self._descriptor: int | None = None
        self._own_files = 0

    def open(self, path: str) -> None:
        """Before the job starts."""
        self.close()
        self._descriptor = os.open(path, os.O_PATH | os.O_DIRECTORY)
        self._own_files = self._files()
        self.clear(LINK)
        os.readlink(LINK, dir_fd=self._descriptor)  # which stamps it as following it does
        self.keeps_stamps = bool(self.stamp(LINK))
        for name in _LINKS:
            self.clear(name)

    def close(self) -> None:
        descriptor, self._descriptor, self._own_files = self._descriptor, None, 0
        if descriptor is not None:
            os.close(descriptor)

    def clear(self, name: str) -> None:
        if self._descriptor is not None:
            with suppress(OSError):  # the job has removed it
                os.utime(name, (0, 1), dir_fd=self._descriptor, follow_symlinks=False)

    def stamp(self, name: str) -> float:
        if self._descriptor is not None:
            with suppress(OSError):
                return os.lstat(name, dir_fd=self._descriptor).st_atime
        return 0.0

    def has_strays(self) -> bool:
        """Files there would be memory that no limit counts."""
        return self._files() > self._own_files

    def _files(self) -> int:
        if self._descriptor is None:
            return 0
        status = os.statvfs(self._descriptor)
        return status.f_files - status.f_ffree


class Looks:
    def __init__(self, folder: LookFolder, name: str = LINK) -> None:
        self._folder, self._name = folder, name
        self._since = time.monotonic()

    @property
    def are_stamped(self) -> bool:
        return self._folder.keeps_stamps

    def forget(self) -> None:
        self._since = time.monotonic()
        self._folder.clear(self._name)

    def first(self) -> float | None:
        """When the job first looked since `forget`, by the monotonic clock."""
        if stamp := self._folder.stamp(self._name):
            return max(self._since, time.monotonic() - max(0.0, time.time() - stamp))
        return None
