"""Encodes blocks as frames, each of which the receiver can check against the manifest by itself.

No one encoding suits all state, so each frame uses the one that does best on it. See journal/delta-format.md.
"""

from __future__ import annotations

from collections.abc import Iterator
from functools import cached_property

import zstandard

from tidepool.checkpoint.arrays import BLOCK_PAGES, PAGE, Array, batches, find, np, to_flags, to_masks
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.manifest import Manifest
from tidepool.checkpoint.messages import MAX_FRAME_ROWS, MAX_REFERENCE_ROWS, Encoding, Frame
from tidepool.checkpoint.version import Draft, Reader, Table

FRAME_PAGES = 256
_SAMPLE_STRIDE = 17  # shares no factor with the strides that arrays tend to have
_WORD = 8
_ANCHOR_BYTES = 32
_MAX_ANCHORS = 2**18  # beyond that, only every nth page has one, and probes are n pages long
_PROBES = 4  # in each frame
_GOOD_RATIO = 32  # a frame that shrinks this much is not searched for shifted data


def compress(content: bytes | memoryview, reference: bytes = b"") -> bytes:
    if not reference:
        return zstandard.ZstdCompressor(level=1).compress(content)
    # Both the window and the match table must reach all of the reference.
    reach = min(max((len(reference) + len(content)).bit_length(), 12), 27)
    parameters = zstandard.ZstdCompressionParameters.from_level(
        1, window_log=reach, hash_log=min(reach - 2, 22), write_content_size=True
    )
    return zstandard.ZstdCompressor(dict_data=_dictionary(reference), compression_params=parameters).compress(
        content
    )


def decompress(payload: bytes, max_bytes: int, reference: bytes = b"") -> bytes:
    try:
        if not 0 <= zstandard.frame_content_size(payload) <= max_bytes:
            raise BadCopy("A compressed message is larger than it may be.")
        dictionary = _dictionary(reference) if reference else None
        return zstandard.ZstdDecompressor(dict_data=dictionary).decompress(payload)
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


def _untransform(encoding: Encoding, content: bytes, former: Array) -> Array:
    octets = np.frombuffer(content, np.uint8)
    if encoding is Encoding.XOR_SHUFFLE:
        octets = np.stack(list(octets.reshape(_WORD, -1)), axis=1)
    pages = octets.reshape(-1, PAGE)
    return pages ^ former if encoding in (Encoding.XOR, Encoding.XOR_SHUFFLE) else pages


def whole_frames(reader: Reader, rows: Array) -> Iterator[Frame]:
    """Frames that need no base."""
    for batch in batches(rows, reader.manifest.page_counts[rows], FRAME_PAGES, MAX_FRAME_ROWS):
        masks = to_masks(reader.manifest.present(batch)).tolist()
        payload = compress(reader.read(batch).reshape(-1).data)
        yield Frame(batch.tolist(), [-1] * len(batch), masks, Encoding.PLAIN, [], payload)


