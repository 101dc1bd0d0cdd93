"""The logs of a checkpoint of 0.4.0 as it saved them, in the state but out of the job's sight. It blocks."""

import fcntl
import os
import re
import shutil
import signal
import time
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import IO, NamedTuple

from tidepool.checkpoint.file_systems import birth_ns
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.sandbox.folders import open_under, unnoticed, walk
from tidepool.model.job_paths import WORK

LIST, EARLIER = ".tidepool-tee", ".tidepool-earlier-lines"  # as 0.4.0 left them in /work
FOLDER = "old-logs"  # of the state. Saved snapshots depend on it.
MOST_BYTES, MOST_LIST_BYTES = 256 << 20, 16 << 20
HEAD_BYTES = 4096  # all that is kept of a log for which there is no room
PIECE_BYTES = 1 << 20
LONGEST_IDLE_STAGE_SECONDS = 10.0
_OF_FINISHED_STAGES = ("seen", "finished")  # behind `>`, and behind `tee`
_IN_PROGRESS = ("appended", "interrupted", "cut")  # 0.4.0 failed a job that emptied one
_LISTED = re.compile(rf"^(?:(\w+) (\d{{1,9}}) )?({WORK}/.+)$", re.MULTILINE)  # a bare path is `cut 1`


class Log(NamedTuple):
    kind: str
    path: str  # as the job sees it
    idle_seconds: float  # a stage that runs for longer has done its work again
    copy: str  # its name, which has ".head" added if it is only that


