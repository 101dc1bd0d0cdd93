"""Sockets: which kinds are saved, what their queues may hold, and keeping both ends of TCP at one instant."""

import _socket
import fcntl
import os
import select

from tidepool.host.runtime.snapshot.init.borrowing import borrow_socket, unread
from tidepool.host.runtime.snapshot.init.job import Job, read, write
from tidepool.host.runtime.snapshot.init.loopback import Loopback
from tidepool.host.runtime.snapshot.init.nameless import nearest_folder, note_times, put_times_back
from tidepool.host.runtime.snapshot.init.part import Part, lasting, passing

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

_TCP, _UDP = _socket.IPPROTO_TCP, _socket.IPPROTO_UDP
_KINDS = {
    *((family, protocol) for family in (_socket.AF_INET, _socket.AF_INET6) for protocol in (_TCP, _UDP)),
    *((_socket.AF_UNIX, 0), (_socket.AF_NETLINK, _socket.NETLINK_ROUTE)),
}
_ESTABLISHED, _SYN_SENT, _FIN_WAIT2, _TIME_WAIT, _CLOSED, _CLOSE_WAIT, _LISTENING = 1, 2, 5, 6, 7, 8, 10
_TCP_REPAIR, _SO_PEEK_OFF, _SIOCUNIXFILE = 19, 42, 0x89E0
_BUFFERS = ("/proc/sys/net/ipv4/tcp_rmem", "/proc/sys/net/ipv4/tcp_wmem")
_ROOM = 1 << 28


class Network(Part):
    name = "network"

    def __init__(self) -> None:
        self._loopback = Loopback()
        self._folders: set[str] = set()  # in which CRIU will bind a name again
        self._is_connected = False
        self._usual_buffers: dict[str, str] = {}

    def check(self, job: Job) -> None:
        self._folders = set()
        self._is_connected = any(_state(each) not in (0, _CLOSED, _LISTENING) for _, each in _sockets(job))
        if self._is_connected:  # or a late packet could leave one end's queue after the other end was saved
            self._loopback.hold()
        _check_unowned()
        for name, each in _sockets(job):
            _check_kind(name, each)
            _check_queue(name, each)
            if each.family == _socket.AF_UNIX and isinstance(bound := each.getsockname(), str) and bound:
                file = fcntl.ioctl(each.fileno(), _SIOCUNIXFILE)
                self._folders.add(nearest_folder(os.readlink(f"/proc/self/fd/{file}")))
                os.close(file)

    def save(self, job: Job) -> "dict[str, object]":
        self._loopback.release()
        return {"is_connected": self._is_connected, "times": note_times(self._folders)}

    def release(self) -> None:
        self._loopback.release()

    def prepare(self, image: str, record: "dict[str, Any]") -> None:
        self._is_connected = bool(record["is_connected"])

    def restoring(self) -> None:
        if self._is_connected:  # or the end that is restored first would be reset
            self._loopback.hold()
            self._usual_buffers = {path: read(path) for path in _BUFFERS}
            for path in _BUFFERS:
                write(path, f"4096 {_ROOM} {_ROOM}")

    def restore(self, job: Job, record: "dict[str, Any]") -> None:
        put_times_back(record["times"])
        for path, usual in self._usual_buffers.items():
            write(path, usual)
        self._loopback.release()
        for name, each in _sockets(job):
            _check_kind(name, each)
            if (
                _state(each) == _ESTABLISHED
            ):  # leaving repair asks for the peer's window, and that was dropped
                reuses = each.getsockopt(_socket.SOL_SOCKET, _socket.SO_REUSEADDR)
                each.setsockopt(_TCP, _TCP_REPAIR, 1)
                each.setsockopt(_TCP, _TCP_REPAIR, 0)
                each.setsockopt(_socket.SOL_SOCKET, _socket.SO_REUSEADDR, reuses)


def _sockets(job: Job) -> "Iterator[tuple[str, _socket.socket]]":
    for process in job.living:
        for descriptor in process.descriptors:
            if descriptor.target.startswith("socket:"):
                borrowed = borrow_socket(descriptor)
                try:
                    yield process.name, borrowed
                finally:
                    borrowed.close()


def _state(each: _socket.socket) -> int:
    """0 unless it is TCP."""
    return (
        each.getsockopt(_TCP, _socket.TCP_INFO, 1)[0]
        if (each.type, each.proto) == (_socket.SOCK_STREAM, _TCP)
        else 0
    )


def _check_kind(name: str, each: _socket.socket) -> None:
    is_raw = each.type == _socket.SOCK_RAW and each.family != _socket.AF_NETLINK
    if is_raw or (each.family, each.proto) not in _KINDS:
        raise lasting(f"{name} has a socket of family {each.family} and protocol {each.proto}")


def _check_queue(name: str, each: _socket.socket) -> None:
    poller = select.poll()
    poller.register(each.fileno(), select.POLLIN | select.POLLPRI | select.POLLRDHUP)
    events, state = sum(events for _, events in poller.poll(0)), _state(each)
    if events & (select.POLLERR | select.POLLPRI):
        raise passing(f"{name} has a socket with an error or urgent data to read")
    if state == _SYN_SENT or (state == _LISTENING and events & select.POLLIN):
        raise passing(f"{name} has a connection that is not yet accepted")
    if state == _CLOSED and events & select.POLLRDHUP:  # it would come back as never connected
        raise passing(f"{name} has yet to close a connection that has ended")
    if each.type != _socket.SOCK_STREAM and events & select.POLLIN:
        is_listening = each.getsockopt(_socket.SOL_SOCKET, _socket.SO_ACCEPTCONN)
        has_ended = bool(events & select.POLLRDHUP)
        if not is_listening and not (each.family == _socket.AF_UNIX and _has_plain_messages(each, has_ended)):
            raise passing(f"{name} has datagrams to read")


def _has_plain_messages(each: _socket.socket, has_ended: bool) -> bool:
    """CRIU forgets who sent a message, and takes an empty one for the last."""
    offset = each.getsockopt(_socket.SOL_SOCKET, _SO_PEEK_OFF)
    each.setsockopt(_socket.SOL_SOCKET, _SO_PEEK_OFF, 0)
    try:
        while True:
            message, sender = each.recvfrom(1 << 16, _socket.MSG_PEEK | _socket.MSG_DONTWAIT)
            if not message or (sender and each.type == _socket.SOCK_DGRAM):
                return has_ended and not message
    except BlockingIOError:
        return unread(each.fileno()) > 0  # a second look passes over an empty message
    finally:
        each.setsockopt(_socket.SOL_SOCKET, _SO_PEEK_OFF, offset)


def _check_unowned() -> None:
    """An end that is closed with data unsent, or not yet accepted, is in no process. Listing them is slow."""
    for table, counts in (("tcp", "sockstat"), ("tcp6", "sockstat6")):
        if os.path.exists(f"/proc/net/{table}") and f"{table.upper()}: inuse 0" not in read(
            f"/proc/net/{counts}"
        ):
            for words in map(str.split, read(f"/proc/net/{table}").splitlines()[1:]):
                if words[9] == "0" and int(words[3], 16) not in (_FIN_WAIT2, _TIME_WAIT):
                    raise passing("A connection is not yet accepted, or was closed with data on its way")
