"""Turning a bundle into files. Nothing is written through a link, and no file is lost unasked."""

import errno
import os
import random
import shutil
import stat
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool.files import tree
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import (
    PERMISSIONS,
    Entry,
    Kind,
    Part,
    parent_of,
    read_index,
    read_manifest,
    shown,
)
from tidepool.files.cursor import Cursor, Place, set_attributes
from tidepool.files.items import Item, Rename, items_of, renamed, span_reader
from tidepool.files.system import disk
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.spec import Bundle

NAMES_IN_A_REFUSAL = 5
# How FAT, exFAT and network shares refuse a link, a mode, an odd name or a long file.
_NOT_ON_THIS_DISK = frozenset(
    getattr(errno, name)
    for name in ("EPERM", "EINVAL", "EOPNOTSUPP", "ENOSYS", "ENAMETOOLONG", "EILSEQ", "ENOENT", "EFBIG")
)

TURN_SECONDS = 0.2
_LOCK = struct.Struct("hhqqi4x")
_GET_LOCK, _SET_LOCK = 36, 37  # F_OFD_*, which a Python that was built for an old C library lacks


def unpack(
    bundle: Bundle,
    source: BlobSource,
    directory: Path,
    *,
    overwrite: bool = False,
    rename: Rename | None = None,
) -> list[Entry]:
    """Make the bundle's files under `directory`, and return its index. Trouble with the disk is an OSError.

    What is already there and the same is kept, so a broken unpacking can be repeated. If something else is
    in the way, nothing is changed, unless `overwrite` is set. A directory is never replaced.
    """
    entries = read_index(bundle, source)
    items = items_of(entries, read_manifest(bundle, source).data)
    items = renamed(items, rename) if rename else items
    Unpacking(items, directory, bundle.digest, overwrite=overwrite).run(source)
    return entries


