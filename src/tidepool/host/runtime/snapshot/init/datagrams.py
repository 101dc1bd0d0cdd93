"""Unread datagrams of Unix sockets. CRIU forgets who sent each, and takes an empty one for the last.

MPICH's ranks wake each other by empty ones. A second peek passes over those, so a named socket's queue is
read out and at once sent again.
"""

import _socket
import os

from tidepool.host.runtime.snapshot.init.borrowing import unread
from tidepool.host.runtime.snapshot.init.criu import Crashed

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator

    Queue = list[tuple[str, str]]  # each message's sender, and its content in hexadecimal
    Named = dict[str, _socket.socket]

SO_PEEK_OFF = 42


def name_of(address: "str | bytes | None") -> str:
    return os.fsdecode(address or "")


def peek(each: _socket.socket) -> "Iterator[tuple[bytes, bool, str]]":
    """Each message's start, whether it carries more than bytes, and its sender. An empty one ends it."""
    offset = each.getsockopt(_socket.SOL_SOCKET, SO_PEEK_OFF)
    each.setsockopt(_socket.SOL_SOCKET, SO_PEEK_OFF, 0)
    try:
        content = b"x"
        while content:
            content, _, flags, sender = each.recvmsg(1 << 16, 0, _socket.MSG_PEEK | _socket.MSG_DONTWAIT)
            yield content, bool(flags & _socket.MSG_CTRUNC), name_of(sender)
    except BlockingIOError:
        pass
    finally:
        each.setsockopt(_socket.SOL_SOCKET, SO_PEEK_OFF, offset)


def first(each: _socket.socket) -> "bytes | None":
    """A byte of the next message, even if that is an empty one at which somebody has peeked."""
    offset = each.getsockopt(_socket.SOL_SOCKET, SO_PEEK_OFF)
    each.setsockopt(_socket.SOL_SOCKET, SO_PEEK_OFF, -1)
    try:
        return each.recv(1, _socket.MSG_PEEK | _socket.MSG_DONTWAIT)
    except BlockingIOError:
        return None
    finally:
        each.setsockopt(_socket.SOL_SOCKET, SO_PEEK_OFF, offset)


def is_open_to_all(each: _socket.socket) -> bool:
    """A path may have come to name another socket, but an abstract name cannot."""
    try:
        each.getpeername()
    except OSError:
        return name_of(each.getsockname()).startswith("\0")
    return False


def copy_queue(each: _socket.socket, senders: "Named") -> "Queue":
    try:
        fill(each, queue := drain(each), senders)
    except OSError as error:
        raise Crashed(f"the job's datagrams taken out ({error})") from None
    return queue


def drain(each: _socket.socket) -> "Queue":
    queue: Queue = []
    while True:
        try:
            content, sender = each.recvfrom(unread(each.fileno()) + 1, _socket.MSG_DONTWAIT)
        except BlockingIOError:
            return queue
        queue.append((name_of(sender), content.hex()))


def fill(each: _socket.socket, queue: "Queue", senders: "Named") -> None:
    for name, content in queue:
        stand_in = _socket.socket(_socket.AF_UNIX, _socket.SOCK_DGRAM)
        try:
            if name and name not in senders:
                if not name.startswith("\0"):
                    raise FileNotFoundError(name)
                stand_in.bind(os.fsencode(name))
            senders.get(name, stand_in).sendto(
                bytes.fromhex(content), _socket.MSG_DONTWAIT, each.getsockname()
            )
        finally:
            stand_in.close()
