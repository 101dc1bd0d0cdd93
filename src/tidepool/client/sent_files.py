"""Keeps a job's files as they were sent, while code that has already run at home runs again.

This file travels with an `Executor`'s calls and Snakemake's jobs, and imports nothing of Tidepool's.
"""

import os
import shutil
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

NAME_IN_A_JOB = "_tidepool_sent_files"
_TEXT_BYTES = 32 << 20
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
        sys.addaudithook(self._on_event)

    @contextmanager
    def kept(self, home: str) -> Iterator[None]:
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1
            while self._copies and not self._depth:
                self._put_back(*self._copies.popitem(), home)

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not (self._depth and event in _PLACES) or isinstance(arguments[0], int):
            return
        if event == "open" and not arguments[2] & (os.O_TRUNC | os.O_APPEND):
            return
        for name, at in _PLACES[event]:
            folder = f"/proc/self/fd/{arguments[at]}" if at and arguments[at] >= 0 else ""
            path = os.path.realpath(os.path.join(folder, os.fsdecode(arguments[name])))
            if path in self._sent and path not in self._copies and os.access(path, os.R_OK):
                descriptor, self._copies[path] = tempfile.mkstemp()
                os.close(descriptor)
                shutil.copy2(path, self._copies[path])

    def _put_back(self, path: str, copy: str, home: str) -> None:
        """With its paths moved, if the job's own version names the job's folder. An open one stays."""
        if any(os.path.realpath(each) == path for each in Path("/proc/self/fd").iterdir()):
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
