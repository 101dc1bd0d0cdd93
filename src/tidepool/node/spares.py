"""A second copy of a node's settings and keys, to mend a file that differs though nobody changed it."""

import logging
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from tidepool.node.checked_file import read_checked, write_checked

log = logging.getLogger(__name__)

SETTLED_SECONDS = 2.0  # two changes that are closer may get one time from the file system


class _Spare(NamedTuple):
    content: bytes
    changed_ns: int  # 0 if another change might have left it the same


class _Kept(msgspec.Struct, frozen=True):
    files: dict[str, _Spare]


class Spares:
    """They are only a help, so whatever fails here is left to the reader of the file itself."""

    def __init__(self, store: Path, settings: Path, keys: Iterable[Path]) -> None:
        self._store, self._settings, self._files = store, settings, [settings, *keys]

    def keep(self) -> None:
        """Call as the node's own user."""
        self.mend()
        found = {}
        for path in self._files:
            with suppress(OSError):
                changed = path.stat().st_ctime_ns  # first, so that a change meanwhile is a later one
                is_settled = time.time() - changed / 1e9 > SETTLED_SECONDS
                found[path.name] = _Spare(path.read_bytes(), changed if is_settled else 0)
        if found != self._read():
            with suppress(OSError):
                write_checked(self._store, _Kept(found))

    def mend(self, *, settings_are_invalid: bool = False) -> None:
        """One bit may be an edit of the settings, but not of a key."""
        kept = self._read()
        for path in self._files:
            with suppress(KeyError, OSError):
                spare, content = kept[path.name], path.read_bytes()
                if content == spare.content or len(content) != len(spare.content):
                    continue
                (old, new), *others = ((a, b) for a, b in zip(spare.content, content, strict=True) if a != b)
                is_flip = not others and (old ^ new).bit_count() == 1
                if path == self._settings:
                    is_flip &= settings_are_invalid and not bytes([old, new]).isdigit()
                if is_flip or path.stat().st_ctime_ns == spare.changed_ns:
                    log.warning("%s was damaged, and is put back from its second copy.", path)
                    with path.open("r+b") as file:  # in place, which keeps its owner
                        file.write(spare.content)

    def _read(self) -> dict[str, _Spare]:
        with suppress(OSError, ValueError):
            return read_checked(self._store, _Kept).files
        return {}
