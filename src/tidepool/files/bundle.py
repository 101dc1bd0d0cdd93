"""A bundle is a manifest that names parts: some hold the index of paths, the others the files' data.

The data parts, end to end, are the extents of every file in the index's order. Whoever made a bundle may be
hostile, so all that is read here is checked before anything acts on it.
"""

from enum import IntEnum
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct

from tidepool.files import blobs
from tidepool.files.blobs import BlobSource
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import DIGEST_PATTERN, Digest
from tidepool.model.limits import MAX_FILES
from tidepool.model.spec import Bundle

MAX_ENTRIES = MAX_FILES
MAX_PARTS = 100_000  # their manifest fits one blob
MAX_INDEX_BYTES = 256 << 20
FREE_MANIFEST_BYTES = 512
MAX_FILE_BYTES = 1 << 43
MAX_PATH_BYTES = 4095
MAX_NAME_BYTES = 255
PERMISSIONS = 0o777  # setuid and setgid bits are never carried
STICKY = 0o1000  # only a checkpoint's bundle carries it, and named pipes
MAX_MTIME_NS = (1 << 63) - 1

_Length: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_FILE_BYTES)]
Extent: TypeAlias = tuple[_Length, _Length]  # offset and length; the rest of a file is zeros


class Kind(IntEnum):
    FILE = 0
    DIRECTORY = 1
    SYMLINK = 2
    HARD_LINK = 3
    FIFO = 4


class Entry(Struct, frozen=True, array_like=True, gc=False):
    path: bytes
    kind: Kind
    mode: Annotated[int, Meta(ge=0, le=PERMISSIONS | STICKY)]
    mtime_ns: Annotated[int, Meta(ge=-MAX_MTIME_NS, le=MAX_MTIME_NS)]
    target: bytes = b""  # of a symbolic link, or the earlier entry that a hard link shares
    size: _Length = 0
    extents: tuple[Extent, ...] = ()
    content_hash: bytes = b""  # of the extents' bytes

    @property
    def data_bytes(self) -> int:
        return sum(length for _, length in self.extents)


class Part(Struct, frozen=True, array_like=True):
    digest: Annotated[Digest, Meta(pattern=DIGEST_PATTERN)]
    size: Annotated[int, Meta(gt=0, le=blobs.PART_BYTES)]


class BundleManifest(Struct, frozen=True):
    format: int
    index: tuple[Part, ...]
    data: tuple[Part, ...]

    @property
    def parts(self) -> dict[Digest, int]:
        """The size of each distinct part."""
        return {part.digest: part.size for part in self.index + self.data}

    @property
    def size(self) -> int:
        return _total(self.index) + _total(self.data)


class _Versioned(Struct):
    format: int


def parse_manifest(digest: Digest, blob: bytes) -> BundleManifest:
    content = blobs.decode(digest, blob)
    try:
        Format.BUNDLE.require(msgspec.msgpack.decode(content, type=_Versioned).format)
        manifest = msgspec.msgpack.decode(content, type=BundleManifest)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise _malformed(f"its manifest cannot be read: {error}") from None
    parts, sizes = manifest.index + manifest.data, manifest.parts
    if len(parts) > MAX_PARTS or _total(manifest.index) > MAX_INDEX_BYTES:
        raise _malformed("it is larger than a bundle may be")
    if any(sizes[part.digest] != part.size for part in parts):
        raise _malformed("it gives one part two sizes")
    return manifest


def require_paid_for(manifest: BundleManifest, blob: bytes) -> None:
    """A manifest is in no bundle's size, so a new one may be only as long as packing could have made it."""
    if len(blob) > FREE_MANIFEST_BYTES + 2 * manifest.size:
        raise _malformed("its manifest is far longer than its files call for")


def excess_of(bundle: Bundle, manifest: bytes) -> int:
    """What a manifest takes beyond a hundredth of its bundle, which is more than ordinary files need."""
    return max(0, len(manifest) - FREE_MANIFEST_BYTES - bundle.size // 100)


def read_manifest(bundle: Bundle, source: BlobSource) -> BundleManifest:
    manifest = parse_manifest(bundle.digest, source(bundle.digest))
    if manifest.size != bundle.size:
        raise _malformed("its parts do not add up to its stated size")
    return manifest


def read_part(part: Part, source: BlobSource) -> bytes:
    content = blobs.decode(part.digest, source(part.digest))
    if len(content) != part.size:
        raise _malformed("a part is not of its stated size")
    return content


def read_index(bundle: Bundle, source: BlobSource) -> list[Entry]:
    """Every entry, each after its directory, and none that leads out of the tree."""
    manifest = read_manifest(bundle, source)
    content = b"".join(read_part(part, source) for part in manifest.index)
    try:
        entries = msgspec.msgpack.decode(content, type=Annotated[list[Entry], Meta(max_length=MAX_ENTRIES)])
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise _malformed(f"its index cannot be read: {error}") from None
    kinds = {b"": Kind.DIRECTORY}
    checked: list[Entry] = entries
    for entry in checked:
        if not _is_sound(entry, kinds):
            raise _malformed(f"the entry {shown(entry.path)} is not allowed")
        kinds[entry.path] = entry.kind
    if sum(entry.data_bytes for entry in checked) != _total(manifest.data):
        raise _malformed("its index and its data disagree")
    return checked


def is_safe_path(path: bytes) -> bool:
    return (
        len(path) <= MAX_PATH_BYTES
        and b"\0" not in path
        and all(name not in (b"", b".", b"..") and len(name) <= MAX_NAME_BYTES for name in path.split(b"/"))
    )


def parent_of(path: bytes) -> bytes:
    return path.rpartition(b"/")[0]


def shown(path: bytes) -> str:
    """A path fit for a message, whatever bytes it holds."""
    return repr(path[:200].decode(errors="replace"))


def _is_sound(entry: Entry, kinds: dict[bytes, Kind]) -> bool:
    if not is_safe_path(entry.path) or entry.path in kinds:
        return False
    if kinds.get(parent_of(entry.path)) is not Kind.DIRECTORY:
        return False
    match entry.kind:
        case Kind.FILE:
            return _extents_fit(entry)
        case Kind.DIRECTORY | Kind.FIFO:
            return not entry.extents
        case Kind.SYMLINK:
            return not entry.extents and 0 < len(entry.target) <= MAX_PATH_BYTES and b"\0" not in entry.target
        case Kind.HARD_LINK:
            return not entry.extents and kinds.get(entry.target) in (Kind.FILE, Kind.SYMLINK, Kind.FIFO)


def _extents_fit(entry: Entry) -> bool:
    end = 0
    for offset, length in entry.extents:
        if offset < end or length == 0:
            return False
        end = offset + length
    return end <= entry.size


def _total(parts: tuple[Part, ...]) -> int:
    return sum(part.size for part in parts)


def _malformed(why: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"The bundle is malformed: {why}.")
