"""Tells when a job looks for TIDEPOOL_DUE, which is when the cost of its save begins.

The path leads through a symbolic link, and the kernel stamps a link's access time when it is first followed.
Reading a link stamps it too, as a backup would. So it is on a tmpfs that only the sandbox has mounted.
"""

import os
import time
from contextlib import suppress

FOLDER = "looks"  # in the control folder. Its mount is writable, or no access time would be kept.
LINK = "at"  # followed at every look


def mount_options(control: str) -> list[str]:
    """For bubblewrap."""
    folder = f"{control}/{FOLDER}"
    return [
        "--size",
        "4096",
        "--tmpfs",
        folder,
        "--symlink",
        control,
        f"{folder}/{LINK}",
        "--chmod",
        "555",
        folder,
    ]


class LookFolder:
    """The agent's hold on the link of the command's latest start. It outlasts that start's processes."""

    def __init__(self) -> None:
        self.keeps_stamps = True
        self._descriptor: int | None = None
        self._own_files = 0

    def open(self, path: str) -> None:
        """Call it before the job starts."""
        self.close()
        self._descriptor = os.open(path, os.O_PATH | os.O_DIRECTORY)
        self._own_files = self._files()
        self.clear()
        os.readlink(LINK, dir_fd=self._descriptor)  # which stamps it as following it does
        self.keeps_stamps = bool(self.stamp())
        self.clear()

    def close(self) -> None:
        descriptor, self._descriptor, self._own_files = self._descriptor, None, 0
        if descriptor is not None:
            os.close(descriptor)

    def clear(self) -> None:
        if self._descriptor is not None:
            with suppress(OSError):  # the job has removed it
                os.utime(LINK, (0, 1), dir_fd=self._descriptor, follow_symlinks=False)

    def stamp(self) -> float:
        if self._descriptor is not None:
            with suppress(OSError):
                return os.lstat(LINK, dir_fd=self._descriptor).st_atime
        return 0.0

    def watch(self) -> "Looks":
        return Looks(self)

    def has_strays(self) -> bool:
        """Files there would be memory that no limit counts."""
        return self._files() > self._own_files

    def _files(self) -> int:
        if self._descriptor is None:
            return 0
        status = os.statvfs(self._descriptor)
        return status.f_files - status.f_ffree


class Looks:
    def __init__(self, folder: LookFolder) -> None:
        self._folder = folder
        self._since = time.monotonic()

    @property
    def are_stamped(self) -> bool:
        return self._folder.keeps_stamps

    def forget(self) -> None:
        self._since = time.monotonic()
        self._folder.clear()

    def first(self) -> float | None:
        """When the job first looked since `forget`, by the monotonic clock."""
        if stamp := self._folder.stamp():
            return max(self._since, time.monotonic() - max(0.0, time.time() - stamp))
        return None
