"""The two ends of a transfer, as blocking steps with no network. `transfer` carries their messages."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from io import BufferedReader
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.checkpoint.disk.shelf import JobShelf, Standing
from tidepool.checkpoint.disk.version import Reader, record_bytes
from tidepool.checkpoint.errors import BadCopy, NoCopy, NoRoom, Outgrown
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.arrival import Arrival
from tidepool.checkpoint.wire.delta_file import DeltaWriter, read_frames, read_offer
from tidepool.checkpoint.wire.messages import MAX_HAVE, Frame, Have, Offer, Outline, Want
from tidepool.model.formats import Format
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

_SLACK, _SLACK_BYTES = 1.25, 2**20  # a first copy's size is estimated from a sample


class Bounds(NamedTuple):
    """What a push may come to."""

    wire_bytes: float = inf  # as it was ordered
    state_bytes: float = inf  # of the checkpoint's pages


@contextmanager
def _bad_copy_as_none() -> Iterator[None]:
    """From either end, `NoCopy` is about its own store and `BadCopy` about what the other end sent."""
    try:
        yield
    except BadCopy as error:
        raise NoCopy(f"The sender's copy has gone bad, and has been set aside. {error}") from error


class Sender:
    _shelf: JobShelf
    _reader: Reader

    def __init__(self, store: CopyStore, job: JobId, checkpoint: Checkpoint) -> None:
        self._store = store
        self._job = job
        self._checkpoint = checkpoint
        self._delta: BufferedReader | None = None
        self._cleanup = ExitStack()

    def offer(self, have: Have) -> Offer:
        Format.COPY_STORE.require(have.format)
        self._shelf = self._store.existing_shelf(self._job)
        with _bad_copy_as_none():
            self._reader = self._cleanup.enter_context(self._shelf.open(self._checkpoint))
        with suppress(FileNotFoundError):
            file = self._cleanup.enter_context(self._shelf.delta_path(self._checkpoint).open("rb"))
            offer = read_offer(file)
            if offer and offer.base in have.versions:
                self._delta = file
                return offer
        return codec.offer_of(self._reader.manifest)

    def wanted(self, want: Want) -> Array:
        rows = len(self._reader.manifest)
        bits = np.frombuffer(codec.decompress(want.rows, rows // 8 + 1), np.uint8)
        if len(bits) * 8 < rows:
            raise BadCopy("The list of wanted blocks is cut short.")
        return np.unpackbits(bits)[:rows].astype(bool)

    def frames(self, wanted: Array) -> Iterator[Frame]:
        with _bad_copy_as_none(), self._shelf.guarding(self._checkpoint):
            for frame in read_frames(self._delta) if self._delta else ():
                if wanted[frame.rows].any():
                    wanted[frame.rows] = False
                    yield codec.frame_from(frame, self._reader) if isinstance(frame, Outline) else frame
            yield from codec.whole_frames(self._reader, np.flatnonzero(wanted))

    def close(self) -> None:
        self._cleanup.close()


class Receiver:
    _shelf: JobShelf

    def __init__(self, store: CopyStore, job: JobId, checkpoint: Checkpoint, bounds: Bounds) -> None:
        self._store = store
        self._job = job
        self._checkpoint = checkpoint
        self._max_state_bytes = bounds.state_bytes
        self._allowed_bytes = bounds.wire_bytes * _SLACK + _SLACK_BYTES
        self._base: Reader | None = None
        self._arrival: Arrival | None = None
        self._alarms = 0

    def have(self) -> Have | None:
        """None if the copy is here already."""
        shelf = self._shelf = self._store.shelf(self._job)
        for checkpoint in shelf.listed(Standing.UNVERIFIED):
            shelf.verify(checkpoint)
        self._alarms = shelf.alarms
        versions = shelf.listed(Standing.VERIFIED)
        if self._checkpoint in versions:
            return None
        return Have(Format.COPY_STORE.version, versions[-MAX_HAVE:], takes_short_pieces=True)

    def want(self, offer: Offer) -> Want:
        """Raises `NoRoom` unless room for all that is wanted has been reserved."""
        watch = spill.Watch()
        self._base = self._shelf.open_if_verified(offer.base)
        if offer.base and not self._base:
            raise NoCopy("The base of the delta is no longer here.")
        offer = replace(offer, manifest=spill.copied(offer.manifest))
        encoded = codec.manifest_in(offer, self._base.manifest if self._base else None)
        manifest = Manifest(encoded, self._job, self._checkpoint)
        if int(manifest.page_counts.sum()) * PAGE > self._max_state_bytes:
            raise NoRoom("The checkpoint is larger than its job's disk limit allows.")
        arrival = self._store.arrivals.resume(self._shelf, self._checkpoint)
        arrival = self._arrival = arrival or Arrival(self._shelf, manifest, self._alarms, watch)
        self._adopt_known_blocks(arrival)

        size = arrival.missing_bytes()
        if self._base and arrival.missing.any():
            size = min(offer.disk_bytes, 2 * size + len(offer.manifest) + PAGE)
        arrival.draft.reserve(size + record_bytes(manifest))
        if self._base and not (arrival.offer and arrival.offer.base == offer.base):
            arrival.delta = DeltaWriter(arrival.draft, self._shelf.delta_path(self._checkpoint))
            arrival.offer = offer
        return Want(codec.compress(np.packbits(arrival.missing).tobytes()))

    def take(self, frame: Frame) -> None:
        arrival = self._arrival
        assert arrival is not None
        if self._allowed_bytes < 0:  # so one frame may pass it, and every order makes headway
            raise Outgrown(arrival.missing_bytes())
        self._allowed_bytes -= len(frame.payload)
        codec.check_frame(frame, arrival.manifest, self._base)
        if not arrival.missing[frame.rows].any():
            raise BadCopy("A frame has no block that was asked for.")
        try:
            table = codec.store_frame(frame, arrival.manifest, self._base, arrival.draft)
        except BadCopy:
            if self._base and not self._shelf.verify(self._base.manifest.checkpoint):
                raise NoCopy("The receiver's own base has gone bad, and has been set aside.") from None
            raise
        arrival.table.put(np.array(frame.rows), table)
        arrival.missing[frame.rows] = False
        if self._base and arrival.delta:
            arrival.delta.add(frame)

    def finish(self) -> None:
        arrival = self._arrival
        assert arrival is not None
        if arrival.missing.any():
            raise BadCopy("The sender left out some blocks.")
        self._arrival = None
        with arrival.draft:
            if arrival.delta and arrival.offer:
                arrival.delta.finish(arrival.offer)
            self._shelf.commit(arrival.draft, arrival.manifest, arrival.table, arrival.alarms)
        self._store.arrivals.discard(self._shelf, self._checkpoint.number)

    def close(self, resumable: bool) -> None:
        if self._arrival and resumable:
            self._arrival.pin()
            self._store.arrivals.keep(self._arrival)
        elif self._arrival:
            self._arrival.draft.close()
        if self._base:
            self._base.close()

    def _adopt_known_blocks(self, arrival: Arrival) -> None:
        if self._base:
            arrival.adopt(self._base)
        for checkpoint in reversed(self._shelf.listed(Standing.VERIFIED)[-MAX_HAVE:]):
            if self._base and checkpoint == self._base.manifest.checkpoint:
                continue
            if arrival.missing.any() and (donor := self._shelf.open_if_verified(checkpoint)):
                with donor:
                    arrival.adopt(donor)
