"""What a UDP socket queues under IP_RECVERR. Nothing peeks at that, so it is read out and made anew."""

import _socket
import errno
import select
import struct
from contextlib import suppress

from tidepool.drivers.snapshot.init.criu import Crashed
from tidepool.drivers.snapshot.init.loopback import CRIUS_MARK
from tidepool.drivers.snapshot.init.socket_errors import await_event

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    # Whether the next call fails too, and each error with its datagram's host, port and bytes in hexadecimal.
    Queue = tuple[bool, list[tuple[int, str, int, str]]]

_OPTIONS = {_socket.AF_INET: [(0, 11)], _socket.AF_INET6: [(0, 11), (41, 25)]}
_UDP, _ICMP6, _MEMORY = _socket.IPPROTO_UDP, 58, 55


def is_kept_by(each: _socket.socket) -> bool:
    return each.proto == _UDP and any(each.getsockopt(*at) for at in _OPTIONS[each.family])


def copy(each: _socket.socket) -> "Queue":
    errors = []
    try:
        is_pending = bool(each.getsockopt(_socket.SOL_SOCKET, _socket.SO_ERROR))
        with suppress(BlockingIOError):
            while True:
                content, notes, _, to = each.recvmsg(1 << 16, 1024, _socket.MSG_ERRQUEUE)
                (error,) = (note[2][0] for note in notes if note[:2] in _OPTIONS[each.family])
                host, port, *_ = to or each.getsockname()
                errors.append((error, host, port, content.hex()))
        put_back(each, queue := (is_pending, errors))
    except (OSError, ValueError) as failure:
        raise Crashed(f"the errors of the job's socket taken out ({failure})") from None
    return queue


def put_back(each: _socket.socket, queue: "Queue") -> None:
    is_pending, errors = queue
    for error, host, port, content in errors:
        before = _memory(each)
        if error == errno.EMSGSIZE:
            each.getsockopt(_socket.SOL_SOCKET, _socket.SO_ERROR)  # which would fail the call first
            with suppress(OSError):
                each.sendto(bytes(65535), (host, port or 1))
        else:
            _refuse(each, host, port, bytes.fromhex(content))
        if not any(_memory(each) != before or select.select([], [], [], 0.01)[0] for _ in range(1000)):
            raise OSError("a socket's error could not be brought about again")
    if is_pending and not errors:  # it came while the option was off
        options = {at: each.getsockopt(*at) for at in _OPTIONS[each.family]}
        for at in options:
            each.setsockopt(*at, 0)
        host, port, *_ = each.getpeername()
        _refuse(each, host, port, b"")
        await_event(each, select.POLLERR)
        for at, value in options.items():
            each.setsockopt(*at, value)
    if not is_pending:
        each.getsockopt(_socket.SOL_SOCKET, _socket.SO_ERROR)


def _memory(each: _socket.socket) -> bytes:
    return each.getsockopt(_socket.SOL_SOCKET, _MEMORY, 4)


def _refuse(each: _socket.socket, host: str, port: int, content: bytes) -> None:
    """Says on the sandbox's loopback that nobody had that port. By now somebody may."""
    host, (own, own_port, *_) = host.removeprefix("::ffff:"), each.getsockname()
    own = host if own in ("0.0.0.0", "::") else own.removeprefix("::ffff:")
    family = _socket.AF_INET6 if ":" in host else _socket.AF_INET
    ends, size = _socket.inet_pton(family, own) + _socket.inet_pton(family, host), 8 + len(content)
    rest = ends + struct.pack(">3H2x", own_port, port, size) + content
    if family == _socket.AF_INET6:
        message = struct.pack(">2B6xB3xH2B", 1, 4, 0x60, size, _UDP, 64) + rest
    else:
        message = struct.pack(">2B6xBxH4x2B2x", 3, 3, 0x45, 20 + size, 64, _UDP) + rest
        checksum = -int.from_bytes(message + bytes(len(message) % 2), "big") % 0xFFFF
        message = message[:2] + checksum.to_bytes(2, "big") + message[4:]
    raw = _socket.socket(family, _socket.SOCK_RAW, _ICMP6 if ":" in host else _socket.IPPROTO_ICMP)
    try:
        raw.setsockopt(_socket.SOL_SOCKET, _socket.SO_MARK, CRIUS_MARK)
        raw.sendto(message, (own, 0))
    finally:
        raw.close()
