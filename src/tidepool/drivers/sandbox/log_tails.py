"""Notices that a new start has emptied a result in which a program that left off had its output.

Nothing is repaired or predicted: each such file's last lines are noted, and looked for later. It blocks.
"""

import importlib
import os
import stat
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from fnmatch import fnmatchcase
from itertools import islice
from pathlib import Path, PurePath
from typing import IO, NamedTuple

from tidepool.drivers.sandbox.folders import open_under, walk
from tidepool.model.job_paths import WORK

TAIL_BYTES, MOST_LOGS = 1024, 256
MOST_FILES, SEARCHED_BYTES = 10_000, 256 << 20
_UNPACKERS = {".gz": "gzip", ".tgz": "gzip", ".bz2": "bz2", ".xz": "lzma", ".zst": "zstandard"}


class Tail(NamedTuple):
    content: bytes
    offset: int
    written_ns: int

    def is_in(self, file: IO[bytes]) -> bool:
        return os.pread(file.fileno(), len(self.content), self.offset) == self.content


class Tails:
    """A guest runs this too."""

    def __init__(self, work: Path, patterns: Sequence[str]) -> None:
        self._work, self._patterns = work, patterns
        self._tails: dict[bytes, Tail] = {}  # from before the command's latest start

    def note(self, paths: Iterable[str]) -> None:
        """After an exit with 85. The paths are as it sees them."""
        tails = self._tails
        for path in (each.removeprefix(f"{WORK}/") for each in paths):
            if self._is_result(path) and len(tails) < MOST_LOGS:
                with suppress(OSError), open_under(self._work, path) as file:
                    status, known = os.fstat(file.fileno()), self._tails.get(key := os.fsencode(path))
                    has_lines = (
                        any(_unpacked(file, path)) if PurePath(path).suffix in _UNPACKERS else status.st_size
                    )
                    if has_lines and (not known or known.is_in(file)):
                        offset = file.seek(max(status.st_size - TAIL_BYTES, 0))
                        tails[key] = Tail(file.read(TAIL_BYTES), offset, status.st_mtime_ns)
        self._store(tails)

    def _store(self, tails: dict[bytes, Tail]) -> None:
        """Unless they are saved with this process."""

    def objection(self) -> str:
        for key, tail in self._tails.items():
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                with open_under(self._work, path := os.fsdecode(key)) as file:
                    is_whole = tail.is_in(file)
                if not (is_whole or self._was_kept(tail, PurePath(path).name)):
                    advice = "Append to it, with `>>` or `tee -a`, or leave it out of `results`"
                    return f"a new start emptied {path[-60:]!r}. {advice}"
        return ""

    def _was_kept(self, tail: Tail, name: str) -> bool:
        """As by `mv log log.1`, `cat log >>all` or `gzip`."""
        left = SEARCHED_BYTES
        for path, status in islice(walk(self._work), MOST_FILES):
            if stat.S_ISREG(status.st_mode) and status.st_mtime_ns >= tail.written_ns:
                with suppress(OSError), open_under(self._work, os.path.relpath(path, self._work)) as file:
                    left -= len(content := file.read(min(left, status.st_size, 32 << 20)))
                    if tail.content in content or tail.is_in(file):
                        return True
                    file.seek(0)
                    for piece in _unpacked(file, path) if left > 0 else ():
                        if tail.content in (content := content[-TAIL_BYTES:] + piece):
                            return True
                        if not (left := max(left - len(piece), 0)):
                            return name in path or ".t" in path[-8:]  # too large to tell, but by its name
        return False

    def _is_result(self, path: str) -> bool:
        names = (PurePath(path), *PurePath(path).parents)
        return any(fnmatchcase(str(name), pattern) for name in names for pattern in self._patterns)


def _unpacked(file: IO[bytes], path: str) -> Iterator[bytes]:
    with suppress(Exception):  # each format has its own errors, and a guest may lack its module
        if path.endswith(".zip"):
            archive = importlib.import_module("zipfile").ZipFile(file)
            members = map(archive.open, archive.namelist())
        else:
            members = map(importlib.import_module(_UNPACKERS[PurePath(path).suffix]).open, [file])
        for member in members:
            while piece := member.read(1 << 20):
                yield piece
