"""Migrates a checkpoint of 0.4.0, which lists logs that the command may empty when it starts again.

That release put their lines back. Here they are copied out of the job's sight, and the job succeeds only if
each log still begins with its copy. See journal/bugs/2555-old-log-is-read-before-it-is-refilled.md.
"""

import os
import re
import shutil
from contextlib import suppress
from pathlib import Path
from typing import IO, NamedTuple

from msgspec.structs import replace

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap, own_files
from tidepool.drivers.sandbox.folders import open_under, unnoticed, walk
from tidepool.drivers.sandbox.software_links import lay_links
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import TMP, WORK

LIST, EARLIER = ".tidepool-tee", ".tidepool-earlier-lines"  # as 0.4.0 left them in /work
FOLDER, HEAD = "old-logs", ".head"  # of the state, and of a copy that is cut short. Snapshots depend on them.
TEE_FOLDER = ".tidepool-logs"  # in /tmp, so that snapshots carry it
MOST_BYTES, MOST_LIST_BYTES = 256 << 20, 16 << 20
HEAD_BYTES = 4096  # all that is kept of a log for which there is no room
PIECE_BYTES = 1 << 20
_WRITTEN_AFRESH = ("own", "again")  # kinds of log that 0.4.0 let each start replace
_LISTED = re.compile(rf"^(?:(\w+) \d{{1,9}} )?{WORK}/(.+)$", re.MULTILINE)


class _Log(NamedTuple):
    kind: str
    path: str  # under /work
    copy: str  # its name in FOLDER, unless that ends with HEAD


def adopt(launch: Launch) -> None:
    """Before each instance. It blocks. A job with such a list gets a `tee` that continues its logs."""
    logs, folder = OldLogs(launch.directory), launch.directory / "tmp" / TEE_FOLDER
    is_of_files = (launch.checkpoint or launch.spec.resume) and os.listdir(launch.directory) == ["work"]
    if is_of_files and logs.copy(launch.limits.disk):
        folder.mkdir(parents=True)
        (folder / "tee").write_bytes(own_files.read("tidepool.drivers.snapshot", "old_tee.sh"))
        (folder / "tee").chmod(0o755)
        lines = (f"{log.kind or 'cut'} {WORK}/{log.path}\n" for log in logs.listed())
        (folder / ".list").write_bytes(os.fsencode("".join(lines)))
        lay_links(launch.spec.software_links, folder.parent, TMP)
    if os.path.lexists(launch.directory / FOLDER):  # in place, or no new limit would reach its sandbox
        path = f"{TMP}/{TEE_FOLDER}:{bubblewrap.environment(launch)['PATH']}"
        launch.spec = replace(launch.spec, env={"PATH": path} | launch.spec.env)


class OldLogs:
    """Its methods block."""

    def __init__(self, state: Path) -> None:
        self._work, self._folder = state / "work", state / FOLDER

    def copy(self, disk: int) -> bool:
        """Before the command starts from a checkpoint of files. False if it has no list."""
        if not (names := [name for name in (LIST, EARLIER) if _has_file(self._work, name)]):
            return False
        self._folder.mkdir()
        with unnoticed(self._work):
            for name in names:
                (self._work / name).rename(self._folder / name)
        room = min(MOST_BYTES, (disk - sum(file.st_blocks * 512 for _, file in walk(self._work))) // 2)
        for log in self.listed():
            if _has_file(self._work, log.path):
                with open_under(self._work, log.path) as file:
                    fits = os.fstat(file.fileno()).st_size <= max(room, HEAD_BYTES)
                    with (self._folder / (log.copy if fits else log.copy + HEAD)).open("xb") as copy:
                        shutil.copyfileobj(file, copy) if fits else copy.write(file.read(HEAD_BYTES))
                        room -= copy.tell()
        return True

    def judge(self, end: Outcome, success_codes: tuple[int, ...]) -> Outcome:
        """At the job's end. The lines that its logs lack go into EARLIER, among its results."""
        if self._folder.is_symlink() or not self._folder.is_dir():
            return end
        spoilt, gathered = "", self._folder.with_name(f"{FOLDER}-ending")
        remove_tree(gathered)
        gathered.mkdir()
        with (gathered / EARLIER).open("xb") as earlier:
            with suppress(FileNotFoundError), open_under(self._folder, EARLIER) as file:
                shutil.copyfileobj(file, earlier)
            for log in self.listed():
                for name in (log.copy, log.copy + HEAD):
                    if self._gather(log, name, earlier) and (name != log.copy or not self._is_redone(log)):
                        spoilt = spoilt or log.path
        if (gathered / EARLIER).stat().st_size:
            with unnoticed(self._work):
                (gathered / EARLIER).rename(self._work / EARLIER)
        remove_tree(gathered)
        remove_tree(self._folder)
        if not (spoilt and end.judged_by(success_codes).is_success):
            return end
        detail = f"starting again from a checkpoint of 0.4.0 lost the lines of {spoilt[-60:]!r}"
        return Outcome(Cause.EXITED, 1, f"{detail}. See {EARLIER} among its results")

    def _is_redone(self, log: _Log) -> bool:
        """Our `tee` empties the log of a finished stage only if that stage prints again."""
        if log.kind == "finished" and _has_file(self._work, log.path):
            with open_under(self._work, log.path) as file:
                return bool(file.read(1))
        return log.kind in _WRITTEN_AFRESH

    def _gather(self, log: _Log, name: str, earlier: IO[bytes]) -> bool:
        """Whether the log lacks the lines of that copy."""
        if not _has_file(self._folder, name):
            return False
        with open_under(self._folder, name) as copy:
            if _has_file(self._work, log.path):
                with open_under(self._work, log.path) as file:
                    if _begins_with(file, copy):
                        return False
            if not os.fstat(copy.fileno()).st_size:
                return False
            earlier.write(os.fsencode(f"==> {log.path}, as 0.4.0 saved it <==\n"))
            copy.seek(0)
            shutil.copyfileobj(copy, earlier)
        return True

    def listed(self) -> list[_Log]:
        text = ""
        with suppress(FileNotFoundError), open_under(self._folder, LIST) as file:
            text = os.fsdecode(file.read(MOST_LIST_BYTES))
        return [_Log(kind, path, str(line)) for line, (kind, path) in enumerate(_LISTED.findall(text))]


def _has_file(folder: Path, path: str) -> bool:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError), open_under(folder, path):
        return True
    return False


def _begins_with(file: IO[bytes], copy: IO[bytes]) -> bool:
    while piece := copy.read(PIECE_BYTES):
        if file.read(len(piece)) != piece:
            return False
    return True
