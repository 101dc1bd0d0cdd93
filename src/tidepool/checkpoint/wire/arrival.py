"""Versions on their way in. Two transfers may fill one at once, and others pass it on meanwhile.

What a broken transfer brought is kept until the agent stops, so that the next one resumes.
"""

from __future__ import annotations

import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tidepool.checkpoint.disk.job_store import JobStore
from tidepool.checkpoint.disk.record import Table
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.errors import NoCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.delta import Delta
from tidepool.checkpoint.wire.messages import Frame
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

MAX_BROKEN = 8  # kept at once; the oldest goes first
_LOOK_SECONDS = 0.1  # at whether a relay that waits has been cancelled


class Arrival:
    def __init__(
        self, job_store: JobStore, manifest: Manifest, alarms: int, watch: spill.Watch, in_memory: bool
    ) -> None:
        self.job_store = job_store
        self.manifest = manifest
        self.alarms = alarms  # the job store's, from before any block was adopted
        self.table = Table.blank(len(manifest))
        self.missing: Array = np.ones(len(manifest), bool)
        self.missing_rows = len(manifest)
        self.delta: Delta | None = None  # None until it is under way
        self.writer = job_store.writer(watch, in_memory)
        self.lock = threading.Lock()  # of whoever adds to it
        self.is_over = False  # it has been listed, or has failed
        self.receivers = self.relays = 0
        self.forwards = 0  # of the receivers, those whose senders begin with the first row

    def adopt(self, donor: Reader) -> None:
        """Shares every missing block that a verified version has, under whatever file name."""
        for span in spill.spans(len(self.manifest)):
            rows = np.flatnonzero(self.missing[span]) + span.start
            found = donor.manifest.rows_named(self.manifest.names[rows])
            self.fill(rows[found >= 0], donor.table.take(found[found >= 0]))

    def fill(self, rows: Array, table: Table, frame: Frame | None = None) -> None:
        """In this order, as relays look on with no lock. They pass on the `frame`."""
        self.table.put(rows, table)
        if frame and self.delta is not None:
            self.delta.add(frame, is_awaited=bool(self.relays))
        filled = int(np.count_nonzero(self.missing[rows]))
        self.missing[rows] = False
        self.missing_rows -= filled

    def missing_bytes(self) -> int:
        return int(self.manifest.page_counts.sum(where=self.missing)) * PAGE

    def share(self, donor: Reader) -> None:
        """Keeps that version's pages for as long as it may rest on them."""
        self.writer.heaps.hold(donor.table.addresses, self.writer.claim)

    def finish(self) -> None:
        with self.lock:
            if not self.is_over:
                self.is_over = True
                delta = self.delta.settle() if self.delta is not None else None
                self.job_store.commit(self.writer, self.manifest, self.table, self.alarms, delta)
                self.writer.release_room()
                self.job_store.measure()
            elif not self.writer.is_listed:
                raise NoCopy("The copy has failed in another transfer.")

    @property
    def takes_memory(self) -> bool:
        """One for the disk does too, if it builds on a draft."""
        return self.writer.in_memory or bool(self.writer.heaps.memory.claimed_pages(self.writer.claim).any())

    @property
    def is_sound(self) -> bool:
        job_store = self.job_store
        return (
            not (self.is_over or job_store.deleted)
            and self.alarms == job_store.alarms
            and self.writer.watch.is_clear()
        )


