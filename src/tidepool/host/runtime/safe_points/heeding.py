"""Tells which `tee`s a checkpoint signal has cut short, in a wrapper that then exits with 85.

A program may leave on its wrapper's word and end its `tee`, or may simply have finished its round.
"""

import os
import re
import signal
import stat
import time
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree
from tidepool.host.runtime.folders import walk
from tidepool.host.runtime.safe_points import processes
from tidepool.host.runtime.safe_points.filters import SHELLS

WORD_SECONDS = 2.0  # for a wrapper's handler to make its stop file
TICK_SECONDS = 0.02  # a file's time may lag by that
_STOP_FILE = re.compile("stop|exit|abort", re.IGNORECASE)


class Heeding:
    """Made as the signal is sent.

    A shell has no word for a program in the foreground, as it takes its signal only afterwards.
    """

    def __init__(self, pids: list[int], number: int) -> None:
        self._is_shell, self._at = _is_shell(pids[1]), time.time()
        reached = [pid for pid in pids[2:] if not self._is_shell or processes.is_in_background(pid)]
        self._pipes = processes.identities([pids[0], *reached] if self._is_shell else pids)
        self._has_handler = any(_handles(pid, number) and not _is_shell(pid) for pid in reached)
        self._began_at = self._at - max(map(processes.age_of, reached), default=0.0)

    def cut_pipes(self, folders: list[Path], logs: Container[str], ended_at: float) -> set[str]:
        """`ended_at` is when the last `tee` did. A program that has changed no file has nothing to resume."""
        since = (self._began_at if self._is_shell else self._at) - TICK_SECONDS
        until = ended_at if self._is_shell else min(ended_at, self._at + WORD_SECONDS)
        changed = (
            (path, file)
            for folder in folders
            for path, file in walk(folder)
            if stat.S_ISREG(file.st_mode) and since <= file.st_ctime <= until
        )
        signs = (
            self._is_shell or not file.st_size or _STOP_FILE.search(os.path.basename(path))
            for path, file in changed
            if path not in logs and "/.tidepool-" not in path
        )
        return self._pipes if self._has_handler or any(signs) else set()


def _is_shell(pid: int) -> bool:
    with suppress(OSError):
        return processes.name_of(processes.command_of(pid)) in SHELLS
    return False


def _handles(pid: int, number: int) -> bool:
    caught = process_tree.read_fields(f"/proc/{pid}/status").get("SigCgt", "0")
    return any(process_tree.has_signal(caught, each) for each in (number, signal.SIGTERM))
