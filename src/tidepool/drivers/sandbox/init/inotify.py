"""Just enough of inotify."""

import ctypes
import os
import select

ACCESS, OPEN, NO_LINKS = 0x1, 0x20, 0x2000000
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

    def has_events(self) -> bool:
        if self._descriptor < 0:
            return False
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        return bool(poller.poll(0))

    def finish(self) -> bool:
        """Whether there has been any event."""
        has_events, descriptor, self._descriptor = self.has_events(), self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)
        return has_events
