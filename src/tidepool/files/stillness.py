"""Whether the files that were packed were complete, or something was still writing them."""

import logging
import os
import stat
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

from tidepool.files.tree import Found, reading
from tidepool.model.errors import Code, TidepoolError

NAMED_FILES = 10
RECENT_SECONDS = 86_400
WATCH_SECONDS = 2.0
STILL_SECONDS = (
    0.5  # since the last change, for writers that /proc does not show or that close between writes
)

log = logging.getLogger(__name__)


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
    """A writer that has a file open may only be resting, so it gets a moment in which to show itself."""
    files = _by_path(listed)
    recent = {path for path, found in files.items() if found.status.st_mtime > time.time() - RECENT_SECONDS}
    unfinished = {path: process for path, process in _open_for_writing() if path in recent} if recent else {}
    for path, process in sorted(unfinished.items())[:NAMED_FILES]:
        log.warning("Process %s still has %r open for writing, so it may be incomplete.", process, path)
    if set(unfinished.values()) - {str(os.getpid())}:
        time.sleep(WATCH_SECONDS)
    ages = (time.time() - files[path].status.st_mtime for path in recent)
    time.sleep(STILL_SECONDS - min((age for age in ages if 0 <= age < STILL_SECONDS), default=STILL_SECONDS))


def _by_path(listed: Iterable[Found]) -> dict[str, Found]:
    own_output = set(_own_output())
    return {
        os.path.join(found.place.root, os.fsdecode(found.place.path)): found
        for found in listed
        if (found.status.st_dev, found.status.st_ino) not in own_output
    }


def _own_output() -> Iterator[tuple[int, int]]:
    """As in `submit -i . 2>log`."""
    for descriptor in (1, 2):
        with suppress(OSError):
            status = os.fstat(descriptor)
            yield status.st_dev, status.st_ino


def _open_for_writing() -> Iterator[tuple[str, str]]:
    """Each such file with its process, as far as /proc shows them to this user."""
    for process in filter(str.isdigit, _names_in("/proc")):
        for descriptor in _names_in(f"/proc/{process}/fd"):
            link = f"/proc/{process}/fd/{descriptor}"
            with suppress(OSError):
                if (path := os.readlink(link)).startswith("/") and os.lstat(link).st_mode & stat.S_IWUSR:
                    yield path, process


def _names_in(folder: str) -> list[str]:
    with suppress(OSError):
        return os.listdir(folder)
    return []
