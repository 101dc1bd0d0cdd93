"""Lets calls share a job without being able to tell.

Each runs in a fork, and what it leaves in files is undone. If that cannot be exact, the job makes no more
calls, and the caller sends the rest again.
"""

import ctypes
import fcntl
import gc
import os
import pickle
import random
import signal
import stat
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

from .mapped_writes import MappedWrites

Result = TypeVar("Result")

_SCRATCH = "/tmp", "/var/tmp", "/dev/shm"  # which are the job's own
_KEPT_BYTES = 1 << 20  # of a file that the imports have left open for writing, such as a log
_TICK_SECONDS = 0.01  # of the clock that stamps files
_DISPENSABLE_THREAD = b"jemalloc_bg_thd\n"  # which comes with PyArrow, and only frees memory early
_flush_c_streams = ctypes.CDLL(None).fflush


class _OpenFile(NamedTuple):
    descriptor: int
    offset: int
    content: bytes | None


class Isolation:
    """It is made before any of the user's code has run."""

    def __init__(self) -> None:
        self._folders = os.getcwd(), *_SCRATCH
        self._inherited = _descriptors().keys()
        self._open: list[_OpenFile] = []
        self._kept: set[int] = set()  # the inodes of the files whose content is put back
        self._stamps: dict[str, tuple[int, ...]] = {}

    def begin(self) -> bool:
        """Notes how things are. Returns False if a fork would lack a thread, or share a pipe or memory."""
        opened = {number: each for number, each in _descriptors().items() if number not in self._inherited}
        has_a_pipe = any(
            stat.S_IFMT(each.st_mode) in (0, stat.S_IFIFO, stat.S_IFSOCK) for each in opened.values()
        )
        if has_a_pipe or b" rw-s " in Path("/proc/self/maps").read_bytes() or _would_lack_a_thread():
            return False
        for number, status in opened.items():
            if stat.S_ISREG(status.st_mode):
                is_kept = fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE and status.st_size <= _KEPT_BYTES
                content = _path_of(number).read_bytes() if is_kept else None
                self._open.append(_OpenFile(number, os.lseek(number, 0, os.SEEK_CUR), content))
                if is_kept:
                    self._kept.add(status.st_ino)
        self._stamps = self._look()
        held = (each for each in opened if fcntl.fcntl(each, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR)
        self._mapped = MappedWrites(
            filter(os.path.isabs, self._stamps), map(os.readlink, map(_path_of, held))
        )
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        self._results, self._hooks = self._file.fileno(), _drop_pythons_hooks()
        time.sleep(_TICK_SECONDS)  # so that any later change has a later stamp
        gc.freeze()  # or a collection in a fork would copy every page
        return True

    def run(self, work: Callable[[], Result]) -> Result:
        """A crash raises, which fails the batch. That is then split."""
        flush()
        start = os.lseek(self._results, 0, os.SEEK_END)
        if not (child := os.fork()):
            try:
                os.setpgid(0, 0)
                vars(threading.main_thread())["_native_id"] = threading.get_native_id()
                for hooks, all_of_them in self._hooks:
                    hooks[:] = all_of_them
                rest = pickle.dumps(work())
                while rest:
                    rest = rest[os.write(self._results, rest) :]
                flush()
            finally:
                os._exit(0)
        os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        with suppress(OSError):
            os.killpg(child, signal.SIGKILL)  # the workers that it has left
        os.waitpid(child, 0)
        size = os.lseek(self._results, 0, os.SEEK_END) - start
        result: Result = pickle.loads(os.pread(self._results, size, start))
        return result

    def undo(self) -> bool:
        """Removes new files, and puts open ones back. Returns whether all is then as at the beginning."""
        try:
            for descriptor, offset, content in self._open:
                if content is not None and _path_of(descriptor).read_bytes() != content:
                    _path_of(descriptor).write_bytes(content)
                os.lseek(descriptor, offset, os.SEEK_SET)
            now = self._look()
            for path in sorted(now.keys() - self._stamps.keys(), reverse=True):
                (os.rmdir if stat.S_ISDIR(now.pop(path)[0]) else os.remove)(path)
        except OSError:
            return False
        return now == self._stamps and not self._mapped.have_changed_one()

    def _look(self) -> dict[str, tuple[int, ...]]:
        stamps = {str(each.descriptor): self._stamp(os.fstat(each.descriptor)) for each in self._open}
        for folder in (folders := list(self._folders)):
            with suppress(PermissionError, FileNotFoundError), os.scandir(folder) as entries:
                for entry in entries:
                    stamps[entry.path] = self._stamp(entry.stat(follow_symlinks=False))
                    if entry.is_dir(follow_symlinks=False):
                        folders.append(entry.path)
        return stamps

    def _stamp(self, status: os.stat_result) -> tuple[int, ...]:
        if stat.S_ISDIR(status.st_mode) or status.st_ino in self._kept:
            return status.st_mode, status.st_ino
        return status.st_mode, status.st_ino, status.st_size, status.st_ctime_ns


def _would_lack_a_thread() -> bool:
    """Native ones too, for which a fork would wait for ever. OpenBLAS ends its own when it sees a fork."""
    if threading.active_count() > 1:
        return True
    if _count_threads() > 1:
        flush()
        if not (child := os.fork()):
            os._exit(0)
        os.waitpid(child, 0)
    return _count_threads() > 1


def _count_threads() -> int:
    count = 0
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):  # it has just ended
            count += (thread / "comm").read_bytes() != _DISPENSABLE_THREAD
    return count


def _drop_pythons_hooks() -> list[tuple[list[object], list[object]]]:
    """Of a fork. They mend threads, of which there are none, seed `random` afresh, and double its cost.

    Returns the interpreter's lists of hooks, each with what it held.
    """

    def mark() -> None:
        pass

    def is_pythons(hook: object) -> bool:
        module = getattr(hook, "__module__", None) or type(getattr(hook, "__self__", None)).__module__
        return module in ("threading", "_thread", "logging") or hook == reseed

    reseed = vars(random)["_inst"].seed
    os.register_at_fork(before=mark, after_in_parent=mark, after_in_child=mark)
    found = [(each, each[:-1]) for each in gc.get_referrers(mark) if type(each) is list]
    # A library's hook may release a lock that a plain `acquire` has taken.
    has_others = not all(is_pythons(hook) for _, before in found for hook in before)
    for hooks, before in found:
        hooks[:] = (hook for hook in before if has_others and hook != reseed)
    return found


def _path_of(descriptor: int) -> Path:
    return Path(f"/proc/self/fd/{descriptor}")


def _descriptors() -> dict[int, os.stat_result]:
    found = {}
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):  # that of the listing itself
            found[number] = os.fstat(number)
    return found


def flush() -> None:
    sys.stdout.flush()
    sys.stderr.flush()
    _flush_c_streams(None)
