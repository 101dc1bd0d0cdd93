"""Lays out a job's placeholders, and hears from the kernel when one is used. See journal/unsent-files.md."""

import ctypes
import errno
import os
import stat
import struct
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from tidepool.drivers.sandbox.folders import open_under
from tidepool.files import tree
from tidepool.files.cursor import Cursor, Place
from tidepool.model.job_paths import SCRATCH_FOLDERS
from tidepool.model.unsent import LIST, MARK, MOST_UNSENT, WIRE_MARK, Unsent

# A file's own watch is silent, and its folder's hears every read there. A user has some 60,000 for 8 GB.
LEAST_OWN_WATCHES, MOST_OWN_WATCHES = 5_000, MOST_UNSENT  # for a job
_USERS_WATCHES = Path("/proc/sys/fs/inotify/max_user_watches")  # of which all jobs together take half
_LIST = msgspec.msgpack.Decoder(Annotated[list[Unsent], msgspec.Meta(max_length=MOST_UNSENT)])
_MOST_LIST_BYTES = 128 << 20
_ACCESS, _MODIFY, _ATTRIB, _CLOSE, _OPEN = 0x1, 0x2, 0x4, 0x18, 0x20
_MOVED_FROM, _MOVED_TO, _DELETE, _OVERFLOW, _IGNORED, _NO_LINKS = 0x40, 0x80, 0x200, 0x4000, 0x8000, 0x2000000
_USES = _ACCESS | _MODIFY | _ATTRIB | _CLOSE | _OPEN
# Only a truncation changes a file's size and clears its setuid bit in one event. A write takes two.
_TRUNCATED = _MODIFY | _ATTRIB
# A write needs an open, and a truncation's event is reported whole for its other bit.
_IN_FOLDER = _USES & ~_MODIFY | _MOVED_FROM | _MOVED_TO | _DELETE
_FAULTS_OF_THE_LIST = (errno.ENOENT, errno.ENAMETOOLONG, errno.EFBIG, errno.EINVAL)
_SCRATCH = {f"{at[1:]}/".encode(): f"{name}/".encode() for name, at in SCRATCH_FOLDERS.items()}
_EVENT = struct.Struct("iIII")
_libc = ctypes.CDLL(None, use_errno=True)


class Used(Exception):
    """The text is the placeholder's path in the state."""


class LostEvents(Exception):
    """Any placeholder may have been used."""


def lay_out(state: Path, folders: Sequence[str] = ()) -> bool:
    """Replaces the list with what it names. False if that was done before. Raises ValueError."""
    work, mounts = state / "work", tuple(os.fsencode(f"{each}/") for each in folders)
    try:
        with open_under(work, LIST) as file:
            listed = _LIST.decode(file.read(_MOST_LIST_BYTES))  # which counts before it decodes
    except FileNotFoundError:
        return False
    with Cursor(force=True) as cursor:
        for each in listed:
            if not {b"", b".", b".."}.isdisjoint(each.path.split(b"/")):
                raise ValueError(f"{each.path[:200]!r} is not a path in the job's directory")
            try:
                _make(*cursor.beside(Place(state, _in_state(each.path, mounts))), each)
            except (FileExistsError, NotADirectoryError):  # an input is there, or a link to its software
                continue
            except (OSError, OverflowError) as error:
                if isinstance(error, OSError) and error.errno not in _FAULTS_OF_THE_LIST:
                    raise
                raise ValueError(f"{each.path[:200]!r} cannot be made") from None
    (work / LIST).unlink()
    return True


def _in_state(path: bytes, mounts: tuple[bytes, ...]) -> bytes:
    if mounts and not (b"/%s/" % path).startswith(mounts):
        for top, name in _SCRATCH.items():
            if path.startswith(top):
                return name + path.removeprefix(top)
    return b"work/" + path


