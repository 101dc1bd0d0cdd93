"""Whether the files that were packed were complete, or something was still writing them."""

import logging
import os
import stat
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tidepool.files.resting_writers import resting_writers
from tidepool.files.tree import Found, reading
from tidepool.model.errors import Code, TidepoolError

NAMED_FILES = 10
RECENT_SECONDS = 86_400
RESTING_SECONDS = 60
WATCH_SECONDS = 2.0
SUSPECT_SECONDS = 20.0  # since the last change, while a program that may have made it is at work
STILL_SECONDS = (
    0.5  # since the last change, for writers that /proc does not show or that close between writes
)

log = logging.getLogger(__name__)
_searching = threading.Lock()  # threads that search /proc at once trade the GIL at each of its many calls


class _Opened(NamedTuple):
    path: str
    process: str
    also_reads: bool


def require_unchanged(listed: Iterable[Found], *, folders: bool) -> None:
    """Software's `folders` are not judged, since running it may add caches to them."""
    for path, (place, before) in _by_path(listed).items():
        if folders or not stat.S_ISDIR(before.st_mode):
            with reading(place):
                now = os.lstat(path)
            if (now.st_size, now.st_mtime_ns) != (before.st_size, before.st_mtime_ns):
                advice = "Try again once nothing writes to it."
                raise TidepoolError(Code.INVALID, f"{path!r} changed while it was being sent. {advice}")


def watch_writers(listed: Iterable[Found]) -> None:
    """A writer that has a file open may only be resting, so it must close it within a moment."""
    files = _by_path(listed)
    recent = {path for path, found in files.items() if found.status.st_mtime > time.time() - RECENT_SECONDS}
    opened = _open_for_writing(recent) if recent else []
    if any(each.process != str(os.getpid()) for each in opened):
        time.sleep(WATCH_SECONDS)
        for each in _open_for_writing(recent):
            if _is_writing(each, files[each.path]):
                raise TidepoolError(
                    Code.INVALID,
                    f"Process {each.process} is still writing {each.path!r}. "
                    "Try again once it has closed the file, or send a copy.",
                )
    for path, process in sorted({each.path: each.process for each in opened}.items())[:NAMED_FILES]:
        log.warning("Process %s still has %r open for writing, so it may be incomplete.", process, path)
    ages = (time.time() - files[path].status.st_mtime for path in recent)
    time.sleep(STILL_SECONDS - min((age for age in ages if 0 <= age < STILL_SECONDS), default=STILL_SECONDS))
    _outwait_resting_writers({path: files[path] for path in recent - {each.path for each in opened}})


def _outwait_resting_writers(files: dict[str, Found]) -> None:
    young = {
        path: found.status.st_mtime
        for path, found in files.items()
        if stat.S_ISREG(found.status.st_mode) and 0 <= time.time() - found.status.st_mtime < SUSPECT_SECONDS
    }
    others = set(filter(str.isdigit, _names_in("/proc"))).difference(_callers()) if young else ()
    with _searching:
        suspects = list(resting_writers(young, others)) if others else ()  # only Linux has /proc
    for path, process in suspects:
        if (until := young[path] + SUSPECT_SECONDS) > time.time():
            log.warning(
                "Process %s may still write to %r. Waiting up to %d s.", process, path, SUSPECT_SECONDS
            )
        while time.time() < until and os.path.exists(f"/proc/{process}/cwd"):
            require_unchanged([files[path]], folders=False)
            time.sleep(0.1)


def _by_path(listed: Iterable[Found]) -> dict[str, Found]:
    ours = set(own_output())
    return {
        os.path.join(found.place.root, os.fsdecode(found.place.path)): found
        for found in listed
        if (found.status.st_dev, found.status.st_ino) not in ours
    }


def own_output() -> Iterator[tuple[int, int]]:
    """As in `submit -i . 2>log`."""
    for descriptor in (1, 2):
        with suppress(OSError):
            status = os.fstat(descriptor)
            yield status.st_dev, status.st_ino


def _open_for_writing(paths: set[str]) -> list[_Opened]:
    """As far as /proc shows them to this user."""
    found = []
    with _searching:
        for process in filter(str.isdigit, _names_in("/proc")):
            for link in (f"/proc/{process}/fd/{each}" for each in _names_in(f"/proc/{process}/fd")):
                with suppress(OSError):
                    path = os.readlink(link)
                    if path in paths and (mode := os.lstat(link).st_mode) & stat.S_IWUSR:
                        found.append(_Opened(path, process, bool(mode & stat.S_IRUSR)))
    return found


def _is_writing(opened: _Opened, found: Found) -> bool:
    """Databases and editors' hidden files stay open both ways at rest. The caller's log cannot end first."""
    is_old = found.status.st_mtime < time.time() - RESTING_SECONDS
    if opened.also_reads and (is_old or os.path.basename(opened.path).startswith(".")):
        return False
    for caller in _callers():
        with suppress(OSError):  # as in `script | tee log`
            stdin = os.readlink(f"/proc/{opened.process}/fd/0")
            if stdin.startswith("pipe:") and stdin in (os.readlink(f"/proc/{caller}/fd/{n}") for n in (1, 2)):
                return False
    return opened.process not in _callers()


def _callers() -> Iterator[str]:
    process = str(os.getpid())
    with suppress(OSError):
        while True:
            yield process
            process = Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1].decode()


def _names_in(folder: str) -> list[str]:
    if sys.platform != "linux":
        return []
    with suppress(OSError):
        return os.listdir(folder)
    return []
