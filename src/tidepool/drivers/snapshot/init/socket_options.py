"""The options that a job may set on its sockets, by level. `refusals.py` fails any other of these levels."""

import _socket
from functools import lru_cache

_SOCKET, _IP, _IPV6, _TCP, _UDP, _NETLINK = 1, 0, 41, 6, 17, 270
_GROUPS = tuple(range(42, 49))
_TO_RECEIVE = (49, 51, 53, 56, 58, 60, 66, 74, 77)  # what IPv6 tells of each packet

# Each can be read, and set again to what was read.
KEPT = {
    _SOCKET: (2, 5, 6, *range(9, 14), 15, 16, 18, 20, 21, 29, 34, 35, *range(40, 46), 47, 63, 64),
    _IP: (1, 2, 4, 6, 7, 8, *range(10, 14), 15, 18, 20, 21, 23, 24, 25, 32, 33, 34, 49, 50),
    _IPV6: (11, *range(16, 20), 23, 25, 26, 29, 33, *_TO_RECEIVE, 62, 67, 70, 72, 73, 76, 78),
    _TCP: (1, *range(3, 10), 16, 18, 23, 25, 36),
    _UDP: (1, 101, 102, 103, 104),
    _NETLINK: (3, 4, 5, 10, 11, 12),
}  # fmt: skip
# CRIU keeps these or needs them itself, or snapshots are declined while they last.
OTHERS = {
    _SOCKET: (1, 7, 8, 14, 25, 26, 27, 32, 33, 36, 62, 66, 67, 72),  # buffers, devices, filters and so on
    _IP: (3, 19, 22, *range(35, 42), *_GROUPS),  # what needs a capability, and multicast
    _IPV6: (20, 21, 75, *_GROUPS),
    _TCP: (12, *range(19, 23), 24, 29),  # QUICKACK, which wears off by itself, and repair
    _NETLINK: (1, 2),
}
# Hints for speed that depend on the host, or that the kernel changes. Setting one does nothing.
HINTS = {
    _SOCKET: (46, 49),  # BUSY_POLL, INCOMING_CPU
    _TCP: (2, 10, 13, 30),  # MAXSEG, WINDOW_CLAMP, CONGESTION, FASTOPEN_CONNECT
}


def changed(each: _socket.socket) -> "list[tuple[int, int, str]]":
    """Levels, options and values in hexadecimal. What a new socket refuses, only the kernel can have set."""
    kind, found = (each.family, each.type, each.proto), []
    for (level, option), usual in _of_a_new_socket(kind).items():
        if (value := _value(each, level, option)) is not None and value != usual:
            new = _socket.socket(*kind)
            try:
                new.setsockopt(level, option, value)
                found.append((level, option, value.hex()))
            except OSError:
                pass
            finally:
                new.close()
    return found


def put_back(each: _socket.socket, options: "list[tuple[int, int, str]]") -> None:
    wanted = {(_SOCKET, _socket.SO_REUSEPORT): "00000000"}  # which CRIU leaves on in a connection
    for (level, option), text in (
        wanted | {(level, option): text for level, option, text in options}
    ).items():
        if option in KEPT[level] and _value(each, level, option) != (value := bytes.fromhex(text)):
            each.setsockopt(level, option, value)


@lru_cache(None)
def _of_a_new_socket(kind: "tuple[int, int, int]") -> "dict[tuple[int, int], bytes]":
    new = _socket.socket(*kind)
    values = {(level, option): _value(new, level, option) for level in KEPT for option in KEPT[level]}
    new.close()
    return {name: value for name, value in values.items() if value is not None}


def _value(each: _socket.socket, level: int, option: int) -> "bytes | None":
    try:
        return each.getsockopt(level, option, 40)
    except OSError:  # it is of another kind of socket
        return None
