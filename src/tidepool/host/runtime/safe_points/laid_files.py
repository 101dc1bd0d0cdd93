"""Tells whether a job has written to its directory the files of its last background save."""

import os
import re
import stat
import time
from collections import Counter
from collections.abc import Container, Iterator
from contextlib import suppress
from pathlib import Path

from tidepool.host.runtime.folders import walk
from tidepool.model.job_paths import WORK

_FILE_CLOCK = 5  # CLOCK_REALTIME_COARSE, which is never ahead of a file's times
_NUMBER = re.compile(r"\d+")


def file_time() -> int:
    return time.clock_gettime_ns(_FILE_CLOCK)


def is_written_since(directory: Path, since: int, but: Container[str] = ()) -> bool:
    """The exceptions are as the job sees them."""
    files = (
        path for path, file in walk(directory) if not stat.S_ISDIR(file.st_mode) and file.st_ctime_ns >= since
    )
    return any(f"{WORK}/{os.path.relpath(path, directory)}" not in but for path in files)


class LaidFiles:
    """Names that differ only in their numbers, as those of later steps do, stand in for each other.

    A file is judged against how it was when the save ended, so a clock that is set back changes nothing.
    """

    def __init__(self, folder: Path, directory: Path, began_at: int) -> None:
        self._directory = directory
        names = [
            os.path.relpath(path, folder) for path, file in walk(folder) if not stat.S_ISDIR(file.st_mode)
        ]
        self._wanted = Counter(map(_kind, names))
        self._examples = {_kind(name): name for name in names}
        self._ways = {str(way) for kind in self._wanted for way in (Path(kind), *Path(kind).parents)}
        during = range(began_at, time.time_ns())
        self._old = {
            name: _version(file) for name, file in self._namesakes() if file.st_mtime_ns not in during
        }

    @property
    def is_empty(self) -> bool:
        return not self._wanted

    def missing(self) -> str:
        """One that has not been written since the save began, if there is one."""
        fresh = Counter(
            _kind(name) for name, file in self._namesakes() if self._old.get(name) != _version(file)
        )
        return min((self._examples[kind] for kind in self._wanted - fresh), default="")

    def _namesakes(self) -> Iterator[tuple[str, os.stat_result]]:
        folders = [""]
        for folder in folders:
            with suppress(OSError), os.scandir(self._directory / folder) as entries:
                for entry in entries:
                    if _kind(name := os.path.join(folder, entry.name)) not in self._ways:
                        continue
                    if entry.is_dir(follow_symlinks=False):
                        folders.append(name)
                    else:
                        yield name, entry.stat(follow_symlinks=False)


def _kind(name: str) -> str:
    return _NUMBER.sub("0", name)


def _version(file: os.stat_result) -> tuple[int, int, int]:
    return file.st_ino, file.st_size, file.st_mtime_ns
