"""Errors that sockets have yet to report. Reading one clears it, so it is inferred, and caused anew."""

import _socket
import ctypes
import errno
import select
import struct

from tidepool.host.runtime.init.seccomp import libc
from tidepool.host.runtime.snapshot.init.borrowing import unread
from tidepool.host.runtime.snapshot.init.privileges import checked

_TCP, _ZEROCOPY_RECEIVE = _socket.IPPROTO_TCP, 35
_QUEUES_ERRORS = {_socket.AF_INET: [(0, 11)], _socket.AF_INET6: [(0, 11), (41, 25)]}
_TRIES_AND_ROUND_TRIP = struct.Struct("2xH64xI")  # in TCP_INFO


def pending(each: _socket.socket) -> int:
    """Of a socket that has one. 0 if it cannot be told."""
    if each.family == _socket.AF_UNIX and each.type != _socket.SOCK_DGRAM:  # its peer left bytes unread
        can_be_copied = each.type == _socket.SOCK_STREAM or not unread(each.fileno())
        return errno.ECONNRESET if can_be_copied else 0
    if each.family not in _QUEUES_ERRORS or any(each.getsockopt(*at) for at in _QUEUES_ERRORS[each.family]):
        return 0
    if each.proto == _socket.IPPROTO_UDP:  # the sandbox has only its loopback
        return errno.ECONNREFUSED
    info = each.getsockopt(_TCP, _socket.TCP_INFO, _TRIES_AND_ROUND_TRIP.size)
    failed_tries, round_trip = _TRIES_AND_ROUND_TRIP.unpack(info)
    if failed_tries or not round_trip or unread(each.fileno()):
        return 0
    return errno.EPIPE if _has_had_its_end(each) else errno.ECONNRESET


def bring_about(each: _socket.socket, error: int) -> None:
    if each.family == _socket.AF_UNIX:  # see engine/edits/resets.toml
        _await(each, select.POLLERR)
        return
    other = _socket.socket(each.family, each.type)
    try:
        other.bind((each.getsockname()[0], 0))
        if each.proto == _TCP:
            _reset(each, other, error == errno.EPIPE)
        else:
            peer = each.getpeername()
            each.connect(other.getsockname())
            other.close()
            each.send(b"")
        _await(each, select.POLLERR)
        if each.proto != _TCP:
            each.connect(peer)
    finally:
        other.close()


def _has_had_its_end(each: _socket.socket) -> bool:
    """Whether its peer closed in good order first. Only this question leaves the error where it is."""
    question, size = ctypes.create_string_buffer(16), ctypes.c_int(16)
    result = libc.getsockopt(each.fileno(), _TCP, _ZEROCOPY_RECEIVE, question, ctypes.byref(size))
    return bool(result and (ctypes.get_errno() == errno.EIO or checked(result)))


def _reset(each: _socket.socket, listener: _socket.socket, after_its_end: bool) -> None:
    listener.listen()
    checked(libc.connect(each.fileno(), bytes(16), 16))  # makes it as new
    each.connect_ex(listener.getsockname())
    _await(listener, select.POLLIN)
    each.connect_ex(listener.getsockname())  # one that does not block learns that it is connected
    peer = _socket.socket(fileno=checked(libc.accept(listener.fileno(), None, None)))
    try:
        if after_its_end:
            peer.shutdown(_socket.SHUT_WR)
            _await(each, select.POLLRDHUP)
        peer.setsockopt(_socket.SOL_SOCKET, _socket.SO_LINGER, struct.pack("2i", 1, 0))
    finally:
        peer.close()


def _await(each: _socket.socket, event: int) -> None:
    poller = select.poll()
    poller.register(each.fileno(), event)
    if not any(events & event for _, events in poller.poll(10_000)):
        raise OSError("a socket's error could not be brought about again")
