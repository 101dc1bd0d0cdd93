"""Encodes a delta from two versions on the disk."""

from __future__ import annotations

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

from experiments.copy_on_runner.shifts import ShiftFinder
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import Array, batches, np, to_masks
from tidepool.checkpoint.wire.codec import INCOMPRESSIBLE, SAMPLE_STRIDE, compress, transform
from tidepool.checkpoint.wire.messages import MAX_FRAME_ROWS, Encoding, Frame, Outline

FRAME_PAGES = 256
_PATCH_TABLE_BITS = 18
_THREADS = 2
_FRAMES_AT_ONCE = 8
_GOOD_RATIO = 32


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
            payload = compress(transform(encoding, pages, former))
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
    stride = SAMPLE_STRIDE if len(pages) > 2 * SAMPLE_STRIDE else 1
    pages, former = pages[::stride], former[::stride]
    choices = (Encoding.PLAIN, Encoding.XOR, Encoding.XOR_SHUFFLE) if former.any() else (Encoding.PLAIN,)
    size, best = min((len(compress(transform(encoding, pages, former))), encoding) for encoding in choices)
    if stride > 1 and size >= INCOMPRESSIBLE * pages.nbytes:
        return Encoding.PLAIN, False
    return best, True
