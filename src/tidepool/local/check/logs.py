"""Finds the files that a job only adds to, and begins again after a restore, as `>` and `tee` do.

A check of a long job cannot compare its results, so it would not notice otherwise.
"""

import os
import stat
from contextlib import suppress
from itertools import islice
from pathlib import Path

from tidepool.drivers.sandbox.folders import walk

HEAD_BYTES = 1 << 14
MAX_FILES = 2000

Heads = dict[bytes, tuple[bytes, int]]  # by path: how a file begins, and its size


def heads_in(directory: Path) -> Heads:
    heads = {}
    for path, status in islice(walk(directory), MAX_FILES):
        with suppress(OSError):
            if stat.S_ISREG(status.st_mode):
                with open(path, "rb") as file:
                    heads[os.fsencode(os.path.relpath(path, directory))] = (
                        file.read(HEAD_BYTES),
                        status.st_size,
                    )
    return heads


def lines_written(before: Heads, after: Heads) -> tuple[bytes, ...]:
    """The files that may be logs: those in which a run has left several lines of text."""
    return tuple(
        path
        for path, (head, size) in after.items()
        if head.count(b"\n") > 1 and b"\0" not in head and before.get(path) != (head, size)
    )


def continued(saved: Heads, restored: Heads) -> tuple[bytes, ...]:
    return tuple(
        path
        for path, (head, size) in saved.items()
        if size and path in restored and restored[path][1] > size and restored[path][0].startswith(head)
    )


def begun_again(earlier: Heads, saved: Heads, restored: Heads) -> tuple[bytes, ...]:
    """The first two are of one start, and the last is of a later one, perhaps cut off mid-write."""
    return tuple(
        path
        for path, (head, size) in earlier.items()
        if b"\n" in head and b"\0" not in head and path in saved and path in restored
        if saved[path][1] > size and saved[path][0].startswith(head)
        if not (restored[path][0].startswith(head) or head.startswith(restored[path][0]))
    )
