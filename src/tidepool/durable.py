"""The one way to write a small file so that a power cut leaves the old one or the new one."""

import errno
import logging
import os
import re
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format

TEMPORARY_PREFIX = ".writing-"  # what a crash leaves behind; safe to delete at start-up
_FORMAT_MARKER, _FORMAT_AGAIN = "format", "format.again"
_TWICE = re.compile(rb"([0-9]+\n)\1")


def sync_directory(path: Path) -> None:
    if sys.platform == "win32":  # where a directory cannot be opened, and its changes are journalled
        return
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


def write_file(
    path: Path, content: bytes | Iterator[memoryview], mode: int = 0o600, owner: tuple[int, int] | None = None
) -> None:
    descriptor, temporary = tempfile.mkstemp(prefix=TEMPORARY_PREFIX, dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.writelines([content] if isinstance(content, bytes) else content)
            file.flush()
            if owner:
                os.fchown(descriptor, *owner)
            if sys.platform != "win32":
                os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        os.replace(temporary, path)
    except BaseException:
        Path(temporary).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def read_file(path: Path) -> bytes:
    """Nothing, if the disk cannot read it. That is how btrfs and ZFS report rot, and so it is damage too."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return b""


def _log_damage(what: str) -> None:
    logging.getLogger(__name__).error("This disk damaged %s.", what)


def open_versioned_directory(
    path: Path, kind: Format, on_damage: Callable[[str], None] = _log_damage
) -> None:
    """Makes it if it is new, and mends its marker. One of another version is refused, untouched."""
    version, again = read_version(path, kind), _content(path / _FORMAT_AGAIN)
    if not (path / _FORMAT_MARKER).exists():
        make_directory(path)
        mark_version(path, kind)
        return
    if _may_hide_a_later_version(path, kind) and not any(_is_named(path, each) for each in kind.readable):
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"The disk cannot read the format markers in {path}, so a later Tidepool may have used that "
            f"folder. Nothing was changed. Try again, or if none has, delete {_FORMAT_AGAIN} there.",
        )
    if version is None or (again and not _second_version(path, kind)):
        on_damage(f"the {kind.label}'s format marker")
    elif again:
        _name_version(path, kind)
        return
    if path.stat().st_uid != os.geteuid():  # or its owner could no longer read the marker
        return
    if _may_hide_a_later_version(path, kind):
        logging.getLogger(__name__).error(
            "The format markers in %s cannot be read, so they stay as they are. "
            "Unless a later Tidepool has used that folder, delete %s there.",
            path,
            _FORMAT_AGAIN,
        )
        return
    with suppress(OSError):  # the folder may be read-only, or its disk full
        _write_version(path, version or kind.version)
        _name_version(path, kind)


def read_version(path: Path, kind: Format) -> int | None:
    """None if the marker is missing or damaged. Refuses a version that this release does not know.

    One flipped bit in `format` could pass for a later version. So `format.again` has the same line twice
    over, and every later version must write it too.
    """
    marker = _content(path / _FORMAT_MARKER)
    if second := _second_version(path, kind):
        kind.require(second)
    if not re.fullmatch(rb"[1-9][0-9]*\n?", marker):
        return None
    known = [f"{each}\n".encode() for each in kind.readable]
    if marker not in known and any(
        (int.from_bytes(marker) ^ int.from_bytes(each)).bit_count() == 1 for each in known
    ):
        return None
    kind.require(marker.decode())
    return int(marker)


def mark_version(path: Path, kind: Format) -> None:
    """Call it before writing what an older version of the format lacks."""
    if not _may_hide_a_later_version(path, kind):
        _write_version(path, kind.version)
        _name_version(path, kind)


def _second_version(path: Path, kind: Format) -> str:
    """That of `format.again`, unless it is damaged. Both lines are if it alone disagrees with its name."""
    if not (sound := _TWICE.fullmatch(_content(path / _FORMAT_AGAIN))):
        return ""
    version = sound[1].decode().strip()
    is_misnamed = any(each != version and _is_named(path, each) for each in kind.readable)
    return "" if is_misnamed and _content(path / _FORMAT_MARKER) != sound[1] else version


def _name_version(path: Path, kind: Format) -> None:
    """Gives `format.again` a second name with its version in it, which outlasts a read error.

    Any release that writes the marker replaces the file, and so breaks the link.
    """
    if (version := _second_version(path, kind)) and not _is_named(path, version):
        with suppress(OSError):  # the disk may be full or read-only, or have no links
            for each in kind.readable:
                (path / f"format.is-{each}").unlink(missing_ok=True)
            os.link(path / _FORMAT_AGAIN, path / f"format.is-{version}")


def _is_named(path: Path, version: str) -> bool:
    try:
        return (path / f"format.is-{version}").samefile(path / _FORMAT_AGAIN)
    except FileNotFoundError:
        return False


def _may_hide_a_later_version(path: Path, kind: Format) -> bool:
    """Whether neither marker gives the version, and one has a read error, which may pass."""
    marker, again = path / _FORMAT_MARKER, path / _FORMAT_AGAIN
    if not again.exists() or read_version(path, kind) or _TWICE.fullmatch(_content(again)):
        return False
    return any(each.exists() and each.stat().st_size and not read_file(each) for each in (marker, again))


def _write_version(path: Path, version: int) -> None:
    write_file(path / _FORMAT_MARKER, b"%d\n" % version)
    write_file(path / _FORMAT_AGAIN, 2 * (b"%d\n" % version))


def _content(path: Path) -> bytes:
    return read_file(path) if path.exists() else b""
