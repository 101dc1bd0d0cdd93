"""Finds a restart file that is not watched, since a glob reaches it only through a link to a folder."""

import os
import stat
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from tidepool.files.cursor import Cursor, Place
from tidepool.files.links import Links
from tidepool.files.matching import Matcher
from tidepool.files.tree import Found
from tidepool.host.runtime.folders import walk
from tidepool.model.errors import TidepoolError
from tidepool.model.job_paths import WORK


def unwatched(directory: Path, globs: Sequence[str], is_watched: Callable[[bytes], bool]) -> bytes:
    """Its real path, or nothing."""
    if not (deep := [glob for glob in globs if "/" in glob.removeprefix("./").rstrip("/")]):
        return b""
    with suppress(OSError, TidepoolError), Cursor() as cursor:  # a folder that is locked hides its links
        top = len(os.fsencode(directory)) + 1
        listed = ((os.fsencode(path)[top:], status) for path, status in walk(directory))
        everything = {path: Found(Place(directory, path), status) for path, status in listed if path}
        matcher = Matcher(Links.on_disk(cursor, everything, WORK.encode()), everything)
        for matches in filter(lambda each: each.passed, map(matcher.match, deep)):
            for path in sorted(matches.paths - {b""}):
                if stat.S_ISREG(everything[path].status.st_mode) and not is_watched(path):
                    return path
    return b""
