"""The one way to write a small file so that a power cut leaves the old one or the new one."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tidepool.model.formats import Format

TEMPORARY_PREFIX = ".writing-"  # what a crash leaves behind; safe to delete at start-up
_FORMAT_MARKER = "format"


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_directory(path: Path) -> None:
    if not path.is_dir():
        make_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_directory(path.parent)


def write_file(path: Path, content: bytes | Iterator[memoryview], mode: int = 0o600) -> None:
    descriptor, temporary = tempfile.mkstemp(prefix=TEMPORARY_PREFIX, dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.writelines([content] if isinstance(content, bytes) else content)
            file.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        os.replace(temporary, path)
    except BaseException:
        Path(temporary).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def open_versioned_directory(path: Path, kind: Format) -> None:
    """Makes it if it is new. One of another version is refused, untouched."""
    marker = path / _FORMAT_MARKER
    if marker.exists():
        kind.require(marker.read_text(errors="replace"))
    else:
        make_directory(path)
        mark_version(path, kind)


def mark_version(path: Path, kind: Format) -> None:
    """Call it before writing what an older version of the format lacks."""
    write_file(path / _FORMAT_MARKER, b"%d\n" % kind.version)
