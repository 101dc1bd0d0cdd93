"""Encodes blocks as frames, each of which the receiver can check against the manifest by itself."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager

import zstandard
from msgspec.structs import replace

from tidepool.checkpoint.disk.version import PendingVersion, Reader, Table
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, np, to_flags
from tidepool.checkpoint.tables.entries import MAX_MANIFEST_BYTES
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.messages import Encoding, Frame, Offer, encode

SAMPLE_STRIDE = 17  # shares no factor with the strides that arrays tend to have
_WORD = 8
INCOMPRESSIBLE = 0.98  # a sample that keeps this much of its size
_NOT_WORTH_PACKING = 0.9  # likewise. Doubles shrink by a few per cent, for more CPU than sending them.
_MAX_DICTIONARY_BYTES = 12 * 2**20  # zstd holds three times as much


def compress(content: bytes | memoryview, reference: bytes = b"", table_bits: int = 22) -> bytes:
    if not reference:
        return zstandard.ZstdCompressor(level=1).compress(content)
    # Both the window and the match table must reach all of the reference.
    reach = min(max((len(reference) + len(content)).bit_length(), 12), 27)
    parameters = zstandard.ZstdCompressionParameters.from_level(
        1, window_log=reach, hash_log=min(reach - 2, table_bits), write_content_size=True
    )
    return zstandard.ZstdCompressor(dict_data=_dictionary(reference), compression_params=parameters).compress(
        content
    )


def decompress(payload: bytes | memoryview, max_bytes: int, reference: bytes = b"") -> bytes:
    with _malformed_as_bad():
        _declared_size(payload, max_bytes)
        dictionary = _dictionary(reference) if reference else None
        return zstandard.ZstdDecompressor(dict_data=dictionary).decompress(payload)


def offer_of(manifest: Manifest, base: Manifest | None = None) -> Offer:
    name, encoded = base.checkpoint if base else None, manifest.encoded
    if base and max(len(encoded), len(base.encoded)) <= _MAX_DICTIONARY_BYTES:
        return Offer(name, memoryview(compress(encoded, bytes(base.encoded))))
    stream = zstandard.ZstdCompressor(level=1).compressobj(len(encoded))
    packed, length = spill.zeros(len(encoded) + len(encoded) // 128 + PAGE, np.uint8).data, 0
    for piece in [*spill.pieces(encoded), None]:
        part = stream.flush() if piece is None else stream.compress(piece)
        spill.shed()
        packed[length : length + len(part)] = part
        length += len(part)
    return Offer(name, packed[:length], alone=True)


def manifest_in(offer: Offer, base: Manifest | None) -> memoryview:
    dictionary = _dictionary(bytes(base.encoded)) if base and not offer.alone else None
    with _malformed_as_bad():
        encoded = spill.zeros(_declared_size(offer.manifest, MAX_MANIFEST_BYTES), np.uint8).data
        with zstandard.ZstdDecompressor(dict_data=dictionary).stream_reader(offer.manifest) as stream:
            for piece in spill.pieces(encoded):
                stream.readinto(piece)  # the root hash will show if it fell short
    return encoded


def _declared_size(payload: bytes | memoryview, max_bytes: int) -> int:
    if not 0 <= (size := zstandard.frame_content_size(payload)) <= max_bytes:
        raise BadCopy("A compressed message is larger than it may be.")
    return size


@contextmanager
def _malformed_as_bad() -> Iterator[None]:
    try:
        yield
    except zstandard.ZstdError as error:
        raise BadCopy(f"A compressed message is malformed: {error}") from None


def _dictionary(reference: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(reference, dict_type=zstandard.DICT_TYPE_RAWCONTENT)


def transform(encoding: Encoding, pages: Array, former: Array) -> memoryview:
    if encoding is not Encoding.PLAIN:
        pages = pages ^ former
    if encoding is Encoding.XOR_SHUFFLE:
        pages = pages.reshape(-1, _WORD).T
    return np.ascontiguousarray(pages).reshape(-1).data


def _untransform(encoding: Encoding, content: bytes | memoryview, former: Array | None) -> Array:
    """`former` is for an XOR, and is overwritten."""
    octets = np.frombuffer(content, np.uint8)
    if encoding is Encoding.XOR_SHUFFLE:
        octets = np.stack(list(octets.reshape(_WORD, -1)), axis=1)
    pages = octets.reshape(-1, PAGE)
    return pages if former is None else np.bitwise_xor(former, pages, out=former)


def plain_frame(rows: list[int], sources: list[int], sent: list[int], pages: Array) -> Frame:
    """It refers to `pages`, and does not copy them, unless a sample shows that they are worth compressing."""
    content = pages.reshape(-1).data
    if len(pages) > 2 * SAMPLE_STRIDE:
        sample = pages[::SAMPLE_STRIDE].tobytes()
        if len(compress(sample)) >= _NOT_WORTH_PACKING * len(sample):
            return Frame(rows, sources, sent, Encoding.RAW, [], content)
    return Frame(rows, sources, sent, Encoding.PLAIN, [], memoryview(compress(content)))


def wire_bytes(frame: Frame) -> int:
    return len(encode(replace(frame, payload=memoryview(b"")))) + len(frame.payload)


def check_frame(frame: Frame, manifest: Manifest, base: Reader | None) -> None:
    """Raises `BadCopy` unless all that the frame refers to exists."""
    base_rows = len(base.manifest) if base else 0
    if not (
        len(frame.rows) == len(frame.sources) == len(frame.sent)
        and frame.rows == sorted(set(frame.rows))
        and frame.rows[-1] < len(manifest)
        and max(frame.sources + frame.reference) < base_rows
    ):
        raise BadCopy("A frame refers to blocks that do not exist.")
    rows, sources = np.array(frame.rows), np.array(frame.sources)
    present, sent = manifest.present(rows), to_flags(np.array(frame.sent))
    inherited = base.table.take(sources).slots != 0 if base else np.zeros_like(present)
    if (sent & ~present).any() or (present & ~sent & ~inherited).any():
        raise BadCopy("A frame has other pages than its blocks do.")


def store_frame(frame: Frame, manifest: Manifest, base: Reader | None, writer: PendingVersion) -> Table:
    """Rebuilds a checked frame's blocks, verifies them, writes them, and says where they are.

    A block that gets a page in memory is verified only if it is ever brought to the disk, or restored.
    """
    rows, sources = np.array(frame.rows), np.array(frame.sources)
    present, sent = manifest.present(rows), to_flags(np.array(frame.sent))
    size = int(np.count_nonzero(sent)) * PAGE
    reference = base.read(np.array(frame.reference)).tobytes() if base and frame.reference else b""
    content = frame.payload if frame.encoding is Encoding.RAW else decompress(frame.payload, size, reference)
    if len(content) != size:
        raise BadCopy("A frame is cut short.")
    table = base.table.take(sources) if base else Table.blank(len(rows))
    table.slots[~present] = 0
    is_xor = frame.encoding in (Encoding.XOR, Encoding.XOR_SHUFFLE)
    new = _untransform(frame.encoding, content, writer.file.read(table.slots[sent]) if is_xor else None)
    is_put_off = writer.in_memory and sent.any(axis=1).all()
    writer.store(
        table, sent, new, None if is_put_off else writer.check(manifest, rows, table.slots, sent, new)
    )
    return table
