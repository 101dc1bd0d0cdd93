"""The two ends of a transfer, as blocking steps with no network. `transfer` carries their messages."""

from __future__ import annotations

import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import chain
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.checkpoint.disk.job_store import GOOD, JobStore, Standing
from tidepool.checkpoint.disk.record import record_bytes
from tidepool.checkpoint.disk.room import full_disk_as_no_room
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.errors import BadCopy, NoCopy, NoRoom, Outgrown
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import Array, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import memory_rows
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.arrival import Arrival
from tidepool.checkpoint.wire.delta import Delta
from tidepool.checkpoint.wire.messages import (
    MAX_FRAME_ROWS,
    MAX_HAVE,
    SHORT_FRAME_ROWS,
    Frame,
    Have,
    Offer,
    Want,
)
from tidepool.checkpoint.wire.serving import Stored
from tidepool.checkpoint.wire.source import Source
from tidepool.model.formats import Format
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

_SLACK, _SLACK_BYTES = 1.25, 2**20  # a first copy's size is estimated from a sample
SMALL_COPY_BYTES = 128 * 2**20


class Bounds(NamedTuple):
    """What a push may come to."""

    wire_bytes: float = inf  # as it was ordered
    state_bytes: float = inf  # of the checkpoint's pages
    in_memory: bool = False  # it is a draft
    is_crowded: bool = False  # jobs have every core, so CPU counts for more than a quick restore


