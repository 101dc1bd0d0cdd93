"""Errors that sockets have yet to report. Reading one clears it, so it is inferred, and caused anew."""

import _socket
import ctypes
import errno
import os
import select
import struct
import time
from contextlib import suppress

from tidepool.drivers.sandbox.init.seccomp import checked, libc
from tidepool.drivers.snapshot.init.borrowing import unread
from tidepool.drivers.snapshot.init.criu import Crashed
from tidepool.drivers.snapshot.init.job import read

_TCP, _REPAIR, _ZEROCOPY_RECEIVE, _INQ = _socket.IPPROTO_TCP, 19, 35, 36
_ATTACH_FILTER = 26
_FITS = 16384  # bytes, in a new connection's window
_ROUND_TRIP = slice(68, 72)  # in TCP_INFO


def pending(each: _socket.socket) -> int:
    """Of a socket that has one. 0 if it cannot be told."""
    if each.family == _socket.AF_UNIX and each.type != _socket.SOCK_DGRAM:  # its peer left bytes unread
        can_be_copied = each.type == _socket.SOCK_STREAM or not unread(each.fileno())
        return errno.ECONNRESET if can_be_copied else 0
    if each.family not in (_socket.AF_INET, _socket.AF_INET6):
        return 0
    if each.proto == _socket.IPPROTO_UDP:  # the sandbox has only its loopback
        return errno.ECONNREFUSED
    if _may_have_timed_out(each):  # see `take_and_renew`
        return 0
    if not any(each.getsockopt(_TCP, _socket.TCP_INFO, _ROUND_TRIP.stop)[_ROUND_TRIP]):  # it never connected
        return errno.ECONNREFUSED
    return errno.EPIPE if _has_had_its_end(each) else errno.ECONNRESET


def take_and_renew(each: _socket.socket) -> int:
    """0 unless its error may be a timeout, which only taking it tells. The loopback must be open."""
    if each.proto != _TCP or each.type != _socket.SOCK_STREAM or not _may_have_timed_out(each):
        return 0
    before, name = ahead(each), each.getsockname()
    if len(before) > min(_FITS, each.getsockopt(_socket.SOL_SOCKET, _socket.SO_RCVBUF) // 8):
        return 0
    reuses, error = (
        each.getsockopt(_socket.SOL_SOCKET, at) for at in (_socket.SO_REUSEADDR, _socket.SO_ERROR)
    )
    try:
        each.setsockopt(_TCP, _REPAIR, 1)  # so that it keeps its port, which may be a listener's
        with suppress(OSError):  # it has never lost one that it chose itself
            each.bind(name)
        each.setsockopt(_TCP, _REPAIR, 0)
        each.setsockopt(_socket.SOL_SOCKET, _socket.SO_REUSEADDR, reuses)
        bring_about(each, error, before)
    except OSError as failure:
        raise Crashed(f"the error of the job's socket taken out ({failure})") from None
    return error


def _may_have_timed_out(each: _socket.socket) -> bool:
    failed_tries = each.getsockopt(_TCP, _socket.TCP_INFO, 4)[2:]
    if not (any(failed_tries) or each.getsockopt(_TCP, _socket.TCP_USER_TIMEOUT)):
        return False
    names, counts = (line.split() for line in read("/proc/net/netstat").splitlines()[:2])
    return counts[names.index("TCPAbortOnTimeout")] != "0"


def ahead(each: _socket.socket) -> bytes:
    """What a TCP socket gives before its error. A peek that finds bytes leaves the error."""
    count = unread(each.fileno()) if each.proto == _TCP else 0
    return each.recv(count, _socket.MSG_PEEK | _socket.MSG_DONTWAIT) if count > 0 else b""


def bring_about(each: _socket.socket, error: int, before: bytes) -> None:
    if each.family == _socket.AF_UNIX:  # see engine/edits/resets.toml
        await_event(each, select.POLLERR)
        return
    other = _socket.socket(each.family, each.type)
    try:
        other.bind((each.getsockname()[0], 0))
        if each.proto == _TCP and error == errno.ECONNREFUSED:
            _be_refused(each, other)
        elif each.proto == _TCP:
            _break(each, other, error, before)
        else:
            peer = each.getpeername()
            each.connect(other.getsockname())
            other.close()
            each.send(b"")
        await_event(each, select.POLLERR)
        if each.proto != _TCP:
            each.connect(peer)
    finally:
        other.close()


def _has_had_its_end(each: _socket.socket) -> bool:
    """Whether its peer closed in good order first. Only this question leaves the error where it is."""
    if count := unread(each.fileno()):  # TCP_INQ counts the end as a byte
        was_on = each.getsockopt(_TCP, _INQ)
        each.setsockopt(_TCP, _INQ, 1)
        try:
            notes = each.recvmsg(1, 256, _socket.MSG_PEEK | _socket.MSG_DONTWAIT)[1]
        finally:
            each.setsockopt(_TCP, _INQ, was_on)
        return (_TCP, _INQ, struct.pack("i", count + 1)) in notes
    question, size = ctypes.create_string_buffer(16), ctypes.c_int(16)
    result = libc.getsockopt(each.fileno(), _TCP, _ZEROCOPY_RECEIVE, question, ctypes.byref(size))
    return bool(result and (ctypes.get_errno() == errno.EIO or checked(result)))


def _be_refused(each: _socket.socket, deaf: _socket.socket) -> None:
    checked(libc.connect(each.fileno(), bytes(16), 16))
    blocks = os.get_blocking(each.fileno())
    os.set_blocking(each.fileno(), False)
    each.connect_ex(deaf.getsockname())
    os.set_blocking(each.fileno(), blocks)


def _break(each: _socket.socket, listener: _socket.socket, error: int, before: bytes) -> None:
    listener.listen()
    checked(libc.connect(each.fileno(), bytes(16), 16))  # makes it as new
    each.connect_ex(listener.getsockname())
    await_event(listener, select.POLLIN)
    each.connect_ex(listener.getsockname())  # one that does not block learns that it is connected
    peer = _socket.socket(fileno=checked(libc.accept(listener.fileno(), None, None)))
    try:
        peer.setsockopt(_TCP, _socket.TCP_NODELAY, 1)
        peer.settimeout(10)
        peer.sendall(before)
        deadline = time.monotonic() + 10
        while unread(each.fileno()) < len(before):
            if time.monotonic() > deadline:
                raise OSError("a reset socket has no room for its unread bytes")
            time.sleep(0.001)
        if error == errno.ETIMEDOUT:
            _time_out(each, peer)
        elif error == errno.EPIPE:
            peer.shutdown(_socket.SHUT_WR)
            await_event(each, select.POLLRDHUP)
        peer.setsockopt(_socket.SOL_SOCKET, _socket.SO_LINGER, struct.pack("2i", 1, 0))
    finally:
        peer.close()


def _time_out(each: _socket.socket, peer: _socket.socket) -> None:
    drop = ctypes.c_long(6)  # a filter that returns 0
    peer.setsockopt(_socket.SOL_SOCKET, _ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop)))
    patience = each.getsockopt(_TCP, _socket.TCP_USER_TIMEOUT)
    each.setsockopt(_TCP, _socket.TCP_USER_TIMEOUT, 1)
    each.send(b".")
    await_event(each, select.POLLERR)
    each.setsockopt(_TCP, _socket.TCP_USER_TIMEOUT, patience)


def await_event(each: _socket.socket, event: int) -> None:
    poller = select.poll()
    poller.register(each.fileno(), event)
    if not any(events & event for _, events in poller.poll(10_000)):
        raise OSError("a socket's error could not be brought about again")
