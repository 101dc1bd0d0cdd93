"""Drops the sandbox's packets, apart from CRIU's own, by a table of nftables."""

import _socket
import os
import struct

_NETFILTER, _NFTABLES, _INET = 12, 10, 1
_BEGIN, _END = 16, 17
_NEW_TABLE, _DELETE_TABLE, _NEW_CHAIN, _NEW_RULE = (_NFTABLES << 8 | kind for kind in (0, 2, 3, 6))
_REQUEST, _ANSWER, _CREATE = 1, 4, 0x400
_INPUT, _DROP, _ACCEPT, _MARK, _REGISTER = 1, 0, 1, 3, 1
CRIUS_MARK = 0xC114


class Loopback:
    def __init__(self) -> None:
        self._kernel: _socket.socket | None = None  # kept, as closing it waits for the table to be freed
        self._is_held = False

    def hold(self) -> None:
        chain = _fields(at1="hold", at3="in", at4=_fields(at1=_INPUT, at2=0), at5=_DROP, at7="filter")
        steps = {
            "meta": _fields(at1=_REGISTER, at2=_MARK),
            "cmp": _fields(at1=_REGISTER, at2=0, at3=_fields(at1=struct.pack("I", CRIUS_MARK))),
            "immediate": _fields(at1=0, at2=_fields(at2=_fields(at1=_ACCEPT))),
        }
        rule = b"".join(_fields(at1=_fields(at1=name, at2=step)) for name, step in steps.items())
        self._send(
            _message(_NEW_TABLE, _fields(at1="hold"), _ANSWER | _CREATE),
            _message(_NEW_CHAIN, chain, _ANSWER | _CREATE),
            _message(_NEW_RULE, _fields(at1="hold", at2="in", at4=rule), _ANSWER | _CREATE),
        )
        self._is_held = True

    def release(self) -> None:
        if self._is_held:
            self._send(_message(_DELETE_TABLE, _fields(at1="hold"), _ANSWER))
            self._is_held = False

    def _send(self, *messages: bytes) -> None:
        self._kernel = self._kernel or _socket.socket(_socket.AF_NETLINK, _socket.SOCK_RAW, _NETFILTER)
        self._kernel.send(b"".join([_message(_BEGIN), *messages, _message(_END)]))
        for _ in messages:
            if error := -struct.unpack_from("i", self._kernel.recv(4096), 16)[0]:
                self._kernel = None
                raise OSError(error, f"nftables cannot hold the job's packets: {os.strerror(error)}")


def _message(kind: int, fields: bytes = b"", flags: int = 0) -> bytes:
    body = struct.pack(">BxH", *((_INET, 0) if fields else (0, _NFTABLES))) + fields
    return struct.pack("IHH8x", len(body) + 16, kind, _REQUEST | flags) + body


def _fields(**numbered: "int | str | bytes") -> bytes:
    """Netlink's attributes. `at3` is that of type 3."""
    packed = b""
    for name, value in numbered.items():
        if isinstance(value, int):
            value = struct.pack(">I", value)
        elif isinstance(value, str):
            value = value.encode() + b"\0"
        packed += struct.pack("HH", len(value) + 4, int(name[2:])) + value + bytes(-len(value) % 4)
    return packed
