"""A second reader of a broker's vault, written from docs/formats/vault.md. The broker may be running."""

import re
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import zstandard
from blake3 import blake3

from drills.record import Json

_HEADER = struct.Struct("<I32sQ32s")
_RECORD = re.compile(rb"(?=\xf7TPb(....)(....))", re.DOTALL)
_FRAME_BYTES = 12


class Blob(NamedTuple):
    content: bytes
    before: tuple[int, str]  # the head that a segment of output extends


def vault_of(broker_dir: str) -> Path:
    return Path(broker_dir, "data/vault/users")


def shelf_of(broker_dir: str, view: Json) -> Path:
    return vault_of(broker_dir) / str(view["user"]) / "jobs" / str(view["id"])


def files_of(shelf: Path) -> list[Path]:
    """The pack and the larger blobs, without what is half written or set aside."""
    with suppress(FileNotFoundError):
        return sorted(file for file in shelf.iterdir() if "." not in file.name)
    return []


def sound_blobs(shelf: Path) -> dict[str, Blob]:
    found = {}
    for file in files_of(shelf):
        with suppress(FileNotFoundError):
            whole = file.read_bytes()
            for blob in _records(whole) if file.name == "pack" else [whole]:
                name = blake3(blob[: _HEADER.size]).hexdigest()
                if file.name in (name, "pack") and (verified := _verified(blob)):
                    found[name] = verified
    return found


def reached_from(view: Json, blobs: dict[str, Blob]) -> set[str]:
    """The names that a job's committed output and results lead to. One that is missing ends its chain."""
    names = set()
    for length, name in view["output"]:
        while length:
            names.add(name)
            length, name = blobs[name].before if name in blobs else (0, "")
    if view["results"]:
        names.add(name := view["results"]["digest"])
        if name in blobs:
            manifest = msgspec.msgpack.decode(blobs[name].content)
            names |= {part for part, _ in (*manifest["index"], *manifest["data"])}
    return names


def _records(pack: bytes) -> Iterator[bytes]:
    for record in _RECORD.finditer(pack):
        length, checksum = (int.from_bytes(field, "little") for field in record.groups())
        start = record.start() + _FRAME_BYTES
        if zlib.crc32(blob := pack[start : start + length]) == checksum:
            yield blob


def _verified(blob: bytes) -> Blob | None:
    with suppress(struct.error, zstandard.ZstdError):
        length, digest, length_before, name_before = _HEADER.unpack_from(blob)
        content = zstandard.ZstdDecompressor().decompressobj().decompress(blob[_HEADER.size :])
        if (len(content), blake3(content).digest()) == (length, digest):
            return Blob(content, (length_before, name_before.hex()))
    return None
