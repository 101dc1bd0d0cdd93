"""Sockets: which kinds are saved, what their queues may hold, and keeping both ends of TCP at one instant."""

import _socket
import fcntl
import os
import select

from tidepool.drivers.snapshot.init import datagrams, error_queues, socket_errors, socket_options, unfinished
from tidepool.drivers.snapshot.init.borrowing import BorrowedSockets, unread
from tidepool.drivers.snapshot.init.job import Job, read, write
from tidepool.drivers.snapshot.init.loopback import Loopback
from tidepool.drivers.snapshot.init.nameless import DELETED, TOPS, nearest_folder, note_times, put_times_back
from tidepool.drivers.snapshot.init.part import Part, lasting, passing

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from typing import Any

_TCP, _UDP = _socket.IPPROTO_TCP, _socket.IPPROTO_UDP
_KINDS = {
    *((family, protocol) for family in (_socket.AF_INET, _socket.AF_INET6) for protocol in (_TCP, _UDP)),
    *((_socket.AF_UNIX, 0), (_socket.AF_NETLINK, _socket.NETLINK_ROUTE)),
}
_ESTABLISHED, _SYN_SENT, _FIN_WAIT2, _TIME_WAIT, _CLOSED, _LISTENING = 1, 2, 5, 6, 7, 10
_TCP_REPAIR, _SIOCUNIXFILE = 19, 0x89E0
_BUFFERS = ("/proc/sys/net/ipv4/tcp_rmem", "/proc/sys/net/ipv4/tcp_wmem")
_ROOM = 1 << 28
_GROUPS_OF_ALL = {"010000E0", *(f"ff0{scope}{1:028x}" for scope in (1, 2))}


