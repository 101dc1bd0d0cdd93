"""Copies of a job's logs as a start found them, which show later whether it has emptied one."""

import fcntl
import os
from collections import Counter
from collections.abc import Container, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO

from tidepool.checkpoint.tree import remove_tree
from tidepool.host.runtime.folders import open_under
from tidepool.host.runtime.init.first_uses import FirstUses
from tidepool.model.job_paths import WORK

MAX_LOG_BYTES = 32 << 20
MAX_BYTES = 256 << 20  # of all copies
HEAD_BYTES = 4096  # which is all that is kept of a log beyond those limits


class KeptLogs:
    """Paths are as the job sees them. No process of the job may be running."""

    def __init__(self, directory: Path, folder: Path) -> None:
        self._directory, self._folder = directory, folder
        self._kept: dict[str, tuple[Path, os.stat_result]] = {}
        self._uses = FirstUses()

    def __contains__(self, log: str) -> bool:
        return log in self._kept

    def status_of(self, log: str) -> os.stat_result | None:
        """If it is a file with something in it."""
        with suppress(OSError), self.open(log) as file:
            return status if (status := os.fstat(file.fileno())).st_size else None
        return None

    def is_text(self, log: str) -> bool:
        """By its end, which must be that of a line."""
        with suppress(OSError), self.open(log) as file:
            file.seek(max(file.seek(0, os.SEEK_END) - HEAD_BYTES, 0))
            return (tail := file.read(HEAD_BYTES)).endswith(b"\n") and b"\0" not in tail
        return False

    def keep(self, logs: Iterable[str]) -> None:
        """One that the job reads before it changes it is its own affair. Call `forget_read` afterwards."""
        self.forget_read()
        remove_tree(self._folder)
        self._folder.mkdir()
        self._kept, room = {}, MAX_BYTES
        for number, log in enumerate(dict.fromkeys(logs)):
            if status := self.status_of(log):
                size = status.st_size if status.st_size <= min(MAX_LOG_BYTES, room) else HEAD_BYTES
                with self.open(log) as file:
                    room -= (copy := self._folder / str(number)).write_bytes(file.read(size))
                    os.utime(file.fileno(), ns=(0, status.st_mtime_ns))  # any later read stamps it
                    self._uses.watch(log, f"/proc/self/fd/{file.fileno()}")
                self._kept[log] = copy, status

    def is_replaced(self, log: str, old: IO[bytes]) -> bool:
        """Whether the job has removed that file unread, and made another without its lines."""
        is_removed = log in self._kept and not os.fstat(old.fileno()).st_nlink
        return bool(is_removed and self.status_of(log) and not self._begins_as_kept(log))

    def has_its_lines(self, log: str, old: IO[bytes]) -> bool:
        """In any order, in the file that had that name at the start."""
        lacking = Counter(self._kept[log][0].read_bytes().split(b"\n")[:-1])
        for line in iter(partial(old.readline, MAX_LOG_BYTES), b""):
            if lacking[line := line.removesuffix(b"\n")]:
                lacking[line] -= 1
        return not lacking.total()

    def forget_read(self) -> None:
        self.forget(self._uses.read_first())

    def forget(self, logs: Iterable[str]) -> None:
        for log in logs:
            self._kept.pop(log, None)

    def mend(self, meant: Container[str]) -> set[str]:
        """Fills again those that were emptied and then left alone, and returns the others that lack lines."""
        self.forget_read()
        return {log for log in self._kept if not self._is_whole(log, log not in meant)}

    def give_up(self, log: str) -> bytes:
        """The lines that it has lost, unless the job has read it, as it does its state."""
        copy, before = self._kept.pop(log)
        with suppress(OSError), self.open(log) as file:
            if not os.fstat(file.fileno()).st_atime_ns and len(text := copy.read_bytes()) == before.st_size:
                return text
        return b""

    def _is_whole(self, log: str, may_fill: bool) -> bool:
        """One that the job has moved or removed is its own affair."""
        copy, before = self._kept[log]
        try:
            file = self.open(log)
        except OSError:
            return True
        with file:
            now = os.fstat(file.fileno())
            if now.st_ino != before.st_ino or now.st_mtime_ns == before.st_mtime_ns:
                return True
        if now.st_size:
            return now.st_size >= before.st_size and self._begins_as_kept(log)
        if not may_fill or now.st_atime_ns or len(text := copy.read_bytes()) < before.st_size:
            return False
        with self.open(log, "r+b") as file:
            file.write(text)
        return True

    def _begins_as_kept(self, log: str) -> bool:
        with suppress(OSError), self.open(log) as file:
            text = self._kept[log][0].read_bytes()
            return file.read(len(text)) == text
        return False

    def open(self, log: str, mode: str = "rb") -> IO[bytes]:
        file = open_under(self._directory, log.removeprefix(f"{WORK}/"), mode)
        with suppress(PermissionError):
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_NOATIME)  # or our reads would pass for the job's
        return file
