"""Threads that wait in `open` for a FIFO's other end. A dump makes each look its path up again."""

import ctypes
import errno
import os
import stat
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import calls, mending, ptrace
from tidepool.drivers.sandbox.freezer.transfers import Step, Unmendable
from tidepool.drivers.snapshot import fifo_search, fifo_use
from tidepool.drivers.snapshot.fifo_search import File, Unknown
from tidepool.drivers.snapshot.identity.layout import ENGINE_COOKIE

T = TypeVar("T")

OPENS = {2: 0, 85: 0, 257: 1, 437: 1}  # by number: which argument is the path
_AT_FDCWD, _LONGEST_PATH = -100, 4096
_OPENAT2, _RESOLVE_IN_ROOT = 437, 0x10
LONGEST_NEW_PATH = 255  # it goes on the stack, below the red zone, and Go leaves little there
_RED_ZONE = 128
_TIMINGS = 3
_libc = ctypes.CDLL(None, use_errno=True)


def is_waiting(thread: int) -> bool:
    return process_tree.read(f"/proc/{thread}/wchan").startswith(("wait_for_partner", "fifo_open"))


class Moved(NamedTuple):
    fifo: File | None  # or else it is deleted
    sleeps: int = 0  # the thread's count, which tells this wait from its next


class Reopening(mending.Transfer):
    """An `open` that is made again with its FIFO's new path. Without one, only a signal can end it."""

    def __init__(self, thread: int, registers: list[int], path: bytes) -> None:
        super().__init__(thread, registers, call := mending.ended_call(thread, registers), None)
        number, place = mending.number_of(registers), self.cut.stack - _RED_ZONE - len(path) - 1
        self.fifo = _fifo_inside(thread, os.fsdecode(path)) if path else None
        if len(path) > LONGEST_NEW_PATH or (path and not self.fifo):
            raise Unknown("a FIFO that one was opening could not be found")
        calls.put_memory(thread, place, path + b"\0")
        arguments = [*call.arguments[:5], ENGINE_COOKIE]
        arguments[OPENS[number]] = place
        self._again = Step("", tuple(arguments)) if path else Step("poll", (0, 0, -1))

    def go_on(self) -> bool:
        self._make(self._again)
        return True

    def stopped_at_call(self) -> bool:
        self._has_begun = not self._has_begun
        if self._has_begun or not (registers := ptrace.registers(self.cut.thread)):
            return self._has_begun
        if (result := registers[mending.RESULT]) <= mending.RESTART_IF_ASKED:
            return self.go_on()
        if result >= 0:
            with calls.borrowed(self.cut.thread, result) as opened:
                if not File.at(opened).is_same(self.fifo):
                    raise Unmendable
        elif result == -errno.ENOENT:
            raise Unmendable
        self.registers[mending.RESULT] = result
        return False


def moved(threads: Iterable[int], trusts_times: bool) -> dict[int, Moved]:
    """Those waiters whose paths lead elsewhere. Raises `Unknown`."""
    found = {}
    names: dict[File, set[str]] = {}
    for thread in threads:
        count, call = sleeps(thread), process_tree.read(f"/proc/{thread}/syscall").split()
        if len(call) < 3 or int(call[0]) not in OPENS:
            continue
        try:
            path = _path(thread, int(call[0]), (int(call[1], 16), int(call[2], 16)))
            if not path or ((at_path := _fifo_inside(thread, path)) and not trusts_times):
                continue
            if not trusts_times:
                raise Unknown
            fifo = fifo_search.awaited(thread, os.fsencode(os.path.basename(path)), at_path)
            if len(fifo_search.path_of(thread, None if fifo == at_path else fifo)) > LONGEST_NEW_PATH:
                raise Unknown
            if fifo and fifo == at_path and fifo not in names and not _seems_in_use(thread, path):
                fifo_search.rule_out_others(thread, fifo)
            if fifo:
                names.setdefault(fifo, set()).add(os.path.normpath(path))
            if not at_path or fifo != at_path:
                found[thread] = Moved(fifo, count)
        except Unknown:
            if is_waiting(thread) and sleeps(thread) == count:
                raise
        except OSError:
            continue  # it has ended, or is undumpable
    if any(each.fifo and len(names[each.fifo]) > 1 for each in found.values()):  # it may be only one's
        raise Unknown
    return found


