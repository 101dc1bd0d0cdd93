"""Unread datagrams of Unix sockets. CRIU forgets who sent each, and takes an empty one for the last.

MPICH's ranks wake each other by empty ones. A second peek passes over those, so a named socket's queue is
read out and at once sent again.
"""

import _socket
import os
import struct

from tidepool.drivers.snapshot.init.borrowing import unread
from tidepool.drivers.snapshot.init.criu import Crashed
from tidepool.drivers.snapshot.init.job import Job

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


class EmptyMessages:
    """Of queues that nobody can send to again. A peek sees each only once, so their places are remembered."""

    def __init__(self) -> None:
        self._behind: dict[int, list[int]] = {}  # by inode: the bytes that follow each
        self._told: list[str] = []

    def count(self, each: _socket.socket, first: bytes, sizes: "list[int]", end: "int | None") -> None:
        """`sizes` are from the first `peek`, and at `end` the connection's end reads as one."""
        places = [] if first else [0]
        while sizes and not sizes[-1] and sum(sizes) != end:
            places.append(sum(sizes))
            sizes = [len(content) for content, _, _ in peek(each)]
        self._behind[os.fstat(each.fileno()).st_ino] = [sum(sizes) - place for place in places]

    def tell_engine(self, job: Job, each: _socket.socket, first: bytes, end: "int | None") -> bool:
        """False if it is not certain which are left. See engine/edits/empty_messages.toml."""
        inode, seen = os.fstat(each.fileno()).st_ino, list(peek(each))
        if inode not in self._behind or any(has_more or (name and not end) for _, has_more, name in seen):
            return False
        total = sum(len(content) for content, _, _ in seen)
        places = [total - behind for behind in self._behind[inode] if behind < total + (not first)]
        self._told.append(path := f"{job.scratch}/empty-{inode}")
        with open(path, "wb") as file:
            file.write(struct.pack(f"{len(places)}i", *places))
        return places.count(0) == (not first)

    def release(self) -> None:
        while self._told:
            os.unlink(self._told.pop())


def is_open_to_all(each: _socket.socket) -> bool:
    """A path may have come to name another socket, but an abstract name cannot."""
    try:
        each.getpeername()
    except OSError:
        return name_of(each.getsockname()).startswith("\0")
    return False


def peer_that_can_send(inode: int) -> int:
    """The inode of the socket with which that one is a pair, or 0."""
    peer, _ = _ask_about(inode)
    back, shut = _ask_about(peer) if peer else (0, 0)
    return peer if back == inode and not shut & 2 else 0


def _ask_about(inode: int) -> "tuple[int, int]":
    """Its peer's inode, and the directions in which it is shut down."""
    kernel = _socket.socket(_socket.AF_NETLINK, _socket.SOCK_RAW, 4)  # sock_diag
    try:
        kernel.send(struct.pack("IHH8xB3xiIIii", 40, 20, 1, _socket.AF_UNIX, -1, inode, 4, -1, -1))
        answer = kernel.recv(4096)
    finally:
        kernel.close()
    found = {
        answer[at + 2]: answer[at + 4 : at + answer[at]]
        for at in range(32, len(answer), 8)
        if answer[4] == 20
    }
    return int.from_bytes(found.get(2, b""), "little"), int.from_bytes(found.get(6, b""), "little")


def copy_through(each: _socket.socket, peer: _socket.socket) -> "list[str]":
    try:
        send_all(peer, messages := [content for _, content in drain(each)])
    except OSError as error:
        raise Crashed(f"the job's datagrams taken out ({error})") from None
    return messages


def send_all(peer: _socket.socket, messages: "list[str]") -> None:
    for content in messages:
        peer.send(bytes.fromhex(content), _socket.MSG_DONTWAIT)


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
