"""btrfs answers rot with EIO, which a script can miss. It also counts each such error, for anyone to read."""

import fcntl
import os
import uuid
from contextlib import suppress
from pathlib import Path

_FS_INFO = 0x8400941F


def count(folder: Path) -> int:
    """Of the whole file system, and 0 on any other."""
    with suppress(OSError):
        opened = os.open(folder, os.O_RDONLY)
        try:
            name = str(uuid.UUID(bytes=fcntl.ioctl(opened, _FS_INFO, bytes(1024))[16:32]))
        finally:
            os.close(opened)
        counts = Path("/sys/fs/btrfs", name).glob("devinfo/*/error_stats")
        return sum(int(word) for each in counts for word in each.read_text().split()[1::2])
    return 0
