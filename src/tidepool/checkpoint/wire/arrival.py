"""Versions that have partly arrived. They are kept in memory, so a transfer resumes until the agent stops."""

from __future__ import annotations

import threading
from collections.abc import Callable

from tidepool.checkpoint.disk.shelf import JobShelf
from tidepool.checkpoint.disk.version import Reader, Table
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.delta_file import DeltaWriter
from tidepool.checkpoint.wire.messages import Offer
from tidepool.model.job import Checkpoint

MAX_BROKEN = 8  # kept at once; the oldest goes first


class Arrival:
    def __init__(self, shelf: JobShelf, manifest: Manifest, alarms: int, watch: spill.Watch) -> None:
        self.shelf = shelf
        self.manifest = manifest
        self.alarms = alarms  # the shelf's, from before any block was adopted
        self.table = Table.blank(len(manifest))
        self.missing: Array = np.ones(len(manifest), bool)
        self.delta: DeltaWriter | None = None
        self.offer: Offer | None = None
        self.draft = shelf.draft(watch)

    def adopt(self, donor: Reader) -> None:
        """Shares every missing block that a verified version has, under whatever file name."""
        for span in spill.spans(len(self.manifest)):
            rows = np.flatnonzero(self.missing[span]) + span.start
            found = donor.manifest.rows_named(self.manifest.names[rows])
            rows, found = rows[found >= 0], found[found >= 0]
            self.table.put(rows, donor.table.take(found))
            self.missing[rows] = False
        self.pin()

    def missing_bytes(self) -> int:
        return int(self.manifest.page_counts.sum(where=self.missing)) * PAGE

    def pin(self) -> None:
        """Claims the pages that it shares with other versions. Call before their readers close."""
        self.draft.heap.hold(self.table.slots, self.draft.claim)


class BrokenArrivals:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._kept: list[Arrival] = []

    def keep(self, arrival: Arrival) -> None:
        arrival.draft.release_room()
        arrival.shelf.measure()
        with self._lock:
            self._kept.append(arrival)
        self._close(lambda kept: kept.shelf.deleted or kept in self._kept[:-MAX_BROKEN])

    def resume(self, shelf: JobShelf, checkpoint: Checkpoint) -> Arrival | None:
        self._close(lambda kept: kept.alarms != kept.shelf.alarms or not kept.draft.watch.is_clear())
        with self._lock:
            for kept in self._kept:
                if kept.shelf is shelf and kept.manifest.checkpoint == checkpoint:
                    self._kept.remove(kept)
                    return kept
        return None

    def discard(self, shelf: JobShelf, up_to_number: float = float("inf")) -> None:
        self._close(lambda kept: kept.shelf is shelf and kept.manifest.checkpoint.number <= up_to_number)

    def discard_all(self) -> None:
        self._close(lambda _: True)

    def _close(self, unwanted: Callable[[Arrival], bool]) -> None:
        with self._lock:
            closing = [kept for kept in self._kept if unwanted(kept)]
            self._kept = [kept for kept in self._kept if kept not in closing]
        for kept in closing:
            kept.draft.close()