class Network(Part):
    name = "network"

    def __init__(self) -> None:
        self._loopback = Loopback()
        self._folders: set[str] = set()  # in which CRIU will bind a name again
        self._is_connected = False
        self._queues: dict[str, datagrams.Queue] = {}
        self._pairs: list[tuple[int, int, list[str]]] = []  # a socket, its peer, and its messages
        self._gone: set[str] = set()  # deleted folders in which a relative name was bound
        self._have_empty: set[int] = set()  # the sockets in whose queues an empty message has been seen
        self._options: list[list[tuple[int, int, str]]] = []
        self._owners: list[tuple[int, str]] = []  # those that are single threads
        self._errors: list[tuple[int, int, str]] = []
        self._error_queues: list[tuple[int, error_queues.Queue]] = []
        self._urgent: list[tuple[int, int, str, str]] = []  # a socket, its peer, and `copy_urgent`'s
        self._halves: list[tuple[int, str, int, str]] = []
        self._empty = datagrams.EmptyMessages()
        self._usual_buffers: dict[str, str] = {}

    def check(self, job: Job) -> None:
        with BorrowedSockets(job) as sockets:
            self._check(job, sockets)

    def _check(self, job: Job, sockets: "list[tuple[str, _socket.socket]]") -> None:
        self._folders, self._gone, self._queues, self._pairs = set(), set(), {}, []
        failed = [at for at, (_, each) in enumerate(sockets) if _events(each) & select.POLLERR]
        taken = {at: socket_errors.take_and_renew(sockets[at][1]) for at in failed}
        self._is_connected = any(_has_a_peer(each) for _, each in sockets)
        halves = [
            at for at, (_, each) in enumerate(sockets) if each.proto == _UDP and unfinished.unsent(each)
        ]
        if self._is_connected or halves:  # or a late packet could leave one end after the other was saved
            self._loopback.hold()
        _check_unowned()
        _check_passed_files(job)
        if any(each.proto == _UDP for _, each in sockets):
            _check_groups()
        self._urgent = []
        for at, (name, each) in enumerate(sockets):
            _check_kind(name, each)
            _known_error(name, each, taken.get(at, 0))
            if not self._can_keep_messages(job, each, _check_queue(name, each), sockets):
                raise passing(f"{name} has datagrams to read")
            if urgent := _copy_urgent(name, each, sockets):
                self._urgent.append((at, *urgent))
            if each.family == _socket.AF_UNIX and isinstance(bound := each.getsockname(), str) and bound:
                file = fcntl.ioctl(each.fileno(), _SIOCUNIXFILE)
                self._folders.add(nearest_folder(path := os.readlink(f"/proc/self/fd/{file}")))
                os.close(file)
                folder = path
                while bound[0] != "/" and not os.path.lexists(folder := os.path.dirname(folder)):
                    self._gone.add(folder)
                if bound[0] == "/" and not path.endswith(DELETED) and os.path.realpath(bound) != path:
                    raise lasting(f"{name} has a socket that was moved from {bound}")
        self._options = [socket_options.changed(each) for _, each in sockets]
        owners = (fcntl.fcntl(each.fileno(), unfinished.GET_OWNER, bytes(8)) for _, each in sockets)
        self._owners = [
            (at, owner.hex()) for at, owner in enumerate(owners) if any(owner) and not any(owner[:4])
        ]
        self._errors = [
            (at, _known_error(name, each, taken.get(at, 0)), socket_errors.ahead(each).hex())
            for at, (name, each) in enumerate(sockets)
            if _events(each) & select.POLLERR and not error_queues.is_kept_by(each)
        ]
        self._halves = [(at, *unfinished.copy_half(sockets[at][1])) for at in halves]
        self._error_queues = [
            (at, error_queues.copy(each))
            for at, (_, each) in enumerate(sockets)
            if _events(each) & select.POLLERR and error_queues.is_kept_by(each)
        ]

    def _can_keep_messages(
        self, job: Job, each: _socket.socket, events: int, sockets: "list[tuple[str, _socket.socket]]"
    ) -> bool:
        inode, has_ended = os.fstat(each.fileno()).st_ino, events & select.POLLRDHUP
        if not events & select.POLLIN:
            self._have_empty.discard(inode)
            return True
        if each.family != _socket.AF_UNIX:
            return False
        # After the last byte, the end of a connection reads just as an empty message does.
        left = unread(each.fileno()) if has_ended and each.type == _socket.SOCK_SEQPACKET else None
        if left == 0 or (first := datagrams.first(each)) is None:
            self._have_empty.discard(inode)
            return True
        seen, senders = list(datagrams.peek(each)), _senders(sockets)
        are_plain = all(not has_more and (name in senders or name[:1] in "\0") for _, has_more, name in seen)
        if are_plain and datagrams.is_open_to_all(each) and not has_ended:
            self._queues[datagrams.name_of(each.getsockname())] = datagrams.copy_queue(each, senders)
            return True
        sizes = [len(content) for content, _, _ in seen]
        is_first_sight = inode not in self._have_empty
        if not (first and (all(sizes) or sum(sizes) == left)):
            self._have_empty.add(inode)
        if inode in self._have_empty and _can_only_shrink(each, bool(has_ended)):
            if is_first_sight:
                self._empty.count(each, first, sizes, left)
            return self._empty.tell_engine(job, each, first, left)
        if inode in self._have_empty and not has_ended and self._copy_pair(each, seen, sockets):
            return True
        return inode not in self._have_empty and not (
            each.type == _socket.SOCK_DGRAM and any(name for _, _, name in seen)
        )

    def _copy_pair(
        self,
        each: _socket.socket,
        seen: "list[tuple[bytes, bool, str]]",
        sockets: "list[tuple[str, _socket.socket]]",
    ) -> bool:
        """Reads its messages out, if its peer is sure to be able to send them again."""
        inodes = [os.fstat(other.fileno()).st_ino for _, other in sockets]
        own = os.fstat(each.fileno()).st_ino
        if (other := datagrams.peer_that_can_send(own)) not in inodes:
            return False
        peer = sockets[inodes.index(other)][1]
        if (
            any(has_more or name != datagrams.name_of(peer.getsockname()) for _, has_more, name in seen)
            or (_events(peer) | _events(each)) & select.POLLERR
            or each.getsockopt(_socket.SOL_SOCKET, _socket.SO_PASSCRED)
            or _peeks_from_an_offset(each)
            or unfinished.unsent(peer) >= peer.getsockopt(_socket.SOL_SOCKET, _socket.SO_SNDBUF)
        ):
            return False
        self._pairs.append((inodes.index(own), inodes.index(other), datagrams.copy_through(each, peer)))
        return True

    def save(self, job: Job) -> "dict[str, object]":
        self._loopback.release()
        return {
            "is_connected": self._is_connected,
            "times": note_times(self._folders),
            "queues": self._queues,
            "pairs": self._pairs,
            "gone": sorted(self._gone),
            "options": self._options,
            "owners": self._owners,
            "errors": self._errors,
            "urgent": self._urgent,
            "halves": self._halves,
            "error_queues": self._error_queues,
        }

    def release(self) -> None:
        self._empty.release()
        self._loopback.release()

    def prepare(self, image: str, record: "dict[str, Any]") -> None:
        self._is_connected = bool(record["is_connected"])
        for folder in record.get("gone", ()):
            if not os.path.realpath(folder).startswith(TOPS):
                raise PermissionError(f"{folder} is not the job's")
            os.mkdir(folder)

    def restoring(self) -> None:
        if self._is_connected:  # or the end that is restored first would be reset
            self._loopback.hold()
            self._usual_buffers = {path: read(path) for path in _BUFFERS}
            for path in _BUFFERS:
                write(path, f"4096 {_ROOM} {_ROOM}")

    def restore(self, job: Job, record: "dict[str, Any]") -> None:
        for folder in reversed(record.get("gone", ())):
            os.rmdir(folder)
        put_times_back(record["times"])
        self._loopback.release()
        with BorrowedSockets(job) as sockets:
            _put_back(sockets, record)
        for path, usual in self._usual_buffers.items():
            write(path, usual)


