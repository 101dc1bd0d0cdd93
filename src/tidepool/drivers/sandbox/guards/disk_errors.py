"""btrfs answers rot with EIO, which a script can miss. From Linux 5.14 it shows a count of errors."""

import fcntl
import os
import uuid
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

_FS_INFO, _FS_INFO_BYTES = 0x8400941F, 1024


class DiskErrors:
    """Watches each btrfs that one of those folders is on. The counts do not say whose file it was."""

    def __init__(self, folders: Iterable[Path]) -> None:
        self._file_systems = set(filter(None, map(_btrfs_of, folders)))
        self._counts = self._read()

    def are_new(self) -> bool:
        return any(count > self._counts.get(key, 0) for key, count in self._read().items())

    def _read(self) -> dict[tuple[Path, str], int]:
        """By device and kind."""
        counts: dict[tuple[Path, str], int] = {}
        for path in (path for each in self._file_systems for path in each.glob("devinfo/*/error_stats")):
            with suppress(OSError):  # the device has been removed
                counts |= {(path, kind): int(n) for kind, n in map(str.split, path.read_text().splitlines())}
        return counts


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
