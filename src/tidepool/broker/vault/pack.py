"""A namespace's small blobs, end to end in one file. A job's output gains a segment with every save, and a
file for each would cost a block, two syncs and, at every read, two opens.
"""

import errno
import mmap
import os
import threading
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple
from weakref import WeakValueDictionary

from tidepool import durable
from tidepool.broker.vault import records
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.rechecks import uncache
from tidepool.files import blobs
from tidepool.model.ids import Digest
from tidepool.model.job import Head
from tidepool.model.lru import LruCache

NAME = "pack"
LARGEST_BLOB_BYTES = 16 << 10
REMEMBERED_RECORDS = 100_000  # about 35 MB

_RECORDS_FOR_A_PACK = 5  # as much memory as it takes itself


class CannotGrow(OSError):
    """A disk reads a block to add to it, so a pack whose last one has gone bad takes nothing."""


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

    @property
    def known_records(self) -> int:
        """Of which it knows the place."""
        return len(self._places)

    def append(
        self, blobs: Iterable[bytes], *, sync: bool, on_new: Callable[[], None] = lambda: None
    ) -> None:
        """A pack that may not be read takes nothing. The directory is not synced."""
        with self._lock, open(self._path, "a+b", buffering=0, opener=records.private) as file:
            if not (end := file.tell()):
                self._forget()
                on_new()
            try:
                _add_to(file, b"".join(map(records.framed, blobs)))
                if sync:
                    os.fsync(file.fileno())
            except OSError:
                if os.fstat(file.fileno()).st_size > end:  # truncating reads the last block, too
                    file.truncate(end)  # after a failed sync, the cache shows what the disk may never have
                raise

    def sync(self) -> None:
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

    def chain(self, head: Head, offset: int, most: int) -> list[tuple[Digest, bytes]]:
        """The unverified segments from `offset` to `head`. None, unless all are here and at most `most`."""
        with self._reading() as file:
            names = self._names_back(head, offset, most)
            return [(name, _blob_at(file, self._places[name])) for name in reversed(names or ()) if file]

    def besides(self, heads: Iterable[Head]) -> set[Digest] | None:
        """The blobs on none of those chains. None if it lacks a segment, or has damage or repeats."""
        with self._reading():
            others = set(self._places)
            for head in heads:
                if (names := self._names_back(head, 0, len(self._places))) is None:
                    return None
                others.difference_update(names)
            sound = sum(records.FRAME_BYTES + place.length for place in self._places.values())
            return others if sound == self._scanned else None

    def _names_back(self, head: Head, offset: int, most: int) -> list[Digest] | None:
        names, length, digest = list[Digest](), head.length, head.digest
        while length > offset:
            if not (place := self._places.get(digest)) or len(names) == most:
                return None
            names.append(digest)
            size, length_before, digest = blobs.link_in(place.header)
            if not size or (length := length - size) != length_before:
                return None
        return names

    def read(
        self, digests: Iterable[Digest], on_damage: Callable[[Digest], None] = lambda digest: None
    ) -> dict[Digest, tuple[bytes, bytes]]:
        """Those that are here and intact: each blob, and its verified content."""
        found, rotten = dict[Digest, tuple[bytes, bytes]](), list[Digest]()
        with self._reading() as file:
            for digest in digests:
                if not _read_into(found, digest, file, self._places):
                    rotten.append(digest)
        if rotten:
            with self._reading(afresh=True) as file:  # an earlier record of the same blob may be sound
                for digest in rotten:
                    if not _read_into(found, digest, file, self._places) or digest not in found:
                        on_damage(digest)
        return found

    def keep_only(self, digests: Collection[Digest]) -> None:
        """Does nothing if one of them is not in sight, as after a read error, which may pass."""
        with self._reading() as file:
            places = [place for digest, place in self._places.items() if digest in digests]
            if len(places) < len(digests):
                return
            if file and sum(records.FRAME_BYTES + place.length for place in places) < self._scanned:
                self._forget()
                try:
                    durable.write_file(self._path, (_whole_record(file, place) for place in places))
                except OSError as error:
                    if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._cut_after(places, file):
                        raise

    def _cut_after(self, places: list[_Place], file: BinaryIO) -> bool:
        """Needs no room. Returns whether only those are left. Not if the file has another name, or none."""
        if os.fstat(file.fileno()).st_nlink != 1:
            return False
        end = max((place.offset + records.FRAME_BYTES + place.length for place in places), default=0)
        os.truncate(self._path, end)
        return end == sum(records.FRAME_BYTES + place.length for place in places)

    def damaged_bytes(self) -> int:
        """Checks every record afresh. Damage stays where it is, in case the disk's trouble passes."""
        uncache(self._path)
        with self._reading(afresh=True):
            return self._damaged

    def has_shown_damage(self) -> bool:
        with self._reading():
            return self._damaged > 0

    def damaged_stretches(self) -> list[bytes]:
        """What lies between the sound records, as far as it can be read."""
        with self._reading(afresh=True) as file:
            if not (file and self._damaged):
                return []
            stretches, end = [], 0
            for at, blob in [*records.scan(file, 0, self._scanned, LARGEST_BLOB_BYTES), (self._scanned, b"")]:
                if at > end:
                    stretches.append(records.read(file, end, at - end))
                end = at + records.FRAME_BYTES + len(blob)
            return stretches

    def headers(self) -> list[bytes]:
        with self._reading():
            return [place.header for place in self._places.values()]

    def not_on_disk(self, blobs: Iterable[bytes]) -> list[bytes]:
        """Of recent blobs, after a sync. A write-back may have failed while nobody had the file open."""
        lacking = list(blobs)
        with self._lock, open(self._path, "rb", buffering=0) as file:
            size, window = os.fstat(file.fileno()).st_size, 2 * sum(map(len, lacking))
            while lacking:
                start = max(0, size - window) // mmap.PAGESIZE * mmap.PAGESIZE
                os.posix_fadvise(file.fileno(), start, 0, os.POSIX_FADV_DONTNEED)
                found = {blob for _, blob in records.scan(file, start, size, LARGEST_BLOB_BYTES)}
                lacking, window = [blob for blob in lacking if blob not in found], 4 * window + 1
                if not start:
                    break
            if lacking:
                self._forget()
        return lacking

    def _forget(self) -> None:
        self._places: dict[Digest, _Place] = {}
        self._scanned = 0
        self._damaged = 0

    @contextmanager
    def _reading(self, *, afresh: bool = False) -> Iterator[BinaryIO | None]:
        """The file, if there is one, with its places brought up to date."""
        with self._lock, ExitStack() as stack:
            file = None
            with suppress(FileNotFoundError, NotADirectoryError):
                file = stack.enter_context(open(self._path, "rb", buffering=records.BUFFER_BYTES))
            if afresh or not file:
                self._forget()
            if file:
                self._scan(file)
            yield file

    def _scan(self, file: BinaryIO) -> None:
        size = os.fstat(file.fileno()).st_size
        if size < self._scanned:
            self._forget()
        self._damaged += size - self._scanned
        for at, blob in records.scan(file, self._scanned, size, LARGEST_BLOB_BYTES):
            header = blob[: blobs.HEADER_BYTES]
            self._places[blobs.name_of(header)] = _Place(at, len(blob), header)
            self._damaged -= records.FRAME_BYTES + len(blob)
        self._scanned = size


