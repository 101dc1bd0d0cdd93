"""TLS handshakes that the process can outlive safely.

One that has lost a race goes on in a daemon thread. OpenSSL frees its tables at exit, and a thread that is
still inside it then crashes the process. So those are broken off and waited for first.
"""

import atexit
import os
import socket
import ssl
import threading
from contextlib import suppress


class _Handshakes:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self._changed = threading.Condition()
        self._under_way: set[socket.socket] = set()
        self._too_late: list[threading.Thread] = []  # those that were there when the exit began

    def secure(self, plain: socket.socket, context: ssl.SSLContext, name: str) -> ssl.SSLSocket:
        with plain, plain.dup() as handle:  # wrapping takes the original's descriptor away
            with self._changed:
                if threading.current_thread() in self._too_late:
                    raise ConnectionAbortedError("the process is exiting")
                self._under_way.add(handle)
            try:
                return context.wrap_socket(plain, server_hostname=name)
            finally:
                with self._changed:
                    self._under_way.discard(handle)
                    self._changed.notify_all()

    def break_off(self) -> None:
        with self._changed:
            self._too_late = threading.enumerate()
            for handle in self._under_way:
                with suppress(OSError):
                    handle.shutdown(socket.SHUT_RDWR)
            self._changed.wait_for(lambda: not self._under_way)


_handshakes = _Handshakes()
secure = _handshakes.secure
atexit.register(_handshakes.break_off)
os.register_at_fork(after_in_child=_handshakes.forget)
