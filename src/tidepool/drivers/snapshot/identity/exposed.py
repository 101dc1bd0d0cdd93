"""A restored job's processes whose calls a signal can fail, since the shim has not wrapped their handlers.

They are 32-bit programs, and some under a debugger. While there is none, every call that is called off
is made again. While there is one, each may have been an exit with 85.
"""

import time

from tidepool.drivers.sandbox.init import seccomp
from tidepool.drivers.sandbox.init.exits import Exits
from tidepool.drivers.sandbox.init.procfs import is_alive, live_pids, status_of

_SIGNAL, _OLD_SIGACTION, _SIGACTION = 48, 67, 174  # of 32-bit programs
_RESTART = 0x1000_0000
_QUIET_SECONDS = 1.0  # after the last has gone, in which its call-offs have been heard of


class Exposed:
    """Implements `seccomp.Watcher`."""

    def __init__(self, exits: Exits) -> None:
        self.rules = {
            seccomp.COMPATIBLE: dict.fromkeys((_SIGNAL, _OLD_SIGACTION, _SIGACTION), seccomp.NOTIFY)
        }
        self._exits = exits
        self._pids: set[str] = set()
        self._gone_at: float | None = None

    def are_any(self) -> bool:
        return bool(self._pids) or self._gone_at is not None

    def note(self, thread: int, number: int, arguments: "list[int]") -> None:
        action = arguments[1] & 0xFFFF_FFFF
        if number == _SIGNAL:
            self._note_handler(thread, action, 0)
        else:
            words = _read_words(thread, action, 4, 3)
            self._note_handler(thread, words[0], words[2 if number == _OLD_SIGACTION else 1])

    def note_wide(self, thread: int, action: int) -> None:
        self._note_handler(thread, *_read_words(thread, action, 8, 2))

    def called_off(self) -> None:
        if self.are_any():
            self._exits.called_off(is_excusable=False)

    def look(self) -> None:
        """A child inherits handlers unseen, so once those that set them have ended, their like are sought."""
        if not self.are_any() or any(map(is_alive, self._pids)):
            return
        self._pids = set(filter(_is_out_of_reach, live_pids() - {"1"}))
        if self._pids or (self._gone_at or time.monotonic()) < time.monotonic() - _QUIET_SECONDS:
            self._gone_at = None
        else:
            self._gone_at = self._gone_at or time.monotonic()

    def _note_handler(self, thread: int, handler: int, flags: int) -> None:
        if handler > 1 and not flags & _RESTART:
            self._pids.add(status_of(str(thread), b"Tgid") or str(thread))
            self._gone_at = None


def _read_words(thread: int, address: int, size: int, count: int) -> "list[int]":
    """If they cannot be read, they are those of a handler that exposes its process."""
    if not address:
        return [0] * count
    try:
        with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            memory.seek(address)
            return [int.from_bytes(memory.read(size), "little") for _ in range(count)]
    except (OSError, OverflowError, ValueError):
        return [2] * count


def _is_out_of_reach(pid: str) -> bool:
    if not status_of(pid, b"SigCgt").strip("0"):
        return False
    try:
        with open(f"/proc/{pid}/exe", "rb", buffering=0) as program:
            is_narrow = program.read(5) == b"\x7fELF\x01"
    except OSError:
        return is_alive(pid)
    tracer = status_of(pid, b"TracerPid")
    return is_narrow or bool(tracer and status_of(tracer, b"CapPrm").strip("0") == "" and tracer != "0")
