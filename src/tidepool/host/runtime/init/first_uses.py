"""Whether files were read before they were changed, which their times cannot tell."""

import ctypes
import os
import struct
from contextlib import suppress

_ACCESS, _MODIFY, _ONE_SHOT = 0x1, 0x2, 0x80000000
_EVENT = struct.Struct("iI8x")
_libc = ctypes.CDLL(None)


class FirstUses:
    """A file that the kernel refuses to watch counts as not read."""

    def __init__(self) -> None:
        self._events = -1
        self._names: dict[int, str] = {}

    def watch(self, name: str, path: str, with_changes: bool = True) -> None:
        """Without changes, any read counts as the first use."""
        if self._events < 0:
            self._events = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        mask = ctypes.c_uint32(_ACCESS | _MODIFY * with_changes | _ONE_SHOT)
        self._names[_libc.inotify_add_watch(self._events, os.fsencode(path), mask)] = name

    def read_first(self) -> set[str]:
        """Stops watching."""
        events, descriptor, self._events = b"", self._events, -1
        if descriptor >= 0:
            with suppress(BlockingIOError):
                events = os.read(descriptor, 2 * _EVENT.size * len(self._names))
            os.close(descriptor)
        names, self._names = self._names, {}
        return {names[watch] for watch, mask in _EVENT.iter_unpack(events) if mask & _ACCESS}