class DeltaEncoder:
    """Encodes the blocks that a base lacks. `sources` has the base's row that each row descends from."""

    def __init__(self, new: Reader, base: Reader, sources: Array) -> None:
        self._new = new
        self._base = base
        self._sources = sources

    def frames(self) -> Iterator[Frame]:
        rows = np.flatnonzero(self._base.manifest.rows_named(self._new.manifest.names) < 0)
        slots = self._new.table.slots[rows]
        written = (slots != 0) & (slots != self._base.table.take(self._sources[rows]).slots)
        for batch in batches(rows, written.sum(axis=1), FRAME_PAGES, MAX_FRAME_ROWS):
            yield self._frame(batch)

    def _frame(self, rows: Array) -> Frame:
        present = self._new.manifest.present(rows)
        sources = self._sources[rows]
        pages, former = self._new.read(rows), former_pages(self._base, sources, present)
        differs = (pages.view(np.uint64) != former.view(np.uint64)).any(axis=1)
        sent = np.zeros_like(present)
        sent[present] = differs
        pages, former = pages[differs], former[differs]

        encoding = _best_encoding(pages, former)
        payload = compress(_transform(encoding, pages, former))
        reference: list[int] = []
        if len(payload) * _GOOD_RATIO > pages.nbytes > 0 and len(
            similar := self._similar_rows(pages, sources)
        ):
            patch = compress(pages.reshape(-1).data, self._base.read(similar).tobytes())
            if len(patch) < len(payload):
                encoding, payload, reference = Encoding.PATCH, patch, similar.tolist()
        if encoding is Encoding.PLAIN and differs.all():
            sources = np.full(len(rows), -1)
        return Frame(rows.tolist(), sources.tolist(), to_masks(sent).tolist(), encoding, reference, payload)

    def _similar_rows(self, pages: Array, sources: Array) -> Array:
        """Rows of the base that hold some of these bytes at any offset, with their neighbours; or none.

        Any stretch of moved data that is a page long covers the start of one of the base's pages.
        """
        anchors, anchor_rows, stride = self._anchors
        content = pages.reshape(-1)
        near: list[int] = []
        for page in sorted({len(pages) * (2 * probe + 1) // (2 * _PROBES) for probe in range(_PROBES)}):
            stretch = content[page * PAGE : (page + stride) * PAGE + _ANCHOR_BYTES - 1]
            windows = np.lib.stride_tricks.sliding_window_view(stretch, _ANCHOR_BYTES)
            hits = find(anchors, np.sort(_fingerprints(windows)))
            if (hits >= 0).any():
                row = int(anchor_rows[hits[hits >= 0][0]])
                near += range(
                    row - (page + stride) // BLOCK_PAGES - 1, row + (len(pages) - page) // BLOCK_PAGES + 2
                )
        if near:
            near += sources.tolist() if len(sources) * BLOCK_PAGES > len(pages) else []
        valid = [row for row in dict.fromkeys(near) if 0 <= row < len(self._base.manifest)]
        return np.array(sorted(valid[:MAX_REFERENCE_ROWS]), np.int64)

    @cached_property
    def _anchors(self) -> tuple[Array, Array, int]:
        """Sorted fingerprints of the starts of the base's replaced pages, their rows, and their stride."""
        manifest = self._base.manifest
        replaced = np.flatnonzero(self._new.manifest.rows_named(manifest.names) < 0)
        stride = int(manifest.page_counts[replaced].sum()) // _MAX_ANCHORS + 1
        fingerprints, owners = [np.zeros(0, np.uint64)], [np.zeros(0, np.int64)]
        for rows in self._base.batches(replaced):
            fingerprints.append(_fingerprints(self._base.read(rows)[::stride, :_ANCHOR_BYTES]))
            owners.append(np.repeat(rows, manifest.page_counts[rows])[::stride].copy())
        anchors, first, counts = np.unique(
            np.concatenate(fingerprints), return_index=True, return_counts=True
        )
        unique = counts == 1  # a common one says nothing about place
        return anchors[unique], np.concatenate(owners)[first[unique]], stride


def _fingerprints(windows: Array) -> Array:
    words = np.ascontiguousarray(windows).view(np.uint64)
    mixed: Array = words[:, 0]
    for column in range(1, words.shape[1]):
        mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0x9E3779B97F4A7C15) + words[:, column]
    return mixed


def _best_encoding(pages: Array, former: Array) -> Encoding:
    if not former.any():
        return Encoding.PLAIN
    stride = _SAMPLE_STRIDE if len(pages) > 4 * _SAMPLE_STRIDE else 1
    return min(
        (Encoding.PLAIN, Encoding.XOR, Encoding.XOR_SHUFFLE),
        key=lambda encoding: len(compress(_transform(encoding, pages[::stride], former[::stride]))),
    )


def former_pages(base: Reader | None, sources: Array, present: Array) -> Array:
    """For each page flagged in `present`, the verified page at that place in its source row, or zeros."""
    pages = np.zeros((np.count_nonzero(present), PAGE), np.uint8)
    known = sources >= 0
    if base and known.any():
        stored = np.zeros_like(present)
        stored[known] = base.manifest.present(sources[known])
        content, wanted = base.read(sources[known]), present[stored]
        if wanted.all() and len(content) == len(pages):
            return content
        pages[stored[present]] = content[wanted]
    return pages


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
    content = decompress(frame.payload, size, reference)
    if len(content) != size:
        raise BadCopy("A frame is cut short.")
    if frame.stands_alone:
        pages = np.frombuffer(content, np.uint8).reshape(-1, PAGE)
    else:
        pages = former_pages(base, sources, present)
        pages[differs] = _untransform(frame.encoding, content, pages[differs])
    manifest.check(rows, pages)
    table = base.table.take(sources) if base else Table.blank(len(rows))
    table.slots[~present] = 0
    draft.store(table, pages, present, sent)
    return table
