"""Turning a bundle into files. Nothing is written through a link, and no file is lost unasked."""

import errno
import fcntl
import os
import random
import shutil
import stat
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool.files import tree
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import (
    PERMISSIONS,
    Entry,
    Kind,
    parent_of,
    read_index,
    read_manifest,
    shown,
)
from tidepool.files.cursor import Cursor, Place, set_attributes
from tidepool.files.selection import Data, Rename, Runs, same_path, select
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import Bundle

NAMES_IN_A_REFUSAL = 5

TURN_SECONDS = 0.2
_LOCK = struct.Struct("hhqqi4x")
_GET_LOCK, _SET_LOCK = 36, 37  # F_OFD_*, which a Python that was built for an old C library lacks


def unpack(
    bundle: Bundle,
    source: BlobSource,
    directory: Path,
    *,
    overwrite: bool = False,
    rename: Rename = same_path,
) -> list[Entry]:
    """Make the bundle's files under `directory`, and return their entries. Disk trouble is an OSError.

    What is already there and the same is kept, so a broken unpacking can be repeated. If something else is
    in the way, nothing is changed, unless `overwrite` is set. A directory is never replaced.
    """
    entries, starts = select(read_index(bundle, source), rename)
    directory.mkdir(parents=True, exist_ok=True)
    in_place = survey(entries, directory, overwrite=overwrite)
    wanted = [entry for entry in entries if entry.path not in in_place]
    if sum(length for entry in wanted for _, length in entry.extents) > shutil.disk_usage(directory).free:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(directory))
    data = Data(read_manifest(bundle, source).data, source)
    stem = f".tidepool-{bundle.digest[:16]}".encode()
    temporary = stem + b"-" + os.urandom(8).hex().encode()  # another may be at work in the same folder
    with Cursor() as cursor:
        for folder in sorted({parent_of(entry.path) for entry in wanted} & in_place):
            _remove_remains(cursor.directory(Place(directory, folder)), stem)
        names = _Names(cursor, directory, in_place, overwrite)
        for entry in wanted:
            _make(cursor, directory, entry, data.runs(entry.extents, starts[entry.path]), temporary, names)
        # Last and from the inside out, since a directory's mode may shut us out of it.
        for entry in reversed(wanted):
            if entry.kind is Kind.DIRECTORY:
                set_attributes(cursor.directory(Place(directory, entry.path)), entry.mode, entry.mtime_ns)
    return entries


def survey(entries: list[Entry], directory: Path, *, overwrite: bool) -> set[bytes]:
    """The paths that are already as the index says. Raises if others are in the way."""
    by_path = {entry.path: entry for entry in entries}
    in_place, in_the_way = {b""}, []
    with Cursor() as cursor:
        for entry in entries:
            if parent_of(entry.path) not in in_place:
                continue
            place = Place(directory, entry.path)
            parent, name = cursor.beside(place)
            try:
                mode = os.stat(name, dir_fd=parent, follow_symlinks=False).st_mode
            except FileNotFoundError:
                continue
            wanted = by_path[entry.target] if entry.kind is Kind.HARD_LINK else entry
            has_mode = wanted.kind in (Kind.DIRECTORY, Kind.SYMLINK) or not (mode ^ wanted.mode) & PERMISSIONS
            # A mode alone is never in the way, since some disks keep none.
            if (has_mode or not overwrite) and _is_same(cursor, place, mode, wanted):
                in_place.add(entry.path)
            elif stat.S_ISDIR(mode) or not overwrite:
                in_the_way.append(entry.path)
    if in_the_way:
        raise _refusal(in_the_way, directory, overwrite)
    return in_place


def _is_same(cursor: Cursor, place: Place, mode: int, entry: Entry) -> bool:
    if entry.kind is Kind.DIRECTORY:
        return stat.S_ISDIR(mode)
    if entry.kind is Kind.SYMLINK:
        return stat.S_ISLNK(mode) and cursor.link_target(place) == entry.target
    if entry.kind is Kind.FIFO:
        return stat.S_ISFIFO(mode)
    if not stat.S_ISREG(mode):
        return False
    try:
        with cursor.file(place) as descriptor:
            return os.fstat(descriptor).st_size == entry.size and tree.scan(descriptor).is_that_of(entry)
    except PermissionError:
        return False


def _refusal(paths: list[bytes], directory: Path, overwrite: bool) -> TidepoolError:
    names = ", ".join(map(shown, paths[:NAMES_IN_A_REFUSAL]))
    if len(paths) > NAMES_IN_A_REFUSAL:
        names += f" and {len(paths) - NAMES_IN_A_REFUSAL:,} more"
    remedy = "A directory is never replaced, so move it" if overwrite else "Add --overwrite"
    trouble = f"{directory} already has a different {names}. Nothing was changed."
    return TidepoolError(Code.CONFLICT, f"{trouble} {remedy}, or use another directory.")


