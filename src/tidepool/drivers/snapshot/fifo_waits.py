"""Threads that wait in `open` for a FIFO's other end. A dump makes each look its path up again."""

import ctypes
import errno
import os
from typing import NamedTuple

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import calls, mending, ptrace
from tidepool.drivers.sandbox.freezer.transfers import Step, Unmendable
from tidepool.drivers.snapshot import fifo_search
from tidepool.drivers.snapshot.fifo_search import Fifo
from tidepool.drivers.snapshot.identity.layout import ENGINE_COOKIE
from tidepool.drivers.snapshot.layout import OPENS

_CREAT, _OPENAT2 = 85, 437
_AT_FDCWD, _LONGEST_PATH = -100, 4096
_LONGEST_NEW_PATH = 255  # it goes on the stack, below the red zone, and Go leaves little there
_RED_ZONE = 128


def is_waiting(thread: int) -> bool:
    """Ask for its call first, or one that has just gone to sleep may show nothing."""
    return process_tree.read(f"/proc/{thread}/wchan").startswith(("wait_for_partner", "fifo_open"))


def can_reopen(path: bytes) -> bool:
    """Of a FIFO, as /proc gives it."""
    return len(path) <= _LONGEST_NEW_PATH and not path.endswith(b" (deleted)")


class Open(NamedTuple):
    path: bytes  # absolute, in the sandbox
    writes: bool

    @staticmethod
    def of(thread: int) -> "Open":
        """The one that it sleeps in. Raises `OSError`."""
        words = process_tree.read(f"/proc/{thread}/syscall").split()
        if len(words) < 7 or (number := int(words[0])) not in OPENS:
            raise OSError("its call cannot be read")
        arguments, place = [int(each, 16) for each in words[1:7]], OPENS[number]
        path = calls.memory(thread, arguments[place], _LONGEST_PATH).partition(b"\0")[0]
        if not path.startswith(b"/"):
            folder = ctypes.c_int(arguments[0]).value if place else _AT_FDCWD
            link = b"cwd" if folder == _AT_FDCWD else b"fd/%d" % folder
            path = os.path.join(os.readlink(b"/proc/%d/%s" % (thread, link)), path)
        flags = calls.words(thread, arguments[2], 1)[0] if number == _OPENAT2 else arguments[place + 1]
        return Open(path, number == _CREAT or flags & os.O_ACCMODE == os.O_WRONLY)


class Reopening(mending.Transfer):
    """An `open` that is made again with its FIFO's new path. Without one, only a signal can end it."""

    def __init__(self, thread: int, registers: list[int], path: bytes, has_content: bool) -> None:
        super().__init__(thread, registers, call := mending.ended_call(thread, registers), None)
        number, place = mending.number_of(registers), self.cut.stack - _RED_ZONE - len(path) - 1
        self.fifo, self.has_content = fifo_search.at(thread, path) if path else None, has_content
        if len(path) > _LONGEST_NEW_PATH or (path and not self.fifo):
            raise FileNotFoundError("a FIFO that one was opening could not be found")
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
                if Fifo.of(opened) != self.fifo:
                    raise Unmendable
        elif result == -errno.ENOENT:
            raise Unmendable
        self.registers[mending.RESULT] = result
        return False
