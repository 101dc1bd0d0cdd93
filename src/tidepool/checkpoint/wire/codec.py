"""Encodes blocks as frames, each of which the receiver can check against the manifest by itself.

No one encoding suits all state, so each frame uses the one that does best on it. See journal/delta-format.md.
"""

from __future__ import annotations

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice

import zstandard

from tidepool.checkpoint.disk.version import Draft, Reader, Table
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, batches, np, to_flags, to_masks
from tidepool.checkpoint.tables.entries import MAX_MANIFEST_BYTES
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.messages import MAX_FRAME_ROWS, Encoding, Frame, Offer, Outline, encode
from tidepool.checkpoint.wire.shifts import ShiftFinder

FRAME_PAGES = 256
_SAMPLE_STRIDE = 17  # shares no factor with the strides that arrays tend to have
_WORD = 8
_INCOMPRESSIBLE = 0.98  # a sample that keeps this much of its size
_MAX_DICTIONARY_BYTES = 12 * 2**20  # zstd holds three times as much
_PATCH_TABLE_BITS = 18  # enough for the long matches of moved data, and four times as quick as 20
_THREADS = 2
_FRAMES_AT_ONCE = 8
_GOOD_RATIO = 32  # a frame that shrinks this much is not searched for shifted data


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


def _transform(encoding: Encoding, pages: Array, former: Array) -> memoryview:
    if encoding is not Encoding.PLAIN:
        pages = pages ^ former
    if encoding is Encoding.XOR_SHUFFLE:
        pages = pages.reshape(-1, _WORD).T
    return np.ascontiguousarray(pages).reshape(-1).data


def _untransform(encoding: Encoding, content: bytes | memoryview, former: Array, differs: Array) -> Array:
    octets = np.frombuffer(content, np.uint8)
    if encoding is Encoding.XOR_SHUFFLE:
        octets = np.stack(list(octets.reshape(_WORD, -1)), axis=1)
    pages = octets.reshape(-1, PAGE)
    return pages ^ former[differs] if encoding in (Encoding.XOR, Encoding.XOR_SHUFFLE) else pages


def plain_frame(rows: list[int], sources: list[int], sent: list[int], pages: Array) -> Frame:
    """It refers to `pages`, and does not copy them, unless a sample shows that they are worth compressing."""
    content = pages.reshape(-1).data
    if len(pages) > 2 * _SAMPLE_STRIDE:
        sample = pages[::_SAMPLE_STRIDE].tobytes()
        if len(compress(sample)) >= _INCOMPRESSIBLE * len(sample):
            return Frame(rows, sources, sent, Encoding.RAW, [], content)
    return Frame(rows, sources, sent, Encoding.PLAIN, [], memoryview(compress(content)))


def wire_bytes(frame: Frame | Outline) -> int:
    """An outline is only made for pages that will not compress."""
    if isinstance(frame, Frame):
        return len(encode(frame))
    empty = Frame(frame.rows, frame.sources, frame.sent, Encoding.RAW, [], memoryview(b""))
    return len(encode(empty)) + sum(mask.bit_count() for mask in frame.sent) * PAGE


