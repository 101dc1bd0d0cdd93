"""Walks and opens folders whose contents a job chose, without following links."""

import os
import stat
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO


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


def open_under(root: Path, path: str, mode: str = "rb") -> IO[bytes]:
    """A regular file that exists. Raises OSError for anything else, and for a path that leads outside."""
    with reached(root, path) as found:
        if not found.is_file():
            raise FileNotFoundError(path)
        return found.open(mode)


@contextmanager
def reached(root: Path, path: str) -> Iterator[Path]:
    """Lends a path to what is there, which no link on the way has led to."""
    names = path.split("/") if path else []
    if ".." in names or "\0" in path:
        raise FileNotFoundError(path)
    with ExitStack() as stack:
        stack.callback(os.close, found := os.open(root, os.O_PATH))
        for name in names:
            stack.callback(os.close, found := os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=found))
        if stat.S_ISLNK(os.fstat(found).st_mode):
            raise FileNotFoundError(path)
        yield Path(f"/proc/self/fd/{found}")


@contextmanager
def unnoticed(folder: Path) -> Iterator[None]:
    """Lets the host change a still folder's entries, and leaves its mode and times as the job had them."""
    before = folder.stat()
    folder.chmod(before.st_mode | stat.S_IRWXU)
    try:
        yield
    finally:
        folder.chmod(before.st_mode)
        os.utime(folder, ns=(before.st_atime_ns, before.st_mtime_ns))
