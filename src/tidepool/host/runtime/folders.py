"""Walks folders whose contents a job chose, without following links."""

import os
import stat
import sys
from collections.abc import Iterator
from pathlib import Path

from tidepool.checkpoint import tree


def walk(root: Path) -> Iterator[tuple[str, os.stat_result]]:
    """Yields the root and everything under it, skipping whatever a running job removes meanwhile."""
    pending = [str(root)]
    while pending:
        path = pending.pop()
        try:
            status = os.lstat(path)
            yield path, status
            if stat.S_ISDIR(status.st_mode):
                pending.extend(f"{path}/{name}" for name in os.listdir(path))
        except (FileNotFoundError, NotADirectoryError):
            continue


def hand_over(root: Path, user: int) -> None:
    """Gives a tree that no job is using to another user, with its modes unchanged."""
    for depth, parent, name, status in tree.walk(root, sys.maxsize):  # which reaches any depth
        path, directory = (name, parent) if depth else (os.fsencode(root), None)
        os.chown(path, user, user, dir_fd=directory, follow_symlinks=False)
        if status.st_mode & (stat.S_ISUID | stat.S_ISGID):  # chown clears these
            os.chmod(path, stat.S_IMODE(status.st_mode), dir_fd=directory)
