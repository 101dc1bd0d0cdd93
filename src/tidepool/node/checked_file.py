"""Small JSON files with a checksum. It is one more field, so older files and readers still work."""

from pathlib import Path
from typing import Any, TypeVar

import msgspec
from blake3 import blake3

from tidepool.durable import read_file, write_file

T = TypeVar("T")

_FIELD = "checksum"


def write_checked(path: Path, value: object, mode: int = 0o600) -> None:
    write_file(path, encode_checked(value), mode)


def read_checked(path: Path, kind: type[T]) -> T:
    """Raises `ValueError` if it is damaged."""
    return decode_checked(read_file(path), kind)


def encode_checked(value: object) -> bytes:
    """`value` must encode as an object. It is encoded only once, as it may have megabytes."""
    text = msgspec.json.encode(value)
    last = msgspec.json.encode({_FIELD: _checksum(text)})
    return last if text == b"{}" else b",".join((text[:-1], last[1:]))


def decode_checked(content: bytes, kind: type[T]) -> T:
    fields = msgspec.json.decode(content, type=dict[str, Any])
    if _FIELD in fields and fields.pop(_FIELD) != _checksum(msgspec.json.encode(fields)):
        raise ValueError("it does not match its checksum")
    return msgspec.convert(fields, kind, str_keys=True)


def _checksum(text: bytes) -> str:
    return blake3(text).hexdigest(16)
