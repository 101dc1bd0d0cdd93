"""Keeps a job's files as they were sent, while code that has already run at home runs again.

This file travels with an `Executor`'s calls and Snakemake's jobs, and imports nothing of Tidepool's.
"""

import os
import shutil
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

NAME_IN_A_JOB = "_tidepool_sent_files"
_TEXT_BYTES = 32 << 20
_SPARE_BYTES = 16 << 20
_STARTS = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork", "os.forkpty"}
# Among an event's arguments: each path, and its folder's descriptor if it has one.
_PLACES = {"open": [(0, 0)], "os.remove": [(0, 1)], "os.rename": [(0, 2), (1, 3)]}


class SentFiles:
    """Those below `root`, which stands for the folder `home`, or else just `files`."""

    def __init__(self, root: str, files: Iterable[str] | None = None) -> None:
        self._root, self._depth = root, 0
        if files is None:
            files = (os.path.join(folder, name) for folder, _, names in os.walk(root) for name in names)
        self._sent = set(files)
        self._copies: dict[str, str] = {}
        self._stamps: dict[str, tuple[int, int] | None] = {}  # once another program has been started
        self._spares: dict[str, str] = {}
        sys.addaudithook(self._on_event)

    @contextmanager
    def kept(self, home: str) -> Iterator[None]:
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1
            if not self._depth:
                self._put_all_back(home)

    def _put_all_back(self, home: str) -> None:
        changed = [path for path, stamp in self._stamps.items() if _stamp(path) != stamp]
        copied = self._copies | self._spares
        lost = [path for path in changed if path not in copied and not _is_open(path)]
        self._copies |= {path: self._spares.pop(path) for path in changed if path in self._spares}
        while self._spares:
            os.remove(self._spares.popitem()[1])
        while self._copies:
            self._put_back(*self._copies.popitem(), home)
        self._stamps = {}
        if lost:
            raise RuntimeError(
                f"A program that your code starts as it is read has changed {lost[0]}, an input of this job. "
                "Start it only where that file is missing."
            )

    def _expect_changes(self) -> None:
        """What another program opens cannot be seen. The smallest files are copied, and the rest watched."""
        self._stamps, room = (
            {path: _stamp(path) for path in self._sent - self._copies.keys() if not os.path.islink(path)},
            _SPARE_BYTES,
        )
        for stamp, path in sorted((stamp, path) for path, stamp in self._stamps.items() if stamp):
            if (
                (room := room - max(stamp[0], 4096)) >= 0
                and os.path.isfile(path)
                and os.access(path, os.R_OK)
            ):
                self._spares[path] = _copy_of(path)

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._depth and event in _STARTS and not self._stamps:
            self._expect_changes()
        if not (self._depth and event in _PLACES) or isinstance(arguments[0], int):
            return
        if event == "open" and not arguments[2] & (os.O_TRUNC | os.O_APPEND):
            return
        for name, at in _PLACES[event]:
            folder = f"/proc/self/fd/{arguments[at]}" if at and arguments[at] >= 0 else ""
            path = os.path.realpath(os.path.join(folder, os.fsdecode(arguments[name])))
            if path in self._sent and path not in self._copies and os.access(path, os.R_OK):
                if path in self._spares:
                    self._copies[path] = self._spares.pop(path)
                elif self._stamps.get(path) in (None, _stamp(path)):
                    self._copies[path] = _copy_of(path)

    def _put_back(self, path: str, copy: str, home: str) -> None:
        """With its paths moved, if the job's own version names the job's folder. An open one stays."""
        if _is_open(path):
            os.remove(copy)
            return
        if os.path.isfile(path) and max(map(os.path.getsize, (path, copy))) <= _TEXT_BYTES:
            ours, root = Path(path).read_bytes(), os.fsencode(self._root)
            if root in ours:
                moved = Path(copy).read_bytes().replace(os.fsencode(home), root)
                Path(copy).write_bytes(ours if b"\0" in ours or home == "/" else moved)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        Path(path).unlink(missing_ok=True)
        shutil.move(copy, path)


def _stamp(path: str) -> tuple[int, int] | None:
    """Without the inode and the change time, which a restore from a checkpoint renews."""
    with suppress(OSError):
        return (status := os.lstat(path)).st_size, status.st_mtime_ns
    return None


def _copy_of(path: str) -> str:
    descriptor, copy = tempfile.mkstemp()
    os.close(descriptor)
    return shutil.copy2(path, copy)


def _is_open(path: str) -> bool:
    return any(os.path.realpath(each) == path for each in Path("/proc/self/fd").iterdir())
