"""A holder as the `Source` of a transfer: with a version that it has, or one that it is still receiving."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import chain

from msgspec.structs import replace

from tidepool.checkpoint.disk.record import Table
from tidepool.checkpoint.disk.version import Lease, Reader, pack_batches, packing_of
from tidepool.checkpoint.tables.arrays import Array, np, to_flags, to_masks
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire import messages
from tidepool.checkpoint.wire.arrival import Arrival, Arrivals
from tidepool.checkpoint.wire.codec import offer_of, packed_frame, seal_of
from tidepool.checkpoint.wire.delta import Delta
from tidepool.checkpoint.wire.difference import Difference
from tidepool.checkpoint.wire.messages import SHORT_FRAME_ROWS, Frame, Offer
from tidepool.model.job import Checkpoint

OpenBase = Callable[[Sequence[Checkpoint]], Reader | None]  # the newest of those that is here too


class Stored:
    def __init__(self, reader: Reader, delta: Delta | None, open_base: OpenBase) -> None:
        self.manifest = reader.manifest
        self.packing = packing_of(reader.table)
        self._reader = reader
        self._delta = delta
        self._open_base = open_base

    def delta(self, have: Sequence[Checkpoint], most_rows: int) -> tuple[Offer, Iterator[Frame]] | None:
        delta, reader = self._delta, self._reader
        if delta is not None and delta.offer.base in have:
            frames = (
                _filled(delta, index, reader, self.manifest, reader.table, most_rows)
                for index in range(len(delta))
            )
            return delta.offer, chain.from_iterable(frames)
        if not (base := self._open_base(have)):
            return None
        difference = Difference(self.manifest, reader.table, base)
        offer = replace(offer_of(self.manifest, base.manifest), disk_bytes=difference.page_bytes())
        return offer, difference.frames([difference.rows], most_rows)

    def whole(self, rows: Array) -> Iterator[Frame]:
        return _whole_frames(self._reader, self.manifest, self._reader.table, rows)


class Relayed:
    """Each block is passed on as it arrives, and so before it has been synced."""

    def __init__(
        self, arrival: Arrival, arrivals: Arrivals, stop: threading.Event, open_base: OpenBase
    ) -> None:
        self.manifest = arrival.manifest
        self.packing = arrival.delta.offer.packing if arrival.delta is not None else 1.0
        self._arrival = arrival
        self._arrivals = arrivals
        self._stop = stop
        self._open_base = open_base

    def delta(self, have: Sequence[Checkpoint], most_rows: int) -> tuple[Offer, Iterator[Frame]] | None:
        arrival = self._arrival
        delta = arrival.delta
        assert delta is not None
        if delta.offer.base in (None, *have):
            return delta.offer, self._follow(delta, most_rows)
        if not (base := self._open_base(have)):
            return None
        difference = Difference(self.manifest, arrival.table, base)
        offer = replace(offer_of(self.manifest, base.manifest), disk_bytes=delta.offer.disk_bytes)
        return offer, difference.frames(self._as_they_arrive(difference.rows), most_rows)

    def whole(self, rows: Array) -> Iterator[Frame]:
        for some in self._as_they_arrive(rows):
            yield from _whole_frames(self._arrival.writer, self.manifest, self._arrival.table, some)

    def _as_they_arrive(self, rows: Array) -> Iterator[Array]:
        arrival = self._arrival
        while len(rows):
            self._wait_for(lambda rows=rows: not arrival.missing[rows].all())  # type: ignore[misc]
            missing = arrival.missing[rows]
            yield rows[~missing]
            rows = rows[missing]

    def _follow(self, delta: Delta, most_rows: int) -> Iterator[Frame]:
        """If it falls behind, it keeps to the frames that are still in memory, and reads the others later."""
        arrival, index, skipped = self._arrival, 0, deque[int]()

        def has_more() -> bool:
            return index < len(delta) or bool(skipped)

        while True:
            self._wait_for(lambda: has_more() or not arrival.missing_rows)
            if not has_more():
                return
            first = max(index, min(delta.forgotten, len(delta)))
            skipped.extend(range(index, first))
            chosen, index = (first, first + 1) if first < len(delta) else (skipped.popleft(), first)
            yield from _filled(delta, chosen, arrival.writer, self.manifest, arrival.table, most_rows)
            if arrival.relays == 1:
                delta.passed_on(chosen)

    def _wait_for(self, condition: Callable[[], bool]) -> None:
        self._arrivals.wait_for(lambda: condition() or not self._arrival.receivers, self._stop)
        if not condition():
            raise ConnectionError("The transfer that this one passes on has broken.")


def _filled(
    delta: Delta, index: int, lease: Lease, manifest: Manifest, table: Table, most_rows: int
) -> Iterator[Frame]:
    """A frame that is read again keeps its seal only if it comes out as it was."""
    frame = delta[index]
    if isinstance(frame, Frame) and len(frame.rows) <= most_rows:
        yield frame
        return
    for at in range(0, len(frame.rows), most_rows):
        rows, sources, sent = (each[at : at + most_rows] for each in (frame.rows, frame.sources, frame.sent))
        packed = lease.read_packed(manifest, table, np.array(rows), to_flags(np.array(sent)))
        again = packed_frame(rows, sources, sent, packed)
        is_same = frame.seal == seal_of(again, packed.digests(), manifest.checkpoint, delta.offer.base)
        yield replace(again, seal=frame.seal) if is_same else again


def _whole_frames(lease: Lease, manifest: Manifest, table: Table, rows: Array) -> Iterator[Frame]:
    for batch in pack_batches(rows, manifest.page_counts[rows], messages.PLAIN_FRAME_PAGES, SHORT_FRAME_ROWS):
        packed = lease.read_packed(manifest, table, batch, present := manifest.present(batch))
        yield packed_frame(batch.tolist(), [-1] * len(batch), to_masks(present).tolist(), packed)
