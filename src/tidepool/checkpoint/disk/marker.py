"""The store's format version. One flipped bit in `format` could pass for a later version.

So `format.again` has the same line twice over. Every later version must write it too.
"""

import re
from collections.abc import Callable
from pathlib import Path

from tidepool import durable
from tidepool.model.formats import Format

_KNOWN = [f"{version}\n".encode() for version in Format.COPY_STORE.readable]


def open_marked(root: Path, on_damage: Callable[[str], None]) -> None:
    """Makes the folder if it is new. One of an unknown version is refused, untouched."""
    paths = (root / "format", root / "format.again")
    marker, again = (path.read_bytes() if path.exists() else b"" for path in paths)
    if sound := re.fullmatch(rb"([0-9]+\n)\1", again):
        Format.COPY_STORE.require(sound[1].decode())
    is_flipped = marker not in _KNOWN and any(_bits_apart(marker, known) == 1 for known in _KNOWN)
    if not is_flipped:
        durable.open_versioned_directory(root, Format.COPY_STORE)
    if is_flipped or (again and not sound):
        on_damage("the copy store's format marker")
    for path, found, wanted in zip(paths, (marker, again), (_KNOWN[-1], 2 * _KNOWN[-1]), strict=True):
        if found != wanted:
            durable.write_file(path, wanted)


def _bits_apart(one: bytes, other: bytes) -> int:
    return (int.from_bytes(one) ^ int.from_bytes(other)).bit_count()