class Unpacking:
    """As `unpack`, for any items, each after its directory. Making one changes no file yet.

    `label` is the same for each try, so that one clears away what another left. If it is `lenient`, it goes
    on past what this disk cannot hold, and lists that in `refused`.
    """

    def __init__(
        self,
        items: list[Item],
        directory: Path,
        label: str,
        *,
        overwrite: bool = False,
        lenient: bool = False,
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._in_place = survey([item.entry for item in items], directory, overwrite=overwrite)
        self.wanted = [item for item in items if item.path not in self._in_place]
        self._folders = [item for item in items if item.entry.kind is Kind.DIRECTORY]
        self.refused: dict[bytes, str] = {}
        self._root, self._overwrite, self._is_lenient = directory, overwrite, lenient
        self._stem = f".tidepool-{label[:16]}".encode()
        self._temporary = self._stem + b"-" + os.urandom(8).hex().encode()  # another may be at work here
        self._first_names = {
            each.inode: each.path for each in items if each.inode and each.path in self._in_place
        }

    def has_room(self, freed: int = 0) -> bool:
        sizes = {each.inode or each.path: each.entry.data_bytes for each in self.wanted}
        needed = sum(size for inode, size in sizes.items() if inode not in self._first_names)
        return needed <= shutil.disk_usage(self._root).free + freed

    def require_room(self, freed: int = 0) -> None:
        if not self.has_room(freed):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(self._root))

    def run(self, source: BlobSource, on_used_up: Callable[[Digest], None] | None = None) -> None:
        """`on_used_up` is told of each part after its last reading, and may free its room."""
        if on_used_up is None:
            self.require_room()
        data = _Data(self.wanted, source, on_used_up)
        with Cursor() as cursor:
            settled = self._in_place - set(self._reopen(cursor) if self.wanted else ())
            for folder in sorted({parent_of(item.path) for item in self.wanted} & self._in_place):
                _remove_remains(cursor.directory(Place(self._root, folder)), self._stem)
            names = _Names(cursor, self._root, self._in_place, self._overwrite)
            for item in self.wanted:
                if why := self.refused.get(parent_of(item.path)) or self._try(cursor, item, data, names):
                    self.refused[item.path] = why
                data.let_go(item)
            # Last and from the inside out, since a directory's mode may shut us out of it.
            for item in reversed(self._folders):
                if item.path not in settled and item.path not in self.refused:
                    self._set_attributes(cursor.directory(Place(self._root, item.path)), item.entry)

    def _reopen(self, cursor: Cursor) -> Iterator[bytes]:
        """The read-only directories that an earlier unpacking made, whether or not it got to close them."""
        for item in self._folders:
            if item.path in self._in_place and not item.entry.mode & stat.S_IWUSR:
                with suppress(PermissionError):  # it is another user's
                    folder = cursor.directory(Place(self._root, item.path))
                    if not ((mode := disk.fstat(folder).st_mode) ^ item.entry.mode) & 0o077:
                        disk.fchmod(folder, mode | stat.S_IWUSR)
                        yield item.path

    def _try(self, cursor: Cursor, item: Item, data: "_Data", names: "_Names") -> str:
        """Why this disk cannot hold it, if so."""
        try:
            self._make(cursor, item, data, names)
        except _TwinError as error:
            if not self._is_lenient:
                raise
            return error.message
        except OSError as error:
            if not self._excuses(error):
                raise
            return f"{shown(item.path)}{', a link' * (item.entry.kind is Kind.SYMLINK)}: {error.strerror}."
        return ""

    def _excuses(self, error: OSError) -> bool:
        return self._is_lenient and error.errno in _NOT_ON_THIS_DISK

    def _make(self, cursor: Cursor, item: Item, data: "_Data", names: "_Names") -> None:
        entry, temporary = item.entry, self._temporary
        parent, name = cursor.beside(Place(self._root, entry.path))
        if entry.kind is Kind.DIRECTORY:
            names.require_free(entry.path)
            _remove(parent, name)
            disk.mkdir(name, entry.mode | stat.S_IRWXU, dir_fd=parent)
            names.note(entry.path)
            return
        # A rename replaces a link that is in the way instead of following it, and never shows half a file.
        try:
            if not self._link_to_first_name(parent, item):
                self._create(parent, item, data)
            names.require_free(entry.path)
            names.give(parent, temporary, name, entry.path)
            names.note(entry.path)
        except BaseException:
            _remove(parent, temporary)
            raise
        if item.inode:
            self._first_names.setdefault(item.inode, entry.path)

    def _link_to_first_name(self, parent: int, item: Item) -> bool:
        if item.inode not in self._first_names:
            return False
        try:
            with Cursor() as other:
                origin, first = other.beside(Place(self._root, self._first_names[item.inode]))
                disk.link(first, self._temporary, src_dir_fd=origin, dst_dir_fd=parent, follow_symlinks=False)
        except OSError as error:
            if not self._excuses(error):
                raise
            return False  # a copy will do
        return True

    def _create(self, parent: int, item: Item, data: "_Data") -> None:
        entry, name = item.entry, self._temporary
        if entry.kind is Kind.SYMLINK:
            disk.symlink(entry.target, name, dir_fd=parent)
            os.utime(name, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=parent, follow_symlinks=False)
        elif entry.kind is Kind.FIFO:
            disk.mkfifo(name, 0o600, dir_fd=parent)
            os.utime(name, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=parent)
            os.chmod(name, entry.mode, dir_fd=parent)
        else:
            descriptor = disk.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=parent)
            try:
                _write_extents(descriptor, entry, data.take(item))
                self._set_attributes(descriptor, entry)
            finally:
                os.close(descriptor)

    def _set_attributes(self, descriptor: int, entry: Entry) -> None:
        try:
            set_attributes(descriptor, entry.mode, entry.mtime_ns)
        except OSError as error:
            if not self._excuses(error):
                raise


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
                mode = disk.stat(name, dir_fd=parent, follow_symlinks=False).st_mode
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
            return disk.fstat(descriptor).st_size == entry.size and tree.scan(descriptor).is_that_of(entry)
    except PermissionError:
        return False


