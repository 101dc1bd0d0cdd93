"""Just enough of inotify."""

import ctypes
import os
import struct
from contextlib import suppress

ACCESS, MODIFY, ATTRIBUTES, OPEN, CREATE, OVERFLOW = 0x1, 0x2, 0x4, 0x20, 0x100, 0x4000
CLOSE_WRITE, MOVE_SELF = 0x8, 0x800
NO_LINKS, ONE_SHOT = 0x2000000, 0x80000000
_EVENT = struct.Struct("iI4xI")
_libc = ctypes.CDLL(None)


class Inotify:
    """It has a descriptor only from a `watch` to the next `finish`."""

    def __init__(self) -> None:
        self._descriptor = -1

    def watch(self, path: str, mask: int) -> int:
        """Its number, or -1 if the kernel refuses."""
        if self._descriptor < 0:
            self._descriptor = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        return int(_libc.inotify_add_watch(self._descriptor, os.fsencode(path), ctypes.c_uint32(mask)))

    def finish(self) -> "list[tuple[int, int, bytes]]":
        events = self.events()
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)
        return events

    def events(self) -> "list[tuple[int, int, bytes]]":
        """Each new event's watch, kind and name, in order."""
        data, events, at = b"", [], 0
        with suppress(BlockingIOError):
            while self._descriptor >= 0:
                data += os.read(self._descriptor, 1 << 16)
        while at < len(data):
            watch, kind, size = _EVENT.unpack_from(data, at)
            at += _EVENT.size + size
            events.append((watch, kind, data[at - size : at].rstrip(b"\0")))
        return events
