"""Which FIFO a thread is opening, once its path leads elsewhere. Linux does not say, so times must tell."""

import ctypes
import os
import stat
import struct
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tidepool import process_tree
from tidepool.drivers.sandbox.init import work
from tidepool.drivers.snapshot import fifo_use
from tidepool.model.job_paths import SCRATCH, WORK

MARGIN = 20_000_000  # nanoseconds, by which a file's times may lag
_MOST_LOST = 20  # the scheduler's clock may miss one part in this
_EMPTY_PATH, _NO_FOLLOW, _ALL_TIMES, _PROCESSOR = 0x1000, 0x100, 0xFFF, 36
_libc = ctypes.CDLL(None, use_errno=True)


class Unknown(OSError):
    """It could be more than one."""


class File(NamedTuple):
    inode: int
    born: int
    changed: int
    modified: int
    mode: int

    @staticmethod
    def at(descriptor: int, name: bytes = b"") -> "File":
        status = ctypes.create_string_buffer(256)
        if _libc.statx(descriptor, name, _EMPTY_PATH | _NO_FOLLOW, _ALL_TIMES, status):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        mode, inode = struct.unpack_from("H2xI", status, 28)
        born, changed, modified = (
            at * 10**9 + rest for at, rest in struct.iter_unpack("qI4x", status.raw[80:128])
        )
        return File(inode, born, changed, modified, mode)

    def is_same(self, other: "File | None") -> bool:
        return other is not None and (self.inode, self.born) == (other.inode, other.born)


def awaited(thread: int, name: bytes, at_path: File | None) -> File | None:
    """None if it has been deleted. `at_path` is the FIFO that has the name now."""
    slept = _time_asleep(thread)
    latest = time.time_ns() - slept  # at which the wait began
    if at_path and (not slept or at_path.changed <= latest + MARGIN):
        return at_path
    is_new = not at_path or at_path.born > latest + MARGIN
    if at_path and not is_new and at_path.changed == at_path.modified:
        return at_path

    def was_moved(file: File) -> bool:
        is_recent = file.changed > max(latest - slept // _MOST_LOST - MARGIN, file.modified + MARGIN)
        return is_recent or file.changed > max(latest, file.modified)

    others = [
        each for each in _all(thread) if each[1].born <= latest + MARGIN and not each[1].is_same(at_path)
    ]
    moved = {
        fifo
        for path, fifo, folders in others
        if was_moved(fifo) or (os.path.basename(path) == name and any(map(was_moved, folders)))
    }
    if not (is_new or moved):
        return _confirmed(thread, at_path)
    if not (slept and is_new) or (others and len(moved) != 1):
        raise Unknown
    return _confirmed(thread, moved.pop()) if moved else None


def _confirmed(thread: int, fifo: File | None) -> File | None:
    """The times are the same if the awaited one was deleted, and another moved."""
    try:
        if fifo_use.seems_awaited(b"/proc/%d/root" % thread, path_of(thread, fifo)):
            return fifo
    except OSError as error:
        raise Unknown from error
    raise Unknown


def rule_out_others(thread: int, fifo: File) -> None:
    """No time shows that this one took the name just as the wait began, or came with its folder."""
    if is_another_awaited(thread, [fifo]):
        raise Unknown


def is_another_awaited(thread: int, claimed: Iterable[File]) -> bool:
    """Whether a FIFO of that thread's job seems awaited, and is none of those."""
    known = {(each.inode, each.born) for each in claimed}
    others = (path for path, each, _ in _all(thread) if (each.inode, each.born) not in known)
    return any(fifo_use.seems_awaited(b"/proc/%d/root" % thread, path) for path in others)


def path_of(thread: int, fifo: File | None) -> bytes:
    """In the sandbox. Empty if it has none."""
    return next((path for path, each, _ in _all(thread) if each.is_same(fifo)), b"") if fifo else b""


def _all(thread: int) -> Iterator[tuple[bytes, File, tuple[File, ...]]]:
    """The job's FIFOs, each with its path and the folders above it."""
    root = b"/proc/%d/root" % thread
    pending: list[tuple[bytes, tuple[File, ...]]] = [(top, ()) for top in _tops(root)]
    while pending:
        folder, above = pending.pop()
        try:
            for name in os.listdir(root + folder):
                file = File.at(-1, root + (path := os.path.join(folder, name)))
                if stat.S_ISFIFO(file.mode):
                    yield path, file, above
                elif stat.S_ISDIR(file.mode):
                    pending.append((path, (*above, file)))
        except OSError as error:
            raise Unknown("a FIFO that one was opening could not be found") from error


def _tops(root: bytes) -> list[bytes]:
    """A directory that lies in a scratch folder is found there."""
    link = root + work.LINK.encode()
    own = os.fsdecode(os.readlink(link)) if os.path.islink(link) else WORK
    is_nested = own.startswith(tuple(f"{top}/" for top in SCRATCH))
    return [os.fsencode(top) for top in (SCRATCH if is_nested else (own, *SCRATCH))]


def _time_asleep(thread: int) -> int:
    """At least, or 0. The engine's `time_asleep` comes too late, as the dump has then begun."""
    fields, ours = (
        process_tree.read(f"/proc/{thread}/stat").rpartition(")")[2].split(),
        os.sched_getaffinity(0),
    )
    try:
        os.sched_setaffinity(0, [int(fields[_PROCESSOR])])
        return max(0, _last_run("thread-self") - _last_run(str(thread)))
    except (OSError, IndexError, ValueError):
        return 0
    finally:
        os.sched_setaffinity(0, ours)


def _last_run(thread: str) -> int:
    return int(
        process_tree.read(f"/proc/{thread}/sched")
        .partition("-\nse.exec_start")[2]
        .split()[1]
        .replace(".", "")
    )