class DeltaEncoder:
    """Encodes the blocks that a base lacks. `sources` has the base's row that each row descends from."""

    def __init__(self, new: Reader, base: Reader, sources: Array) -> None:
        self._new = new
        self._base = base
        self._sources = sources
        self._shifts = ShiftFinder(base, new.manifest)

    def frames(self) -> Iterator[Frame | Outline]:
        with ThreadPoolExecutor(_THREADS, "encoder") as threads:
            waiting = self._batches()
            while some := list(islice(waiting, _FRAMES_AT_ONCE)):
                yield from threads.map(self._frame, some) if len(some) > 1 else map(self._frame, some)

    def _batches(self) -> Iterator[Array]:
        new = self._new.manifest
        for span in spill.spans(len(new)):
            rows = np.flatnonzero(self._base.manifest.rows_named(new.names[span]) < 0) + span.start
            slots = self._new.table.slots[rows]
            written = (slots != 0) & (slots != self._base.table.take(self._sources[rows]).slots)
            yield from batches(rows, written.sum(axis=1), FRAME_PAGES, MAX_FRAME_ROWS)

    def _frame(self, rows: Array) -> Frame | Outline:
        sources = self._sources[rows]
        sent, pages, former = self._changes(rows, sources)
        present = self._new.manifest.present(rows)
        # Data that has moved changes every page in its way, which scattered writes seldom do.
        may_have_moved = 4 * sent[(sent == present).all(axis=1)].sum() >= len(pages)
        encoding, compressible = _best_encoding(pages, former)
        payload = b""
        if compressible:
            self._base.read(sources[sources >= 0])  # a payload made from a rotten page would be refused
            payload = compress(_transform(encoding, pages, former))
        reference: list[int] = []
        size = len(payload) or pages.nbytes
        if (
            may_have_moved
            and size * _GOOD_RATIO > pages.nbytes > 0
            and len(similar := self._shifts.similar_rows(pages, sources))
        ):
            patch = compress(pages.reshape(-1).data, self._base.read(similar).tobytes(), _PATCH_TABLE_BITS)
            if len(patch) < size:
                encoding, payload, reference = Encoding.PATCH, patch, similar.tolist()
        if encoding is Encoding.PLAIN and (sent == present).all():
            sources = np.full(len(rows), -1)
        outline = rows.tolist(), sources.tolist(), to_masks(sent).tolist()
        return Frame(*outline, encoding, reference, memoryview(payload)) if payload else Outline(*outline)

    def _changes(self, rows: Array, sources: Array) -> tuple[Array, Array, Array]:
        """Flags for the pages that differ, and those pages as they are and as they were, unverified."""
        slots, former_slots = self._new.table.slots[rows], self._base.table.take(sources).slots
        written = (slots != 0) & (slots != former_slots)
        pages, former = self._new.file.read(slots[written]), self._base.file.read(former_slots[written])
        differs = (pages.view(np.uint64) != former.view(np.uint64)).any(axis=1)
        if differs.all():
            return written, pages, former
        sent = np.zeros_like(written)
        sent[written] = differs
        return sent, pages[differs], former[differs]


def _best_encoding(pages: Array, former: Array) -> tuple[Encoding, bool]:
    """Also says whether it is worth running. A frame too small to sample always is."""
    stride = _SAMPLE_STRIDE if len(pages) > 2 * _SAMPLE_STRIDE else 1
    pages, former = pages[::stride], former[::stride]
    choices = (Encoding.PLAIN, Encoding.XOR, Encoding.XOR_SHUFFLE) if former.any() else (Encoding.PLAIN,)
    size, best = min((len(compress(_transform(encoding, pages, former))), encoding) for encoding in choices)
    if stride > 1 and size >= _INCOMPRESSIBLE * pages.nbytes:
        return Encoding.PLAIN, False
    return best, True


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


def store_frame(frame: Frame, manifest: Manifest, base: Reader | None, draft: Draft) -> Table:
    """Rebuilds a checked frame's blocks, verifies them, writes them, and says where they are."""
    rows, sources = np.array(frame.rows), np.array(frame.sources)
    present, sent = manifest.present(rows), to_flags(np.array(frame.sent))
    differs = sent[present]
    size = int(differs.sum()) * PAGE
    reference = base.read(np.array(frame.reference)).tobytes() if base and frame.reference else b""
    content = frame.payload if frame.encoding is Encoding.RAW else decompress(frame.payload, size, reference)
    if len(content) != size:
        raise BadCopy("A frame is cut short.")
    table = base.table.take(sources) if base else Table.blank(len(rows))
    table.slots[~present] = 0
    if frame.stands_alone:
        pages = np.frombuffer(content, np.uint8).reshape(-1, PAGE)
    else:
        is_xor = frame.encoding in (Encoding.XOR, Encoding.XOR_SHUFFLE)
        slots = table.slots[present]
        pages = draft.file.read(slots if is_xor else slots * ~differs)  # these are verified with the rest
        pages[differs] = _untransform(frame.encoding, content, pages, differs)
    manifest.check(rows, pages)
    draft.store(table, pages, present, sent, manifest.names[rows])
    return table
