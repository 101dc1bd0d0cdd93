"""A second copy of a node's settings and keys, to mend a file that differs though nobody changed it."""

import logging
import os
import stat
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from tidepool.config.node_file import NodeFile
from tidepool.config.reader import read_toml
from tidepool.durable import read_file, write_file
from tidepool.model.errors import TidepoolError
from tidepool.node.checked_file import decode_checked, encode_checked

log = logging.getLogger(__name__)

SETTLED_SECONDS = 2.0  # two changes that are closer may get one time from the file system


class _Spare(NamedTuple):
    content: bytes
    changed_ns: int  # 0 if another change might have left it the same


class _Kept(msgspec.Struct, frozen=True):
    files: dict[str, _Spare]


class Spares:
    """They are only a help, so whatever fails here is left to the reader of the file itself.

    The store has the same line three times, since a disk that damages one file is likely to damage another.
    """

    def __init__(self, store: Path, settings: Path, keys: Iterable[Path]) -> None:
        self.store, self._settings, self._files = store, settings, [settings, *keys]

    def keep(self) -> None:
        """Call as the node's own user."""
        self.mend()
        found = self._read()
        for path in self._files:
            with suppress(OSError):
                changed = path.stat().st_ctime_ns  # first, so that a change meanwhile is a later one
                is_settled = time.time() - changed / 1e9 > SETTLED_SECONDS
                spare = _Spare(path.read_bytes(), changed if is_settled else 0)
                if path != self._settings or self._are_settings_valid():
                    found[path.name] = spare
        with suppress(OSError):
            lines = 3 * (encode_checked(_Kept(found)) + b"\n")
            if not self.store.exists() or read_file(self.store) != lines:
                write_file(self.store, lines, 0o600)

    def mend(self) -> None:
        """One bit may be an edit of the settings, but not of a key."""
        kept = self._read()
        for path in self._files:
            with suppress(KeyError, OSError):
                spare, content = kept[path.name], read_file(path)
                is_unchanged = path.stat().st_ctime_ns == spare.changed_ns
                if is_unchanged and spare.content and not content:
                    _replace(path, spare)
                if content == spare.content or len(content) != len(spare.content):
                    continue
                (old, new), *others = ((a, b) for a, b in zip(spare.content, content, strict=True) if a != b)
                is_flip = not others and (old ^ new).bit_count() == 1
                if path == self._settings:
                    is_flip &= not (bytes([old, new]).isdigit() or self._are_settings_valid())
                if is_flip or is_unchanged:
                    _put_back(path, spare)

    def _are_settings_valid(self) -> bool:
        with suppress(TidepoolError):
            return bool(read_toml(self._settings, NodeFile))
        return False

    def _read(self) -> dict[str, _Spare]:
        """Each bit is what two of the lines say."""
        with suppress(OSError, ValueError):
            size = len(lines := self.store.read_bytes()) // 3
            a, b, c = (int.from_bytes(lines[n * size : (n + 1) * size]) for n in range(3))
            return decode_checked((a & b | a & c | b & c).to_bytes(size), _Kept).files
        return {}


def _replace(path: Path, spare: _Spare) -> None:
    """A bad block cannot be written to in part. The old file may be sound, so it is not emptied first."""
    log.warning("%s cannot be read, and is put back from its second copy.", path)
    old = path.stat()
    group = old.st_gid if os.geteuid() == 0 or old.st_gid in os.getgroups() else -1
    write_file(path.resolve(), spare.content, stat.S_IMODE(old.st_mode), (old.st_uid, group))


def _put_back(path: Path, spare: _Spare) -> None:
    log.warning("%s was damaged, and is put back from its second copy.", path)
    with path.open("r+b") as file:  # in place, which keeps its owner
        file.write(spare.content)
        file.flush()
        os.fsync(file.fileno())
