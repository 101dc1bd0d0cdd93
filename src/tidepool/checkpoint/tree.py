"""Walks or removes a job's directory without following a link, at any depth, whatever its modes."""

import os
import stat
import tempfile
from collections.abc import Generator, Iterator
from itertools import islice
from pathlib import Path

from tidepool.files.cursor import READ_AND_SEARCH, Cursor


def walk(top: Path, max_entries: int) -> Generator[tuple[int, int, bytes, os.stat_result], None, None]:
    """Yields the depth, parent's descriptor, name and status of every entry: parents first, then by name."""
    status = top.lstat()
    room = max_entries - 1
    with Cursor(top, READ_AND_SEARCH) as cursor:

        def list_names() -> Iterator[bytes]:
            nonlocal room
            with os.scandir(cursor.descriptor) as scan:
                names = [os.fsencode(found.name) for found in islice(scan, room + 1)]
            room -= len(names)
            if room < 0:
                from tidepool.checkpoint.errors import TooLarge  # which a guest's Python could not import

                raise TooLarge(
                    f"The job's directory has more than {max_entries - 1:,} files. Pack or delete some."
                )
            return iter(sorted(names))

        yield 0, -1, b"", status
        pending = [list_names()]
        while pending:
            for name in pending[-1]:
                status = os.lstat(name, dir_fd=cursor.descriptor)
                yield len(pending), cursor.descriptor, name, status
                if stat.S_ISDIR(status.st_mode):
                    cursor.enter(name)
                    pending.append(list_names())
                    break
            else:
                pending.pop()
                cursor.leave()


def is_there(path: Path) -> bool:
    """`os.path.lexists` would take a read error for "no"."""
    try:
        path.lstat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def remove_tree(top: Path) -> None:
    """Removes a directory, if it is there, however deep or unreadable a job has made it."""
    if not is_there(top):
        return
    with Cursor(top, stat.S_IRWXU) as cursor:
        pending = [_remove_files(cursor.descriptor)]
        while pending[-1] or len(pending) > 1:
            if pending[-1]:
                cursor.enter(pending[-1][-1])
                pending.append(_remove_files(cursor.descriptor))
            else:
                pending.pop()
                cursor.leave()
                os.rmdir(pending[-1].pop(), dir_fd=cursor.descriptor)
    top.rmdir()


def throw_away(top: Path, trash: Path) -> None:
    """Moves a directory, if it is there, into `trash`. That takes no time, however full it is."""
    if is_there(top):
        try:
            trash.mkdir(0o700, exist_ok=True)
            top.rename(tempfile.mkdtemp(dir=trash))
        except OSError:  # the disk is too full even for that
            remove_tree(top)


def trash_of(folder: Path) -> Path:
    return folder / "trash"


def _remove_files(directory: int) -> list[bytes]:
    """Returns the subdirectories, which are all that is left."""
    subdirectories = []
    with os.scandir(directory) as scan:
        for found in scan:
            if found.is_dir(follow_symlinks=False):
                subdirectories.append(os.fsencode(found.name))
            else:
                os.unlink(found.name, dir_fd=directory)
    return subdirectories
