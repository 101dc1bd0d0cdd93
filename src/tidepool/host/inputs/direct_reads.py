"""Whether a job can have read past the page cache, and seen other bytes. See journal/cached-data.md."""

import errno
import fcntl
import mmap
import os
import resource
import threading
from collections.abc import Iterable
from pathlib import Path

from tidepool.checkpoint.file_systems import is_local

_PIECE_BYTES = 2**20


def others_reads(folder: Path) -> tuple[int, list[str]] | None:
    """It changes whenever another process reads from a disk. None if that folder's reads may go uncounted.

    A process's own count can die with it, or be hidden. The machine's cannot, but it drops an odd sector.
    """
    try:
        disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
        counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
        sectors = 2 * int(counts["pgpgin"]) - resource.getrusage(resource.RUSAGE_SELF).ru_inblock
        return (sectors, [disk[2] for disk in disks if int(disk[5]) % 2]) if is_local(folder) else None
    except (OSError, LookupError, ValueError):
        return None


def is_cached_as_on_disk(file: int, extents: Iterable[tuple[int, int]], turn: threading.Lock) -> bool:
    """True also where the file system has no `O_DIRECT`, since nobody can then read past the cache.

    The caller holds `turn`, which others get while this waits for the disk.
    """
    status = os.fstat(file)
    # The kernel maps every page of the buffer, however short the file is.
    size = min(_PIECE_BYTES, max(1 << status.st_size.bit_length(), status.st_blksize, mmap.PAGESIZE))
    with mmap.mmap(-1, size) as piece:
        for start, length in extents:
            for at in range(start - start % size, start + length, size):
                try:
                    fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)  # another open would count as a job's
                except OSError as error:
                    if error.errno != errno.EINVAL:
                        raise
                    return True
                turn.release()
                try:
                    count = os.preadv(file, [piece], at)
                finally:
                    turn.acquire()
                fcntl.fcntl(file, fcntl.F_SETFL, 0)
                if piece[:count] != os.pread(file, size, at):
                    return False
    return True
