"""Makes unpacked files outlast a power cut."""

import errno
import os
import sys
from pathlib import Path

from tidepool import durable, linux
from tidepool.files.bundle import Entry, Kind
from tidepool.files.cursor import Cursor, Place
from tidepool.files.system import disk

MOST_SINGLY = 200


def sync_unpacked(directory: Path, entries: list[Entry], made: int) -> None:
    """`made` counts the folders above `directory` that were made for it.

    Syncing the whole disk also writes out the files of every job that runs on it, so that comes last.
    """
    if sys.platform == "win32":  # which lets no user sync a whole disk
        return _sync_each(directory.resolve(), entries, made)
    if len(entries) <= MOST_SINGLY:
        try:
            return _sync_each(directory.resolve(), entries, made)
        except OSError as error:
            if error.errno not in (errno.EACCES, errno.EINVAL):
                raise
    return sync_disk_of(directory)


def sync_disk_of(directory: Path) -> None:
    if sys.platform == "linux":
        linux.sync_file_system(directory)
    else:
        os.sync()


def _sync_each(directory: Path, entries: list[Entry], made: int) -> None:
    with Cursor() as cursor:
        for entry in entries:
            place = Place(directory, entry.path)
            if entry.kind is Kind.DIRECTORY:
                disk.fsync(cursor.directory(place))
            elif entry.kind in (Kind.FILE, Kind.HARD_LINK):
                with cursor.file(place) as descriptor:
                    disk.fsync(descriptor)
    device = directory.stat().st_dev
    for folder in (directory, *directory.parents[: made + 1]):
        if folder.stat().st_dev == device:
            durable.sync_directory(folder)
