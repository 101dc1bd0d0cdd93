"""The unit of everything in the vault: a short header and one zstd frame, named by the header's hash.

The header holds the content's hash, so a name does not depend on how the content was compressed. An output
segment's header also holds the head before it, so a chain can be walked and verified by its headers alone.
"""

import errno
import os
import re
import struct
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeAlias

import zstandard
from blake3 import blake3

from tidepool import durable
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import DIGEST_PATTERN, Digest
from tidepool.model.job import Head

_HEADER = struct.Struct("<I32sQ32s")
_NO_HEAD = Head()
_SMALL_BYTES = 64 << 10
_this_thread = threading.local()

HEADER_BYTES = _HEADER.size
PART_BYTES = 4 << 20
MAX_CONTENT_BYTES = 8 << 20
COMPRESSION_LEVEL = 3
DAMAGED_SUFFIX = ".damaged"

BlobSource: TypeAlias = Callable[[Digest], bytes]

is_digest = re.compile(DIGEST_PATTERN).match


class DamagedBlob(TidepoolError):
    def __init__(self, digest: Digest) -> None:
        super().__init__(Code.INVALID, f"The blob {digest[:12]} does not match its hash.")


class Header(NamedTuple):
    size: int
    content_hash: bytes
    before: Head


def largest_blob(content_bytes: int) -> int:
    """More than zstd ever needs, and little enough that charging for the content pays for the blob."""
    return HEADER_BYTES + content_bytes + content_bytes // 128 + 128


MAX_BLOB_BYTES = largest_blob(MAX_CONTENT_BYTES)


def name_of(header: bytes) -> Digest:
    return blake3(header).hexdigest()


def digest_of(content: bytes, before: Head = _NO_HEAD) -> Digest:
    return name_of(_header_of(content, before))


def encode(content: bytes, before: Head = _NO_HEAD) -> tuple[Digest, bytes]:
    header = _header_of(content, before)
    return name_of(header), header + zstandard.compress(content, COMPRESSION_LEVEL)


def read_header(digest: Digest, blob: bytes) -> Header:
    """Verify and parse the header. The first HEADER_BYTES of the blob are enough."""
    size, content_hash, length, previous = _verified_fields(digest, blob)
    return Header(size, content_hash, Head(length, previous.hex() if any(previous) else ""))


def link_in(header: bytes) -> tuple[int, int, Digest]:
    """Of a header that has been verified: the content's size, and the length and digest before it."""
    size, _, length, previous = _HEADER.unpack(header)
    return size, length, previous.hex()


def decode(digest: Digest, blob: bytes) -> bytes:
    """The verified content. It never takes more memory than the verified header allows."""
    size, content_hash, _, _ = _verified_fields(digest, blob)
    frame = memoryview(blob)[HEADER_BYTES:]
    try:
        if len(blob) > largest_blob(size) or zstandard.frame_content_size(frame) != size:
            raise DamagedBlob(digest)
        content = _decompressor(size).decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError:
        raise DamagedBlob(digest) from None
    if blake3(content).digest() != content_hash:
        raise DamagedBlob(digest)
    return content


def _verified_fields(digest: Digest, blob: bytes) -> tuple[int, bytes, int, bytes]:
    header = blob[:HEADER_BYTES]
    if len(header) < HEADER_BYTES or name_of(header) != digest:
        raise DamagedBlob(digest)
    fields = _HEADER.unpack(header)
    if fields[0] > MAX_CONTENT_BYTES:
        raise DamagedBlob(digest)
    return fields


def _decompressor(size: int) -> zstandard.ZstdDecompressor:
    """Making one costs more than a line of output does. A large blob would leave its window in one."""
    if size > _SMALL_BYTES:
        return zstandard.ZstdDecompressor()
    if not hasattr(_this_thread, "decompressor"):
        _this_thread.decompressor = zstandard.ZstdDecompressor()
    kept: zstandard.ZstdDecompressor = _this_thread.decompressor
    return kept


def _header_of(content: bytes, before: Head) -> bytes:
    return _HEADER.pack(len(content), blake3(content).digest(), before.length, bytes.fromhex(before.digest))


class BlobFolder:
    """Blobs in one directory, verified on the way in and on the way out. Threads may share it."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def has(self, digest: Digest) -> bool:
        return self._file(digest).is_file()

    def holds_intact(self, digest: Digest) -> bool:
        try:
            self.get(digest)
        except TidepoolError:
            return False
        except OSError as error:
            if error.errno != errno.EIO:  # which is how btrfs and ZFS report rot
                raise
            return False
        return True

    def get(self, digest: Digest) -> bytes:
        """A damaged blob is set aside and reported as not found, so that it is fetched again."""
        file = self._file(digest)
        try:
            decode(digest, blob := self.unverified(digest))
        except DamagedBlob:
            with suppress(FileNotFoundError):
                file.replace(file.with_suffix(DAMAGED_SUFFIX))
            raise TidepoolError(Code.NOT_FOUND, f"The blob {digest[:12]} was damaged here.") from None
        return blob

    def unverified(self, digest: Digest) -> bytes:
        """For a reader that decodes it, and so verifies it."""
        try:
            with self._file(digest).open("rb") as reader:
                return reader.read(min(os.fstat(reader.fileno()).st_size, MAX_BLOB_BYTES + 1))
        except FileNotFoundError:
            raise TidepoolError(Code.NOT_FOUND, f"The blob {digest[:12]} is not here.") from None

    def header(self, digest: Digest) -> bytes:
        """Just the verified header. Otherwise as `get`."""
        with suppress(FileNotFoundError, DamagedBlob), self._file(digest).open("rb", buffering=0) as reader:
            header = reader.read(HEADER_BYTES)
            read_header(digest, header)
            return header
        return self.get(digest)[:HEADER_BYTES]

    def put(self, digest: Digest, blob: bytes) -> None:
        """Returns once the blob is synced."""
        decode(digest, blob)
        durable.make_directory(self.path)
        durable.write_file(self._file(digest), blob)

    def put_unsynced(self, digest: Digest, blob: bytes) -> None:
        """For one that can be fetched again. If a power cut tears it, its next reading fails."""
        decode(digest, blob)
        durable.make_directory(self.path)
        temporary = self.path / f"{durable.TEMPORARY_PREFIX}{os.getpid()}-{threading.get_ident()}"
        temporary.touch(0o600)
        temporary.write_bytes(blob)
        temporary.replace(self._file(digest))

    def remove(self, digest: Digest) -> None:
        self._file(digest).unlink(missing_ok=True)

    def _file(self, digest: Digest) -> Path:
        if not is_digest(digest):
            raise TidepoolError(Code.INVALID, "A blob's name is 64 hexadecimal digits.")
        return self.path / digest
