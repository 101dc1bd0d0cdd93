"""Lets two copies of the same files take the disk of one, on file systems such as XFS and Btrfs."""

import fcntl
import os
import struct
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from tidepool.files.cursor import Cursor, Place
from tidepool.model.errors import TidepoolError

_DEDUPE_RANGE = 0xC0189436
# The source's offset and length, how many targets; then the target, its offset, the bytes done and a status.
_REQUEST = struct.Struct("QQH6xqQQi4x")
_STEP = 16 << 20  # the most that Btrfs takes at once


def share_blocks(twin: Path, folder: Path, files: Iterable[bytes]) -> None:
    """The kernel compares the bytes first, so a damaged twin changes nothing. Each file keeps its inode."""
    with suppress(OSError, TidepoolError), Cursor() as theirs, Cursor() as ours:  # ext4 refuses the first
        for path in files:
            with theirs.file(Place(twin, path)) as source, ours.file(Place(folder, path)) as target:
                size = os.fstat(target).st_size
                for at in range(0, size, _STEP):
                    request = _REQUEST.pack(at, min(_STEP, size - at), 1, target, at, 0, 0)
                    if _REQUEST.unpack(fcntl.ioctl(source, _DEDUPE_RANGE, request))[-1] < 0:
                        return
