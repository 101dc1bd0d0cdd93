"""Tells which `tee`s a checkpoint signal has cut short, in a wrapper that then exits with 85.

A program may leave on its wrapper's word and end its `tee`, or may simply have finished its round.
"""

import os
import re
import signal
import stat
import time
from collections.abc import Container, Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path

from tidepool import process_tree
from tidepool.host.runtime.folders import walk
from tidepool.host.runtime.init.inotify import CREATE, Inotify
from tidepool.host.runtime.safe_points import processes
from tidepool.host.runtime.safe_points.filters import SHELLS

TICK_SECONDS = 0.02  # a file's time may lag by that
_STOP_FILE = re.compile(rb"(.*[._-])?(stop\w*|abort\w*|halt|exit)(\.\w+)?", re.IGNORECASE)
_PLAIN_STOP_FILE = re.compile(
    rb"(.*\.)?(stop|abort|halt|exit)(car|_?(file|now|flag))?(\.\w+)?", re.IGNORECASE
)
PROMPT_SECONDS = 1.0  # in which a handler writes a stop file of a name that a result could have too


class Heeding:
    """Made as the signal is sent, for a job with those folders. Call `close`.

    A shell has no word for a program in the foreground, as it takes its signal only afterwards.
    """

    def __init__(self, pids: list[int], number: int, folders: list[Path]) -> None:
        self._is_shell, self._folders = _is_shell(pids[1]), folders
        reached = [pid for pid in pids[2:] if not self._is_shell or processes.is_in_background(pid)]
        self._pipes = processes.identities([pids[0], *reached] if self._is_shell else pids)
        self._has_handler = any(_handles(pid, number) and not _is_shell(pid) for pid in reached)
        self._at = time.time() - TICK_SECONDS
        self._began_at = self._at - max(map(processes.age_of, reached), default=0.0)
        self._made = Inotify()
        for folder in () if self._is_shell else (*folders, *(f"/proc/{pid}/cwd" for pid in pids[1:])):
            self._made.watch(str(folder), CREATE)

    def cut_pipes(self, logs: Container[str], ended_at: float) -> set[str]:
        """`ended_at` is when the last `tee` did."""
        is_told = not self._is_shell and any(map(_STOP_FILE.fullmatch, self._signs(logs)))
        is_cut = self._has_handler or is_told or (self._is_shell and self._may_have_state(logs, ended_at))
        return self._pipes if is_cut else set()

    def close(self) -> None:
        self._made.finish()

    def _signs(self, logs: Container[str]) -> Iterator[bytes]:
        """The names of files that may be the wrapper's word. Removed ones are known only in some folders."""
        removed = {name for _, _, name in self._made.finish()}
        for path, file in chain.from_iterable(map(walk, self._folders)):
            if stat.S_ISREG(file.st_mode) and file.st_ctime >= self._at:
                removed.discard(name := os.fsencode(os.path.basename(path)))
                is_like_a_result = file.st_size and file.st_ctime > self._at + PROMPT_SECONDS
                if path not in logs and (_PLAIN_STOP_FILE.fullmatch(name) or not is_like_a_result):
                    yield name
        yield from removed

    def _may_have_state(self, logs: Container[str], ended_at: float) -> bool:
        """A program that has changed no file has nothing to resume. A script may have moved one since."""
        return any(
            self._at <= file.st_ctime
            if stat.S_ISDIR(file.st_mode)
            else self._began_at <= file.st_ctime <= ended_at
            for folder in self._folders
            for path, file in walk(folder)
            if path not in logs and "/.tidepool-" not in path
        )


def _is_shell(pid: int) -> bool:
    with suppress(OSError):
        return processes.name_of(processes.command_of(pid)) in SHELLS
    return False


def _handles(pid: int, number: int) -> bool:
    caught = process_tree.read_fields(f"/proc/{pid}/status").get("SigCgt", "0")
    return any(process_tree.has_signal(caught, each) for each in (number, signal.SIGTERM))
