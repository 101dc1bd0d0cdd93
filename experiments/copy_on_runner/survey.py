"""Looks at the directory of a job that may be running, so unlike `tree` it changes no mode.

Whatever it cannot read, or finds too deep or too many, is an `OSError`. Sweepers import it: keep it light.
"""

import os
import stat
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path

from tidepool.checkpoint.tables.arrays import BLOCK

LARGE_FILE_BYTES = 16 * 2**20  # from here on, sweepers share a file and keep it mapped
MAX_LARGE_FILES = 8192  # each costs the agent memory and time; only sparse ones can be so many
MAX_DEPTH = 32  # each level takes two descriptors
BYTES_LIKE_AN_ENTRY = 32 * 1024  # as many are swept in the time that a file takes to open
READ_FLAGS = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK | os.O_NOCTTY
_LISTED_AT_ONCE = 256
_DIRECTORY = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW

Names = tuple[str, ...]  # a path below the top
Folder = tuple[Names, int, list[os.DirEntry[str]]]  # with a descriptor that lasts until the next is asked for


def folders(top: str, max_entries: int, still: bool) -> Iterator[Folder]:
    """Every directory, a large one in parts. Unless the job is `still`, one that has gone is left out."""
    room = max_entries

    def visit(path: Names, name: str, parent: int | None) -> Iterator[Folder]:
        nonlocal room
        try:
            descriptor = os.open(name, _DIRECTORY, dir_fd=parent)
        except (FileNotFoundError, NotADirectoryError):
            if still:
                raise
            return
        try:
            with os.scandir(descriptor) as scan:
                is_whole = False
                while not is_whole:
                    entries = list(islice(scan, _LISTED_AT_ONCE))
                    room, is_whole = room - len(entries), len(entries) < _LISTED_AT_ONCE
                    if room < 0 or len(path) > MAX_DEPTH:
                        raise OSError("The directory is too deep, or has too many files")
                    yield path, descriptor, entries
                    for inner in [entry.name for entry in entries if entry.is_dir(follow_symlinks=False)]:
                        yield from visit((*path, inner), inner, descriptor)
        finally:
            os.close(descriptor)

    return visit((), top, None)


def open_regular(names: Names, parent: int | None = None) -> int:
    """Follows no link, and never opens a FIFO, which the job would notice."""
    handle = os.open(names[0], os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)
    try:
        for name in names[1:]:
            outer, handle = handle, os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=handle)
            os.close(outer)
        if not stat.S_ISREG(os.fstat(handle).st_mode):
            raise OSError(f"{names[-1]!r} is no longer a file")
        return os.open(f"/proc/self/fd/{handle}", READ_FLAGS & ~os.O_NOFOLLOW)
    finally:
        os.close(handle)


def is_large(status: os.stat_result, large_bytes: int) -> bool:
    """One that is mostly holes counts too, because only a large file's holes are skipped."""
    return status.st_size >= large_bytes or status.st_size > 4 * BLOCK + 1024 * status.st_blocks


def require_few(large_files: list[Names]) -> None:
    if len(large_files) > MAX_LARGE_FILES:
        raise OSError("The directory has too many large or sparse files")


@dataclass
class Survey:
    large_files: list[Names] = field(default_factory=list)
    large_bytes: int = 0
    small_bytes: int = 0
    entries: int = 0

    @property
    def work(self) -> int:
        """What a sweep costs, in bytes."""
        return self.large_bytes + self.small_bytes + self.entries * BYTES_LIKE_AN_ENTRY


def survey(top: Path, max_entries: int) -> Survey:
    found = Survey()
    for path, folder, entries in folders(str(top), max_entries, still=False):
        found.entries += len(entries)
        for entry in entries:
            with suppress(FileNotFoundError):
                status = os.lstat(entry.name, dir_fd=folder)  # the entry would keep its own
                if stat.S_ISREG(status.st_mode) and is_large(status, LARGE_FILE_BYTES):
                    found.large_files.append((*path, entry.name))
                    found.large_bytes += min(status.st_size, 512 * status.st_blocks)
                else:
                    found.small_bytes += status.st_size
    require_few(found.large_files)
    return found
