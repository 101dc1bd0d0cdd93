"""Which names of home's scratch folders a Snakemake job gets. See journal/unsent-files.md.

A rule may reuse a placeholder's name, and not a tripwire's, but one tripwire stands for a whole folder.
"""

import os
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tidepool.model.job_paths import SCRATCH

MOST_NAMES = 1_000  # in their folders
MOST_IN_NAMED = 20_000
_HOSTS = "tidepool-job-"  # a host on this machine takes a search of its folders for a cleaner's


def in_scratch(taken: set[Path], named: set[Path]) -> tuple[list[str], list[str]]:
    """Those to lay out, and those to wire. A folder is all one or the other, so that it can be removed."""
    skipped, wanted = set(map(str, taken)), {str(each) for path in named for each in (path, *path.parents)}
    shown: list[str] = []
    wired: list[str] = []
    walks = deque[tuple[list[str], Iterator[str]]]()
    for entry in (each for top in SCRATCH for each in _entries(top) if each.path not in skipped):
        with suppress(OSError):  # it has gone since
            if entry.is_symlink():
                shown.append(entry.path)
            elif not os.access(entry, os.X_OK if entry.is_dir() else os.R_OK):
                continue  # no tool can use it at home either
            elif not entry.is_dir():
                shown.append(entry.path)
            elif entry.name.startswith(_HOSTS):
                wired.append(entry.path)
            else:
                walks.append(([entry.path], _below(entry.path)))
    room = MOST_NAMES
    while walks:  # in turn, so that the smallest end first
        found, rest = walk = walks.popleft()
        try:
            found.append(next(rest))
        except StopIteration:
            shown += found
        except OSError:
            wired.append(found[0])
        else:
            has_room = len(found) < MOST_IN_NAMED if found[0] in wanted else (room := room - 1) > 0
            walks.append(walk) if has_room else wired.append(found[0])
    return shown, wired


def _entries(folder: str) -> list[os.DirEntry[str]]:
    with suppress(OSError), os.scandir(folder) as found:
        return list(found)
    return []


def _below(top: str) -> Iterator[str]:
    """Raises OSError at a folder that cannot be listed."""
    for folder in (folders := [top]):
        with os.scandir(folder) as found:
            entries = [each for _, each in zip(range(MOST_IN_NAMED), found, strict=False)]
        for entry in entries:
            yield entry.path
            if entry.is_dir(follow_symlinks=False):
                folders.append(entry.path)
