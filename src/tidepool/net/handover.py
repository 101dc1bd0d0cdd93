"""One port for two processes. The one that listens hands the other the connections that are marked for it.

A dialler's mark is its list of protocols (ALPN) in its first packet, which is read before any TLS is done.
It is only a hint, since the listener serves the same requests too. Pings are handed over as well.
"""

import socket
from collections.abc import Sequence
from contextlib import suppress

PING_OPENING = b"GET /vault/ping "
_HELLO_BYTES = 4096
_SOCKETS_A_MESSAGE = 250  # Linux passes at most 253
_SILENCE_SECONDS = 5  # a dialler that says nothing is accepted after this long


def line_for_connections() -> tuple[socket.socket, socket.socket]:
    ends = socket.socketpair(type=socket.SOCK_SEQPACKET)
    for end in ends:
        end.setblocking(False)
    return ends


def as_listed(mark: Sequence[str]) -> bytes:
    """By TLS, in a dialler's first packet."""
    return b"".join(bytes([len(name)]) + name.encode() for name in mark)


def first_packet(connection: socket.socket) -> bytes:
    try:
        return connection.recv(_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return b""


class Sender:
    def __init__(self, mark: Sequence[str], line: socket.socket) -> None:
        self._mark = as_listed(mark)
        self._line = line

    def attach(self, listener: socket.socket) -> None:
        """Has the kernel hold each connection back until its first packet is there to be looked at."""
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _SILENCE_SECONDS)

    def sift(self, arrivals: list[socket.socket]) -> list[socket.socket]:
        """Returns those that stay here."""
        staying, leaving = list[socket.socket](), list[socket.socket]()
        for connection in arrivals:
            (leaving if self._is_marked(connection) else staying).append(connection)
        for start in range(0, len(leaving), _SOCKETS_A_MESSAGE):
            batch = leaving[start : start + _SOCKETS_A_MESSAGE]
            with suppress(OSError):  # the other process is far behind, so these had better dial elsewhere
                socket.send_fds(self._line, [b"."], [connection.fileno() for connection in batch])
        for connection in leaving:
            connection.close()
        return staying

    def _is_marked(self, connection: socket.socket) -> bool:
        hello = first_packet(connection)
        return self._mark in hello or hello.startswith(PING_OPENING)


class Receiver:
    """An entrance for an `Acceptor`."""

    def __init__(self, line: socket.socket) -> None:
        self._line = line

    def fileno(self) -> int:
        return self._line.fileno()

    def arrivals(self, most: int) -> list[socket.socket]:
        found: list[socket.socket] = []
        with suppress(BlockingIOError):
            while len(found) < most:
                message, descriptors, _, _ = socket.recv_fds(self._line, 1, _SOCKETS_A_MESSAGE)
                if not message:  # the sender has gone
                    break
                found += [socket.socket(fileno=descriptor) for descriptor in descriptors]
        return found
