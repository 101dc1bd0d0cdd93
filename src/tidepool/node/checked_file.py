"""Small JSON files with a checksum. It is one more field, so older files and readers still work."""

from pathlib import Path
from typing import Any, TypeVar

import msgspec
from blake3 import blake3

from tidepool.durable import write_file

T = TypeVar("T")

_FIELD = "checksum"


def write_checked(path: Path, value: object, mode: int = 0o600) -> None:
    fields = msgspec.to_builtins(value)
    write_file(path, msgspec.json.encode({**fields, _FIELD: _checksum(fields)}), mode)


def read_checked(path: Path, kind: type[T]) -> T:
    """Raises `ValueError` if it is damaged."""
    fields = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    if _FIELD in fields and fields.pop(_FIELD) != _checksum(fields):
        raise ValueError("it does not match its checksum")
    return msgspec.convert(fields, kind, str_keys=True)


def _checksum(fields: dict[str, Any]) -> str:
    return blake3(msgspec.json.encode(fields)).hexdigest(16)