def _put_back(sockets: "list[tuple[str, _socket.socket]]", record: "dict[str, Any]") -> None:
    senders = _senders(sockets)
    for name, queue in record["queues"].items():
        datagrams.drain(senders[name])
        datagrams.fill(senders[name], queue, senders)
    for at, peer, messages in record.get("pairs", ()):
        datagrams.drain(sockets[at][1])
        datagrams.send_all(sockets[peer][1], messages)
    for (name, each), options in zip(sockets, record["options"], strict=True):
        _check_kind(name, each)
        socket_options.put_back(each, options)
        if _state(each) == _ESTABLISHED:  # leaving repair asks for the peer's window, which was dropped
            reuses = each.getsockopt(_socket.SOL_SOCKET, _socket.SO_REUSEADDR)
            each.setsockopt(_TCP, _TCP_REPAIR, 1)
            each.setsockopt(_TCP, _TCP_REPAIR, 0)
            each.setsockopt(_socket.SOL_SOCKET, _socket.SO_REUSEADDR, reuses)
    for at, peer, byte, after in record.get("urgent", ()):
        unfinished.send_urgent(sockets[at][1], sockets[peer][1], byte, after)
    for at, host, port, content in record.get("halves", ()):
        unfinished.send_half(sockets[at][1], host, port, content)
    for at, owner in record.get("owners", ()):
        fcntl.fcntl(sockets[at][1].fileno(), unfinished.SET_OWNER, bytes.fromhex(owner))
    for at, errors in record.get("error_queues", ()):
        error_queues.put_back(sockets[at][1], errors)
    for at, error, *before in record.get("errors", ()):
        socket_errors.bring_about(sockets[at][1], error, bytes.fromhex("".join(before)))


def _state(each: _socket.socket) -> int:
    """0 unless it is TCP."""
    return (
        each.getsockopt(_TCP, _socket.TCP_INFO, 1)[0]
        if (each.type, each.proto) == (_socket.SOCK_STREAM, _TCP)
        else 0
    )


def _has_a_peer(each: _socket.socket) -> bool:
    """CRIU connects one that has ended again, and then ends it."""
    state = _state(each)
    return bool(_events(each) & select.POLLRDHUP) if state == _CLOSED else state not in (0, _LISTENING)


def _check_kind(name: str, each: _socket.socket) -> None:
    is_raw = each.type == _socket.SOCK_RAW and each.family != _socket.AF_NETLINK
    if is_raw or (each.family, each.proto) not in _KINDS:
        raise lasting(f"{name} has a socket of family {each.family} and protocol {each.proto}")


def _events(each: _socket.socket) -> int:
    poller = select.poll()
    poller.register(each.fileno(), select.POLLIN | select.POLLPRI | select.POLLRDHUP)
    return sum(events for _, events in poller.poll(0))


def _known_error(name: str, each: _socket.socket, taken: int) -> int:
    if not _events(each) & select.POLLERR:
        return 0
    if error := taken or socket_errors.pending(each):
        return error
    raise passing(f"{name} has a socket with an error or urgent data to read")


