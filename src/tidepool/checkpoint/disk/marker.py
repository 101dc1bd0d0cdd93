"""The store's format version. It is written twice, or one flipped bit would pass for a later version."""

from collections.abc import Callable
from pathlib import Path

from tidepool import durable
from tidepool.model.formats import Format

_CURRENT = b"%d\n" % Format.COPY_STORE.version


def open_marked(root: Path, on_damage: Callable[[str], None]) -> None:
    """Makes the folder if it is new. One of an unknown version is refused, untouched."""
    paths = (root / "format", root / "format.again")
    first, second = (path.read_bytes() if path.exists() else b"" for path in paths)
    if _CURRENT in (first, second) and (int.from_bytes(first) ^ int.from_bytes(second)).bit_count() == 1:
        on_damage("the copy store's format marker")
    else:
        durable.open_versioned_directory(root, Format.COPY_STORE)
    for path, found in zip(paths, (first, second), strict=True):
        if found != _CURRENT:
            durable.write_file(path, _CURRENT)