class Sender:
    _source: Source
    _offer: Offer
    _delta: Iterator[Frame]
    _takes_packs: bool

    def __init__(self, store: CopyStore, job: JobId, checkpoint: Checkpoint) -> None:
        self.stop = threading.Event()  # ends a relay's wait
        self._store = store
        self._job = job
        self._checkpoint = checkpoint
        self._cleanup = ExitStack()

    def offer(self, have: Have) -> Offer:
        Format.MANIFEST.require(have.format)
        with _bad_copy_as_none():
            self._source = self._cleanup.enter_context(
                self._store.source(self._job, self._checkpoint, self.stop)
            )
        with self._guarding():
            most_rows = min(have.frame_rows, MAX_FRAME_ROWS) if have.takes_packs else SHORT_FRAME_ROWS
            delta = self._source.delta(have.versions, most_rows)
        self._offer, self._delta = delta or (codec.offer_of(self._source.manifest), iter(()))
        self._takes_packs = have.takes_packs
        return replace(self._offer, packing=self._source.packing)

    def frames(self, want: Want) -> Iterator[Frame]:
        return self._frames(_wanted(want, self._source.manifest), want.backwards)

    def close(self) -> None:
        """It lets go of the source, since a capture's memory must not wait for the sending thread to end."""
        self._cleanup.close()
        for name in ("_source", "_delta"):
            vars(self).pop(name, None)

    def _frames(self, wanted: Array, backwards: bool) -> Iterator[Frame]:
        with self._guarding():
            frames = _wanted_frames(self._source, self._delta, wanted)
            if not self._offer.base and (backwards or isinstance(self._source, Stored)):
                parts = self._in_order_of_need(np.flatnonzero(wanted))
                if backwards:
                    rows = np.concatenate(parts)
                    steps = np.diff(rows // SHORT_FRAME_ROWS).astype(bool) | (np.diff(rows) < 0)
                    parts = np.split(rows, np.flatnonzero(steps) + 1)[::-1]
                frames = chain.from_iterable(map(self._source.whole, filter(len, parts)))
            yield from frames if self._takes_packs else map(codec.without_packs, frames)

    def _in_order_of_need(self, rows: Array) -> list[Array]:
        """A restore can fill memory as it comes, once it has the directory."""
        if not isinstance(self._source, Stored):
            return [rows]
        memory = memory_rows(self._source.manifest)
        is_memory = (memory.start <= rows) & (rows < memory.stop)
        return [rows[~is_memory], rows[is_memory]]

    @contextmanager
    def _guarding(self) -> Iterator[None]:
        with _bad_copy_as_none(), self._store.guarding(self._job, self._checkpoint):
            yield


def keep(store: CopyStore, job: JobId, source: Source) -> None:
    """Writes a version into a store with no pipe between, for a runner that is its own holder."""
    receiver = Receiver(store, job, source.manifest.checkpoint, Bounds())
    with full_disk_as_no_room(), ExitStack() as cleanup:
        cleanup.callback(receiver.close, resumable=False)
        if have := receiver.have():
            offer, delta = source.delta(have.versions, have.frame_rows) or (
                codec.offer_of(source.manifest),
                iter(()),
            )
            want = receiver.want(replace(offer, packing=source.packing))
            for frame in _wanted_frames(source, delta, _wanted(want, source.manifest)):
                receiver.take(frame)
            receiver.finish()


def _wanted(want: Want, manifest: Manifest) -> Array:
    rows = len(manifest)
    bits = np.frombuffer(codec.decompress(want.rows, rows // 8 + 1), np.uint8)
    if len(bits) * 8 < rows:
        raise BadCopy("The list of wanted blocks is cut short.")
    return np.unpackbits(bits)[:rows].astype(bool)


def _wanted_frames(source: Source, delta: Iterator[Frame], wanted: Array) -> Iterator[Frame]:
    for frame in delta if wanted.any() else ():
        if wanted[rows := np.array(frame.rows)].any():
            wanted[rows] = False
            yield frame
    if wanted.any():
        yield from source.whole(np.flatnonzero(wanted))


@contextmanager
def _bad_copy_as_none() -> Iterator[None]:
    """From either end, `NoCopy` is about its own store and `BadCopy` about what the other end sent."""
    try:
        yield
    except BadCopy as error:
        raise NoCopy(f"The sender's copy has gone bad, and has been set aside. {error}") from error


class Receiver:
    _job_store: JobStore
    _owed: Array  # flags the rows that this sender has yet to send

    def __init__(self, store: CopyStore, job: JobId, checkpoint: Checkpoint, bounds: Bounds) -> None:
        self._store = store
        self._job = job
        self._checkpoint = checkpoint
        self._bounds = bounds
        self._allowed_bytes = bounds.wire_bytes * _SLACK + _SLACK_BYTES
        self._base: Reader | None = None
        self._arrival: Arrival | None = None
        self._alarms = 0
        self._is_forwards = False

    def have(self) -> Have | None:
        """None if the copy is here already."""
        job_store = self._job_store = self._store.job_store(self._job)
        for checkpoint in job_store.listed(Standing.UNVERIFIED):
            job_store.verify(checkpoint)
        self._alarms = job_store.alarms
        versions = job_store.listed(*GOOD)
        if self._checkpoint not in versions:
            return Have(
                Format.MANIFEST.version, versions[-MAX_HAVE:], frame_rows=MAX_FRAME_ROWS, takes_packs=True
            )
        if not self._bounds.in_memory:
            self._store.persist(self._job, self._checkpoint)
        return None

    def want(self, offer: Offer) -> Want:
        """Raises `NoRoom` unless room for all that is wanted has been reserved."""
        watch, job_store, in_memory = spill.Watch(), self._job_store, self._bounds.in_memory
        self._base = job_store.open_if_verified(offer.base)
        if offer.base and not self._base:
            raise NoCopy("The base of the delta is no longer here.")
        offer = replace(offer, manifest=spill.copied(offer.manifest))
        encoded = codec.manifest_in(offer, self._base.manifest if self._base else None)
        manifest = Manifest(encoded, self._job, self._checkpoint)
        if manifest.page_bytes > self._bounds.state_bytes:
            raise NoRoom("The checkpoint is larger than its job's disk limit allows.")
        arrival = self._arrival = self._store.arrivals.join(
            job_store,
            self._checkpoint,
            in_memory,
            lambda: Arrival(job_store, manifest, self._alarms, watch, in_memory),
        )
        with arrival.lock:
            self._adopt_known_blocks(arrival)
            size = min(arrival.missing_bytes(), offer.disk_bytes if self._base else inf) * offer.packing
            arrival.writer.reserve(int(size) + (0 if in_memory else record_bytes(manifest)))
            if self._base and self._bounds.is_crowded and manifest.page_bytes > SMALL_COPY_BYTES:
                arrival.writer.file.write_past_cache()  # a whole copy may be for a restore, which reads it
            if arrival.delta is None or (arrival.receivers == 1 and arrival.delta.offer.base != offer.base):
                arrival.delta = Delta(offer)
            self._is_forwards = not arrival.forwards
            arrival.forwards += self._is_forwards
            self._owed = arrival.missing.copy()
        self._store.arrivals.advanced()
        return Want(codec.compress(np.packbits(self._owed).tobytes()), backwards=not self._is_forwards)

    def take(self, frame: Frame) -> bool:
        """Says whether another transfer has brought the rest."""
        arrival = self._arrival
        assert arrival is not None
        if self._allowed_bytes < 0:  # so one frame may pass it, and every order makes headway
            raise Outgrown(arrival.missing_bytes())
        self._allowed_bytes -= len(frame.payload)
        checked = codec.check_frame(frame, arrival.manifest, self._base)
        if not self._owed[checked.rows].any():
            raise BadCopy("A frame has no block that was asked for.")
        self._owed[checked.rows] = False
        with arrival.lock:
            if arrival.missing[checked.rows].any():
                self._store_frame(frame, checked, arrival)
        self._store.arrivals.advanced()
        return not arrival.missing_rows and bool(self._owed.any())

    def finish(self) -> None:
        arrival = self._arrival
        assert arrival is not None
        if arrival.missing_rows:
            raise BadCopy("The sender left out some blocks.")
        arrival.finish()
        self._store.take_back(self._job, self._checkpoint)  # a former runner's, which may be only a delta
        self._store.arrivals.discard(self._job_store, self._checkpoint.number)

    def close(self, resumable: bool) -> None:
        if self._base:
            self._base.close()
        if arrival := self._arrival:
            arrival.forwards -= self._is_forwards
            self._store.arrivals.leave(arrival, resumable)
            if not (resumable or arrival.writer.is_listed or self._bounds.in_memory):
                self._job_store.compact()  # it lacked room, which the next try may then find

    def _store_frame(self, frame: Frame, checked: codec.Checked, arrival: Arrival) -> None:
        try:
            codec.store_frame(frame, checked, arrival.manifest, self._base, arrival.writer)
        except BadCopy:
            if self._base and not self._job_store.recheck(self._base, frame.sources + frame.reference):
                raise NoCopy("The receiver's own base has gone bad, and has been set aside.") from None
            raise
        assert arrival.delta is not None
        has_that_base = self._base and self._base.manifest.checkpoint == arrival.delta.offer.base
        arrival.fill(checked.rows, checked.table, frame if frame.stands_alone or has_that_base else None)

    def _adopt_known_blocks(self, arrival: Arrival) -> None:
        if self._base:
            arrival.share(self._base)
            arrival.adopt(self._base)
            return  # a delta brings all that its base lacks anyway
        for checkpoint in reversed(self._job_store.listed(*GOOD)[-MAX_HAVE:]):
            if arrival.missing_rows and (donor := self._job_store.open_if_verified(checkpoint)):
                with donor:
                    arrival.share(donor)
                    arrival.adopt(donor)
