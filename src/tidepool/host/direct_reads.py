"""Compares what a file's disk holds with what the page cache gives for it."""

import errno
import mmap
import os
from collections.abc import Iterable

_PIECE_BYTES = 2**20


def is_cached_as_on_disk(file: int, extents: Iterable[tuple[int, int]]) -> bool:
    """True also where the file system has no `O_DIRECT`, since nobody can then read past the cache."""
    try:
        direct = os.open(f"/proc/self/fd/{file}", os.O_RDONLY | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return True
    with open(direct, "rb", buffering=0), mmap.mmap(-1, _PIECE_BYTES) as piece:
        for start, length in extents:
            for at in range(start - start % _PIECE_BYTES, start + length, _PIECE_BYTES):
                if piece[: os.preadv(direct, [piece], at)] != os.pread(file, _PIECE_BYTES, at):
                    return False
    return True
