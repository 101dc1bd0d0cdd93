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
    fields = msgspec.to_builtins(value)
    return msgspec.json.encode({**fields, _FIELD: _checksum(fields)})


def decode_checked(content: bytes, kind: type[T]) -> T:
    fields = msgspec.json.decode(content, type=dict[str, Any])
    if _FIELD in fields and fields.pop(_FIELD) != _checksum(fields):
        raise ValueError("it does not match its checksum")
    return msgspec.convert(fields, kind, str_keys=True)


def _checksum(fields: dict[str, Any]) -> str:
    return blake3(msgspec.json.encode(fields)).hexdigest(16)