def are_astray(waiters: Callable[[], set[int]], known: dict[int, File | None], folder: Path) -> bool:
    """Whether the FIFOs that seem awaited are not those that the waiters would open again.

    That shows a swap of which the files' times say nothing. `known` has the FIFOs that were seen to move, by
    thread. Since a mistake costs a save, it must show repeatedly, and on a host whose timing passes a trial.
    """
    for _ in range(_TIMINGS):
        before = {thread: sleeps(thread) for thread in waiters()}
        try:
            if not (before and _seem_astray(before, known)):
                return False
        except (OSError, ValueError, LookupError):  # one has gone on, or is undumpable
            return False
        if before != {thread: sleeps(thread) for thread in waiters()} or not fifo_use.is_told_rightly(folder):
            return False
    return True


def _seem_astray(threads: Collection[int], known: dict[int, File | None]) -> bool:
    claimed = list(known.values())
    for thread in set(threads) - known.keys():
        number, first, second, *_ = process_tree.read(f"/proc/{thread}/syscall").split()
        path = _path(thread, int(number), (int(first, 16), int(second, 16)))
        if not (fifo := path and _fifo_inside(thread, path)):
            return False  # any FIFO may be its own
        if not _seems_in_use(thread, path):
            return True
        claimed.append(fifo)
    return fifo_search.is_another_awaited(min(threads), filter(None, claimed))


def sleeps(thread: int) -> int:
    return int(process_tree.read_fields(f"/proc/{thread}/status").get("voluntary_ctxt_switches", 0))


def leads_elsewhere(thread: int, number: int, arguments: tuple[int, ...]) -> bool:
    """Whether the path of that `open` is known to name no FIFO."""
    try:
        return bool(path := _path(thread, number, arguments)) and not _fifo_inside(thread, path)
    except OSError:
        return False


def _path(thread: int, number: int, arguments: tuple[int, ...]) -> str:
    """Empty if it follows the FIFO wherever that goes."""
    path = os.fsdecode(calls.memory(thread, arguments[OPENS[number]], _LONGEST_PATH).partition(b"\0")[0])
    folder = ctypes.c_int(arguments[0]).value if OPENS[number] else _AT_FDCWD
    if not path.startswith("/"):
        link = "cwd" if folder == _AT_FDCWD else f"fd/{folder}"
        path = os.path.join(os.readlink(f"/proc/{thread}/{link}"), path)
    return "" if path.startswith(("/proc/", "/dev/fd/", "/dev/std")) else path


def _fifo_inside(thread: int, path: str) -> File | None:
    return _ask_of_fifo(thread, path, File.at)


def _seems_in_use(thread: int, path: str) -> bool:
    return bool(_ask_of_fifo(thread, path, fifo_use.seems_in_use))


def _ask_of_fifo(thread: int, path: str, question: Callable[[int], T]) -> T | None:
    """None if that path names no FIFO in the sandbox."""
    root, how = os.open(f"/proc/{thread}/root", os.O_PATH), (ctypes.c_uint64 * 3)()
    try:
        how[:] = [os.O_PATH | os.O_CLOEXEC, 0, _RESOLVE_IN_ROOT]
        found = _libc.syscall(_OPENAT2, root, os.fsencode(path), how, ctypes.c_size_t(ctypes.sizeof(how)))
        if found < 0 and ctypes.get_errno() in (errno.ENOENT, errno.ENOTDIR):
            return None
        if found < 0:
            raise OSError(ctypes.get_errno(), path)
    finally:
        os.close(root)
    try:
        return question(found) if stat.S_ISFIFO(os.fstat(found).st_mode) else None
    finally:
        os.close(found)
