"""Walks folders whose contents a job chose, without following links."""

import os
import stat
from collections.abc import Iterator
from pathlib import Path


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
    for path, status in walk(root):
        os.chown(path, user, user, follow_symlinks=False)
        if status.st_mode & (stat.S_ISUID | stat.S_ISGID):  # chown clears these
            os.chmod(path, stat.S_IMODE(status.st_mode))
