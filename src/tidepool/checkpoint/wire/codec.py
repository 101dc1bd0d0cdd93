"""Encodes blocks as frames, each of which the receiver can check by itself."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import zstandard
from blake3 import blake3
from msgspec import msgpack
from msgspec.structs import replace

from tidepool.checkpoint import packs
from tidepool.checkpoint.disk.version import PendingVersion, Reader, Table
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.packs import Packs
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, np, to_flags
from tidepool.checkpoint.tables.entries import MAX_MANIFEST_BYTES
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.messages import Encoding, Frame, Offer, encode
from tidepool.model.job import Checkpoint

SAMPLE_STRIDE = 17  # shares no factor with the strides that arrays tend to have
_WORD = 8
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


def packed_frame(rows: list[int], sources: list[int], sent: list[int], packed: Packs) -> Frame:
    every = Packs.parse(packed.content.data).addresses
    is_in_order = np.array_equal(every, packed.addresses)
    picks = b"" if is_in_order else np.searchsorted(every, packed.addresses).astype("<u2").tobytes()
    return Frame(rows, sources, sent, Encoding.PACKED, [], packed.content.data, picks)


def seal_of(frame: Frame, digests: bytes, checkpoint: Checkpoint, base: Checkpoint | None) -> bytes:
    """The runner's word that those packs, which it has unpacked and compared, make those blocks.

    Only a runner gives it. A holder takes a frame that still bears it unopened, and unpacks any other.
    """
    roots = checkpoint.root, base.root if base and max(frame.sources) >= 0 else ""
    return blake3(
        msgpack.encode((*roots, frame.rows, frame.sources, frame.sent, frame.picks, digests))
    ).digest()


def without_packs(frame: Frame) -> Frame:
    """For a host of 0.5.1, which verifies the pages itself."""
    if frame.encoding is not Encoding.PACKED:
        return frame
    content = _packs_in(frame).unpack().reshape(-1).data if frame.payload else frame.payload
    if len(frame.payload) >= len(content):
        return Frame(frame.rows, frame.sources, frame.sent, Encoding.RAW, [], content)
    return Frame(frame.rows, frame.sources, frame.sent, Encoding.PLAIN, [], memoryview(compress(content)))


def _packs_in(frame: Frame) -> Packs:
    packed = Packs.parse(frame.payload)
    if frame.picks:
        picks = np.frombuffer(frame.picks, "<u2", len(frame.picks) // 2)
        if not len(picks) or picks.max() >= len(packed.addresses):
            raise BadCopy("A frame refers to pages that it does not have.")
        packed = Packs(packed.content, packed.addresses[picks]).without_gaps()
    if len(packed.addresses) != sum(map(int.bit_count, frame.sent)):
        raise BadCopy("A frame has other pages than its blocks do.")
    return packed


def wire_bytes(frame: Frame) -> int:
    return len(encode(replace(frame, payload=memoryview(b"")))) + len(frame.payload)


class Checked(NamedTuple):
    """A frame's blocks."""

    rows: Array
    present: Array  # flags
    sent: Array
    table: Table  # so far, where the base has their pages


def check_frame(frame: Frame, manifest: Manifest, base: Reader | None) -> Checked:
    """Raises `BadCopy` unless all that the frame refers to exists."""
    rows = np.array(frame.rows)
    if not (
        len(rows) == len(frame.sources) == len(frame.sent)
        and (rows[1:] > rows[:-1]).all()
        and frame.rows[-1] < len(manifest)
        and max(frame.sources + frame.reference) < (len(base.manifest) if base else 0)
    ):
        raise BadCopy("A frame refers to blocks that do not exist.")
    present, sent = manifest.present(rows), to_flags(np.array(frame.sent, "<u2"))
    if base and max(frame.sources) >= 0:
        table = base.table.take(np.array(frame.sources))
        table.addresses[~present] = 0
        known = sent | (table.addresses != 0)
    else:
        table, known = Table(np.zeros(sent.shape, "<u8")), sent
    if known.tobytes() != present.tobytes():
        raise BadCopy("A frame has other pages than its blocks do.")
    return Checked(rows, present, sent, table)


def store_frame(
    frame: Frame, checked: Checked, manifest: Manifest, base: Reader | None, writer: PendingVersion
) -> None:
    """Verifies a frame, writes its pages as packs, and completes the table of its blocks."""
    rows, present, sent, table = checked

    def verified(new: Array) -> Array:
        blocks = new
        if (others := present & ~sent).any():
            blocks = np.empty((np.count_nonzero(present), PAGE), np.uint8)
            blocks[sent[present]], blocks[others[present]] = (
                new,
                writer.read_unverified(table.addresses[others]),
            )
        manifest.check(rows, blocks)
        return new

    if frame.encoding is Encoding.PACKED:
        digests = (packed := _packs_in(frame)).check()
        if not frame.seal:
            verified(packed.unpack())
        elif frame.seal != seal_of(
            frame, digests, manifest.checkpoint, base.manifest.checkpoint if base else None
        ):
            raise BadCopy("A frame does not match its seal.")
    else:
        size = int(np.count_nonzero(sent)) * PAGE
        reference = base.read(np.array(frame.reference)).tobytes() if base and frame.reference else b""
        content = (
            frame.payload if frame.encoding is Encoding.RAW else decompress(frame.payload, size, reference)
        )
        if len(content) != size:
            raise BadCopy("A frame is cut short.")
        is_xor = frame.encoding in (Encoding.XOR, Encoding.XOR_SHUFFLE)
        new = _untransform(
            frame.encoding, content, writer.read_unverified(table.addresses[sent]) if is_xor else None
        )
        packed = packs.pack(verified(new), np.repeat(rows, sent.sum(axis=1)))
    table.addresses[sent] = writer.store(packed)