def _refusal(paths: list[bytes], directory: Path, overwrite: bool) -> TidepoolError:
    names = ", ".join(map(shown, paths[:NAMES_IN_A_REFUSAL]))
    if len(paths) > NAMES_IN_A_REFUSAL:
        names += f" and {len(paths) - NAMES_IN_A_REFUSAL:,} more"
    remedy = "A directory is never replaced, so move it" if overwrite else "Add --overwrite"
    trouble = f"{directory} already has a different {names}. Nothing was changed in it."
    return TidepoolError(Code.CONFLICT, f"{trouble} {remedy}, or use another directory.")


class _Data:
    """Reads the items' bytes. A part is read only if some of it is wanted."""

    def __init__(
        self, items: list[Item], source: BlobSource, on_used_up: Callable[[Digest], None] | None
    ) -> None:
        self._read = span_reader(source)
        self._on_used_up = on_used_up
        self._uses_left = Counter(span.part for item in items for span in item.spans)
        self._taken = 0  # of the present item's spans

    def take(self, item: Item) -> Iterator[memoryview]:
        for span in item.spans:
            run = self._read(span)
            self._taken += 1
            self._count_use(span.part)
            yield run

    def let_go(self, item: Item) -> None:
        for span in item.spans[self._taken :]:
            self._count_use(span.part)
        self._taken = 0

    def _count_use(self, part: Part) -> None:
        self._uses_left[part] -= 1
        if self._on_used_up and not self._uses_left[part]:
            self._on_used_up(part.digest)


class _TwinError(TidepoolError):
    """Two names that the disk does not tell apart."""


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
            raise _TwinError(Code.CONFLICT, f"{trouble} Use a disk that tells them apart.")
        if not self._overwrite:
            trouble = f"Another program has just made {shown(path)} in {self._root}."
            raise TidepoolError(Code.CONFLICT, f"{trouble} Try again, or use another directory.")

    def give(self, parent: int, temporary: bytes, name: bytes, path: bytes) -> None:
        """Unlike a rename, a link refuses a name that was taken an instant ago."""
        if not self._overwrite:
            try:
                disk.link(temporary, name, src_dir_fd=parent, dst_dir_fd=parent, follow_symlinks=False)
            except OSError:  # or the disk has no hard links
                self.require_free(path)
            else:
                disk.unlink(temporary, dir_fd=parent)
                return
        disk.rename(temporary, name, src_dir_fd=parent, dst_dir_fd=parent)

    def _status(self, path: bytes) -> os.stat_result | None:
        parent, name = self._cursor.beside(Place(self._root, path))
        with suppress(FileNotFoundError):
            return disk.stat(name, dir_fd=parent, follow_symlinks=False)
        return None


def _write_extents(descriptor: int, entry: Entry, runs: Iterator[memoryview]) -> None:
    run = memoryview(b"")
    for offset, length in entry.extents:
        while length:
            run = run or next(runs)
            written = disk.pwrite(descriptor, run[:length], offset)
            run, offset, length = run[written:], offset + written, length - written
    if not entry.extents or sum(entry.extents[-1]) < entry.size:
        os.ftruncate(descriptor, entry.size)


def _remove_remains(folder: int, stem: bytes) -> None:
    """Of an unpacking that was killed. One that is still at work fails, and puts nothing wrong in place."""
    for name in map(os.fsencode, disk.listdir(folder)):
        if name.startswith(stem):
            _remove(folder, name)


@contextmanager
def taking_turns(directory: Path) -> Iterator[None]:
    """Waits for others who unpack there. That only spares them a refusal, so a disk may lack locks.

    `flock` is left to the user's own scripts. A folder takes only shared locks of the other kind, so each
    command takes one, and steps back while it finds another's.
    """

    if sys.platform != "linux":
        yield
        return
    import fcntl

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
        disk.unlink(name, dir_fd=parent)
