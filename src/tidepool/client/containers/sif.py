"""Apptainer's and Singularity's files: a header, a table of objects, and among those a squashfs."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from struct import Struct
from struct import error as StructError
from typing import BinaryIO, NamedTuple

import msgspec

from tidepool.client.containers import tools
from tidepool.client.containers.room import Room
from tidepool.client.containers.tools import Image, Settings
from tidepool.model.errors import Code, TidepoolError

_HEADER = Struct("<32x10s3x3s40x2q")  # the magic, the architecture, and the table's length and offset
_OBJECT = Struct("<i?12x2q40x128s2i376x")
_MAGIC = b"SIF_MAGIC\0"
_ARCHITECTURES = {b"01\0": "386", b"02\0": "amd64", b"03\0": "arm", b"04\0": "arm64", b"06\0": "ppc64le"}
_PARTITION, _SQUASHFS, _PRIMARY = 0x4004, 1, 2
_MOST_OBJECTS, _MOST_SETTINGS_BYTES = 4096, 1 << 20


class _Object(NamedTuple):
    kind: int
    is_used: bool
    offset: int
    size: int
    name: bytes
    file_system: int  # of a partition, as is the next
    role: int


def is_sif(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(32 + len(_MAGIC))[32:] == _MAGIC


def image_in(path: Path, architecture: str) -> Image:
    return Image(tools.hash_of(path), partial(_unpack, path, architecture))


def _unpack(path: Path, architecture: str, root: Path) -> list[str]:
    try:
        with path.open("rb") as file:
            offset, variables = _read(file, architecture)
    except (StructError, ValueError, OSError) as error:
        raise TidepoolError(Code.INVALID, f"The container {str(path)!r} is damaged: {error}.") from None
    tools.require("unsquashfs")
    options = ("-no-xattrs", "-no-progress", "-quiet", "-offset", str(offset), "-dest", root.name)
    room = Room(root.parent)
    tools.run("unsquashfs", *options, str(path), room=room, harmless=b"not superuser")  # a device
    return variables


def _read(file: BinaryIO, architecture: str) -> tuple[int, list[str]]:
    """Where its root is, and the variables of any image that it was made from. The rest are scripts in it."""
    _, built_for, count, table = _HEADER.unpack(file.read(_HEADER.size))
    tools.require_architecture(_ARCHITECTURES.get(built_for, ""), architecture)
    file.seek(table)
    objects = list(_objects(file, min(count, _MOST_OBJECTS)))
    settings = Settings()
    for each in objects:
        if each.name.rstrip(b"\0") == b"oci-config.json" and 0 < each.size <= _MOST_SETTINGS_BYTES:
            file.seek(each.offset)
            settings = msgspec.json.decode(file.read(each.size), type=Settings)
    partitions = [each for each in objects if each.kind == _PARTITION]
    if [(each.file_system, each.role) for each in partitions] == [(_SQUASHFS, _PRIMARY)]:
        return partitions[0].offset, settings.env or []
    raise TidepoolError(
        Code.INVALID,
        "The SIF file does not hold just one plain squashfs: it may be encrypted, or have an overlay or OCI "
        "layers. Unpack it with `apptainer build --sandbox DIR FILE`, and name that folder.",
    )


def _objects(file: BinaryIO, count: int) -> Iterator[_Object]:
    for _ in range(count):
        if (each := _Object(*_OBJECT.unpack(file.read(_OBJECT.size)))).is_used:
            yield each