def _make(folder: int, name: bytes, unsent: Unsent) -> None:
    if stat.S_ISDIR(unsent.mode):
        os.mkdir(name, dir_fd=folder)
        os.chmod(name, unsent.mode & 0o777 | 0o300, dir_fd=folder)
        if unsent.is_wire:
            _mark(folder, name, unsent.modified, WIRE_MARK)
        return
    if stat.S_ISLNK(unsent.mode):
        os.symlink(unsent.target, name, dir_fd=folder)
        os.utime(name, (unsent.modified,) * 2, dir_fd=folder, follow_symlinks=False)
        return
    file = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=folder)
    try:
        os.ftruncate(file, unsent.size)
        os.fchmod(file, unsent.mode & 0o777 | 0o600)
    finally:
        os.close(file)
    _mark(folder, name, unsent.modified, MARK)


def _mark(folder: int, name: bytes, modified: int, mark: int) -> None:
    os.utime(name, ns=(modified * 10**9 + mark,) * 2, dir_fd=folder)
    if os.stat(name, dir_fd=folder).st_mtime_ns % 10**9 != mark:
        raise OSError(errno.ENOTSUP, "its disk keeps no nanoseconds in files' times")


@dataclass(slots=True)
class _Placeholder:
    path: bytes
    inode: int
    size: int
    changed_at: int


class _Share:
    """Of the kernel's watches, among an agent's jobs."""

    def __init__(self) -> None:
        self._lock, self._taken = threading.Lock(), 0

    def take(self, wanted: int) -> int:
        with self._lock:
            left = int(_USERS_WATCHES.read_text()) // 2 - self._taken
            self._taken += (count := min(wanted, max(left, LEAST_OWN_WATCHES), MOST_OWN_WATCHES))
            return count

    def give_back(self, count: int) -> None:
        with self._lock:
            self._taken -= count


_share = _Share()