def _check_queue(name: str, each: _socket.socket) -> int:
    """Returns what `poll` says of a socket that has messages, and not a stream."""
    events, state = _events(each), _state(each)
    if (
        each.proto == _UDP
        and unfinished.unsent(each)
        and (events & select.POLLERR or not unfinished.can_copy_half(each))
    ):
        raise passing(f"{name} has sent only a part of a datagram")
    is_listening = each.getsockopt(_socket.SOL_SOCKET, _socket.SO_ACCEPTCONN)
    if state == _SYN_SENT or (is_listening and events & select.POLLIN):
        raise passing(f"{name} has a connection that is not yet accepted")
    if state and _peeks_from_an_offset(each):  # from which CRIU would copy its queue
        raise lasting(f"{name} has set SO_PEEK_OFF on a TCP socket")
    return 0 if each.type == _socket.SOCK_STREAM or is_listening else events


def _ends(each: _socket.socket) -> "list[tuple[str, int]]":
    return [
        (host.removeprefix("::ffff:"), port) for host, port, *_ in (each.getsockname(), each.getpeername())
    ]


def _copy_urgent(
    name: str, each: _socket.socket, sockets: "list[tuple[str, _socket.socket]]"
) -> "tuple[int, str, str] | None":
    is_unread = bool(_events(each) & select.POLLPRI)
    beyond = _state(each) not in (0, _LISTENING) and unfinished.from_the_mark(each)
    if not (is_unread or beyond):
        return None
    ends = [_state(it) == _ESTABLISHED and _ends(it) for _, it in sockets]
    if _state(each) == _ESTABLISHED and (wanted := _ends(each)[::-1]) in ends:
        peer = ends.index(wanted)
        copy = unfinished.copy_urgent(each, is_unread)
        if copy and not unfinished.unsent(sockets[peer][1]):
            return peer, *copy
    if not is_unread and beyond + unread(each.fileno()) <= 1 and _state(each) != _ESTABLISHED:
        return None  # a bare mark on a connection that is ending
    raise passing(f"{name} has a socket with an error or urgent data to read")


def _can_only_shrink(each: _socket.socket, has_ended: bool) -> bool:
    """Whether its queue can, and holds nothing but bytes from one sender."""
    if _peeks_from_an_offset(each) or each.getsockopt(_socket.SOL_SOCKET, _socket.SO_PASSCRED):
        return False
    if each.type == _socket.SOCK_SEQPACKET:
        return has_ended
    return not each.getsockname() and (
        has_ended or not datagrams.peer_that_can_send(os.fstat(each.fileno()).st_ino)
    )


def _peeks_from_an_offset(each: _socket.socket) -> bool:
    try:
        return each.getsockopt(_socket.SOL_SOCKET, datagrams.SO_PEEK_OFF) >= 0
    except OSError:  # before Linux 6.9
        return False


def _senders(sockets: "list[tuple[str, _socket.socket]]") -> "dict[str, _socket.socket]":
    own = (each for _, each in sockets if (each.family, each.type) == (_socket.AF_UNIX, _socket.SOCK_DGRAM))
    return {name: each for each in own if (name := datagrams.name_of(each.getsockname()))}


def _check_passed_files(job: Job) -> None:
    """A descriptor on its way through a socket is in no process, and so would pass every other guard."""
    for process in job.processes:
        for each in process.descriptors:
            if each.target.startswith("socket:") and "scm_fds" in each.info and int(each.info["scm_fds"]):
                raise passing(f"{process.name} has descriptors to receive")


def _check_groups() -> None:
    for table in filter(os.path.exists, ("/proc/net/igmp", "/proc/net/igmp6")):
        for line in read(table).splitlines():
            group = line.split()[2] if table.endswith("6") else line.split()[0] * line.startswith("\t")
            if group and group not in _GROUPS_OF_ALL:
                raise lasting("The job has joined a multicast group")


def _check_unowned() -> None:
    """An end that is closed with data unsent, or not yet accepted, is in no process. Listing them is slow."""
    for table, counts in (("tcp", "sockstat"), ("tcp6", "sockstat6")):
        if os.path.exists(f"/proc/net/{table}") and f"{table.upper()}: inuse 0" not in read(
            f"/proc/net/{counts}"
        ):
            for words in map(str.split, read(f"/proc/net/{table}").splitlines()[1:]):
                if words[9] == "0" and int(words[3], 16) not in (_FIN_WAIT2, _TIME_WAIT):
                    raise passing("A connection is not yet accepted, or was closed with data on its way")
