"""A write-ahead log, by which small blobs of many namespaces share one sync.

They go into their packs too, unsynced, and are only ever read from there. The log is read after a crash. Each
of its files is deleted once the packs that it covers have been synced.
"""

import os
import re
import secrets
import threading
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from tidepool import durable
from tidepool.broker.vault import records
from tidepool.broker.vault.namespace import Namespace

LARGEST_RECORD_BYTES = 32 << 10

_decode = msgspec.msgpack.Decoder(tuple[str, Namespace, bytes]).decode


class WriteLog:
    """Threads may share it."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock = threading.Lock()
        self._begin_another()

    def append(self, blobs: Mapping[Namespace, Iterable[bytes]]) -> None:
        """Returns once they are synced."""
        with self._lock:
            entries = ((self._name, namespace, blob) for namespace, its in blobs.items() for blob in its)
            content = b"".join(records.framed(msgspec.msgpack.encode(entry)) for entry in entries)
            if is_new := not self.open_bytes:
                self._directory.mkdir(exist_ok=True)
            with open(path := self._directory / self._name, "ab", 0, opener=records.private) as file:
                try:
                    records.write_all(file, content)
                    os.fdatasync(file.fileno())
                except OSError:
                    self._begin_another()  # its last block may not be what the cache shows
                    if is_new:
                        path.unlink()
                    raise
            for directory in (self._directory, self._directory.parent) if is_new else ():
                durable.sync_directory(directory)
            self.open_bytes += len(content)
            self.open_namespaces.update(blobs)

    def close_files(self) -> list[Path]:
        """Returns every file so far. None of them is appended to again."""
        with self._lock:
            self._begin_another()
            return self._files()

    def _begin_another(self) -> None:
        # Each record repeats it. No job can guess it, and so none can print what would pass for a record.
        self._name = secrets.token_hex(8)
        self.open_bytes = 0  # in the file that is being appended to
        self.open_namespaces: set[Namespace] = set()  # likewise

    def _files(self) -> list[Path]:
        with suppress(FileNotFoundError):
            return [file for file in self._directory.iterdir() if re.fullmatch("[0-9a-f]{16}", file.name)]
        return []


def is_readable(path: Path) -> bool:
    try:
        with open(path, "rb", records.BUFFER_BYTES) as file:
            while file.read(records.BUFFER_BYTES):
                pass
    except OSError:
        return False
    return True


def blobs_in(files: Iterable[Path]) -> dict[Namespace, list[bytes]]:
    found = defaultdict(list)
    for path in files:
        with open(path, "rb", records.BUFFER_BYTES) as file:
            for _, entry in records.scan(file, 0, os.fstat(file.fileno()).st_size, LARGEST_RECORD_BYTES):
                with suppress(msgspec.DecodeError):
                    name, namespace, blob = _decode(entry)
                    if name == path.name:
                        found[namespace].append(blob)
    return found