class Watch:
    """Make it while nothing runs in the folder. The kernel does not say who opened a file."""

    def __init__(self, state: Path) -> None:
        self._state = state
        self._watched: dict[tuple[int, bytes], _Placeholder] = {}  # with a name if the watch is its folder's
        self._opened: dict[tuple[int, bytes], _Placeholder] = {}  # and not yet known to have been emptied
        self._changed: set[tuple[int, bytes]] = set()  # in their attributes
        self.under_wires: list[str] = []  # by their paths in the state
        self._allowed = 0  # watches of single files
        self.descriptor = _checked(_libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK))
        try:
            with Cursor(force=True) as cursor, Cursor(force=True) as walker:
                found, used = [], set()
                for place, status in tree.walk(walker, state):
                    if is_placeholder(status):
                        found.append((place, status))
                    elif stat.S_ISDIR(status.st_mode) and status.st_mtime_ns % 10**9 == WIRE_MARK:
                        self.under_wires.append(os.fsdecode(place.path))
                    elif stat.S_ISREG(status.st_mode) and status.st_mtime_ns % 10**9 != MARK:
                        used.add(_folder_of(place))
                self._allowed = _share.take(len(found))
                for place, status in _busiest_first(found, used) if len(found) > self._allowed else found:
                    self._add(*cursor.beside(place), place.path, status)
            self.forget()
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        os.close(self.descriptor)
        _share.give_back(self._allowed)

    def check(self) -> None:
        """Raises `Used` or `LostEvents`. A file that is being opened may yet be emptied, and so passes."""
        for key, mask in self._events():
            if mask & _OVERFLOW:
                raise LostEvents
            if not (file := self._watched.get(key)):
                continue
            if mask & (_IGNORED | _DELETE | _MOVED_TO) and key not in self._opened:
                del self._watched[key]
            elif mask & _TRUNCATED == _TRUNCATED:
                self._release(key, file)
            elif mask & _OPEN:
                self._opened[key] = file
            elif mask & (_ACCESS | _MODIFY | _MOVED_FROM) or (mask & _CLOSE and key in self._opened):
                raise Used(os.fsdecode(file.path))
            elif mask & _ATTRIB:
                self._changed.add(key)

    def check_still(self) -> None:
        """Likewise, while nothing runs. It blocks. One that has lost its mark would pass for a real file."""
        self.check()
        for file in self._opened.values():
            raise Used(os.fsdecode(file.path))
        changed = {each.inode: each for key in self._changed if (each := self._watched.get(key))}
        self._changed.clear()
        # A folder's watch hears nothing of a hard link elsewhere, but making one changes the file's time.
        by_folder = {each.inode: each for (_, name), each in self._watched.items() if name}
        with Cursor(force=True) as cursor:
            for _, status in tree.walk(cursor, self._state) if changed or by_folder else ():
                if (known := by_folder.get(status.st_ino)) and known.changed_at != status.st_ctime_ns:
                    if known.inode not in changed:
                        raise Used(os.fsdecode(known.path))
                    known.changed_at = status.st_ctime_ns
                if status.st_ino in changed and not (
                    is_placeholder(status) and status.st_mode & stat.S_IRUSR
                ):
                    raise Used(os.fsdecode(changed[status.st_ino].path))

    def forget(self) -> None:
        """Drops the events of what the host itself has just done."""
        for _ in self._events():
            pass

    def _add(self, folder: int, name: bytes, path: bytes, status: os.stat_result) -> None:
        if not status.st_mode & stat.S_ISUID:
            os.chmod(name, status.st_mode | stat.S_ISUID, dir_fd=folder)
            status = os.stat(name, dir_fd=folder)
        if len(self._watched) < self._allowed or status.st_nlink > 1:
            within, mask, name = name, _USES | _NO_LINKS, b""
        else:
            within, mask = b".", _IN_FOLDER
        watch = _libc.inotify_add_watch(self.descriptor, b"/proc/self/fd/%d/%s" % (folder, within), mask)
        self._watched[_checked(watch), name] = _Placeholder(
            path, status.st_ino, status.st_size, status.st_ctime_ns
        )

    def _release(self, key: tuple[int, bytes], file: _Placeholder) -> None:
        """The job has replaced its contents, unless it only gave it another size."""
        del self._watched[key]
        self._opened.pop(key, None)
        if not key[1]:
            _libc.inotify_rm_watch(self.descriptor, key[0])
        with suppress(OSError), open_under(self._state, os.fsdecode(file.path)) as now:
            size = min(file.size, os.fstat(now.fileno()).st_size)  # first, as it may be growing
            if os.lseek(now.fileno(), 0, os.SEEK_HOLE) < size:
                raise Used(os.fsdecode(file.path))

    def _events(self) -> Iterator[tuple[tuple[int, bytes], int]]:
        with suppress(BlockingIOError):
            while events := os.read(self.descriptor, 1 << 16):
                at = 0
                while at < len(events):
                    watch, mask, _, length = _EVENT.unpack_from(events, at)
                    at += _EVENT.size + length
                    yield (watch, events[at - length : at].rstrip(b"\0")), mask


def is_placeholder(status: os.stat_result) -> bool:
    """An empty one is all that the submitter has, and so may be used."""
    return stat.S_ISREG(status.st_mode) and status.st_size > 0 and status.st_mtime_ns % 10**9 == MARK


def _folder_of(place: Place) -> bytes:
    return place.path.rpartition(b"/")[0]


def _busiest_first(
    found: list[tuple[Place, os.stat_result]], used: set[bytes]
) -> list[tuple[Place, os.stat_result]]:
    """Folders that have files of the job's own, and then the smallest. Each stays in one piece."""
    sizes = Counter(_folder_of(place) for place, _ in found)
    return sorted(found, key=lambda each: ((at := _folder_of(each[0])) not in used, sizes[at], at))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"inotify refused a watch: {os.strerror(ctypes.get_errno())}")
    return result