class Arrivals:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._making = threading.Lock()
        self._all: list[Arrival] = []
        self._expected: Counter[tuple[JobId, Checkpoint]] = Counter()

    @contextmanager
    def expecting(self, job: JobId, checkpoint: Checkpoint) -> Iterator[None]:
        """Meanwhile a relay waits for it to begin. Never blocks."""
        with self._changed:
            self._expected[job, checkpoint] += 1
        try:
            yield
        finally:
            with self._changed:
                self._expected -= Counter([(job, checkpoint)])
                self._changed.notify_all()

    def join(
        self, job_store: JobStore, checkpoint: Checkpoint, in_memory: bool, new: Callable[[], Arrival]
    ) -> Arrival:
        """As a receiver."""
        self._close_idle(lambda arrival: not arrival.is_sound)
        with self._making:
            with self._changed:
                for arrival in self._of(job_store.job, checkpoint):
                    if arrival.writer.in_memory == in_memory and arrival.is_sound:
                        arrival.receivers += 1
                        return arrival
            arrival = new()
            with self._changed:
                arrival.receivers += 1
                self._all.append(arrival)
            return arrival

    def leave(self, arrival: Arrival, resumable: bool) -> None:
        with self._changed:
            arrival.receivers -= 1
            if not arrival.receivers:
                arrival.is_over |= not resumable
                arrival.writer.release_room()
            self._changed.notify_all()
        arrival.job_store.measure()
        self._close_idle(
            lambda each: each.is_over or each.job_store.deleted or each in self._idle()[:-MAX_BROKEN]
        )

    def advanced(self) -> None:
        with self._changed:
            self._changed.notify_all()

    def wait_for(self, condition: Callable[[], object], stop: threading.Event) -> None:
        with self._changed:
            while not self._changed.wait_for(condition, _LOOK_SECONDS):
                if stop.is_set():
                    raise ConnectionError("The relay was cancelled.")

    @contextmanager
    def following(
        self, job: JobId, checkpoint: Checkpoint, stop: threading.Event
    ) -> Iterator[Arrival | None]:
        """As a relay. None if nothing is bringing that version any more."""

        def begun() -> Arrival | None:
            active = (each for each in self._of(job, checkpoint) if each.receivers and each.delta is not None)
            return next(active, None)

        with self._changed:
            self.wait_for(lambda: begun() or not self._expected[job, checkpoint], stop)
            if arrival := begun():
                arrival.relays += 1
        try:
            yield arrival
        finally:
            if arrival:
                self._stop_following(arrival)

    @contextmanager
    def having(
        self,
        job: JobId,
        checkpoint: Checkpoint,
        rows: Array | None,
        is_here: Callable[[], bool],
        stop: threading.Event,
    ) -> Iterator[Arrival | None]:
        """As a restore, which outlasts broken transfers. It waits for those rows. None once it `is_here`."""

        def found() -> Arrival | None:
            under_way = (
                each for each in self._of(job, checkpoint) if each.delta is not None and each.is_sound
            )
            return next(
                (each for each in under_way if rows is not None and not each.missing[rows].any()), None
            )

        with self._changed:
            arrival = None
            while not (is_here() or (arrival := found())):
                if stop.is_set():
                    raise NoCopy("The restore was given up before its copy had arrived.")
                self._changed.wait(_LOOK_SECONDS)
            if arrival:
                arrival.relays += 1
        try:
            yield arrival
        finally:
            if arrival:
                self._stop_following(arrival)

    def discard(self, job_store: JobStore, up_to_number: float = float("inf")) -> None:
        self._close_idle(
            lambda kept: kept.job_store is job_store and kept.manifest.checkpoint.number <= up_to_number
        )

    def discard_all(self, in_memory: bool = False) -> None:
        self._close_idle(lambda kept: kept.takes_memory or not in_memory)

    def _stop_following(self, arrival: Arrival) -> None:
        with self._changed:
            arrival.relays -= 1
        self._close_idle(lambda each: each.is_over or each.job_store.deleted)

    def _of(self, job: JobId, checkpoint: Checkpoint) -> list[Arrival]:
        return [
            each for each in self._all if (each.job_store.job, each.manifest.checkpoint) == (job, checkpoint)
        ]

    def _idle(self) -> list[Arrival]:
        return [arrival for arrival in self._all if not (arrival.receivers or arrival.relays)]

    def _close_idle(self, unwanted: Callable[[Arrival], bool]) -> None:
        with self._changed:
            closing = list(filter(unwanted, self._idle()))
            self._all = [arrival for arrival in self._all if arrival not in closing]
        for arrival in closing:
            arrival.writer.close()
            if not arrival.writer.is_listed:  # it may have been the last to rest on a dropped version
                arrival.job_store.sweep_if_worth_it()