class _Names:
    """Finds what has taken a name since the survey: another program, or a twin that differs in case."""

    def __init__(self, cursor: Cursor, root: Path, in_place: set[bytes], overwrite: bool) -> None:
        self._cursor, self._root, self._overwrite = cursor, root, overwrite
        self._ours: dict[tuple[int, int], bytes] = {}
        for path in sorted(in_place - {b""}):
            self.note(path)

    def note(self, path: bytes) -> None:
        if status := self._status(path):
            self._ours[status.st_dev, status.st_ino] = path

    def require_free(self, path: bytes) -> None:
        if not (status := self._status(path)):
            return
        twin = self._ours.get((status.st_dev, status.st_ino))
        if twin and (stat.S_ISDIR(status.st_mode) or status.st_nlink == 1 or twin.lower() == path.lower()):
            trouble = f"The disk of {self._root} takes {shown(twin)} and {shown(path)} for one name."
            raise TidepoolError(Code.CONFLICT, f"{trouble} Use a disk that tells them apart.")
        if not self._overwrite:
            trouble = f"Another program has just made {shown(path)} in {self._root}."
            raise TidepoolError(Code.CONFLICT, f"{trouble} Try again, or use another directory.")

    def _status(self, path: bytes) -> os.stat_result | None:
        parent, name = self._cursor.beside(Place(self._root, path))
        with suppress(FileNotFoundError):
            return os.stat(name, dir_fd=parent, follow_symlinks=False)
        return None


def _make(cursor: Cursor, root: Path, entry: Entry, runs: Runs, temporary: bytes, names: _Names) -> None:
    parent, name = cursor.beside(Place(root, entry.path))
    if entry.kind is Kind.DIRECTORY:
        names.require_free(entry.path)
        _remove(parent, name)
        os.mkdir(name, entry.mode | stat.S_IRWXU, dir_fd=parent)
        names.note(entry.path)
        return
    # A rename replaces a link that is in the way instead of following it, and never shows half a file.
    try:
        if entry.kind is Kind.FILE:
            _write_file(parent, temporary, entry, runs)
        elif entry.kind is Kind.SYMLINK:
            os.symlink(entry.target, temporary, dir_fd=parent)
            os.utime(temporary, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=parent, follow_symlinks=False)
        elif entry.kind is Kind.FIFO:
            os.mkfifo(temporary, 0o600, dir_fd=parent)
            os.utime(temporary, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=parent)
            os.chmod(temporary, entry.mode, dir_fd=parent)
        else:
            with Cursor() as other:
                origin, first = other.beside(Place(root, entry.target))
                os.link(first, temporary, src_dir_fd=origin, dst_dir_fd=parent, follow_symlinks=False)
        names.require_free(entry.path)
        os.rename(temporary, name, src_dir_fd=parent, dst_dir_fd=parent)
        names.note(entry.path)
    except BaseException:
        _remove(parent, temporary)
        raise


def _write_file(parent: int, name: bytes, entry: Entry, runs: Runs) -> None:
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=parent)
    try:
        for offset, run in runs:
            done = 0
            while done < len(run):
                done += os.pwrite(descriptor, run[done:], offset + done)
        if not entry.extents or sum(entry.extents[-1]) < entry.size:
            os.ftruncate(descriptor, entry.size)
        set_attributes(descriptor, entry.mode, entry.mtime_ns)
    finally:
        os.close(descriptor)


def _remove_remains(folder: int, stem: bytes) -> None:
    """Of an unpacking that was killed. One that is still at work fails, and puts nothing wrong in place."""
    for name in map(os.fsencode, os.listdir(folder)):
        if name.startswith(stem):
            _remove(folder, name)


@contextmanager
def taking_turns(directory: Path) -> Iterator[None]:
    """Waits for others who unpack there. That only spares them a refusal, so a disk may lack locks.

    `flock` is left to the user's own scripts. A folder takes only shared locks of the other kind, so each
    command takes one, and steps back while it finds another's.
    """

    def ask(command: int, kind: int) -> int:
        return int(_LOCK.unpack(fcntl.fcntl(descriptor, command, _LOCK.pack(kind, os.SEEK_SET, 0, 0, 0)))[0])

    def is_alone() -> bool:
        ask(_SET_LOCK, fcntl.F_RDLCK)
        return ask(_GET_LOCK, fcntl.F_WRLCK) == fcntl.F_UNLCK

    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        with suppress(OSError):
            while not is_alone():
                ask(_SET_LOCK, fcntl.F_UNLCK)
                time.sleep(random.uniform(0, TURN_SECONDS))
        yield
    finally:
        os.close(descriptor)


def _remove(parent: int, name: bytes) -> None:
    with suppress(FileNotFoundError):
        os.unlink(name, dir_fd=parent)