class Packs:
    """Gives one `Pack` for each file, and keeps alive those last read, which saves scanning them again."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._lock = threading.Lock()
        self._alive: WeakValueDictionary[Namespace, Pack] = WeakValueDictionary()
        self._last_read = LruCache[Pack, None](REMEMBERED_RECORDS)

    def of(self, namespace: Namespace) -> Pack:
        with self._lock:
            if (pack := self._alive.get(namespace)) is None:
                pack = self._alive[namespace] = Pack(self._root / f"{namespace}/{NAME}")
            return pack

    @contextmanager
    def reading(self, namespace: Namespace) -> Iterator[Pack]:
        yield (pack := self.of(namespace))
        with self._lock:
            if count := pack.known_records:
                self._last_read.put(pack, None, count + _RECORDS_FOR_A_PACK)
            else:
                self._last_read.discard(pack)


def _add_to(file: BinaryIO, content: bytes) -> None:
    try:
        records.write_all(file, content)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        raise CannotGrow(*error.args) from None


def _read_into(
    found: dict[Digest, tuple[bytes, bytes]],
    digest: Digest,
    file: BinaryIO | None,
    places: dict[Digest, _Place],
) -> bool:
    """False if it has rotted."""
    if file and (place := places.get(digest)):
        blob = _blob_at(file, place)
        try:
            found[digest] = blob, blobs.decode(digest, blob)
        except blobs.DamagedBlob:
            del places[digest]  # so it is fetched again
            return False
    return True


def _blob_at(file: BinaryIO, place: _Place) -> bytes:
    return records.read(file, place.offset + records.FRAME_BYTES, place.length)


def _whole_record(file: BinaryIO, place: _Place) -> memoryview:
    if not (blob := records.sound_payload(file, place.offset, LARGEST_BLOB_BYTES)):
        raise OSError(errno.EIO, "a record has rotted since it was last read")
    return memoryview(records.framed(blob))
