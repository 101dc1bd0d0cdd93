"""A delta between two versions on one holder, for a receiver that has missed the drafts in between.

No content is compared: a slot that both versions name is the same page. The receiver verifies the result.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator

from tidepool.checkpoint.capture.encoder import Changes, best_frame
from tidepool.checkpoint.disk.record import Table
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, batches, find, np
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire import messages
from tidepool.checkpoint.wire.messages import Encoding, Frame

_PATIENCE = 8  # after so many frames in a row that XOR did not help, it is tried on only one in so many


class Difference:
    def __init__(self, manifest: Manifest, table: Table, base: Reader) -> None:
        """The caller holds a claim on the table's slots."""
        self._manifest, self._table, self._base = manifest, table, base
        self.rows = np.flatnonzero(base.manifest.rows_named(manifest.names) < 0)

    def page_bytes(self) -> int:
        return PAGE * sum(
            int(self._compare(self.rows[span])[2].sum()) for span in spill.spans(len(self.rows))
        )

    def frames(self, ready: Iterable[Array], most_rows: int) -> Iterator[Frame]:
        """`ready` gives `rows`, some at a time."""
        misses, read = 0, self._base.file.read
        for rows in (some[span] for some in ready for span in spill.spans(len(some))):
            sources, formers, sent = self._compare(rows)
            for at in batches(np.arange(len(rows)), sent.sum(axis=1), messages.PLAIN_FRAME_PAGES, most_rows):
                slots, flags = self._table.slots[rows[at]], sent[at]
                changes = Changes(rows[at], sources[at], slots != 0, flags, read(slots[flags]))
                tries_xor = formers[at][flags].any() and (misses < _PATIENCE or not misses % _PATIENCE)
                frame = best_frame(changes, read(formers[at][flags]) if tries_xor else None, None)
                misses = 0 if frame.encoding in (Encoding.XOR, Encoding.XOR_SHUFFLE) else misses + 1
                yield frame

    def _compare(self, rows: Array) -> tuple[Array, Array, Array]:
        """The base's rows at the same places, their slots, and flags for the pages that differ."""
        sources = find(self._base.manifest.places, self._manifest.places[rows])
        slots, formers = self._table.slots[rows], self._base.table.take(sources).slots
        return sources, formers, (slots != 0) & (slots != formers)
