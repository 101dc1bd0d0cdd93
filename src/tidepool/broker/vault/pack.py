"""A shelf's small blobs, end to end in one file. A job's output gains a segment with every save, and a file
for each would cost a block, two syncs and, at every read, two opens.

Records are only ever appended. One that is torn or rotten is stepped over, so it harms no other.
"""

import os
import struct
import threading
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from tidepool import durable
from tidepool.files import blobs
from tidepool.model.ids import Digest

NAME = "pack"
LARGEST_BLOB_BYTES = 16 << 10

_MARK = b"\xf7TPb"
_FRAME = struct.Struct("<4sII")  # the mark, and the blob's length and CRC-32
_BUFFER_BYTES = 256 << 10


class _Place(NamedTuple):
    offset: int
    length: int
    header: bytes


class Pack:
    """Threads may share it, but there must be only one for a file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._forget()

    def append(self, blob: bytes) -> None:
        """Returns once it is synced."""
        with self._lock, open(self._path, "ab", buffering=0, opener=_private) as file:
            end, left = file.tell(), _record(blob)
            try:
                while left:
                    left = left[file.write(left) :]
                os.fsync(file.fileno())
                if not end:
                    self._forget()
                    durable.sync_directory(self._path.parent)
            except OSError:
                file.truncate(end)  # after a failed sync, the cache shows what the disk may never have
                raise

    def sync(self) -> None:
        """For what a run that crashed may have left unsynced."""
        with self._lock, suppress(FileNotFoundError), open(self._path, "rb", buffering=0) as file:
            os.fsync(file.fileno())

    def digests(self) -> list[Digest]:
        with self._reading():
            return list(self._places)

    def header_finder(self) -> Callable[[Digest], bytes | None]:
        """Gives verified headers with no more I/O, for walking a chain."""
        with self._reading():
            places = self._places
        return lambda digest: place.header if (place := places.get(digest)) else None

    def read(self, digests: Iterable[Digest]) -> dict[Digest, tuple[bytes, bytes]]:
        """Those that are here and intact: each blob, and its verified content."""
        found = {}
        with self._reading() as file:
            for digest in digests:
                if file and (place := self._places.get(digest)):
                    blob = _record_at(file, place)[_FRAME.size :]
                    try:
                        found[digest] = blob, blobs.decode(digest, blob)
                    except blobs.DamagedBlob:
                        del self._places[digest]  # so it is fetched again
        return found

    def keep_only(self, digests: Collection[Digest]) -> None:
        with self._reading() as file:
            places = [place for digest, place in self._places.items() if digest in digests]
            if file and sum(_FRAME.size + place.length for place in places) < self._scanned:
                self._rewrite(file, places)

    def scrub(self) -> bool:
        """Checks every record afresh. True if it found damage, which it has moved to a file beside this."""
        with self._reading(afresh=True) as file:
            if not (file and self._is_damaged):
                return False
            aside = self._path.with_suffix(blobs.DAMAGED_SUFFIX)
            aside.unlink(missing_ok=True)
            aside.hardlink_to(self._path)
            self._rewrite(file, list(self._places.values()))
            return True

    def _rewrite(self, file: BinaryIO, places: list[_Place]) -> None:
        self._forget()
        durable.write_file(self._path, (memoryview(_record_at(file, place)) for place in places))

    def _forget(self) -> None:
        self._places: dict[Digest, _Place] = {}
        self._scanned = 0
        self._is_damaged = False

    @contextmanager
    def _reading(self, *, afresh: bool = False) -> Iterator[BinaryIO | None]:
        """The file, if there is one, with its places brought up to date."""
        with self._lock, ExitStack() as stack:
            file = None
            with suppress(FileNotFoundError, NotADirectoryError):
                file = stack.enter_context(open(self._path, "rb", buffering=_BUFFER_BYTES))
            if afresh or not file:
                self._forget()
            if file:
                self._scan(file)
            yield file

    def _scan(self, file: BinaryIO) -> None:
        size = os.fstat(file.fileno()).st_size
        if size < self._scanned:
            self._forget()
        at = self._scanned
        while at < size:
            if blob := _sound_blob_at(file, at):
                place = _Place(at, len(blob), blob[: blobs.HEADER_BYTES])
                self._places[blobs.name_of(place.header)] = place
                at += _FRAME.size + len(blob)
            else:
                self._is_damaged = True
                file.seek(at + 1)
                ahead = file.read(LARGEST_BLOB_BYTES).find(_MARK)
                at += 1 + (ahead if ahead >= 0 else LARGEST_BLOB_BYTES - len(_MARK))
        self._scanned = size


def _record(blob: bytes) -> bytes:
    return _FRAME.pack(_MARK, len(blob), zlib.crc32(blob)) + blob


def _record_at(file: BinaryIO, place: _Place) -> bytes:
    file.seek(place.offset)
    return file.read(_FRAME.size + place.length)


def _sound_blob_at(file: BinaryIO, offset: int) -> bytes | None:
    file.seek(offset)
    mark, length, checksum = _FRAME.unpack(file.read(_FRAME.size).ljust(_FRAME.size))
    if mark != _MARK or length > LARGEST_BLOB_BYTES:
        return None
    blob = file.read(length)
    return blob if len(blob) == length and zlib.crc32(blob) == checksum else None


def _private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)
