"""Sends that CRIU cannot copy, and that a restore makes again: urgent bytes, and half a datagram."""

import _socket
import fcntl
import select

from tidepool.drivers.snapshot.init.borrowing import unread
from tidepool.drivers.snapshot.init.criu import Crashed
from tidepool.drivers.snapshot.init.datagrams import SO_PEEK_OFF
from tidepool.drivers.snapshot.init.socket_errors import await_event

_SOCKET, _UDP, _CORK, _SEGMENT = _socket.SOL_SOCKET, _socket.IPPROTO_UDP, 1, 103
_SIOCOUTQ, _ALL_PACKETS = 0x5411, 3
SET_OWNER, GET_OWNER = 15, 16
_PEEK = _socket.MSG_PEEK | _socket.MSG_DONTWAIT
_WHOLE = 60_000  # bytes that the loopback does not split


def unsent(each: _socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(each.fileno(), _SIOCOUTQ, bytes(4)), "little")


def from_the_mark(each: _socket.socket) -> int:
    """How many unread bytes CRIU's copy leaves out. The first is the urgent one."""
    if each.getsockopt(_SOCKET, _socket.SO_OOBINLINE):
        return 0
    each.setsockopt(_SOCKET, _socket.SO_OOBINLINE, 1)
    in_all = unread(each.fileno())
    each.setsockopt(_SOCKET, _socket.SO_OOBINLINE, 0)
    return in_all - unread(each.fileno())


def copy_urgent(each: _socket.socket, is_unread: bool) -> "tuple[str, str] | None":
    """The byte if it is unread, and those after it. None if they cannot be had."""
    count, after = from_the_mark(each) - 1, b""
    if count < 0:
        return None
    try:
        byte = each.recv(1, _PEEK | _socket.MSG_OOB) if is_unread else b""
        if count:
            each.setsockopt(_SOCKET, SO_PEEK_OFF, unread(each.fileno()) + 1)  # from Linux 6.9
            try:
                after = each.recv(count, _PEEK)
            finally:
                each.setsockopt(_SOCKET, SO_PEEK_OFF, -1)
    except OSError:
        return None
    return (byte.hex(), after.hex()) if len(after) == count else None


def send_urgent(each: _socket.socket, peer: _socket.socket, byte: str, after: str) -> None:
    owner = fcntl.fcntl(each.fileno(), GET_OWNER, bytes(8))
    fcntl.fcntl(each.fileno(), fcntl.F_SETOWN, 0)  # it has had its SIGURG
    peer.send(bytes.fromhex(byte) or b".", _socket.MSG_OOB | _socket.MSG_DONTWAIT)
    await_event(each, select.POLLPRI)
    fcntl.fcntl(each.fileno(), SET_OWNER, owner)
    if not byte:
        each.recv(1, _socket.MSG_OOB)
    if peer.send(bytes.fromhex(after), _socket.MSG_DONTWAIT) < len(after) // 2:
        raise OSError("a socket has no room for what follows an urgent byte")


def can_copy_half(each: _socket.socket) -> bool:
    return unsent(each) < _WHOLE and not each.getsockopt(_UDP, _SEGMENT)


def copy_half(each: _socket.socket) -> "tuple[str, int, str]":
    """Its host, port and bytes. No call reads them, so it is sent to the held loopback, and overheard."""
    tap = _socket.socket(_socket.AF_PACKET, _socket.SOCK_DGRAM)
    try:
        tap.settimeout(10)
        tap.bind(("lo", _ALL_PACKETS))
        cork = each.getsockopt(_UDP, _CORK)
        try:
            each.setsockopt(_UDP, _CORK, 0)
            while not (half := _parse(tap.recv(1 << 16), each)):
                pass
            each.setsockopt(_UDP, _CORK, cork)
            send_half(each, *half)
        except OSError as error:
            raise Crashed(f"half of the job's datagram taken out ({error})") from None
        return half
    finally:
        tap.close()


def send_half(each: _socket.socket, host: str, port: int, content: str) -> None:
    each.sendto(bytes.fromhex(content), _socket.MSG_MORE | _socket.MSG_DONTWAIT, (host, port))


def _parse(packet: bytes, sender: _socket.socket) -> "tuple[str, int, str] | None":
    if packet[0] >> 4 == 6:
        protocol, host, rest = packet[6], _socket.inet_ntop(_socket.AF_INET6, packet[24:40]), packet[40:]
    else:
        protocol, rest = packet[9], packet[packet[0] % 16 * 4 :]
        host = "::ffff:" * (sender.family == _socket.AF_INET6) + _socket.inet_ntoa(packet[16:20])
    return (host, int.from_bytes(rest[2:4], "big"), rest[8:].hex()) if protocol == _UDP else None
