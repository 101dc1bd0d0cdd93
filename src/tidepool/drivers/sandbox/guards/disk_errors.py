"""A file system answers the damage that it finds with an error, which a script can miss.

ext4 shows a count of those, and so does btrfs from Linux 5.14, where they cover rot in files too.
For the reads and direct writes that a disk itself fails, there is `failed_requests.py`.
"""

import fcntl
import os
import uuid
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from tidepool.checkpoint.file_systems import device_name
from tidepool.drivers.sandbox.guards import failed_requests

_FS_INFO, _FS_INFO_BYTES = 0x8400941F, 1024


class DiskErrors:
    """Watches each of those that one of those folders is on. The counts do not say whose file it was."""

    def __init__(self, folders: Collection[Path]) -> None:
        self._ext4s = set(filter(None, map(_ext4_of, folders)))
        self._file_systems = set(filter(None, map(_btrfs_of, folders)))
        self._disks = set(filter(None, map(failed_requests.disk_of, folders)))
        self._failed_requests = failed_requests.counts() if self._disks else None
        self._counts = self._read()

    def are_new(self) -> bool:
        return any(count > self._counts.get(key, 0) for key, count in self._read().items())

    def _read(self) -> dict[tuple[Path | int, str], int]:
        """By device and kind."""
        counts: dict[tuple[Path | int, str], int] = {}
        for path in (path for each in self._file_systems for path in each.glob("devinfo/*/error_stats")):
            with suppress(OSError):  # the device has been removed
                counts |= {(path, kind): int(n) for kind, n in map(str.split, path.read_text().splitlines())}
        for path in self._ext4s:
            with suppress(OSError):
                counts[path, ""] = int(path.read_text())
        if table := self._failed_requests:
            counts |= {(disk, ""): table.get(disk) for disk in self._disks}
        return counts


def _ext4_of(folder: Path) -> Path | None:
    with suppress(OSError):
        if (path := Path("/sys/fs/ext4", device_name(folder), "errors_count")).exists():
            return path
    return None


def _btrfs_of(folder: Path) -> Path | None:
    """Its folder in sysfs. None on any other file system."""
    with suppress(OSError):
        opened = os.open(folder, os.O_RDONLY)
        try:
            facts = fcntl.ioctl(opened, _FS_INFO, bytes(_FS_INFO_BYTES))
        finally:
            os.close(opened)
        return Path("/sys/fs/btrfs", str(uuid.UUID(bytes=facts[16:32])))
    return None
