"""Tells which `tee`s and logs a checkpoint signal has cut short, in a wrapper that then exits with 85.

A program may leave on its wrapper's word and end its `tee`, or may simply have finished its round.
"""

import os
import re
import signal
import stat
import time
from collections.abc import Container, Iterator, Set
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from tidepool import process_tree
from tidepool.host.runtime.folders import walk
from tidepool.host.runtime.init.first_uses import FirstUses
from tidepool.host.runtime.init.inotify import CREATE, Inotify
from tidepool.host.runtime.safe_points import processes
from tidepool.host.runtime.safe_points.emptied_logs import appended_by, logs_of
from tidepool.host.runtime.safe_points.filters import SHELLS
from tidepool.model.job_paths import WORK

TICK_SECONDS = 0.02  # a file's time may lag by that
_STOP_FILE = re.compile(rb"(.*[._-])?(stop\w*|abort\w*|halt|exit)(\.\w+)?", re.IGNORECASE)
_PLAIN_STOP_FILE = re.compile(
    rb"(.*\.)?(stop|abort|halt|exit)(car|_?(file|now|flag))?(\.\w+)?", re.IGNORECASE
)
PROMPT_SECONDS = 1.0  # in which a handler writes a stop file of a name that a result could have too


class Cut(NamedTuple):
    """What the programs had open at the signal, without the logs that the script has read since."""

    pipes: Set[str] = frozenset()
    appended: Set[str] = frozenset()
    own: Set[str] = frozenset()


class Heeding:
    """Made as the signal is sent, for a job with those folders, of which the first is its own. Call `close`.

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
        writers = reached if self._is_shell else pids[1:]
        self._appended = {log for pid in writers for log in appended_by(pid)}
        self._own = {f"{WORK}/{log}" for pid in writers for log in logs_of(pid, True, with_empty=True)}
        self._reads = FirstUses()
        for log in self._appended:
            self._reads.watch(log, f"{folders[0]}{log.removeprefix(WORK)}", with_changes=False)

    def hear(self) -> None:
        """Of the job's reads, before the host makes any of its own."""
        self._appended -= self._reads.read_first()

    def cut(self, logs: Set[str], ended_at: float) -> Cut:
        """`logs` are the files of the `tee`s, and `ended_at` is when the last of those ended."""
        self.hear()
        if (logs or self._appended or self._own) and (self._has_handler or self._may_be_told(logs, ended_at)):
            return Cut(self._pipes, self._appended, self._own)
        return Cut()

    def close(self) -> None:
        self._made.finish()
        self._reads.read_first()

    def _may_be_told(self, logs: Container[str], ended_at: float) -> bool:
        if self._is_shell:
            return self._may_have_state(logs, ended_at)
        return any(map(_STOP_FILE.fullmatch, self._signs(logs)))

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
