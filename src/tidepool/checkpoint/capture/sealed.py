"""A checkpoint as its runner has it: a manifest, and the pages that have changed since its base."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.blocks import verified
from tidepool.checkpoint.capture.encoder import xor_frame
from tidepool.checkpoint.capture.held import HeldPages, Holding
from tidepool.checkpoint.capture.imprint import Imprint
from tidepool.checkpoint.capture.shifts import ShiftFinder
from tidepool.checkpoint.disk.version import pack_batches
from tidepool.checkpoint.errors import NoBase
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, np, to_flags, to_masks
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.buffers import Buffers
from tidepool.checkpoint.wire.messages import (
    LONG_FRAME_PAGES,
    MAX_FRAME_ROWS,
    PLAIN_FRAME_PAGES,
    SHORT_FRAME_ROWS,
    Encoding,
    Frame,
    Offer,
    encode,
)
from tidepool.model.job import Checkpoint

_SAMPLE_FRAMES = 6
_SAMPLE_BLOCKS = 64
# Each frame costs each host about 1 ms of Python. But a relay passes one on only when it is whole.
_LONG_FRAME_BYTES, _LEAST_LONG_FRAMES = 8 * 2**20, 32
_ALL = slice(None)
_GOOD_RATIO = 32  # a frame that shrinks this much is not searched for shifted data


@dataclass
class Ancestor:
    """An earlier checkpoint that a delta can be made from."""

    manifest: Manifest
    sources: Array  # for each row of the snapshot, the row here that it descends from, or -1
    dirty: Array  # and a bit for each of its pages that has changed since
    imprint: Imprint | None = None  # for finding data that has moved
    holding: Holding | None = None  # for XOR

    def then(self, formers: Array, changed: Array) -> Ancestor:
        """The same checkpoint, as the next capture sees it."""
        sources = np.append(self.sources, np.int32(-1))[formers]
        dirty = np.append(self.dirty, np.uint16(0))[formers]
        return Ancestor(self.manifest, sources, dirty | changed, self.imprint, self.holding)


class SealedCapture:
    """A `Source`. Its pages are free once nothing refers to it."""

    def __init__(
        self, imprint: Imprint, holding: Holding, ancestors: list[Ancestor], held: HeldPages, key: native.Key
    ) -> None:
        """Every page that has changed since any of `ancestors` is held."""
        self.manifest = imprint.manifest
        self.is_whole = len(holding.used) * PAGE == self.manifest.page_bytes
        self.held, self.key, self.imprint, self.holding = held, key, imprint, holding
        self.packing = 1.0  # of the pages that are held
        self._ancestors = ancestors  # the oldest first
        self._offers: dict[Checkpoint, Offer] = {}
        self._new_rows: dict[Checkpoint, tuple[Array, Array]] = {}  # with the pages that each sends
        self._sampled: dict[tuple[Checkpoint, int, int], Frame] = {}  # by base, first row and length

    def delta(self, have: Sequence[Checkpoint], most_rows: int) -> tuple[Offer, Iterator[Frame]] | None:
        for base in reversed(self._ancestors):
            if base.manifest.checkpoint in have:
                work = self._batches(base, most_rows)
                return self._offer(base, work), self._frames(base, work, len(work) >= _LEAST_LONG_FRAMES)
        return None

    def whole(self, rows: Array) -> Iterator[Frame]:
        if (self.manifest.present(rows) & (self.holding.slots[rows] == 0)).any():
            raise NoBase
        return self._whole(rows)

    def changed_bytes(self, base: Ancestor | None) -> int:
        """Those pages need not be held."""
        return self._page_bytes(base, self._batches(base)) if base else self.manifest.page_bytes

    def delta_size(self, checkpoint: Checkpoint | None) -> int | None:
        """On the wire. A large one is estimated from a sample of its frames."""
        base = next((each for each in self._ancestors if each.manifest.checkpoint == checkpoint), None)
        if not (base and checkpoint):
            return None
        work = self._batches(base, are_short=True)
        offer, is_large = self._offer(base, work), len(work) > _LEAST_LONG_FRAMES
        count = min(len(work), _SAMPLE_FRAMES * (2 if is_large else 1))
        sample = [work[int((turn + 0.5) * len(work) / count)] for turn in range(count)]
        if is_large:  # so these frames will not be sent as they are
            sample = [rows[: len(rows) // 4 + 1] for rows in sample]
        wire_bytes = page_bytes = 0
        for frame in self._frames(base, sample, is_large):
            wire_bytes += codec.wire_bytes(frame)
            page_bytes += sum(mask.bit_count() for mask in frame.sent) * PAGE
            is_dear = len(frame.payload) < sum(map(int.bit_count, frame.sent)) * PAGE  # to make again
            if is_dear and not is_large:
                self._sampled[checkpoint, frame.rows[0], len(frame.rows)] = replace(
                    frame, payload=memoryview(bytes(frame.payload))
                )
        return len(encode(offer)) + wire_bytes * max(offer.disk_bytes, 1) // max(page_bytes, 1)

    def size(self, packing: float) -> tuple[int, float]:
        """A first copy's size on the wire, and its pages' share that is left by packing.

        That comes from a sample if all are held, and otherwise from the last and what has been added.
        """
        manifest = self.manifest
        if count := int((held := np.count_nonzero(self.holding.slots, axis=1)).sum()):
            rows = np.unique(
                np.searchsorted(np.cumsum(held), np.linspace(0, count - 1, _SAMPLE_BLOCKS), side="right")
            )
            if count <= _SAMPLE_BLOCKS * BLOCK_PAGES:
                rows = np.flatnonzero(held)
            sample = self._read(self.imprint, self.holding, rows, self.holding.slots[rows] != 0)
            self.packing = (
                sum(map(packs.packed_bytes, np.array_split(sample, -(-len(sample) // BLOCK_PAGES))))
                / sample.nbytes
            )
            if self.is_whole:
                packing = self.packing
            elif self._ancestors:
                packing += max(1 - self._ancestors[-1].manifest.page_bytes / manifest.page_bytes, 0) * (
                    self.packing - packing
                )
        return len(codec.offer_of(manifest).manifest) + int(packing * manifest.page_bytes), packing

    def _read(
        self, imprint: Imprint, holding: Holding, rows: Array, flags: Array, some: slice = _ALL
    ) -> Array:
        slots, prints = holding.slots[rows][flags][some], imprint.prints_of(rows, flags)[some]
        read = partial(self.held.read, slots, np.empty((len(slots), PAGE), np.uint8))
        return verified(self.held, self.key, read, prints)

    def _whole(self, rows: Array) -> Iterator[Frame]:
        buffers = Buffers()
        for some in pack_batches(rows, self.manifest.page_counts[rows], PLAIN_FRAME_PAGES, SHORT_FRAME_ROWS):
            yield self._packed(some, [-1] * len(some), self.manifest.present(some), None, buffers)

    def _packed(
        self, rows: Array, sources: list[int], sent: Array, base: Checkpoint | None, buffers: Buffers
    ) -> Frame:
        of_pages = rows[sent.nonzero()[0]]
        slots, prints = self.holding.slots[rows][sent], self.imprint.prints_of(rows, sent)
        room = buffers.take(packs.room_for(len(slots)))
        packed = self.held.pack(slots, self.key, prints, of_pages, room) or packs.pack(
            self._read(self.imprint, self.holding, rows, sent), of_pages
        )
        frame = Frame(
            rows.tolist(), sources, to_masks(sent).tolist(), Encoding.PACKED, [], packed.content.data
        )
        return replace(frame, seal=codec.seal_of(frame, packed.digests(), self.manifest.checkpoint, base))

    def _sent(self, base: Ancestor, rows: Array) -> Array:
        sent: Array = to_flags(base.dirty[rows]) & self.manifest.present(rows)
        return sent

    def _batches(
        self, base: Ancestor, most_rows: int = MAX_FRAME_ROWS, are_short: bool = False
    ) -> list[Array]:
        """Of the rows whose content the base has under no name."""
        if (name := base.manifest.checkpoint) not in self._new_rows:
            rows = np.flatnonzero(base.dirty)
            rows = rows[base.manifest.rows_named(self.manifest.names[rows]) < 0]
            self._new_rows[name] = rows.astype(np.int32), self._sent(base, rows).sum(axis=1, dtype=np.int32)
        rows, counts = self._new_rows[name]
        pages = min(int(counts.sum()) // _LEAST_LONG_FRAMES, int(_LONG_FRAME_BYTES / PAGE / self.packing))
        pages = 0 if base.holding or are_short else min(pages, LONG_FRAME_PAGES)  # an XOR is unpacked whole
        return list(pack_batches(rows, counts, max(pages, PLAIN_FRAME_PAGES), most_rows))

    def _page_bytes(self, base: Ancestor, work: list[Array]) -> int:
        return int(self._sent(base, np.concatenate(work)).sum()) * PAGE if work else 0

    def _offer(self, base: Ancestor, work: list[Array]) -> Offer:
        if (name := base.manifest.checkpoint) not in self._offers:
            self._offers[name] = replace(
                codec.offer_of(self.manifest, base.manifest), disk_bytes=self._page_bytes(base, work)
            )
        return self._offers[name]

    def _frames(self, base: Ancestor, work: list[Array], is_large: bool) -> Iterator[Frame]:
        read_base = partial(self._read_base, base) if base.holding else None
        shifts = ShiftFinder(base.imprint, self.key, read_base, is_large) if base.imprint else None
        buffers = Buffers()
        for rows in work:
            if sampled := self._sampled.get((base.manifest.checkpoint, int(rows[0]), len(rows))):
                yield sampled
            else:
                yield from self._best_frames(base, rows, shifts, buffers)

    def _best_frames(
        self, base: Ancestor, rows: Array, shifts: ShiftFinder | None, buffers: Buffers
    ) -> Iterator[Frame]:
        """No one encoding suits all state. See journal/packed-frames.md."""
        present, sources = self.manifest.present(rows), base.sources[rows]
        sent = to_flags(base.dirty[rows]) & present
        read, count = partial(self._read, self.imprint, self.holding, rows, sent), int(np.count_nonzero(sent))
        is_all_new = to_masks(sent) == to_masks(present)
        # Data that has moved changes every page in its way, which scattered writes seldom do.
        may_have_moved = 4 * np.count_nonzero(sent[is_all_new]) >= count > 0
        shifts = shifts if shifts and may_have_moved and shifts.may_pay(read, count) else None
        if shifts and count > PLAIN_FRAME_PAGES:  # a patch's dictionary would not reach
            for some in pack_batches(rows, sent.sum(axis=1), PLAIN_FRAME_PAGES, MAX_FRAME_ROWS):
                yield from self._best_frames(base, some, shifts, buffers)
            return
        former = self._former_pages(base, sources, sent)
        if not (frame := None if former is None else xor_frame(rows, sources, sent, read(), former)):
            kept = [-1] * len(rows) if is_all_new.all() else sources.tolist()
            frame = self._packed(rows, kept, sent, base.manifest.checkpoint, buffers)
        is_large = len(frame.payload) * _GOOD_RATIO > count * PAGE
        if shifts and is_large and (patch := shifts.patch(read(), sources, len(frame.payload))):
            frame = Frame(frame.rows, sources.tolist(), frame.sent, Encoding.PATCH, *patch)
        yield frame

    def _former_pages(self, base: Ancestor, sources: Array, sent: Array) -> Array | None:
        """The sent pages as they were, if all are known."""
        if not (base.holding and (known := sources >= 0).any()):
            return None
        flags = sent[known] & base.manifest.present(sources[known])
        pages, count = self._read_base(base, sources[known], flags), np.count_nonzero(sent)
        if pages is None or len(pages) == count:
            return pages
        spread, were_there = np.zeros((count, PAGE), np.uint8), np.zeros_like(sent)
        were_there[known] = flags
        spread[were_there[sent]] = pages
        return spread

    def _read_base(self, base: Ancestor, rows: Array, flags: Array) -> Array | None:
        if not ((holding := base.holding) and base.imprint and holding.slots[rows][flags].all()):
            return None
        return self._read(base.imprint, holding, rows, flags)
