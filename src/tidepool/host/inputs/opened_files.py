"""Which files of a folder have been open since a check. Rot in the others cannot have reached a job."""

import fcntl
import os
import select
import struct
import termios
import threading
import time
import weakref
from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool import linux
from tidepool.files.cursor import Cursor, Place

_OPEN, _CLOSE, _OVERFLOW = 0x20, 0x10, 0x4000
_EVENT = struct.Struct("iI4xI")  # the watch, what happened, and the length of the name that follows
_GAP_SECONDS = 0.01  # in which no job fills the kernel's queue of 16,384 events

Pids = Callable[[], Iterable[int]]


class OpenedFiles:
    """Without watches every file counts as used. After dropped events they all do once."""

    def __init__(self, top: Path, folders: Iterable[bytes], files: Iterable[bytes]) -> None:
        self._files = frozenset(files)
        self._used: set[bytes] = set()
        self._unclosed: Counter[bytes] = Counter()
        self._own: set[tuple[bytes, int]] = set()  # events that a check is about to cause
        self._lock = threading.Lock()
        self._folders: dict[int, bytes] = {}
        try:
            self._inotify = linux.inotify_init()
        except OSError:
            return
        try:
            self._inodes = {each: os.lstat(bytes(top) + b"/" + each).st_ino for each in self._files}
            self._folders = {
                linux.inotify_add_watch(self._inotify, os.path.join(bytes(top), each), _OPEN | _CLOSE): each
                for each in (b"", *(folder + b"/" for folder in folders))
            }
            threading.Thread(target=_follow, args=(weakref.ref(self), self._inotify), daemon=True).start()
        except (OSError, RuntimeError):
            self._folders = {}
            os.close(self._inotify)

    def take(self, pids: Pids) -> set[bytes]:
        """Those that have been open at any time since the last call.

        The kernel merges like events, so their count can miss a holder. The job's processes are asked too.
        """
        held = _held_by(pids())
        self.catch_up()
        with self._lock:
            used, self._used = self._used | self._unclosed.keys(), set()
        if held is None or not self._folders:
            return set(self._files)
        return used | {
            path for path, inode in self._inodes.items() if inode in held or path.rpartition(b"/")[2] in held
        }

    @contextmanager
    def unnoticed(self, cursor: Cursor, place: Place) -> Iterator[int]:
        """Opens a file for a check. The queue is emptied around its events, lest they merge with a job's."""
        self._expect(place.path, _OPEN)
        with cursor.file(place) as file:
            self.catch_up()
            yield file
            self._expect(place.path, _CLOSE)
        self.catch_up()

    def catch_up(self) -> None:
        with self._lock:
            waiting = array("i", [0])
            if self._folders:
                fcntl.ioctl(self._inotify, termios.FIONREAD, waiting)
            events, at = os.read(self._inotify, waiting[0]) if waiting[0] else b"", 0
            while at < len(events):
                watch, what, length = _EVENT.unpack_from(events, at)
                at += _EVENT.size + length
                if what & _OVERFLOW:
                    self._used |= self._files
                    self._own.clear()
                elif what in (_OPEN, _CLOSE):  # a folder's have another bit too
                    self._note(self._folders[watch] + events[at - length : at].rstrip(b"\0"), what)

    def _expect(self, path: bytes, what: int) -> None:
        if self._folders:
            self.catch_up()
            self._own.add((path, what))

    def _note(self, path: bytes, what: int) -> None:
        if (path, what) in self._own:
            self._own.remove((path, what))
            return
        self._used.add(path)
        self._unclosed[path] += 1 if what == _OPEN else -1
        if self._unclosed[path] <= 0:
            del self._unclosed[path]


def _follow(files: Callable[[], OpenedFiles | None], inotify: int) -> None:
    events = select.poll()
    events.register(inotify, select.POLLIN)
    while opened := files():
        opened.catch_up()
        del opened
        time.sleep(_GAP_SECONDS)
        events.poll(5000)
    os.close(inotify)


def _held_by(pids: Iterable[int]) -> set[bytes | int] | None:
    """Names and inodes of open and mapped files, as a mount may change either. None if some are hidden."""
    paths: list[bytes] = []
    inodes: set[bytes | int] = set()
    for pid in pids:
        try:
            for thread in Path(f"/proc/{pid}/task").iterdir():  # the first may have ended
                if maps := (thread / "maps").read_bytes():
                    paths += [line.replace(rb"\012", b"\n") for line in maps.split(b"\n")]
                    inodes.update(int(line.split()[4]) for line in maps.split(b"\n") if line)
                    for link in (thread / "fd").iterdir():
                        with suppress(FileNotFoundError):
                            paths.append(os.readlink(bytes(link)))
                            inodes.add(link.stat().st_ino)
                    break
        except (FileNotFoundError, ProcessLookupError):
            continue
        except OSError:
            return None
    return (
        None if b"anon_inode:[io_uring]" in paths else inodes | {path.rpartition(b"/")[2] for path in paths}
    )
