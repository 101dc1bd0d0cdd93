"""Opens the user's own files that she may not read, without the change of mode that would move their ctime.

A process may do that from a user namespace of its own. This file is also that process's program.
"""

import ctypes
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

_NEW_USER = 0x10000000


class Opener:
    """Its process starts at the first need."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._lock, self._is_closed = threading.Lock(), False

    def open(self, parent: int | None, name: bytes, flags: int) -> int | None:
        """None if that fails too, as for a file of another group."""
        with suppress(PermissionError):
            return os.open(name, flags, dir_fd=parent)
        with self._lock, suppress(OSError):
            if parent is None or self._is_closed:
                return None
            if not self._process:
                self._channel, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
                with theirs:
                    self._process = subprocess.Popen([sys.executable, "-IS", __file__], stdin=theirs.fileno())
            socket.send_fds(self._channel, [b"%d %s" % (flags, name)], [parent])
            for descriptor in socket.recv_fds(self._channel, 1, 1)[1]:
                os.set_inheritable(descriptor, False)
                return descriptor
        return None

    @contextmanager
    def handle(self, parent: int | None, name: bytes) -> Iterator[int]:
        """For looking at a name, even in a folder that may not be searched."""
        flags = os.O_PATH | os.O_NOFOLLOW  # not a constant, since a client on another system imports this
        if (handle := self.open(parent, name, flags)) is None:
            handle = os.open(name, flags, dir_fd=parent)  # for its error
        try:
            yield handle
        finally:
            os.close(handle)

    def status(self, parent: int | None, name: bytes) -> os.stat_result:
        with self.handle(parent, name) as handle:
            return os.fstat(handle)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            if self._process:
                self._channel.close()
                self._process.kill()
                self._process.wait()


def _serve(channel: socket.socket) -> None:
    settings = {"setgroups": "deny", "uid_map": f"0 {os.geteuid()} 1", "gid_map": f"0 {os.getegid()} 1"}
    if ctypes.CDLL(None).unshare(_NEW_USER):
        return
    for setting, value in settings.items():
        with open(f"/proc/self/{setting}", "w") as file:
            file.write(value)
    while (request := socket.recv_fds(channel, 4096, 1))[1]:
        (flags, name), (parent,), opened = request[0].split(b" ", 1), request[1], []
        with suppress(OSError):
            opened.append(os.open(name, int(flags), dir_fd=parent))
        socket.send_fds(channel, [b"."], opened)
        for descriptor in (parent, *opened):
            os.close(descriptor)


if __name__ == "__main__":
    with suppress(OSError):
        _serve(socket.socket(fileno=0))