class Copies:
    def __init__(self, state: Path) -> None:
        self._work, self._folder = state / "work", state / FOLDER
        self._busy_since: dict[Log, float] = {}
        self._done_again: set[Log] = set()
        self._missed: set[Log] = set()  # the job read them before they could be refilled

    def exist(self) -> bool:
        return self._folder.is_dir() and not self._folder.is_symlink()

    def make(self, disk: int) -> bool:
        """False if the checkpoint needs none."""
        names = [name for name in (LIST, EARLIER) if _has_file(self._work, name)]
        if not names:
            return False
        self._folder.mkdir()
        with unnoticed(self._work):
            for name in names:
                (self._work / name).rename(self._folder / name)
        room = min(MOST_BYTES, (disk - sum(file.st_blocks * 512 for _, file in walk(self._work))) // 2)
        for log in self.listed():
            if _has_file(self._work, _relative(log)):
                with self._open(log) as file:
                    room -= self._keep(log, file, room)
        return True

    def listed(self) -> list[Log]:
        text = ""
        with suppress(FileNotFoundError), open_under(self._folder, LIST) as file:
            text = os.fsdecode(file.read(MOST_LIST_BYTES))
        return [
            Log(kind or "cut", path, _idle_seconds(kind, number), str(line))
            for line, (kind, number, path) in enumerate(_LISTED.findall(text))
        ]

    def look(self) -> None:
        """While the job runs. Whatever fails here is left for `finish`."""
        for log in list(self._unsettled):
            with suppress(OSError), self._open_copy(log) as copy:
                with self._open(log) as file:
                    now, then = os.fstat(file.fileno()), os.fstat(copy.fileno())
                    is_new = now.st_size > then.st_size and now.st_mtime_ns != then.st_mtime_ns
                    is_continued = is_new and _begins_with(file, copy)
                if is_new:
                    self._unsettled.remove(log)
                if is_continued:
                    (self._folder / self._name_of(log)).unlink()
                elif not now.st_size and self._may_refill(log):
                    self._refill_if_closed(log, copy)

    def finish(self) -> str:
        """At the job's end, puts the lines that its logs lack in `EARLIER`. Names one that is spoilt."""
        spoilt, gathered = "", self._folder.with_name(f"{FOLDER}-ending")
        remove_tree(gathered)
        gathered.mkdir()
        with (gathered / EARLIER).open("xb") as earlier:
            with suppress(FileNotFoundError), open_under(self._folder, EARLIER) as file:
                shutil.copyfileobj(file, earlier)
            for log in self.listed():
                if _has_file(self._folder, self._name_of(log)) and (
                    self._lacks_lines(log) or log in self._missed
                ):
                    earlier.write(os.fsencode(f"==> {_relative(log)}, as 0.4.0 saved it <==\n"))
                    with self._open_copy(log) as copy:
                        shutil.copyfileobj(copy, earlier)
                    is_needed = log.kind in _IN_PROGRESS or self._name_of(log) != log.copy
                    is_needed &= _has_file(self._work, _relative(log))
                    spoilt = spoilt or log.path * (is_needed or log in self._missed)
        if (gathered / EARLIER).stat().st_size:
            with unnoticed(self._work):
                (gathered / EARLIER).rename(self._work / EARLIER)
        remove_tree(gathered)
        remove_tree(self._folder)
        return spoilt

    @cached_property
    def _unsettled(self) -> set[Log]:
        return {log for log in self.listed() if _has_file(self._folder, self._name_of(log))}

    def _keep(self, log: Log, file: IO[bytes], room: int) -> int:
        status = os.fstat(file.fileno())
        fits = status.st_size <= max(room, HEAD_BYTES)
        with (path := self._folder / (log.copy if fits else f"{log.copy}.head")).open("xb") as copy:
            shutil.copyfileobj(file, copy) if fits else copy.write(file.read(HEAD_BYTES))
        os.utime(path, ns=(0, status.st_mtime_ns))
        return path.stat().st_size

    def _lacks_lines(self, log: Log) -> bool:
        """One that is gone may have gone into a result, as by `gzip`."""
        if not _has_file(self._work, _relative(log)):
            return log.kind in _IN_PROGRESS
        with self._open_copy(log) as copy, self._open(log) as file:
            if not os.fstat(file.fileno()).st_size and self._may_refill(log):
                if _was_read_empty(file):
                    self._missed.add(log)
                    return True
                with suppress(PermissionError), self._open(log, "r+b") as emptied:
                    shutil.copyfileobj(copy, emptied)
                    return False
            return not _begins_with(file, copy)

    def _may_refill(self, log: Log) -> bool:
        """As a stage that finds its work done prints nothing."""
        is_whole = self._name_of(log) == log.copy
        return log.kind in _OF_FINISHED_STAGES and is_whole and log not in self._done_again

    def _refill_if_closed(self, log: Log, copy: IO[bytes]) -> None:
        """The kernel grants a lease only if nobody else has the file open, and then makes openers wait."""
        with self._open(log, "r+b") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # for an opener, as SIGIO would end the agent
            try:
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            except BlockingIOError:
                if time.monotonic() - self._busy_since.setdefault(log, time.monotonic()) > log.idle_seconds:
                    self._done_again.add(log)
                return
            self._busy_since.pop(log, None)
            if os.fstat(file.fileno()).st_size:
                return
            if _was_read_empty(file):
                self._missed.add(log)
            else:
                shutil.copyfileobj(copy, file)

    def _name_of(self, log: Log) -> str:
        return log.copy if os.path.lexists(self._folder / log.copy) else f"{log.copy}.head"

    def _open_copy(self, log: Log) -> IO[bytes]:
        return open_under(self._folder, self._name_of(log))

    def _open(self, log: Log, mode: str = "rb") -> IO[bytes]:
        return open_under(self._work, _relative(log), mode)


def _idle_seconds(kind: str, number: str) -> float:
    """The number of a `seen` log is how long its stage ran, in tenths of a second."""
    return min(int(number) / 20, LONGEST_IDLE_STAGE_SECONDS) if kind == "seen" else LONGEST_IDLE_STAGE_SECONDS


def _relative(log: Log) -> str:
    return log.path.removeprefix(f"{WORK}/")


def _has_file(folder: Path, path: str) -> bool:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError), open_under(folder, path):
        return True
    return False


def _was_read_empty(file: IO[bytes]) -> bool:
    status = os.fstat(file.fileno())
    is_as_created = status.st_atime_ns == birth_ns(file.fileno())
    return status.st_atime_ns >= status.st_mtime_ns and not is_as_created


def _begins_with(file: IO[bytes], copy: IO[bytes]) -> bool:
    while piece := copy.read(PIECE_BYTES):
        if file.read(len(piece)) != piece:
            return False
    return True
